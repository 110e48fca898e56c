#include "job/admission.h"

#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <format>

#include "base/error.h"
#include "delta/publish.h"
#include "job/commit.h"
#include "job/input_notes.h"
#include "job/input_paths.h"
#include "job/landmark.h"
#include "job/ledger.h"
#include "job/opening.h"
#include "job/output.h"
#include "job/output_guards.h"
#include "job/replanning.h"
#include "job/stored_parts.h"
#include "job/turn.h"
#include "plan/folders.h"
#include "plan/spec.h"
#include "plan/status.h"
#include "planner/old_plans.h"
#include "planner/planner.h"
#include "store/access.h"
#include "store/url.h"
#include "table/packed_files.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// The retry may spell its output in another way.
bool IsRetryOf(JobSpec first, const JobSpec& retry) {
  const std::string out = std::exchange(*first.mutable_out(), retry.out());
  return IsSameJob(first, retry) && (out == retry.out() || EndOfLinks(out) == EndOfLinks(retry.out()));
}

void RequireSameJob(const Plan& earlier, const JobSpec& spec) {
  if (!IsRetryOf(earlier.spec(), spec)) throw UsedIdError(earlier.job_id());
}

// Makes it as old as the first command for its job that a leader has put off.
void TakePlaceOfFirstTry(const Ledger& ledger, Submission& submission) {
  const int64_t first_us =
      ledger.AgeOfFirstTry(submission.job_id, submission.nonce,
                           [&](const JobSpec& first) { return IsRetryOf(first, submission.spec); });
  const int64_t head_start_us = first_us - submission.age_us();
  if (first_us == 0 || head_start_us <= 0) return;
  submission.submitted_us -= head_start_us;
  submission.head_start_us += head_start_us;
  submission.age_us = [=, own = submission.age_us] { return own() + head_start_us; };
}

// A job whose plan is damaged will never run, and must not keep others from running.
std::vector<Plan> ReadPlans(const Ledger& ledger, const std::vector<std::string>& queued, Pool& store_pool) {
  std::vector<Plan> plans(queued.size());
  store_pool.ParallelFor(queued.size(), [&](size_t job) {
    try {
      plans[job] = ledger.ReadPlan(queued[job]).value_or(Plan());
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::kUnavailable) throw;
    }
  });
  std::erase_if(plans, [](const Plan& plan) { return plan.run_id().empty(); });
  std::ranges::sort(plans, {}, &Plan::submitted_us);
  return plans;
}

struct Pinned {
  Rivals rivals;
  Inputs inputs;
};

// Reads a draft's rivals in the very folder that gets its marker.
class TurnTaker {
 public:
  TurnTaker(Store& store, const Plan& draft, const Submission& submission, Pool& store_pool)
      : store_(store), draft_(draft), submission_(submission), pool_(store_pool) {
    Hold();
  }

  Output& output() const { return *output_; }

  Rivals Look() const {
    const Ledger ledger(store_, draft_.state_url());
    Rivals rivals = FindRivals(*held_, draft_, *output_, ReadPlans(ledger, ledger.OlderQueuedJobs(), pool_),
                               submission_.age_us, pool_);
    rivals.head_start_us = submission_.head_start_us;
    return rivals;
  }

  void Mark(Plan& draft, Rivals rivals) {
    const bool is_local = draft.state_url() == LocalStateUrl(draft.spec());
    const auto records =
        is_local ? RecordsName{draft.state_url()} : RecordsName::Read(store_, draft.state_url());
    // Before any folder is made, and again once the marker has shown where writes go.
    RequireLandmark(store_, draft.spec(), submission_.landmark);
    // All who may replace the file keep their records there.
    if (is_local && draft.spec().single_file()) {
      for (const char* folder : {"", "/jobs"}) MakeSharedFolder(draft.state_url() + folder);
    }
    // A folder that is missing can be held only once it is made, and another may have come in its place.
    if (const std::string& out = draft.spec().out(); !IsS3(out) && !HoldsAResult(draft)) {
      PutProbe(store_, draft, records);
      Hold();
      if (draft.spec().single_file() || held_->List(out).size() > 1) rivals = Look();
    }
    submission_.earlier_draft != nullptr
        ? KeepTurn(*held_, draft, records, *submission_.earlier_draft)
        : TakeTurn(*held_, draft, records, *output_, rivals, submission_.age_us);
    RequireLandmark(*held_, draft.spec(), submission_.landmark);
  }

