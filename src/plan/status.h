// Works on the parts of a JobStatus: its failure, its state and its counters.
#pragma once

#include "base/error.h"
#include "plan/job.pb.h"

namespace nearjoin {

inline constexpr int kSkippedRowsShown = 10;

Failure ToFailure(const Error& error);
Error ToError(const Failure& failure);

inline bool HasEnded(const JobStatus& status) { return status.state() > JobStatus::RUNNING; }

void Add(Counters& sum, const Counters& more);

void SetWaitingForStore(JobStatus& status, const std::string& fault);

}  // namespace nearjoin
