#include "sim/command.h"

namespace nearjoin::sim {
namespace {

constexpr uint32_t kRepeatMs = 1000;
constexpr double kStepSeconds = 0.01;
constexpr double kRetrySeconds = 0.2;

}  // namespace

Command::Command(Runtime& runtime, Line line, OnAnswer on_exit, OnAnswer on_answer)
    : runtime_(runtime),
      line_(std::move(line)),
      on_exit_(std::move(on_exit)),
      on_answer_(std::move(on_answer)) {
  Request::Submit& submit = *request_.mutable_submit();
  submit.set_job_id(line_.job_id);
  *submit.mutable_spec() = line_.spec;
  submit.set_has_standbys(line_.coordinators.size() > 1);
}

void Command::Start() {
  runtime_.After(kStepSeconds, [this] {
    if (line_.is_local) Ask();
    Tick();
  });
}

// Within one process nothing is lost, so nothing is sent twice.
void Command::Tick() {
  if (stuck_since_ && runtime_.Now() - *stuck_since_ >= line_.patience_seconds) return Exit();
  if (!line_.is_local) {
    stuck_since_ = stuck_since_.value_or(runtime_.Now());
    Ask();
  }
  runtime_.After(kRepeatMs / 1000.0, [this] { Tick(); });
}

void Command::Ask() {
  if (has_exited_) return;
  Message message;
  *message.mutable_request() = request_;
  message.mutable_request()->set_age_us(static_cast<int64_t>((runtime_.Now() - began_at_) * 1e6));
  for (const Address& coordinator : line_.coordinators) runtime_.Send(coordinator, message);
}

void Command::Receive(const Address& /*from*/, Message message) {
  if (has_exited_ || (message.response().has_not_leader() && !line_.is_local)) return;
  last_ = message.response();
  on_answer_(last_);
  const JobStatus& job = last_.job();
  const auto note = [now = runtime_.Now()](std::optional<double>& since, bool holds) {
    since = holds ? std::optional(since.value_or(now)) : std::nullopt;
  };
  note(stuck_since_, !last_.has_job() || (line_.is_local && job.has_store_fault()));
  if (last_.has_job()) {
    note(unknown_since_, job.ending_is_unknown());
    request_.mutable_watch()->set_job_id(job.job_id());
    request_.mutable_watch()->set_wait_ms(kRepeatMs);
  }
  if (IsFinal(last_) || (unknown_since_ && runtime_.Now() - *unknown_since_ >= line_.unknown_seconds))
    return Exit();
  if (line_.is_local) runtime_.After(last_.has_job() ? kStepSeconds : kRetrySeconds, [this] { Ask(); });
}

void Command::Exit() {
  if (!std::exchange(has_exited_, true)) on_exit_(last_);
}

}  // namespace nearjoin::sim