 private:
  void Hold() {
    output_.reset();
    held_ = HoldOutput(store_, draft_);
    output_ = OpenOutput(*held_, draft_, pool_);
  }

  Store& store_;
  const Plan& draft_;
  const Submission& submission_;
  Pool& pool_;
  std::shared_ptr<Store> held_;
  std::unique_ptr<Output> output_;
};

// Fills in all that the plan takes from the store.
Pinned PinEverything(Plan& plan, const TurnTaker& turn, bool may_defer, const Submission& submission,
                     Store& store, Pool& store_pool) {
  Pinned pinned;
  const Output::Pinned& of_output = pinned.rivals.pinned;
  Plan opened = plan;
  const std::function<void()> steps[] = {
      [&] { pinned.rivals = turn.Look(); },
      [&] {
        pinned.inputs = ListInputs(store, submission.spec, store_pool);
        FindEarlierIndex(pinned.inputs, opened, store, store_pool);
        if (!may_defer || !DeferOpening(opened, pinned.inputs, store, store_pool))
          PinInputs(opened, pinned.inputs, store, store_pool);
      }};
  if (plan.spec().kind() == JobSpec::INDEX) {
    // A refresh reads the version of the output that it pinned.
    steps[0]();
    opened.set_pinned_version(of_output.version);
    try {
      steps[1]();
    } catch (const Error&) {
      // Another build may have replaced that version, and a clean-up taken its files.
      if (turn.output().Pin().version == of_output.version) throw;
      return PinEverything(plan, turn, may_defer, submission, store, store_pool);
    }
  } else {
    store_pool.ParallelFor(2, [&](size_t step) { steps[step](); });
  }
  plan = std::move(opened);
  plan.set_pinned_version(of_output.version);
  return pinned;
}

// It was neither cancelled nor failed, and still has the files for the scoring or publishing that is left.
bool CanGoOn(Store& store, const Plan& plan) {
  const Ledger ledger(store, plan.state_url());
  std::optional<Outcome> outcome;
  if (FaultOf([&] { outcome = ledger.ReadOutcome(plan); }) || !SeesOutput(store, plan)) return false;
  return !outcome || (outcome->status().state() == JobStatus::COMMITTED && !ledger.ReadEnding(plan) &&
                      (!plan.spec().single_file() || MissingParts(store, plan, outcome->parts()).empty()));
}

const IndexInput& IndexOf(const Plan& plan) {
  if (plan.has_index()) return plan.index().earlier();
  return plan.has_exact_index() ? plan.exact_index() : plan.approx().index();
}

// Its options, its inputs and its index must be the same.
bool IsInterruptedTwin(Store& store, const Plan& plan, const Plan& wanted) {
  return IsSameJob(plan.spec(), wanted.spec()) && ObjectionToSnapshots(plan).empty() &&
         IsSameSnapshot(plan.queries(), wanted.queries()) && IsSameSnapshot(plan.base(), wanted.base()) &&
         IsSameSnapshot(plan.exclusions(), wanted.exclusions()) && plan.state_url() == wanted.state_url() &&
         IsSameSnapshot(IndexOf(plan).table(), IndexOf(wanted).table()) &&
         IndexOf(plan).lists_url() == IndexOf(wanted).lists_url() && CanGoOn(store, plan);
}

// No other worker can come to this process. A refusal leaves the job for one with more room.
void RequireRoomToGoOn(const Ledger& ledger, const Plan& plan, std::span<const Machine> machines) {
  if (!CanRunOn(plan, machines) && !ledger.ReadOutcome(plan))
    ListRevisions(plan, {}, machines, [](const Plan& /*revision*/) {});
}

