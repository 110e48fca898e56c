#include "kernel/target.h"

#include <hwy/targets.h>

#include <cstdint>

#include "base/error.h"
#include "kmeans/tiles.h"

namespace nearjoin {
namespace {

struct Target {
  std::string_view name;
  int64_t bit;  // Highway's; better targets have lower bits.
  bool vnni = false;
  bool amx = false;
};

// Detected once, because Highway stops reporting the targets that ForceTarget disables.
const std::vector<Target>& Detected() {
  static const std::vector<Target> detected = [] {
    const int64_t supported = hwy::SupportedTargets();
    std::vector<Target> targets;
#if HWY_ARCH_X86
    // Highway offers VNNI only together with instructions that Cascade Lake lacks.
    if ((supported & HWY_AVX3) != 0 && __builtin_cpu_supports("avx512vnni")) {
      if (kmeans::Tiles(/*wanted=*/true).are_ready()) targets.push_back({"amx", HWY_AVX3, true, true});
      targets.push_back({"avx512-vnni", HWY_AVX3, true});
    }
#endif
    if ((supported & HWY_AVX3) != 0) targets.push_back({"avx512", HWY_AVX3});
    if ((supported & HWY_AVX2) != 0) targets.push_back({"avx2", HWY_AVX2});
    targets.push_back({"portable", HWY_STATIC_TARGET});
    return targets;
  }();
  return detected;
}

const Target* forced = nullptr;

}  // namespace

std::vector<std::string> SupportedTargets() {
  std::vector<std::string> names;
  for (const Target& target : Detected()) names.emplace_back(target.name);
  return names;
}

void ForceTarget(std::string_view name) {
  std::string choices;
  for (const Target& target : Detected()) {
    if (target.name == name) {
      // Outside the kernel, VNNI comes with the targets between these two.
      const int64_t best = target.vnni ? HWY_AVX3_ZEN4 : target.bit;
      hwy::DisableTargets(&target == &Detected().front() ? 0 : best - 1);
      forced = &target;
      return;
    }
    choices += std::format("{}{}", choices.empty() ? "" : ", ", target.name);
  }
  throw Error(ErrorKind::kUsage, std::format("this CPU has no SIMD target named '{}'", name),
              std::format("choose one of: {}", choices));
}

bool UsesVnni() { return (forced != nullptr ? *forced : Detected().front()).vnni; }
bool UsesAmx() { return (forced != nullptr ? *forced : Detected().front()).amx; }

}  // namespace nearjoin
