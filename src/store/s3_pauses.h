// How often a request to S3 is tried, and how long it pauses in between.
#pragma once

#include <algorithm>
#include <cmath>

namespace nearjoin {

// Callers try again for as long as an outage lasts, so a few attempts are enough to smooth over single
// faults.
inline constexpr int kS3Attempts = 5;
// But a caller starts its whole task anew, which costs a busy store more than one patient request does.
inline constexpr int kS3AttemptsWhenSlowedDown = 12;

// The pause is a random share of this.
inline double LongestS3PauseSeconds(int failures) { return std::min(std::ldexp(0.1, failures - 1), 6.4); }

}  // namespace nearjoin