Plan BlankPlan(const Submission& submission) {
  Plan plan;
  const std::string nonce = std::format("{:016x}", submission.nonce);
  plan.set_job_id(submission.job_id.empty() ? nonce : submission.job_id);
  plan.set_run_id(submission.job_id.empty() ? nonce : submission.job_id + "-" + nonce);
  plan.set_submitted_us(submission.submitted_us);
  plan.set_state_url(submission.state_url);
  *plan.mutable_spec() = WithoutListings(submission.spec);
  return plan;
}

void ResolveOutput(Plan& plan) {
  plan.set_real_out(FollowLinks(plan.spec().out()));
  if (plan.spec().single_file()) plan.set_side_folder(FindSideFolder(plan.spec()));
  if (plan.side_folder() == plan.state_url()) plan.clear_side_folder();
}

Admission TakeId(Store& store, const Plan& blank, const JobStatus& ending) {
  if (auto earlier = Readmit(store, blank.state_url(), blank.job_id())) return std::move(*earlier);
  Ledger(store, blank.state_url()).AcceptEnded(blank, ending);
  if (auto winner = Readmit(store, blank.state_url(), blank.job_id())) return std::move(*winner);
  throw Error(ErrorKind::kUnavailable,
              std::format("the plan of job {} is stored, yet not found", blank.job_id()));
}

// The job that the output names with the request's id, unless the plan that was found under that id counts.
std::optional<Admission> FindInOutput(Store& store, const Plan& request, const Plan* found,
                                      Pool& store_pool) {
  if (found != nullptr) {
    if (!IsForgotten(store, *found, store_pool)) return std::nullopt;
    FinishEndedJobs(store, request, store_pool);
  }
  if (auto ending = OpenOutput(store, request, store_pool)->FindEarlierRun())
    return Admission{.plan = request, .ending = std::move(ending)};
  if (found == nullptr) return std::nullopt;
  throw Error(ErrorKind::kUnavailable,
              std::format("an ended run of job {} has left its plan", request.job_id()));
}

// For an id that only the output knows. Its command may be no retry but the next night's, which must not be
// told that today's rows are there. Otherwise a cluster holds the id from now on.
void Adopt(Store& store, Plan request, const JobSpec& spec, const JobStatus& ending, Pool& store_pool) {
  const std::string note = OpenOutput(store, request, store_pool)->InputsOf(ending);
  // Inputs may be deleted once their job has committed.
  if (Inputs inputs; !note.empty() && !FaultOf([&] { inputs = ListInputs(store, spec, store_pool); })) {
    OpenInputs(request, inputs, store, store_pool);
    if (const auto url = FindChangedInput(note, request)) {
      throw Error(ErrorKind::kUsage,
                  std::format("job id '{}' has written {} before, and {} has changed since", request.job_id(),
                              spec.out(), *url),
                  "that job has committed; give each new one its own --job-id");
    }
  }
  if (request.state_url() != LocalStateUrl(spec))
    Ledger(store, request.state_url()).CopyEnding(request.spec(), ending);
}

// For a draft whose plan is not stored. A store that has turned it down may also keep the marker.
void DiscardRefused(Store& store, const Plan& draft) {
  try {
    DeleteDraft(store, draft);
  } catch (const Error& error) {
    spdlog::debug("the marker of job {} stays: {}", draft.job_id(), error.what());
  }
}

// Its process may still be running. The ending comes first, so that it does not fail for the missing files.
void Retire(Store& store, const Plan& superseded, Pool& store_pool) {
  JobStatus ending = StatusOf(superseded);
  ending.set_state(JobStatus::SUPERSEDED);
  const auto published = OpenOutput(store, superseded, store_pool)->FindPublished();
  DeleteLeftovers(store, superseded, store_pool,
                  published ? *published : Ledger(store, superseded.state_url()).End(ending));
}

