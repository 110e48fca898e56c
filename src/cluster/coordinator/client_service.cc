#include "cluster/coordinator/client_service.h"

#include <format>
#include <ranges>

#include "job/commit.h"
#include "job/ledger.h"
#include "plan/folders.h"
#include "plan/spec.h"
#include "plan/status.h"
#include "store/url.h"

namespace nearjoin {
namespace {

constexpr int kTriesOfADraft = 4;

// A leader whose state folder may be the wrong one calls no job unknown.
Error UnconfirmedError(const std::string& state_url) {
  return {ErrorKind::kUnavailable,
          std::format("no worker has found the coordinator's records in {}", state_url),
          "start workers, and give every node the same --state folder and access to it"};
}

// The client that submitted it may be gone, so nobody may have heard of a refusal yet.
Error NoJobError(const std::string& job_id, const History& history, int64_t now_us) {
  std::string message = std::format("there is no job '{}'", job_id);
  for (const JobStatus& past : history.jobs()) {
    if (past.job_id() != job_id || past.state() != JobStatus::REFUSED) continue;
    // Its client has only been told to try again, and may be about to.
    const bool is_recent =
        static_cast<double>(std::abs(now_us - past.submitted_us())) / 1e6 < kTakeOverSeconds;
    if (is_recent && ToError(past.failure()).kind() == ErrorKind::kUnavailable)
      return ToError(past.failure());
    message += std::format(", since it was refused: {}", past.failure().message());
  }
  return {ErrorKind::kUsage, message, "`nearjoin status` lists jobs"};
}

void Validate(const Request::Submit& submit, const std::string& state_url) {
  ValidateSpec(submit.spec());
  // Over a network, only an id keeps a repeated submit from starting a second job.
  if (state_url != LocalStateUrl(submit.spec()) || !submit.job_id().empty()) ValidateJobId(submit.job_id());
}

// If the share was gone for a moment, the marker lies under its mount point, where no node would find it.
void RequireMarker(GuardedStore& store, Store& held, const Plan& draft) {
  if (IsS3(draft.spec().out())) return;
  store.Prove();
  if (SeesOutput(held, draft)) return;
  throw Error(ErrorKind::kUnavailable, std::format("{} was written, yet is not there", JobMarkerUrl(draft)));
}

std::string KeyOf(Request::Submit submit) {
  submit.clear_landmark();
  submit.clear_head_start_us();
  return submit.SerializeAsString();
}

// Of a job that is not in the queue, and that nobody has asked to go on.
JobStatus ShelvedStatusOf(const Plan& plan) {
  JobStatus status = StatusOf(plan);
  status.set_state(JobStatus::RUNNING);
  status.set_ending_is_unknown(true);
  SetWaitingForStore(status, "a cancel could not prove its ending; `nearjoin wait` looks again");
  return status;
}

int64_t AgeUs(Runtime& runtime, double asked_at) {
  return static_cast<int64_t>((runtime.Now() - asked_at) * 1e6);
}

JobStatus StatusOf(const Request::Submit& submit, int64_t submitted_us) {
  JobStatus status;
  status.set_job_id(submit.job_id());
  status.set_out(submit.spec().out());
  status.set_submitted_us(submitted_us);
  return status;
}

}  // namespace

Detached ClientService::OnRequest(Address client, Request request) {
  std::vector<Caller> callers{{client, request.number()}};
  const Request::Submit& submit = request.submit();
  const std::string key = KeyOf(submit);
  Response response;
  try {
    if (request.has_submit()) {
      const Pending asking{submit, runtime_.WallMicros() - request.age_us(),
                           runtime_.Now() - static_cast<double>(request.age_us()) / 1e6};
      const auto [pending, is_first] = pending_.try_emplace(key, asking);
      // One client's repeats change nothing, or the quicker of two clocks would always win.
      if (asking.asked_at < pending->second.asked_at &&
          std::ranges::count(pending->second.callers, client, &Caller::first) == 0) {
        pending->second.asked_us = asking.asked_us;
        pending->second.asked_at = asking.asked_at;
        pending->second.submit.set_head_start_us(submit.head_start_us());
      }
      pending->second.callers.push_back(callers.front());
      if (!is_first) co_return;
      *response.mutable_job() = co_await Admit(pending->second);
      if (MayLackShares() && !HasEnded(response.job())) {
        co_await scope_.Sleep(kWaitingAnswerSeconds);
        if (MayLackShares() && roster_.alive() >= std::max(submit.min_workers(), 1U))
          throw UnconfirmedError(queue_.state_url());
        response.set_allocated_unconfirmed(response.release_job());
      }
    } else if (request.has_cancel()) {
      *response.mutable_job() = co_await Cancel(request.cancel());
    } else {
      const Request::Watch& watch = request.watch();
      *response.mutable_job() = co_await Watch(watch.job_id(), watch.wait_ms() / 1000.0,
                                               watch.only_looks() ? Purpose::kToLook : Purpose::kToFollow);
    }
  } catch (const Error& error) {
    *(MayPass(error) ? response.mutable_try_again() : response.mutable_failure()) = ToFailure(error);
  }
  if (request.has_submit() && response.has_try_again()) opinions_.SuspectSharesOf(submit.spec());
  const auto remember = [&](const Failure& failure) {
    JobStatus refusal = StatusOf(submit, runtime_.WallMicros());
    refusal.set_state(JobStatus::REFUSED);
    *refusal.mutable_failure() = failure;
    queue_.Remember(refusal);
  };
  if (request.has_submit() && response.has_failure()) pending_.at(key).fate = Pending::Fate::kRefused;
  // A refusal is final, and a later leader may have accepted the job meanwhile.
  if (response.has_failure() && !co_await scope_.Succeeds(hooks_.prove_lead)) response.mutable_not_leader();
  if (response.has_failure() && request.has_submit()) {
    // It has no place in the stored queue, so only the history shows it to the next leader.
    remember(response.failure());
    co_await queue_.AwaitHistory().Within(scope_.life());
    if (!co_await scope_.Succeeds(hooks_.prove_lead)) response.mutable_not_leader();
  }
  if (!request.has_submit()) co_return Send(callers, response);
  const Pending answered = std::move(pending_.extract(key).mapped());
  Send(answered.callers, response);
  if (!response.has_try_again() || queue_.Knows(submit.job_id())) co_return;
  // A client that is told to try again may give up. If the job is accepted after all, that hides this entry.
  remember(response.try_again());
  if (queue_.state_url() != LocalStateUrl(submit.spec())) KeepPlace(answered);
}

Detached ClientService::KeepPlace(Pending command) {
  const std::string job_id = command.submit.job_id();
  JobSpec& spec = *command.submit.mutable_spec() = WithoutListings(command.submit.spec());
  for (auto [other, end] = put_off_.equal_range(job_id); other != end; ++other) {
    if (other->second.asked_at < command.asked_at + kBeatSeconds &&
        IsSameJob(other->second.submit.spec(), spec))
      co_return;
  }
  put_off_.emplace(job_id, command);
  co_await scope_.Insist([ledger = Ledger(runtime_.store(), queue_.state_url()), job_id, spec,
                          name = runtime_.Random(),
                          age_us = std::bind_front(AgeUs, std::ref(runtime_), command.asked_at)] {
    ledger.NoteTry(job_id, spec, name, age_us());
  });
  co_await scope_.Sleep(kForgetSeconds);
  put_off_.erase(job_id);
}

void ClientService::Send(const std::vector<Caller>& callers, const Response& response) {
  for (const auto& [client, number] : callers) {
    Message message;
    *message.mutable_response() = response;
    message.mutable_response()->set_number(number);
    runtime_.Send(client, std::move(message));
  }
}

Future<Admission> ClientService::DraftAndAccept(const Pending& pending) {
  const Request::Submit& submit = pending.submit;
  std::optional<Admission> admission;
  std::optional<Error> refusal;
  try {
    admission = co_await Draft(pending);
  } catch (const Error& error) {
    const bool is_passing =
        error.kind() == ErrorKind::kUnavailable && !dynamic_cast<const UnsharedFolder*>(&error);
    if (is_passing || !submit.has_standbys()) throw;
    refusal = error;
  }
  if (refusal && co_await opinions_.AskStandbys(submit, scope_.life()).Within(scope_.life())) {
    throw Error(ErrorKind::kUnavailable,
                std::format("a standby is taking over, since for the leader {}", refusal->what()));
  }
  if (refusal) throw Error(*refusal);

  if (admission->is_draft) {
    admission->plan.set_accepted_us(runtime_.WallMicros());
    const Plan draft = std::move(admission->plan);
    try {
      admission = co_await Accept(draft);
    } catch (const Error&) {
      WithdrawNotes(draft);
      throw;
    }
    if (!admission->is_new) WithdrawNotes(draft);
  }
  co_return std::move(*admission);
}

// Its plan may have landed all the same, and been found in the store.
void ClientService::WithdrawNotes(const Plan& draft) {
  const QueuedJob* job = queue_.Find(draft.job_id());
  if (job == nullptr || JobRunOf(*job->plan) != JobRunOf(draft)) std::ignore = queue_.notes().Drop(draft);
}

Future<Admission> ClientService::Refuse(const Pending& pending, Error refusal) {
  const Submission submission{.job_id = pending.submit.job_id(),
                              .spec = pending.submit.spec(),
                              .state_url = queue_.state_url(),
                              .submitted_us = pending.asked_us,
                              .nonce = runtime_.Random()};
  if (submission.state_url == LocalStateUrl(submission.spec)) throw Error(refusal);
  const auto is_namesake = [&](const Pending& other) {
    return other.submit.job_id() == submission.job_id && !IsSameJob(other.submit.spec(), submission.spec);
  };
  // An earlier leader stores only a plan that it had drafted before this lead began.
  OtherTries tries{.are_possible = unsettled_.contains(submission.job_id) ||
                                   (took_over_at_ && pending.asked_at < *took_over_at_),
                   .has_namesake = std::ranges::any_of(pending_ | std::views::values, is_namesake)};
  const auto forestall = [&] {
    return scope_.Try(
        [&store = runtime_.store(), submission, refusal, tries, prove_lead = hooks_.prove_lead] {
          prove_lead();  // Or the draft might be a later leader's.
          return ForestallDrafts(store, submission, refusal, tries);
        });
  };
  Forestalling found = co_await forestall();
  if (found.is_provisional) {
    Plan request;
    *request.mutable_spec() = submission.spec;
    tries.inputs_are_gone = co_await opinions_.NoWorkerFindsInputs(request).Within(scope_.life());
    if (tries.inputs_are_gone) found = co_await forestall();
  }
  if (found.is_provisional) throw Error(ErrorKind::kUnavailable, refusal.what(), refusal.hint());
  std::optional<Admission>& winner = found.winner;
  // A cancel may have taken the id meanwhile.
  if (!winner && queue_.Knows(submission.job_id)) {
    winner = co_await scope_.Try([&store = runtime_.store(), submission] {
      return Readmit(store, submission.state_url, submission.job_id);
    });
  }
  if (!winner && pending.fate == Pending::Fate::kCancelled)
    winner =
        co_await scope_.Try([&store = runtime_.store(), submission] { return Forestall(store, submission); });
  if (!winner || !IsSameJob(winner->plan.spec(), submission.spec)) throw Error(refusal);
  NoteForestalled(*winner);
  co_return std::move(*winner);
}

void ClientService::NoteForestalled(const Admission& winner) {
  queue_.ForgetOtherRuns(winner.plan.job_id(), winner.plan.submitted_us());
  if (!winner.ending) return;
  const auto is_its = [&](const JobStatus& past) {
    return past.job_id() == winner.plan.job_id() && past.submitted_us() == winner.plan.submitted_us();
  };
  if (queue_.Find(winner.plan.job_id()) == nullptr && std::ranges::none_of(queue_.history().jobs(), is_its))
    queue_.Remember(*winner.ending);
  // Nobody waits for this, since the output may be what held the job up.
  std::ignore = scope_.Succeeds(
      [&store = runtime_.store(), plan = winner.plan] { DeleteForestalledDrafts(store, plan); });
}

Future<JobStatus> ClientService::Admit(const Pending& pending) {
  const Request::Submit& submit = pending.submit;
  Validate(submit, queue_.state_url());
  std::optional<Admission> admission;
  std::optional<Error> refusal;
  try {
    admission = co_await DraftAndAccept(pending);
  } catch (const Error& error) {
    if (MayPass(error)) throw;
    refusal = error;
  }
  if (refusal) admission = co_await Refuse(pending, *refusal);
  unsettled_.erase(admission->plan.job_id());
  put_off_.erase(admission->plan.job_id());
  // A job without an id may take up an interrupted one, whose deadline no longer holds.
  if (submit.job_id().empty()) *admission->plan.mutable_schedule() = submit.schedule();
  if (!admission->ending && admission->plan.steps().empty() &&
      submit.min_workers() < admission->plan.min_workers()) {
    co_await scope_.Try(
        WithValue(std::bind_front(&Ledger::LowerMinWorkers, Ledger(runtime_.store(), queue_.state_url()),
                                  admission->plan, submit.min_workers())));
  }
  QueuedJob* job = Enqueue(*admission);
  if (job != nullptr) job->min_workers = std::min(job->min_workers, submit.min_workers());
  const JobStatus status = job != nullptr ? hooks_.status_of(*job) : *admission->ending;
  // A job that starts at once reads its inputs as soon as the leader could.
  const bool may_wait = job != nullptr && admission->is_new &&
                        queue_.state_url() != LocalStateUrl(submit.spec()) &&
                        (queue_.jobs().size() > 1 || roster_.alive() < job->min_workers);
  const auto waiting = may_wait ? job->plan : nullptr;
  hooks_.on_queued();
  if (waiting) co_await summer_.Begin(waiting).Within(scope_.life());
  co_return status;
}

bool ClientService::IsWaiting(const Plan& plan) {
  const QueuedJob* job = queue_.Find(plan.job_id());
  return job != nullptr && hooks_.status_of(*job).state() == JobStatus::QUEUED;
}

ClientService::Pending ClientService::FirstCommand(Pending one) const {
  for (const Pending& other : pending_ | std::views::values) {
    if (other.asked_at < one.asked_at && other.submit.job_id() == one.submit.job_id() &&
        IsSameJob(other.submit.spec(), one.submit.spec()))
      one = other;
  }
  for (auto [other, end] = put_off_.equal_range(one.submit.job_id()); other != end; ++other) {
    if (other->second.asked_at >= one.asked_at || !IsSameJob(other->second.submit.spec(), one.submit.spec()))
      continue;
    one.submit.set_head_start_us(one.submit.head_start_us() +
                                 static_cast<int64_t>((one.asked_at - other->second.asked_at) * 1e6));
    one.asked_us = other->second.asked_us;
    one.asked_at = other->second.asked_at;
  }
  return one;
}

Future<Admission> ClientService::Draft(const Pending& pending) {
  const Request::Submit& submit = pending.submit;
  for (int drafts = 1;; ++drafts) {
    const Pending first = FirstCommand(pending);
    Submission submission{.job_id = submit.job_id(),
                          .spec = submit.spec(),
                          .state_url = queue_.state_url(),
                          .submitted_us = first.asked_us,
                          .nonce = runtime_.Random(),
                          .experience = queue_.CurrentExperience(),
                          .age_us = std::bind_front(AgeUs, std::ref(runtime_), first.asked_at),
                          .other_jobs = queue_.jobs().size() + pending_.size() - 1,
                          .landmark = submit.landmark(),
                          .head_start_us = first.submit.head_start_us()};
    // Without these it only looks for an earlier job with this id.
    if (roster_.complete() && !Obstacle(submit)) {
      submission.machines = roster_.Machines();
      submission.min_workers = submit.min_workers();
    }
    const bool had_ended = queue_.FindEnded(submit.job_id()) != nullptr;
    auto admission =
        co_await opinions_.Draft(submission, submit.has_standbys(), scope_.life()).Within(scope_.life());
    if (had_ended && (!admission || admission->is_draft))
      queue_.ForgetOtherRuns(submit.job_id(), std::nullopt);
    if (admission && admission->is_draft) {
      const bool has_notes = co_await queue_.notes().Precede(admission->plan).Within(scope_.life());
      if (FirstCommand(first).asked_at < first.asked_at || (!has_notes && drafts < kTriesOfADraft)) {
        WithdrawNotes(admission->plan);
        co_await opinions_.GiveUp(admission->plan).Within(scope_.life());
        continue;
      }
      admission->plan.set_asked_us(first.asked_us);
      *admission->plan.mutable_schedule() = first.submit.schedule();
    }
    if (admission) co_return std::move(*admission);

    co_await scope_.Try([&store = runtime_.store(), &pool = runtime_.store_pool(), submission] {
      store.Confirm([&] { CheckOutput(store, submission, pool); });
      return std::monostate();
    });
    while (!roster_.complete()) co_await scope_.Sleep(kPollSoonSeconds);
    if (const auto obstacle = Obstacle(submit)) throw Error(*obstacle);
  }
}

// A draft whose request may yet land must keep its marker, so it gets a few tries before another is made.
Future<Admission> ClientService::Accept(Plan draft) {
  for (int tries = 1;; ++tries) {
    try {
      co_return co_await scope_.Try([&store = runtime_.store(), &pool = runtime_.store_pool(), draft, tries,
                                     prove_lead = hooks_.prove_lead] {
        const auto held = HoldRecords(store, draft);
        RequireMarker(store, *held, draft);
        // After the marker, so that any later leader finds that before it refuses the job.
        prove_lead();
        return nearjoin::Accept(*held, draft, pool, tries > 1);
      });
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::kUnavailable) unsettled_.insert(draft.job_id());
      if (error.kind() != ErrorKind::kUnavailable || tries == kTriesOfADraft) throw;
    }
  }
}

