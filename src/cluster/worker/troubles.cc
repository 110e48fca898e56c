#include "cluster/worker/troubles.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/timeouts.h"
#include "plan/status.h"
#include "store/deadline.h"

namespace nearjoin {

void Troubles::Note(const Error& error, std::optional<TaskId> task) {
  fails_to_serve_ = only_serves_;
  Record(error, task);
}

bool Troubles::NoteAbsence(const Error& error) {
  const double now = runtime_.Now();
  absent_since_ = std::min(absent_since_, now);
  if (now - absent_since_ >= kTakeOverStuckSeconds) return Note(error), false;
  Note(Error(ErrorKind::kUnavailable, error.what(), error.hint()));
  spell_.first_at = std::min(spell_.first_at, now - kLongTroubleSeconds - kBeatSeconds);
  if (now == absent_since_) report_now_();
  return true;
}

void Troubles::Record(const Error& error, std::optional<TaskId> task) {
  const double now = runtime_.Now();
  if (error.kind() == ErrorKind::kUnavailable && !error.lacks_memory()) {
    // A call that was given up has been trouble since it began, and the next may take as long.
    const double silence = runtime_.store().UnansweredUrl().empty() ? 0 : kStoreDeadlineSeconds;
    if (now - spell_.last_at > kTroubleSeconds) spell_.first_at = now - silence;
    trouble_ = ToFailure(error).message();
    spell_.last_at = now + silence;
    // A job's end deletes the folders in which its workers still write, and they hear of it a moment later.
    const bool has_lasted = now - spell_.first_at >= kBeatSeconds;
    if (has_lasted && std::exchange(logged_, trouble_) != trouble_)
      spdlog::warn("trying again: {}", error.what());
  } else if (!failure_) {
    failure_ = ToFailure(error);
    failed_task_ = task;
    report_now_();
  }
}

void Troubles::Want(uint32_t step, std::optional<uint32_t> task, Life asker) {
  const double now = runtime_.Now();
  std::erase_if(wanted_, [&](const auto& want) { return want.second.HasLapsed(now); });
  if (wanted_.insert_or_assign({step, task}, Wanted{now, std::move(asker)}).second) report_now_();
}

void Troubles::Describe(Heartbeat& heartbeat) const {
  const double now = runtime_.Now();
  if (failure_) *heartbeat.mutable_failure() = *failure_;
  if (failed_task_) *heartbeat.mutable_failed_task() = failed_task_->ToProto();
  heartbeat.set_fails_to_serve(fails_to_serve_);
  heartbeat.set_late_store_seconds(static_cast<float>(deadline::LongestSilence()));
  if (!trouble_.empty() && now - spell_.last_at < kTroubleSeconds) {
    heartbeat.set_trouble(trouble_);
    heartbeat.set_trouble_seconds(spell_.last_at - spell_.first_at);
  }
  for (const auto& [wanted, report] : wanted_) {
    if (report.HasLapsed(now)) continue;
    nearjoin::Want& want = *heartbeat.add_wants();
    want.set_step(wanted.first);
    if (wanted.second) want.add_tasks(*wanted.second);
  }
}

}  // namespace nearjoin
