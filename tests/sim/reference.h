// The rows that a job must give, whatever the cluster and the faults.
#pragma once

#include "sim/auditor.h"

namespace nearjoin::sim {

inline constexpr double kUndisturbedSeconds = 60;

// What one worker gives. Throws if that takes longer.
Auditor::Answer RunUndisturbed(const Job& wanted, double longest_seconds = kUndisturbedSeconds);

// For an exact join, brute force says. For APPROX and an index, one undisturbed worker does, and brute
// force checks what it can of that. Throws if that check fails.
Auditor::Answer RightAnswer(const Job& job);

}  // namespace nearjoin::sim