bool ClientService::MayLackShares() const {
  return !opinions_.state_is_confirmed() && !IsS3(queue_.state_url());
}

bool ClientService::MayPass(const Error& error) const {
  return error.kind() == ErrorKind::kUnavailable || (error.kind() == ErrorKind::kInput && MayLackShares());
}

// With no worker up, nobody can confirm the state folder. A job that brings its workers is stored all the
// same.
std::optional<Error> ClientService::Obstacle(const Request::Submit& submit) const {
  if (roster_.alive() > 0 && !opinions_.state_is_confirmed()) return UnconfirmedError(queue_.state_url());
  if (roster_.alive() > 0 || submit.min_workers() > 0) return std::nullopt;
  return Error(ErrorKind::kUnavailable, "the job needs a worker, and the cluster has none",
               "start workers, and check that they can reach the coordinator; --min-workers waits for them");
}

QueuedJob* ClientService::Enqueue(Admission& admission) {
  // It may have ended here while the store was being read.
  if (const JobStatus* ended = queue_.FindEnded(admission.plan.job_id());
      ended != nullptr && ended->submitted_us() == admission.plan.submitted_us())
    admission.ending = *ended;
  if (admission.ending) return nullptr;
  const bool is_new = admission.is_new && queue_.Find(admission.plan.job_id()) == nullptr;
  QueuedJob& job = queue_.Add(std::move(admission.plan));
  job.is_new |= is_new;
  job.has_seen_output |= admission.is_new;
  job.is_own |= admission.is_new;
  job.is_taken_over |= !job.has_seen_output;
  return &job;
}

