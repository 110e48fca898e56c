// The list of recent jobs, which `status` and the metrics show.
#pragma once

#include "plan/plan.pb.h"

namespace nearjoin {

// Adds a job that has ended or been refused. It replaces an earlier try with its id, but a refusal never
// hides a job that ran.
void Remember(History& history, const JobStatus& job);

// The `later` history, with the jobs that only the `earlier` one has. Those keep their places after the jobs
// that both have.
History Continue(const History& earlier, History later);

}  // namespace nearjoin
