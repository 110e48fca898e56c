#include "cluster/coordinator/second_opinions.h"

#include <algorithm>

#include "cluster/answers.h"
#include "plan/folders.h"
#include "store/url.h"

namespace nearjoin {
namespace {

constexpr double kWorkerAnswerSeconds = 8;  // Long enough for workers that were all restarted.
constexpr double kRepeatSeconds = 1;
constexpr double kStandbyAnswerSeconds = 10;
// A standby finds a new leader within this time, and then speaks several times in it.
constexpr double kStandbySilenceSeconds = 1.5;

std::function<void(bool)> While(const Scope& scope, std::function<void(bool)> done) {
  return [life = scope.life(), done = std::move(done)](bool verdict) {
    if (*life) done(verdict);
  };
}

}  // namespace

SecondOpinions::SecondOpinions(Runtime& runtime, std::string state_url, const Roster& roster,
                               std::function<bool()> take_over)
    : runtime_(runtime),
      state_url_(std::move(state_url)),
      roster_(roster),
      take_over_(std::move(take_over)),
      scope_(runtime) {}

void SecondOpinions::Receive(const Address& from, const Message& message) {
  if (message.has_leader_question()) standbys_[from] = runtime_.Now();
  if (message.has_opinion_answer()) Count(from, message.opinion_answer());
  if (message.opinion_question().has_submit())
    TryToAdmit(message.opinion_question().submit(), Answerer(runtime_, from, message.opinion_question()));
}

void SecondOpinions::MakeDraft(const Submission& submission, const Scope& scope,
                               const std::function<void(std::optional<Admission>)>& done,
                               const Scope::OnError& failed) {
  const Scope::Life life = scope.life();
  scope_.Try(
      Scope::Lane::kStore, 0,
      [&store = runtime_.store(), &pool = runtime_.store_pool(), submission, life] {
        return *life ? Draft(store, submission, pool) : std::nullopt;
      },
      [=, this](std::optional<Admission> admission) {
        if (*life) return done(std::move(admission));
        if (admission && admission->is_draft) GiveUp(admission->plan, [] {});
      },
      [=](const Error& error) {
        if (*life) failed(error);
      });
}

void SecondOpinions::CheckOutput(const Plan& draft, const Scope& scope,
                                 const std::function<void(bool)>& done) {
  // A bucket is no mount, and a request from each worker would be dear.
  if (IsS3(draft.spec().out()) || roster_.alive() == 0) return done(true);
  Poll poll{.yes_needed = (roster_.alive() + 1) / 2};
  for (const auto& [worker, member] : roster_.members()) {
    if (member.alive) poll.awaited.insert(worker);
  }
  poll.done = [=, this, life = scope.life(), done = While(scope, done)](bool is_seen) {
    if (*life && is_seen) return done(true);
    GiveUp(draft, [done] { done(false); });
  };
  OpinionQuestion question;
  question.set_probe_url(ProbeUrl(draft));
  Ask(std::move(question), std::move(poll), kWorkerAnswerSeconds, /*if_silent=*/true);
}

void SecondOpinions::AskStandbys(const Request::Submit& submit, Scope& scope,
                                 std::function<void(bool)> done) {
  const double pause = std::max(0.0, leading_since_ + kStandbySilenceSeconds - runtime_.Now());
  scope.After(pause, [this, submit, done = While(scope, std::move(done))] {
    std::erase_if(standbys_,
                  [&](const auto& each) { return runtime_.Now() - each.second > kStandbySilenceSeconds; });
    if (standbys_.empty()) return done(false);
    Poll poll{.yes_needed = 1, .done = done};
    for (const auto& [standby, heard_at] : standbys_) poll.awaited.insert(standby);
    OpinionQuestion question;
    *question.mutable_submit() = submit;
    Ask(std::move(question), std::move(poll), kStandbyAnswerSeconds, /*if_silent=*/false);
  });
}

void SecondOpinions::Ask(OpinionQuestion question, Poll poll, double seconds, bool if_silent) {
  const uint64_t number = runtime_.Random();
  question.set_number(number);
  Message message;
  *message.mutable_opinion_question() = std::move(question);
  polls_.emplace(number, std::move(poll));
  SendQuestion(message);
  scope_.After(seconds, [=, this] {
    const auto open = polls_.find(number);
    if (open != polls_.end()) Close(number, open->second.lead == 0 ? if_silent : open->second.lead > 0);
  });
}

void SecondOpinions::SendQuestion(const Message& message) {
  const auto open = polls_.find(message.opinion_question().number());
  if (open == polls_.end()) return;
  for (const Address& voter : open->second.awaited) runtime_.Send(voter, message);
  // It may be lost. A standby's question is too much work to repeat.
  if (message.opinion_question().has_probe_url())
    scope_.After(kRepeatSeconds, [=, this] { SendQuestion(message); });
}

void SecondOpinions::Count(const Address& voter, const OpinionAnswer& answer) {
  const auto found = polls_.find(answer.number());
  if (found == polls_.end() || found->second.awaited.erase(voter) == 0) return;
  Poll& poll = found->second;
  if (answer.yes()) --poll.yes_needed;
  poll.lead += answer.yes() ? 1 : -1;
  if (poll.yes_needed == 0 || poll.awaited.size() < poll.yes_needed)
    Close(answer.number(), poll.yes_needed == 0);
}

void SecondOpinions::Close(uint64_t number, bool verdict) {
  if (const auto poll = polls_.extract(number)) poll.mapped().done(verdict);
}

void SecondOpinions::TryToAdmit(const Request::Submit& submit, const std::function<void(bool)>& answer) {
  const Submission submission{.job_id = submit.job_id(),
                              .spec = submit.spec(),
                              .state_url = state_url_,
                              .machines = roster_.Machines(),
                              .nonce = runtime_.Random()};
  MakeDraft(
      submission, scope_,
      [=, this](const std::optional<Admission>& admission) {
        if (!admission || !admission->is_draft) return answer(admission && take_over_());
        CheckOutput(admission->plan, scope_, [=, this](bool is_seen) {
          if (!is_seen) return answer(false);
          GiveUp(admission->plan, [=, this] { answer(take_over_()); });
        });
      },
      [answer](const Error& /*error*/) { answer(false); });
}

void SecondOpinions::GiveUp(const Plan& draft, const std::function<void()>& next) {
  const auto done = [next](const auto& /*result*/) { next(); };
  scope_.Try(
      Scope::Lane::kStore, 0,
      [&store = runtime_.store(), &pool = runtime_.store_pool(), draft] {
        Discard(store, draft, pool);
        return true;
      },
      done, done);
}

}  // namespace nearjoin
