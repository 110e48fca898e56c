#include "cluster/coordinator/second_opinions.h"

#include <algorithm>
#include <format>

#include "job/input_paths.h"
#include "job/ledger.h"
#include "job/output.h"
#include "job/turn.h"
#include "plan/folders.h"
#include "store/url.h"

namespace nearjoin {
namespace {

// A coordinator's answer about a marker that it does not find, in a folder that may be its own bare mount
// point.
constexpr const char* kUnsure = "unsure";

std::string ConfirmationUrl(const std::string& state_url) { return IdentityUrl(state_url) + ".confirmed"; }

}  // namespace

void SecondOpinions::Receive(const Address& from, const Message& message) {
  if (message.has_ping()) standbys_[from] = runtime_.Now();
  if (message.opinion_question().has_submit()) TryToAdmit(from, message.opinion_question());
  if (message.opinion_question().has_of_job()) Look(from, message.opinion_question());
  const OpinionAnswer& answer = message.opinion_answer();
  const auto poll = polls_.find(answer.number());
  if (poll == polls_.end() || !poll->second.answered.insert(from).second) return;
  Tally& tally = poll->second;
  if (answer.has_found())
    ++(!tally.own_finding || answer.found() == tally.own_finding ? tally.same : tally.other);
  tally.wake();
}

Future<SecondOpinions::Tally> SecondOpinions::Poll(OpinionQuestion question,
                                                   std::optional<std::string> own_finding, double seconds,
                                                   std::set<Address> standbys) {
  question.set_number(runtime_.Random());
  Message message;
  *message.mutable_opinion_question() = question;
  Tally& tally = polls_[question.number()] = {std::move(own_finding)};
  // A standby's question is too much work to repeat.
  for (const Address& standby : standbys) runtime_.Send(standby, message);
  std::map<Address, double> ask_at;
  for (const double deadline = runtime_.Now() + seconds; runtime_.Now() < deadline;) {
    for (const auto& [worker, member] : roster_.members()) {
      if (!standbys.empty() || !member.alive || tally.answered.contains(worker) ||
          runtime_.Now() < ask_at[worker])
        continue;
      ask_at[worker] = runtime_.Now() + roster_.SilenceLimit() / 2;
      runtime_.Send(worker, message);
    }
    const auto is_decided = [&] {
      const size_t voters = standbys.empty() ? roster_.alive() : standbys.size();
      return !tally.answered.empty() && (2 * tally.same >= voters || tally.answered.size() >= voters);
    };
    co_await scope_.Expect([&](const auto& wake) {
      tally.wake = [=] { is_decided() ? wake() : void(); };
      scope_.After(kTickSeconds, wake);
    });
    if (is_decided()) break;
  }
  co_return std::move(polls_.extract(question.number()).mapped());
}

Detached SecondOpinions::CheckState() {
  OpinionQuestion question;
  question.set_url(IdentityUrl(state_url_));
  // The note lets a later coordinator answer for the folder's jobs while no worker is up.
  const std::string note_url = ConfirmationUrl(state_url_);
  std::string identity;
  for (state_is_confirmed_ = false;; co_await scope_.Sleep(kRenewSeconds)) {
    const auto read = [=, &store = runtime_.store().unguarded(), state_url = state_url_,
                       number = runtime_.Random()] {
      RequirePutIfAbsent(store, state_url);
      const std::string proposal = std::format("{:016x}\n", number);
      if (store.PutIfAbsent(question.url(), proposal)) return std::pair(proposal, false);
      return std::pair(store.Get(question.url()).value_or(""), store.Stat(note_url).has_value());
    };
    try {
      if (!may_lead()) {
        std::tie(identity, state_is_confirmed_) = co_await scope_.Try(read, Scope::Lane::kLease);
        runtime_.store().Expect(identity);
        has_polled_ = is_questioned_ = false;
        earlier_jobs_ = co_await scope_.Try(
            std::bind_front(&Ledger::KnownJobs, Ledger(runtime_.store(), state_url_)), Scope::Lane::kLease);
      }
    } catch (const Error& error) {
      state_fault_ = error;
      continue;
    }
    // A worker that finds nothing lacks the share itself, and says nothing about this coordinator.
    const Tally tally = co_await Poll(question, identity, SilenceLimitAt(kBeatSeconds));
    has_polled_ = true;
    state_fault_.reset();
    if (tally.same > tally.other) break;
    if (tally.same == tally.other) continue;
    state_fault_ =
        Error(ErrorKind::kUsage,
              std::format("the workers find other records in {} than this coordinator", state_url_),
              "give every node the same --state folder: is it mounted on this machine?");
  }
  is_questioned_ = false;
  if (!std::exchange(state_is_confirmed_, true))
    co_await scope_.Insist([&store = runtime_.store(), note_url] { store.Put(note_url, ""); });
}

Future<bool> SecondOpinions::ReadConfirmation() {
  const bool is_noted = co_await scope_.Try(
      [&store = runtime_.store(), url = ConfirmationUrl(state_url_)] { return store.Stat(url).has_value(); });
  co_return state_is_confirmed_ |= is_noted;
}

void SecondOpinions::QuestionState(const Error& cause) {
  is_questioned_ = !state_is_confirmed_ && cause.kind() == ErrorKind::kUsage;
}

Future<std::optional<Admission>> SecondOpinions::Draft(Submission submission, bool asks_workers, Life asker,
                                                       std::optional<Address> leader) {
  std::optional<Admission> admission;
  std::optional<Error> refusal;
  const auto is_unshared = std::make_shared<bool>();  // An error from another thread has lost its type.
  try {
    admission = co_await scope_.Try([=, &store = runtime_.store(), &pool = runtime_.store_pool()] {
      try {
        return store.Confirm(
            [&] { return *asker ? nearjoin::Draft(store, submission, pool) : std::nullopt; });
      } catch (const UnsharedFolder&) {
        *is_unshared = true;
        throw;
      }
    });
  } catch (const Error& error) {
    if (*is_unshared) throw UnsharedFolder(error.kind(), error.what(), error.hint());
    if (error.kind() == ErrorKind::kUnavailable || !asks_workers) throw;
    refusal = error;
  }
  if (refusal) {
    co_await RequireSharedInputs(submission.spec);
    throw Error(*refusal);
  }
  if (!admission || !admission->is_draft) co_return admission;
  Tally tally;
  bool workers_answered = false;
  // A bucket is no mount, and a request from each worker would be dear.
  if (*asker && asks_workers && !IsS3(submission.spec.out())) {
    OpinionQuestion question;
    question.set_url(JobMarkerUrl(admission->plan));
    const bool had_workers = roster_.alive() > 0;
    if (had_workers) tally = co_await Poll(question, std::nullopt, kWorkerOpinionSeconds);
    workers_answered = !tally.answered.empty();
    if (!workers_answered && !HoldsAResult(admission->plan)) {
      *question.mutable_of_job() = admission->plan.spec();
      std::set<Address> others;
      if (leader) others = {*leader};
      if (!leader) others = co_await Standbys();
      if (!others.empty()) tally = co_await Poll(question, "", kStandbySilenceSeconds, others);
      // Workers that were lost meanwhile cannot settle a tie, and their loss must only delay the job.
      if (had_workers && roster_.alive() == 0) tally.same += tally.other;
      // Those that were lost just before get as long to come back, if nobody else could tell.
      if (*asker && !had_workers && tally.answered.empty() && roster_.lately_alive() > 0) {
        question.clear_of_job();
        tally = co_await Poll(question, std::nullopt, kWorkerOpinionSeconds);
        workers_answered = !tally.answered.empty();
      }
    }
  }
  if (*asker && 2 * tally.same >= tally.answered.size()) co_return admission;
  co_await GiveUp(admission->plan);
  throw UnsharedFolder(ErrorKind::kUnavailable,
                       std::format("the {} do not see what the coordinator writes to {}",
                                   workers_answered ? "workers" : "standbys", submission.spec.out()),
                       "give every node the same output folder: is it mounted on each machine?");
}

Future<> SecondOpinions::RequireSharedInputs(JobSpec spec) {
  const auto unseen =
      co_await scope_.Try([&store = runtime_.store(), spec] { return FindUnseenInput(store, spec); });
  if (!unseen || roster_.alive() == 0) co_return {};
  OpinionQuestion question;
  *question.mutable_submit()->mutable_spec() = std::move(spec);
  const Tally tally = co_await Poll(question, std::nullopt, roster_.SilenceLimit());
  if (tally.same == 0 || 2 * tally.same < tally.answered.size()) co_return {};
  throw UnsharedFolder(ErrorKind::kUnavailable,
                       std::format("the workers find {}, and the coordinator does not", *unseen),
                       "give every node the same inputs: are they mounted on each machine?");
}

Future<bool> SecondOpinions::NoWorkerFindsInputs(const Plan& plan) {
  OpinionQuestion question;
  *question.mutable_submit()->mutable_spec() = plan.spec();
  const size_t fewest = plan.fleet().workers() / 3 + 1;
  if (roster_.alive() < fewest) co_return false;
  const Tally tally = co_await Poll(question, std::nullopt, roster_.SilenceLimit());
  // A worker with a dead mount gives no answer, and counts as lost.
  const size_t sound = roster_.alive() - roster_.alive() / 3;
  co_return tally.same == 0 && tally.answered.size() >= std::max(fewest, sound);
}

Future<bool> SecondOpinions::GiveUp(const Plan& draft) {
  return scope_.Succeeds([&store = runtime_.store(), draft] { DeleteDraft(store, draft); });
}

Future<std::set<Address>> SecondOpinions::Standbys() {
  co_await scope_.Sleep(std::max(0.0, leading_since_ + kStandbySilenceSeconds - runtime_.Now()));
  std::set<Address> standbys;
  for (const auto& [standby, heard_at] : standbys_) {
    if (runtime_.Now() - heard_at <= kStandbySilenceSeconds) standbys.insert(standby);
  }
  co_return standbys;
}

// One that lacks the job's inputs too, or may not look, is itself amiss. It does not contradict.
Detached SecondOpinions::Look(Address asker, OpinionQuestion question) {
  const bool contradicts = co_await scope_.Succeeds([&store = runtime_.store(), question] {
    Require(!store.Stat(question.url()) && !FindUnseenInput(store, question.of_job()),
            "the inputs, and no marker");
  });
  const auto require_result = [&store = runtime_.store(), &pool = runtime_.store_pool(), question,
                               state_url = state_url_] {
    Plan draft;
    draft.set_state_url(state_url);
    *draft.mutable_spec() = question.of_job();
    draft.set_pinned_version(OpenOutput(store, draft, pool)->Pin().version);
    Require(HoldsAResult(draft), "a result");
  };
  bool is_sure = false;
  if (contradicts) is_sure = co_await scope_.Succeeds(require_result);
  Message answer;
  answer.mutable_opinion_answer()->set_number(question.number());
  if (!is_sure) answer.mutable_opinion_answer()->set_found(contradicts ? kUnsure : "");
  runtime_.Send(asker, std::move(answer));
}

Future<bool> SecondOpinions::AskStandbys(Request::Submit submit, Life asker) {
  const std::set<Address> standbys = co_await Standbys();
  if (standbys.empty() || !*asker) co_return false;
  OpinionQuestion question;
  *question.mutable_submit() = std::move(submit);
  co_return (co_await Poll(question, std::nullopt, kTakeOverStuckSeconds, standbys)).same > 0;
}

void SecondOpinions::SuspectSharesOf(const JobSpec& spec) {
  if (standbys_.empty()) return;
  std::vector<std::string> urls = InputPaths(spec);
  urls.push_back(spec.out());
  // A share that hangs is named to the standbys anyway, and each look would hold a thread for good.
  const bool hangs = !runtime_.store().UnansweredUrl().empty();
  for (const std::string& url : urls) {
    if (IsS3(url) || !hangs) suspects_.Suspect(url);
  }
}

std::string SecondOpinions::DeadUrl() const {
  return suspects_.dead().empty() ? suspects_.Refusing() : *suspects_.dead().begin();
}

Detached SecondOpinions::TryToAdmit(Address leader, OpinionQuestion question) {
  const Submission submission{.job_id = question.submit().job_id(),
                              .spec = question.submit().spec(),
                              .state_url = state_url_,
                              .machines = roster_.Machines(),
                              .nonce = runtime_.Random(),
                              .min_workers = question.submit().min_workers(),
                              .landmark = question.submit().landmark()};
  Message answer;
  answer.mutable_opinion_answer()->set_number(question.number());
  try {
    const auto admission = co_await Draft(submission, true, scope_.life(), leader);
    if (admission && admission->is_draft) co_await GiveUp(admission->plan);
    if (admission && take_over_()) answer.mutable_opinion_answer()->set_found("");
  } catch (const Error&) {
    answer.mutable_opinion_answer()->clear_found();
  }
  runtime_.Send(leader, std::move(answer));
}

}  // namespace nearjoin