Future<JobStatus> ClientService::Cancel(Request::Cancel cancel) {
  const std::string& job_id = cancel.job_id();
  ValidateJobId(job_id);
  // The real state folder may have this job too, and would never learn of the cancel.
  if (!cancel.has_spec() && MayLackShares() && !HasEnded(co_await Watch(job_id, 0, Purpose::kToFollow)) &&
      !co_await opinions_.ReadConfirmation().Within(scope_.life())) {
    throw Error(
        ErrorKind::kUsage,
        std::format("job '{}' is not accepted yet: {}", job_id, UnconfirmedError(queue_.state_url()).what()),
        "press Ctrl-C in the command that submits it, or cancel it once a worker is up");
  }
  // Its client may ask the next leader, and an earlier one may be storing its plan. Only a record stops both.
  const QueuedJob* known = queue_.Find(job_id);
  if (cancel.has_spec() && (known == nullptr || !IsSameJob(known->plan->spec(), cancel.spec()))) {
    const Submission submission{.job_id = job_id,
                                .spec = cancel.spec(),
                                .state_url = queue_.state_url(),
                                .submitted_us = runtime_.WallMicros(),
                                .nonce = runtime_.Random()};
    const Admission winner =
        co_await scope_.Try([&store = runtime_.store(), submission] { return Forestall(store, submission); });
    if (!IsSameJob(winner.plan.spec(), cancel.spec())) throw UsedIdError(job_id);
    NoteForestalled(winner);
  }
  // If the outcome cannot be stored, the client hears why, and that the job has not ended.
  const JobStatus status = co_await Watch(job_id, kWaitingAnswerSeconds, Purpose::kToCancel);
  if (status.ending_is_unknown()) co_await queue_.Shelve(job_id).Within(scope_.life());
  co_return status;
}

