// Each shortcut names the options that it supports, so a new option turns it off until it is listed.
#pragma once

#include "plan/job.pb.h"

namespace nearjoin {

enum class Shortcut {
  kSketches,  // See join/sketch.h.
  kCodes,     // See index/codes.h.
  kSieve,     // With spilling. See kernel/sieve/sieve.h.
};

bool Supports(Shortcut shortcut, const JobSpec& spec);

// Whether a query may have any base row that reaches the threshold, but for its own.
bool AllowsAllPairs(const JobSpec& spec);

}  // namespace nearjoin
