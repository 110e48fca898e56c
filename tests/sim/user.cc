#include "sim/user.h"

namespace nearjoin::sim {
namespace {

constexpr uint32_t kRepeatMs = 1000;

}  // namespace

User::User(Runtime& runtime, Judge& judge, const Job& job, std::vector<Address> coordinators, Habits habits)
    : runtime_(runtime), judge_(judge), job_(job), coordinators_(std::move(coordinators)), habits_(habits) {}

void User::Start() {
  Ask();
  runtime_.After(kRepeatMs / 1000.0, [this] { Start(); });
}

void User::Ask() {
  if (!asking_) return;
  Message message;
  Request& request = *message.mutable_request();
  request.set_number(was_accepted_.size());
  was_accepted_.push_back(judge_.Accepted(job_.id));
  if (cancelling_) {
    judge_.NoteCancel(job_.id);
    request.mutable_cancel()->set_job_id(job_.id);
  } else if (!acknowledged_ || habits_.resubmits) {
    judge_.NoteSubmit(job_.id);
    request.set_age_us(static_cast<int64_t>((AgeClock() - began_at_) * 1e6));
    request.mutable_submit()->set_job_id(job_.id);
    *request.mutable_submit()->mutable_spec() = job_.spec;
    request.mutable_submit()->set_min_workers(habits_.min_workers);
    request.mutable_submit()->mutable_schedule()->set_priority(habits_.priority);
    request.mutable_submit()->set_has_standbys(coordinators_.size() > 1);
  } else {
    request.mutable_watch()->set_job_id(job_.id);
    request.mutable_watch()->set_wait_ms(kRepeatMs);
  }
  for (const Address& coordinator : coordinators_) runtime_.Send(coordinator, message);
}

void User::Receive(const Address& from, Message message) {
  const Response& response = message.response();
  judge_.Hear(from, job_.id, response, was_accepted_.at(response.number()));
  if (response.has_failure()) asking_ = false;
  if (!response.has_job()) return;
  if (!std::exchange(acknowledged_, true)) {
    asking_ = !habits_.detaches;
    if (habits_.cancel_after != kNever) runtime_.After(habits_.cancel_after, [this] { Cancel(); });
  }
  if (response.job().state() > JobStatus::RUNNING && response.number() >= first_fresh_) asking_ = false;
}

void User::Cancel() {
  cancelling_ = acknowledged_;
  AskAgain();
}

void User::AskAgain() {
  if (!acknowledged_) return;
  asking_ = true;
  first_fresh_ = was_accepted_.size();
  Ask();
}

}  // namespace nearjoin::sim
