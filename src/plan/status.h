// Works on the parts of a JobStatus: its failure, its state and its counters.
#pragma once

#include <optional>

#include "base/error.h"
#include "plan/job.pb.h"

namespace nearjoin {

inline constexpr int kSkippedRowsShown = 10;

Failure ToFailure(const Error& error);
Error ToError(const Failure& failure);

inline bool HasEnded(const JobStatus& status) { return status.state() > JobStatus::RUNNING; }

// As users see it. A job for an Iceberg table has only offered its files, since Python makes the commit.
inline constexpr const char* kOffered = "offered";
std::string StateName(const JobStatus& status);
std::string StateName(JobStatus::State state);

void Add(Counters& sum, const Counters& more);

inline constexpr const char* kWaitsForStore = "the store";
void SetWaitingForStore(JobStatus& status, const std::string& fault);

void SetSchedule(JobStatus& status, const Schedule& schedule);
// Sets `late` if the job's time left, counted from now, runs past its deadline.
void JudgeLateness(JobStatus& status, int64_t now_us);

// From the JSON that an output keeps of it.
std::optional<Report> ParseReport(const std::string& json);

}  // namespace nearjoin
