// What a worker holds of a job before any of its rows.
#pragma once

#include <cstdint>

#include "plan/plan.pb.h"

namespace nearjoin {

// For its filters, its --where and its lists of files, beyond what any process has room for.
uint64_t BytesOfPlan(const Plan& plan);

}  // namespace nearjoin
