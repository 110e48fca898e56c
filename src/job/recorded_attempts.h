// Tells, from a cluster's records alone, that a job which has decided to commit has published nothing.
//
// An output that is gone cannot, since it may be only unmounted. As in delta/attempts.h, each side writes its
// own note before it looks for the other's.
#pragma once

#include <functional>

#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

// Runs the write that publishes the job, or throws if that is forbidden.
void AttemptOnRecord(Store& store, const Plan& plan, int64_t now_us, const std::function<void()>& write);
// True if no such write has landed, or ever will.
bool ForbidAttempts(Store& store, const Plan& plan);

}  // namespace nearjoin