// Answers when the job ends, or after `seconds`.
Future<JobStatus> ClientService::Watch(std::string job_id, double seconds, Purpose purpose) {
  ValidateJobId(job_id);
  const bool cancels = purpose == Purpose::kToCancel;
  if (const JobStatus* ended = queue_.FindEnded(job_id)) co_return *ended;
  QueuedJob* job = queue_.Find(job_id);
  if (job == nullptr) {
    const bool is_confirmed = opinions_.state_is_confirmed();
    auto admission =
        co_await scope_.Try([&store = runtime_.store(), state_url = queue_.state_url(), job_id, purpose] {
          return Readmit(store, state_url, job_id, purpose == Purpose::kToLook);
        });
    if (admission && admission->is_shelved) co_return ShelvedStatusOf(admission->plan);
    for (Pending& pending : pending_ | std::views::values) {
      if (admission || pending.submit.job_id() != job_id) continue;
      if (!cancels || pending.fate == Pending::Fate::kRefused)
        throw Error(ErrorKind::kUnavailable, std::format("job '{}' is not accepted yet", job_id));
      if (!is_confirmed) break;
      pending.fate = Pending::Fate::kCancelled;
      Request::Cancel cancel;
      cancel.set_job_id(job_id);
      *cancel.mutable_spec() = pending.submit.spec();
      co_return co_await Cancel(std::move(cancel));
    }
    // It may have been accepted here while the store was being read.
    if (!admission && (queue_.Find(job_id) != nullptr || queue_.FindEnded(job_id) != nullptr))
      co_return co_await Watch(job_id, seconds, purpose);
    if (!admission && !is_confirmed) throw UnconfirmedError(queue_.state_url());
    if (!admission && runtime_.Now() < knows_submits_at_) {
      co_await scope_.Sleep(kBeatSeconds);
      co_return co_await Watch(job_id, seconds, purpose);
    }
    if (!admission) throw NoJobError(job_id, queue_.history(), runtime_.WallMicros());
    job = Enqueue(*admission);
    if (job == nullptr) co_return *admission->ending;
  }
  job->watched_at = runtime_.Now();
  // Another leader may have ended the job, and told this client so.
  const auto stored = std::make_shared<std::optional<JobStatus>>();
  const bool asks_store =
      seconds == 0 && !job->has_ending && queue_.state_url() != LocalStateUrl(job->plan->spec());
  co_await scope_.Expect([&](const auto& wake) {
    std::erase_if(job->watchers, std::mem_fn(&Future<>::Promise::is_kept));
    scope_.After(asks_store ? kBeatSeconds : seconds, job->watchers.emplace_back(wake));
    if (asks_store) {
      scope_.Try(
          Scope::Lane::kStore, 0,
          [ledger = Ledger(runtime_.store(), queue_.state_url()), plan = job->plan] {
            return ledger.ReadEnding(*plan);
          },
          [=](std::optional<JobStatus> ending) {
            *stored = std::move(ending);
            wake();
          },
          [wake](const Error& /*error*/) { wake(); });
    }
    if (cancels) hooks_.cancel(*job);
  });
  const JobStatus* ended = queue_.FindEnded(job_id);
  // Another client's cancel may have taken it off the queue.
  job = queue_.Find(job_id);
  if (ended == nullptr && job == nullptr)
    throw Error(ErrorKind::kUnavailable, std::format("job '{}' has just left the queue", job_id));
  // Through the queue, so that no later answer goes back on this one.
  if (ended == nullptr && *stored) {
    Outcome outcome;
    *outcome.mutable_status() = std::move(**stored);
    hooks_.end(*job, std::move(outcome));
    co_return co_await Watch(job_id, kShortDrainSeconds + 2 * kWaitingAnswerSeconds, Purpose::kToFollow);
  }
  co_return ended != nullptr ? *ended : hooks_.status_of(*job);
}

}  // namespace nearjoin