// After a passing fault, the deletion would most likely only add to the wait. But without a cluster
// nobody would do it later, so a mount that answers gets a try.
void DiscardIfRefused(Store& store, const Plan& draft, const std::function<void()>& step) {
  try {
    step();
  } catch (const Error& error) {
    const bool is_worth_a_try = dynamic_cast<const UnsharedFolder*>(&error) != nullptr ||
                                (draft.state_url() == LocalStateUrl(draft.spec()) &&
                                 !IsS3(draft.spec().out()) && store.UnansweredUrl().empty());
    if (error.kind() != ErrorKind::kUnavailable || is_worth_a_try) DiscardRefused(store, draft);
    throw;
  }
}

// Leaves out what may differ in a retry.
JobSpec Essence(JobSpec spec) {
  spec.clear_iceberg();
  spec.clear_k_is_default();
  spec.mutable_tuning();  // An empty one is as good as none.
  for (TableSpec* table : {spec.mutable_queries(), spec.mutable_base()}) {
    if (table->id_column() == "id") table->clear_id_column();  // To name the default changes no row.
  }
  if (spec.copies_folder().empty()) return spec;
  for (std::string* url :
       {spec.mutable_queries()->mutable_url(), spec.mutable_base()->mutable_url(), spec.mutable_exclude()}) {
    if (url->starts_with(spec.copies_folder() + "/")) url->replace(0, spec.copies_folder().size(), "copy:");
  }
  spec.clear_copies_folder();
  return spec;
}

}  // namespace

bool IsSameJob(const JobSpec& one, const JobSpec& other) {
  // A retry may leave out the k that the first job chose. One that adds it may commit where the first cannot.
  if (one.k_is_default() && !other.k_is_default()) return false;
  return google::protobuf::util::MessageDifferencer::Equals(Essence(WithoutListings(one)),
                                                            Essence(WithoutListings(other)));
}

std::string EssenceOf(const JobSpec& spec) { return CanonicalBytes(Essence(WithoutListings(spec))); }

Error UsedIdError(const std::string& job_id) {
  return {ErrorKind::kUsage, std::format("job id '{}' was used before, with other options", job_id),
          "give this job its own --job-id"};
}

int64_t CheckOutput(Store& store, const Submission& submission, Pool& store_pool) {
  const Plan plan = BlankPlan(submission);
  return OpenOutput(store, plan, store_pool)->Pin().latest_submitted_us;
}

std::optional<Admission> Readmit(Store& store, const std::string& state_url, const std::string& job_id,
                                 bool only_looks) {
  const Ledger ledger(store, state_url);
  auto plan = ledger.ReadPlan(job_id);
  if (auto ending = plan ? ledger.ReadEnding(*plan) : std::nullopt)
    return Admission{.plan = std::move(*plan), .ending = std::move(ending)};
  if (plan && ledger.IsQueued(*plan)) return Admission{.plan = std::move(*plan)};
  if (auto copy = ledger.ReadEndedCopy(job_id); copy && (!plan || JobRunOf(*plan) == copy->first.run_id()))
    return Admission{.plan = std::move(copy->first), .ending = std::move(copy->second)};
  if (!plan) return std::nullopt;
  const bool is_shelved = only_looks && ledger.ReadOutcome(*plan) && !ledger.ReadEnding(*plan);
  // A plan expires before its ending, so the job is unfinished only if its plan is still there.
  if (is_shelved && ledger.ReadPlan(job_id)) return Admission{.plan = std::move(*plan), .is_shelved = true};
  if (!ledger.Requeue(*plan)) return Readmit(store, state_url, job_id, only_looks);
  return Admission{.plan = std::move(*plan)};
}

Admission Forestall(Store& store, const Submission& submission) {
  const Plan plan = BlankPlan(submission);
  JobStatus ending = StatusOf(plan);
  ending.set_state(JobStatus::CANCELLED);
  return TakeId(store, plan, ending);
}

