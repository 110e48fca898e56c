#include "cluster/coordinator/client_service.h"

#include <format>
#include <ranges>

#include "job/commit.h"
#include "plan/folders.h"
#include "plan/spec.h"
#include "plan/status.h"
#include "store/url.h"

namespace nearjoin {
namespace {

constexpr int kTriesWithoutClient = 30;

constexpr size_t kAcknowledgedJobsKept = 1000;

// A leader whose state folder may be the wrong one accepts no job, and calls none unknown.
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
        static_cast<double>(std::abs(now_us - past.submitted_us())) / 1e6 < kResubmitSeconds;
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

// If the share was gone for a moment, the probe lies under its mount point, where no node would find it.
void RequireProbe(GuardedStore& store, const Plan& draft) {
  if (IsS3(draft.spec().out())) return;
  store.Prove();
  if (SeesOutput(store, draft)) return;
  throw Error(ErrorKind::kUnavailable, std::format("{} was written, yet is not there", ProbeUrl(draft)));
}

// Throws only for a passing fault. Whether any other refuses the job is left to its admission.
void TryWriting(Store& store, const std::string& state_url) {
  try {
    RequirePutIfAbsent(store, state_url);
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
  }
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
  const std::string key = submit.SerializeAsString();
  Response response;
  try {
    if (request.has_submit()) {
      const Pending asking{submit, runtime_.WallMicros() - request.age_us(),
                           runtime_.Now() - static_cast<double>(request.age_us()) / 1e6};
      const auto [pending, is_first] = pending_.try_emplace(key, asking);
      pending->second.callers.push_back(callers.front());
      pending->second.is_abandoned = false;
      if (pending->second.clients.insert(client).second) KeepFirstAsking(asking);
      if (!is_first) co_return;
      response = co_await AdmitPatiently(pending->second);
    } else if (request.has_cancel()) {
      *response.mutable_job() = co_await Cancel(request.cancel());
    } else {
      *response.mutable_job() =
          co_await Watch(request.watch().job_id(), request.watch().wait_ms() / 1000.0, false);
    }
  } catch (const Error& error) {
    *(error.kind() == ErrorKind::kUnavailable ? response.mutable_try_again() : response.mutable_failure()) =
        ToFailure(error);
  }
  // A refusal is final, and a later leader may have accepted the job meanwhile.
  if (response.has_failure() && !co_await scope_.Succeeds(hooks_.prove_lead)) response.mutable_not_leader();
  if (request.has_submit() && response.has_try_again())
    response.set_age_us(AgeUs(runtime_, pending_.at(key).asked_at));
  if (request.has_submit()) callers = pending_.extract(key).mapped().callers;
  if (request.has_submit() && response.has_job()) NoteAcknowledged(response.job());
  Send(callers, response);
  // A client that is told to try again may give up. If the job is accepted after all, that hides this entry.
  if (!request.has_submit() || !(response.has_failure() || response.has_try_again())) co_return;
  if (response.has_try_again() && queue_.Knows(submit.job_id())) co_return;
  JobStatus refusal = StatusOf(submit, runtime_.WallMicros());
  refusal.set_state(JobStatus::REFUSED);
  *refusal.mutable_failure() = response.has_failure() ? response.failure() : response.try_again();
  queue_.Remember(refusal);
}

void ClientService::NoteAcknowledged(const JobStatus& job) {
  const auto is_it = [&](const Acknowledged& other) {
    return other.submitted_us == job.submitted_us() && other.out == job.out();
  };
  // A job that was cancelled before it was accepted has its time from this node's clock alone.
  if (job.state() == JobStatus::CANCELLED || std::ranges::any_of(acknowledged_, is_it)) return;
  acknowledged_.push_back({job.out(), job.submitted_us(), runtime_.Now()});
  if (acknowledged_.size() > kAcknowledgedJobsKept) acknowledged_.pop_front();
}

// A command that is run again may differ in its deadline or its workers, and still be the same job.
// The commands may reach a new leader in any order.
void ClientService::KeepFirstAsking(Pending first) {
  auto twins = pending_ | std::views::values | std::views::filter([&](const Pending& other) {
                 return other.submit.job_id() == first.submit.job_id() &&
                        IsSameJob(other.submit.spec(), first.submit.spec());
               });
  for (const Pending& twin : twins) {
    if (twin.asked_at < first.asked_at) first = twin;
  }
  for (Pending& twin : twins) {
    twin.asked_us = first.asked_us;
    twin.asked_at = first.asked_at;
    twin.after_us = LastPlaceBefore(twin);
    *twin.submit.mutable_schedule() = first.submit.schedule();
  }
}

int64_t ClientService::LastPlaceBefore(const Pending& pending) const {
  int64_t last_us = 0;
  for (const Acknowledged& job : acknowledged_) {
    if (job.at <= pending.asked_at && job.out == pending.submit.spec().out())
      last_us = std::max(last_us, job.submitted_us);
  }
  return last_us;
}

void ClientService::Send(const std::vector<Caller>& callers, const Response& response) {
  for (const auto& [client, number] : callers) {
    Message message;
    *message.mutable_response() = response;
    message.mutable_response()->set_number(number);
    runtime_.Send(client, std::move(message));
  }
}

Future<Response> ClientService::AdmitPatiently(Pending& pending) {
  for (int tries = 1;; ++tries) {
    try {
      co_return co_await Admit(pending);
    } catch (const Error& error) {
      const bool has_patience = pending.submit.min_workers() > 0 || tries < kTriesWithoutClient;
      if (error.kind() != ErrorKind::kUnavailable || !pending.is_abandoned || !has_patience) throw;
      pending.fault = ToFailure(error).message();
    }
    co_await scope_.Sleep(kStuckRetrySeconds);
  }
}

Future<Response> ClientService::Admit(Pending& pending) {
  const Request::Submit& submit = pending.submit;
  Validate(submit, queue_.state_url());
  std::optional<Admission> admission;
  std::optional<Error> refusal;
  try {
    admission = co_await Draft(pending);
  } catch (const Error& error) {
    const bool is_passing =
        error.kind() == ErrorKind::kUnavailable && !dynamic_cast<const UnsharedFolder*>(&error);
    // A standby knows of no job that waits here, so it would take over and give its id away.
    if (is_passing || !submit.has_standbys() || IsIdHeld(submit)) throw;
    refusal = error;
  }
  if (refusal && co_await opinions_.AskStandbys(submit, scope_.life()).Within(scope_.life())) {
    throw Error(ErrorKind::kUnavailable,
                std::format("a standby is taking over, since for the leader {}", refusal->what()));
  }
  if (refusal) throw Error(*refusal);

  if (Plan& draft = admission->plan; admission->is_draft) {
    draft.set_asked_us(pending.asked_us);
    draft.set_accepted_us(runtime_.WallMicros());
    *draft.mutable_schedule() = submit.schedule();
    admission = co_await scope_.Try([&store = runtime_.store(), &pool = runtime_.store_pool(), draft] {
      RequireProbe(store, draft);
      return Accept(store, draft, pool);
    });
  }
  // A job without an id may take up an interrupted one, whose deadline no longer holds.
  if (submit.job_id().empty()) *admission->plan.mutable_schedule() = submit.schedule();
  Overtake(submit.job_id());
  const QueuedJob* job = Enqueue(*admission);
  Response response;
  *response.mutable_job() = job != nullptr ? hooks_.status_of(*job) : *admission->ending;
  hooks_.on_queued();
  co_return response;
}

Future<Admission> ClientService::Draft(Pending& pending) {
  const Request::Submit& submit = pending.submit;
  for (;;) {
    // The client may have gone to a later leader, whose refusal must hold.
    if (pending.is_abandoned && !co_await scope_.Succeeds(hooks_.prove_lead))
      throw Error(ErrorKind::kUnavailable, "the store does not confirm that this coordinator leads");
    // A draft whose plan may yet land must keep its probe, and this job is tried without limit.
    if (!pending.fault.empty() && submit.min_workers() > 0) {
      co_await scope_.Try([&store = runtime_.store(), state_url = queue_.state_url()] {
        TryWriting(store, state_url);
        return std::monostate();
      });
    }
    Submission submission{.job_id = submit.job_id(),
                          .spec = submit.spec(),
                          .state_url = queue_.state_url(),
                          .submitted_us = pending.asked_us,
                          .nonce = runtime_.Random(),
                          .experience = queue_.CurrentExperience(),
                          .age_us = std::bind_front(AgeUs, std::ref(runtime_), pending.asked_at),
                          .after_us = pending.after_us};
    // With no machines it only looks for an earlier job with this id, which needs none.
    if (opinions_.state_is_confirmed() && WhyWait(submit).empty() && !IsIdHeld(submit))
      submission.machines = roster_.Machines();
    auto admission =
        co_await opinions_.Draft(submission, submit.has_standbys(), scope_.life()).Within(scope_.life());
    // An earlier command for this job has come meanwhile, and the draft has the wrong place.
    if (admission && admission->is_draft && submission.submitted_us != pending.asked_us) {
      co_await opinions_.GiveUp(admission->plan).Within(scope_.life());
      continue;
    }
    if (admission) co_return std::move(*admission);

    co_await scope_.Try([&store = runtime_.store(), &pool = runtime_.store_pool(), submission] {
      store.Confirm([&] { CheckOutput(store, submission, pool); });
      return std::monostate();
    });
    if (IsIdHeld(submit)) throw UsedIdError(submit.job_id());
    co_await WaitForWorkers(pending);
    if (std::exchange(pending.is_overtaken, false)) continue;
    if (roster_.alive() == 0) {
      throw Error(
          ErrorKind::kUnavailable, "the job needs a worker, and the cluster has none",
          "start workers, and check that they can reach the coordinator; --min-workers waits for them");
    }
    if (!opinions_.state_is_confirmed()) throw UnconfirmedError(queue_.state_url());
  }
}

// The client is told about once a second, and asks again. If it stops, the job waits on without it.
Future<> ClientService::WaitForWorkers(Pending& pending) {
  pending.is_waiting = true;
  for (double told_at = runtime_.Now();; co_await scope_.Sleep(kPollSoonSeconds)) {
    pending.waited_until = runtime_.Now();
    const bool is_over = pending.is_overtaken || WhyWait(pending.submit).empty();
    if (is_over && (pending.is_abandoned || !pending.callers.empty())) break;
    if (runtime_.Now() - told_at < kWaitingAnswerSeconds) continue;
    pending.is_abandoned = pending.callers.empty();
    Send(std::exchange(pending.callers, {}), Waiting(pending));
    told_at = runtime_.Now();
  }
  pending.is_waiting = false;
  co_return {};
}

bool ClientService::IsIdHeld(const Request::Submit& submit) const {
  return std::ranges::any_of(pending_ | std::views::values, [&](const Pending& other) {
    return other.waited_until && !other.is_overtaken && other.submit.job_id() == submit.job_id() &&
           !IsSameJob(other.submit.spec(), submit.spec());
  });
}

void ClientService::Overtake(const std::string& job_id) {
  for (Pending& pending : pending_ | std::views::values)
    pending.is_overtaken |= pending.submit.job_id() == job_id;
}

std::string ClientService::WhyWait(const Request::Submit& submit) const {
  if (roster_.alive() < submit.min_workers())
    return std::format("waiting for {} workers, of which {} are up", submit.min_workers(), roster_.alive());
  // A plan is written once, and one for the few workers that came first would leave the rest idle.
  return roster_.complete() ? "" : "waiting for the workers to connect";
}

Response ClientService::Waiting(const Pending& pending) const {
  Response response;
  response.set_age_us(AgeUs(runtime_, pending.asked_at));
  JobStatus& status = *response.mutable_waiting() = StatusOf(pending.submit, pending.asked_us);
  status.set_activity(WhyWait(pending.submit));
  status.set_waits_for("workers");
  if (status.activity().empty() && !pending.fault.empty()) SetWaitingForStore(status, pending.fault);
  SetSchedule(status, pending.submit.schedule());
  JudgeLateness(status, runtime_.WallMicros());
  return response;
}

std::vector<JobStatus> ClientService::WaitingJobs() const {
  std::vector<JobStatus> jobs;
  for (const Pending& pending : pending_ | std::views::values) {
    // Its plan may have landed despite the fault.
    const bool is_retried = !pending.fault.empty() && !queue_.Knows(pending.submit.job_id());
    if ((pending.is_waiting || is_retried) && !pending.is_overtaken)
      jobs.push_back(Waiting(pending).waiting());
  }
  return jobs;
}

// An admission that hangs holds the others up for no longer than a job that stalls.
bool ClientService::ExpectsJobBefore(const Plan& next) const {
  return std::ranges::any_of(pending_ | std::views::values, [&](const Pending& pending) {
    const int32_t priority = pending.submit.schedule().priority();
    // Only a job that was told to wait has stood in the queue. Others take their turn by age once accepted.
    const bool goes_before = priority == next.schedule().priority()
                                 ? pending.submit.min_workers() > 0 && pending.asked_us < next.submitted_us()
                                 : priority > next.schedule().priority();
    return goes_before && pending.waited_until && !pending.is_overtaken &&
           runtime_.Now() - *pending.waited_until < kStalledSeconds && WhyWait(pending.submit).empty();
  });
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
  return &job;
}

Future<JobStatus> ClientService::Cancel(Request::Cancel cancel) {
  const std::string& job_id = cancel.job_id();
  ValidateJobId(job_id);
  // Its client may ask the next leader, and an earlier one may be storing its plan. Only a record stops both.
  if (cancel.has_spec() && queue_.Find(job_id) == nullptr && queue_.FindEnded(job_id) == nullptr) {
    const Submission submission{.job_id = job_id,
                                .spec = cancel.spec(),
                                .state_url = queue_.state_url(),
                                .submitted_us = runtime_.WallMicros(),
                                .nonce = runtime_.Random()};
    const Admission winner =
        co_await scope_.Try([&store = runtime_.store(), submission] { return Forestall(store, submission); });
    Overtake(job_id);
    if (winner.ending && !queue_.Knows(job_id)) queue_.Remember(*winner.ending);
  }
  // If the outcome cannot be stored, the client hears why, and that the job has not ended.
  co_return co_await Watch(job_id, kWaitingAnswerSeconds, true);
}

// Answers when the job ends, or after `seconds`.
Future<JobStatus> ClientService::Watch(std::string job_id, double seconds, bool cancels) {
  ValidateJobId(job_id);
  if (const JobStatus* ended = queue_.FindEnded(job_id)) co_return *ended;
  QueuedJob* job = queue_.Find(job_id);
  if (job == nullptr) {
    const bool is_confirmed = opinions_.state_is_confirmed();
    // Even a job that waits here may have been accepted by another leader.
    auto admission = co_await scope_.Try([&store = runtime_.store(), state_url = queue_.state_url(), job_id] {
      return Readmit(store, state_url, job_id);
    });
    for (const Pending& pending : pending_ | std::views::values) {
      if (admission || pending.submit.job_id() != job_id) continue;
      if (cancels && opinions_.state_is_confirmed()) {
        Request::Cancel cancel;
        cancel.set_job_id(job_id);
        *cancel.mutable_spec() = pending.submit.spec();
        co_return co_await Cancel(std::move(cancel));
      }
      if (cancels && !pending.is_waiting) continue;
      const JobStatus waiting = Waiting(pending).waiting();
      // No worker has confirmed the state folder, so a cancel there might not reach the next leader.
      if (cancels) {
        throw Error(ErrorKind::kUsage,
                    std::format("job '{}' is not accepted yet: it is {}", job_id, waiting.activity()),
                    "press Ctrl-C in the command that submits it, or cancel it once a worker is up");
      }
      co_await scope_.Sleep(seconds);
      co_return waiting;
    }
    // It may have been accepted here while the store was being read.
    if (!admission && (queue_.Find(job_id) != nullptr || queue_.FindEnded(job_id) != nullptr))
      co_return co_await Watch(job_id, seconds, cancels);
    if (!admission && !is_confirmed) throw UnconfirmedError(queue_.state_url());
    if (!admission && runtime_.Now() < knows_submits_at_) {
      co_await scope_.Sleep(kBeatSeconds);
      co_return co_await Watch(job_id, seconds, cancels);
    }
    if (!admission) throw NoJobError(job_id, queue_.history(), runtime_.WallMicros());
    job = Enqueue(*admission);
    if (job == nullptr) co_return *admission->ending;
  }
  co_await scope_.Expect([&](const auto& wake) {
    std::erase_if(job->watchers, std::mem_fn(&Future<>::Promise::is_kept));
    scope_.After(seconds, job->watchers.emplace_back(wake));
    if (cancels) hooks_.cancel(*job);
  });
  const JobStatus* ended = queue_.FindEnded(job_id);
  co_return ended != nullptr ? *ended : hooks_.status_of(*job);
}

}  // namespace nearjoin
