// Says when the work of one plan may serve another. Every field of a plan counts, unless sameness.cc excepts
// it. These only say what is worth trying: the work itself is checked by its content where it is used.
#pragma once

#include <cstdint>

#include "plan/plan.pb.h"

namespace nearjoin {

// Both are for revisions of one job.
bool HaveSameBlocks(const Plan& one, const Plan& other);
bool HaveSameStripes(const Plan& one, const Plan& other);

// Plans with one name have the same rows in each stripe, and prepare and hold them alike.
uint64_t NameOfStripes(const Plan& plan);

}  // namespace nearjoin