Forestalling ForestallDrafts(Store& store, const Submission& submission, const Error& refusal,
                             OtherTries tries) {
  const Plan plan = BlankPlan(submission);
  try {
    Plan resolved = plan;
    ResolveOutput(resolved);
    if (FindOtherDrafts(store, resolved).empty()) return {};
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    // An output that may not be read is itself a reason to refuse, but may hide a draft.
    if (!tries.are_possible) return {};
  }
  try {
    if (auto earlier = Readmit(store, plan.state_url(), plan.job_id())) return {.winner = std::move(earlier)};
    // If the records can store the failure, a fault of theirs has passed.
    if (tries.has_namesake || IsWithin(refusal.record(), plan.state_url()) ||
        (!tries.inputs_are_gone && FindUnseenInput(store, submission.spec)))
      return {.is_provisional = true};
    return {.winner = TakeId(store, plan, Failed(StatusOf(plan), ToFailure(refusal)).status())};
  } catch (const Error& error) {
    throw Error(ErrorKind::kUnavailable, error.what(), error.hint());
  }
}

void DeleteForestalledDrafts(Store& store, Plan ended) {
  ResolveOutput(ended);
  DeleteOtherDrafts(store, ended);
}

std::optional<Admission> Admit(Store& store, const Submission& submission, Pool& store_pool) {
  auto admission = Draft(store, submission, store_pool);
  if (admission && admission->is_draft) return Accept(store, admission->plan, store_pool);
  return admission;
}

std::optional<Admission> Draft(Store& store, Submission submission, Pool& store_pool) {
  const Ledger ledger(store, submission.state_url);
  Plan plan = BlankPlan(submission);
  const bool named = !submission.job_id.empty();
  FinishEndedJobs(store, plan, store_pool);
  std::optional<Plan> unmarked;
  if (named) {
    const auto held = HoldRecords(store, plan);
    auto earlier = Readmit(*held, plan.state_url(), plan.job_id());
    // A command that waits for workers can still be cancelled, and does not read the output at each try.
    if (!earlier && submission.machines.empty() && submission.min_workers == 0) {
      RequireOutsideState(plan);
      return std::nullopt;
    }
    if (auto committed = FindInOutput(*held, plan, earlier ? &earlier->plan : nullptr, store_pool)) {
      Adopt(*held, plan, submission.spec, *committed->ending, store_pool);
      return committed;
    }
    if (earlier && HasLostItsMarker(*held, earlier->plan)) {
      // That run can never commit, but nothing says that it is over. Its retry is a new one with its turn.
      unmarked = std::move(earlier->plan);
      if (IsRetryOf(unmarked->spec(), plan.spec())) submission.earlier_draft = &*unmarked;
    } else if (earlier) {
      RequireSameJob(earlier->plan, plan.spec());
      if (earlier->ending || plan.state_url() != LocalStateUrl(plan.spec())) return earlier;
      if (submission.machines.empty()) return std::nullopt;
      if (!plan.spec().single_file()) delta::RequireNoRestore(*held, plan.spec().out());
      RequireRoomToGoOn(ledger, earlier->plan, submission.machines);
      return earlier;
    }
  }
  RequireOutsideState(plan);
  if (submission.machines.empty() && submission.min_workers == 0) return std::nullopt;
  const bool is_local = plan.state_url() == LocalStateUrl(plan.spec());
  if (named && !is_local && submission.age_us) TakePlaceOfFirstTry(ledger, submission);
  plan.set_submitted_us(submission.submitted_us);
  RequireLandmark(store, plan.spec(), submission.landmark);
  ResolveOutput(plan);
  const std::vector<Plan> interrupted =
      named ? std::vector<Plan>() : ReadPlans(ledger, ledger.QueuedJobs(), store_pool);

  // In one process, the leader has the worker's cores.
  const bool may_defer = !submission.opens_at_once && !is_local;
  TurnTaker turn(store, plan, submission, store_pool);
  const auto [rivals, inputs] = PinEverything(plan, turn, may_defer, submission, store, store_pool);
  const Output::Pinned& of_output = rivals.pinned;
  RequireOutsideInputs(store, plan, inputs, store_pool);
  turn.output().FitResult(plan);
  for (const Plan& earlier : interrupted) {
    if (!IsInterruptedTwin(store, earlier, plan) || IsForgotten(store, earlier, store_pool)) continue;
    // It goes on unless another job has written the output since, or taken a turn there, which this command
    // must follow. With a shorter log, it waits for the rest.
    const bool is_file = plan.spec().single_file();
    const bool is_table = !is_file && !plan.spec().has_iceberg();
    if ((earlier.pinned_version() == of_output.version && !rivals.Follow(earlier)) ||
        (is_table && earlier.pinned_version() > of_output.version)) {
      RequireRoomToGoOn(ledger, earlier, submission.machines);
      Plan raised = earlier;
      raised.set_submitted_us(submission.submitted_us);
      const auto fault = FaultOf([&] { turn.Mark(raised, rivals); }, /*gives_up=*/true);
      // A full disk must not stop a job that has reserved the room for its commit. And its own process may
      // have published it with this turn, and deleted the marker's folder.
      if (fault && !ledger.ReadOutcome(earlier)) {
        const auto published = OpenOutput(store, earlier, store_pool)->FindPublished();
        if (!published || published->submitted_us() < submission.submitted_us) throw Error(*fault);
      }
      return Admission{.plan = earlier};
    }
    // It can no longer replace the file, and nobody else would delete what it left beside that.
    if (is_file && (of_output.Supersedes(earlier) || earlier.submitted_us() == of_output.version))
      Retire(store, earlier, store_pool);
  }
  plan.set_min_workers(submission.min_workers);
  plan.set_is_tentative(!is_local);
  // This refuses a job that does not fit, and spares most jobs a second record.
  if (submission.machines.size() >= submission.min_workers)
    LayOutFor(plan, {.machines = submission.machines,
                     .experience = submission.experience,
                     .other_jobs = submission.other_jobs});

  DiscardIfRefused(store, plan, [&] { turn.Mark(plan, rivals); });
  if (unmarked) Dequeue(store, *unmarked, store_pool);
  // A refresh keeps files of the pinned version, and from now on its marker makes a clean-up spare them.
  // Before the marker was written, another build could have replaced them, and a clean-up deleted them. So
  // start again if the version has changed.
  if (plan.has_index() && turn.output().Pin().version != plan.pinned_version()) {
    DeleteDraft(store, plan);
    submission.earlier_draft = &plan;
    return Draft(store, submission, store_pool);
  }
  return Admission{.plan = std::move(plan), .is_draft = true};
}

