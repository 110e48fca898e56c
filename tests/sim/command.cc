#include "sim/command.h"

#include "job/landmark.h"
#include "job/linked_output.h"
#include "plan/status.h"

namespace nearjoin::sim {
namespace {

constexpr uint32_t kRepeatMs = 1000;
constexpr double kStepSeconds = 0.01;
constexpr double kRetrySeconds = 0.2;

}  // namespace

Command::Command(Runtime& runtime, Line line, Hooks hooks)
    : runtime_(runtime), line_(std::move(line)), hooks_(std::move(hooks)) {
  Request::Submit& submit = *request_.mutable_submit();
  submit.set_job_id(line_.job_id);
  *submit.mutable_spec() = line_.spec;
  submit.set_has_standbys(line_.coordinators.size() > 1);
}

void Command::Start() {
  if (line_.is_local) Ask();
  Tick();
}

void Command::Resolve() {
  const auto spec = std::make_shared<JobSpec>(line_.spec);
  const auto resolve = [spec, &store = runtime_.store()] { *spec = ResolveLinkedOutput(store, *spec); };
  runtime_.Spawn(Runtime::Lane::kStore, 0, resolve, [this, spec](const std::optional<Error>& error) {
    if (error) {
      Response answer;
      const bool is_passing = error->kind() == ErrorKind::kUnavailable;
      *(is_passing ? answer.mutable_try_again() : answer.mutable_failure()) = ToFailure(*error);
      return Hear(answer);
    }
    is_resolved_ = true;
    *request_.mutable_submit()->mutable_spec() = *spec;
    hooks_.on_resolved(*spec);
    runtime_.After(kStepSeconds, [this] { Send(); });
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
  if (line_.is_local && !is_resolved_) return Resolve();
  if (line_.is_local || !request_.has_submit()) return Send();
  const auto landmark = std::make_shared<std::string>();
  const auto look = [landmark, &store = runtime_.store(), spec = line_.spec] {
    *landmark = FindLandmark(store, spec);
  };
  runtime_.Spawn(Runtime::Lane::kStore, 0, look, [this, landmark](const std::optional<Error>& error) {
    if (error) return;
    if (request_.has_submit()) request_.mutable_submit()->set_landmark(*landmark);
    Send();
  });
}

void Command::Send() {
  if (has_exited_) return;
  Message message;
  *message.mutable_request() = request_;
  message.mutable_request()->set_age_us(static_cast<int64_t>((runtime_.Now() - began_at_) * 1e6));
  for (const Address& coordinator : line_.coordinators) runtime_.Send(coordinator, message);
}

void Command::Receive(const Address& /*from*/, Message message) {
  if (line_.is_local || !message.response().has_not_leader()) Hear(message.response());
}

void Command::Hear(Response answer) {
  if (has_exited_) return;
  last_ = std::move(answer);
  hooks_.on_answer(last_);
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
  if (!std::exchange(has_exited_, true)) hooks_.on_exit(last_);
}

}  // namespace nearjoin::sim
