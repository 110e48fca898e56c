#include "job/history.h"

#include <algorithm>

#include "plan/status.h"

namespace nearjoin {
namespace {

constexpr int kJobsKept = 50;

bool Replaces(const JobStatus& job, const JobStatus& known) {
  return known.job_id() == job.job_id() &&
         (known.state() == JobStatus::REFUSED || job.state() != JobStatus::REFUSED);
}

// A message may quote a whole filter, and give the cause before it or after.
std::string Shortened(const std::string& text) {
  constexpr size_t kEndBytes = 1000;
  return text.size() <= 3 * kEndBytes
             ? text
             : text.substr(0, kEndBytes) + " ... " + text.substr(text.size() - kEndBytes);
}

}  // namespace

void Remember(History& history, const JobStatus& job) {
  auto& jobs = *history.mutable_jobs();
  google::protobuf::erase_if(jobs, [&](const JobStatus& known) { return Replaces(job, known); });
  JobStatus& added = *jobs.Add() = job;
  if (const Failure& failure = job.failure(); job.has_failure())
    *added.mutable_failure() =
        ToFailure({ToError(failure).kind(), Shortened(failure.message()), Shortened(failure.hint())});
  if (jobs.size() > kJobsKept) jobs.erase(jobs.begin());
}

History Continue(const History& earlier, History later) {
  History all;
  auto next = later.jobs().begin();
  const auto take_until = [&](auto end) {
    for (; next < end; ++next) Remember(all, *next);
  };
  for (const JobStatus& job : earlier.jobs()) {
    const auto known =
        std::ranges::find_if(later.jobs(), [&](const JobStatus& other) { return Replaces(other, job); });
    known == later.jobs().end() ? Remember(all, job) : take_until(known + 1);
  }
  take_until(later.jobs().end());
  later.mutable_jobs()->Swap(all.mutable_jobs());
  if (!later.has_experience() && earlier.has_experience()) *later.mutable_experience() = earlier.experience();
  later.set_format_version(earlier.format_version());
  return later;
}

}  // namespace nearjoin