Admission Accept(Store& store, const Plan& draft, Pool& store_pool, bool is_repeat) {
  const Ledger ledger(store, draft.state_url());
  Plan accepted;
  try {
    OpenOutput(store, draft, store_pool)->Prepare();
    if (draft.spec().single_file() && draft.state_url() == LocalStateUrl(draft.spec()))
      MakeSharedFolder(draft.state_url() + "/queue");
    accepted = ledger.Accept(draft);
  } catch (const Error& error) {
    // Another submit may have had the job accepted since the draft began, and then it cannot be refused.
    if (error.kind() == ErrorKind::kUnavailable) throw;
    if (is_repeat) throw Error(ErrorKind::kUnavailable, error.what(), error.hint());
    auto earlier = ledger.ReadPlan(draft.job_id());
    if (!earlier) DiscardRefused(store, draft);
    if (!earlier || earlier->run_id() == draft.run_id()) throw;
    accepted = std::move(*earlier);
  }
  const bool is_new = accepted.run_id() == draft.run_id();
  if (!is_new) DeleteDraft(store, draft);
  if (auto committed = FindInOutput(store, draft, &accepted, store_pool)) return std::move(*committed);
  // A clean-up may have taken it just before the plan came.
  if (is_new) FaultOf([&] { RestoreMarker(store, accepted); });
  if (is_new) return {.plan = std::move(accepted), .is_new = true};
  RequireSameJob(accepted, draft.spec());
  return {.plan = std::move(accepted), .ending = ledger.ReadEnding(draft.job_id())};
}

std::shared_ptr<Store> HoldRecords(Store& store, const Plan& plan) {
  return plan.state_url() == LocalStateUrl(plan.spec()) ? HoldOutput(store, plan) : store.Store::Hold("");
}

bool HoldsAResult(const Plan& draft) {
  return draft.pinned_version() >= (draft.spec().single_file() || draft.spec().has_iceberg() ? 1 : 0);
}

}  // namespace nearjoin
