// The instruction set that the kernel runs on. It changes the speed, never the answer.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace nearjoin {

// Those of amx, avx512-vnni, avx512, avx2 and portable that this CPU runs, best first. The best is the
// default.
std::vector<std::string> SupportedTargets();

// Holds the whole process to one of SupportedTargets(). Call it while no Shard exists.
void ForceTarget(std::string_view name);

// Whether the kernel now multiplies with AVX-512 VNNI.
bool UsesVnni();
bool UsesAmx();

}  // namespace nearjoin
