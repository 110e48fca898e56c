#include "kernel/target.h"

#include <hwy/targets.h>

#include <array>
#include <cstdint>

#include "base/error.h"

namespace nearjoin {
namespace {

struct Target {
  std::string_view name;
  int64_t bit;  // Highway's; better targets have lower bits.
};

// Detected once, because Highway stops reporting the targets that ForceTarget disables.
const std::vector<Target>& Detected() {
  static const std::vector<Target> detected = [] {
    const int64_t supported = hwy::SupportedTargets();
    std::vector<Target> targets;
    for (const Target& target : std::array<Target, 2>{{{"avx512-vnni", HWY_AVX3_DL}, {"avx2", HWY_AVX2}}}) {
      if ((supported & target.bit) != 0) targets.push_back(target);
    }
    targets.push_back({"portable", HWY_STATIC_TARGET});
    return targets;
  }();
  return detected;
}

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
      hwy::DisableTargets(&target == &Detected().front() ? 0 : target.bit - 1);
      return;
    }
    choices += std::format("{}{}", choices.empty() ? "" : ", ", target.name);
  }
  throw Error(ErrorKind::kUsage, std::format("this CPU has no SIMD target named '{}'", name),
              std::format("choose one of: {}", choices));
}

}  // namespace nearjoin
