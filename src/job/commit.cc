#include "job/commit.h"

#include <arrow/type.h>

#include <algorithm>
#include <format>

#include "delta/layout.h"
#include "index/index_format.h"
#include "job/commit_steps.h"
#include "job/empty_input.h"
#include "job/input_paths.h"
#include "job/ledger.h"
#include "job/origin.h"
#include "job/output.h"
#include "job/recorded_attempts.h"
#include "job/turn.h"
#include "join/query_sample.h"
#include "plan/spec.h"
#include "plan/status.h"
#include "plan/steps.h"
#include "store/deadline.h"
#include "store/file_store.h"
#include "store/url.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// Returns the fault, if any. A passing one is thrown, unless the caller `gives_up`.
std::optional<Error> FaultOf(const std::function<void()>& call, bool gives_up = false) {
  try {
    call();
    return std::nullopt;
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable && !gives_up) throw;
    return error;
  }
}

// For a node that may lack the output's share. The last look allows for one that has just come back.
std::optional<JobStatus> FindOnShare(const Plan& plan, const Output& output) {
  auto published = output.FindPublished();
  if (!published || IsS3(plan.spec().out())) return published;
  return output.IsBare() ? std::nullopt : output.FindPublished();
}

// The same command, run twice at once, is one job, and the first to end it deletes its working files.
// That makes the second fail, whose own error would only mislead.
JobStatus UnlessOvertaken(const Ledger& ledger, const Plan& plan, Output& output, JobStatus status) {
  if (status.state() != JobStatus::FAILED) return status;
  if (auto ended = ledger.ReadEnding(plan)) return *ended;
  if (output.KeepsRecords() || ledger.ReadPlan(status.job_id())) return status;
  // A rerun deletes a job that can no longer replace the file, with its ending. So only the file still tells.
  bool is_superseded = false;
  FaultOf([&] { is_superseded = output.Pin().Supersedes(plan) && !output.FindPublished(); });
  if (is_superseded) {
    status.set_state(JobStatus::SUPERSEDED);
    status.clear_failure();
    return status;
  }
  const Error overtaken(ErrorKind::kUnavailable, "another process ran the same job, and ended it first",
                        "see that process's result, or run the command again");
  return Failed(status, ToFailure(overtaken)).status();
}

void NameColumns(const Plan& plan, Report& report) {
  const Snapshot& queries = plan.queries();
  const Snapshot& base = plan.base();
  if (queries.has_ids()) report.set_query_id_column(AttributeSchema(queries)->field(0)->name());
  if (!queries.vector_column().empty()) report.set_query_vector_column(queries.vector_column());
  if (base.has_ids()) report.set_base_id_column(AttributeSchema(base)->field(0)->name());
  if (!base.vector_column().empty()) report.set_base_vector_column(base.vector_column());
  if (queries.has_table_version()) report.set_query_version(queries.table_version());
  if (base.has_table_version()) report.set_base_version(base.table_version());
  if (plan.exclusions().has_table_version()) report.set_exclude_version(plan.exclusions().table_version());
  report.set_read_16_bit_integers(queries.reads_16_bit_integers() || base.reads_16_bit_integers());
}

// An index lacks the rows that any of its builds skipped.
uint64_t ValidBaseRows(const Plan& plan, std::span<const Receipt> receipts, const Report& report) {
  if (plan.has_index()) return report.result_rows();
  uint64_t rows = report.base_rows();
  if (const IndexInput* index = IndexOf(plan)) return std::min(rows, index->table().rows());
  for (const Receipt& receipt : receipts) {
    if (receipt.task().step() == FindStep(plan, Step::READ_BASE))
      rows -= std::min(rows, receipt.skipped_rows());
  }
  return rows;
}

// A job that had nothing to join must not cost the output its rows.
Outcome UnlessItErases(Store& store, const Plan& plan, const Output& output, Outcome proposal,
                       Pool& store_pool) {
  JobStatus& status = *proposal.mutable_status();
  if (status.state() != JobStatus::COMMITTED || plan.spec().allow_empty()) return proposal;
  const auto empty = FindEmptyInput(store, plan, status.report(), store_pool);
  if (!empty) return proposal;
  status.mutable_report()->set_empty_input(*empty);
  if (*empty == "base") status.mutable_report()->set_base_rows(0);
  return output.HasRows() ? Failed(status, ToFailure(EmptyInputError(plan, status.report()))) : proposal;
}

JobStatus Waiting(JobStatus status, const Error& fault) {
  status.set_state(JobStatus::RUNNING);
  status.clear_failure();
  status.set_store_fault(ToFailure(fault).message());
  return status;
}

Outcome GivenUp(const JobStatus& status, const Error& fault, const CommitOptions& options) {
  Outcome outcome = Failed(status, ToFailure(fault));
  if (options.gives_up || options.is_cancelled) {
    outcome.mutable_status()->set_state(JobStatus::CANCELLED);
    outcome.mutable_status()->clear_failure();
  }
  return outcome;
}

// One try at ending a job. It takes the steps that NextStep names, and notes what each has shown.
class Committer {
 public:
  Committer(Store& store, const Plan& plan, const Outcome& proposal, const CommitOptions& options,
            Pool& store_pool)
      : store_(store), plan_(plan), proposal_(proposal), options_(options), pool_(store_pool) {}

  JobStatus Run() {
    // A cancel must hold under the next leader too, however long the output is away.
    if (proposal_.status().state() != JobStatus::COMMITTED) Propose(proposal_);
    bool awaits_log = false;
    FaultOf([&] { awaits_log = Origin(store_, plan_).has_copied_records() && AwaitsLog(store_, plan_); },
            options_.gives_up);
    if (awaits_log) {
      return Waiting(
          proposal_.status(),
          Error(ErrorKind::kInput,
                std::format("the log of {} lacks version {}; restore it, or delete the whole table",
                            plan_.spec().out(), plan_.pinned_version())));
    }
    LookForEnding();
    for (;;) {
      switch (NextStep(facts_)) {
        case CommitStep::kCheckInputs:
          CheckInputs();
          break;
        case CommitStep::kReadDecision:
          NoteDecision(ledger_.ReadOutcome(plan_));
          break;
        case CommitStep::kLookForAttempt:
          facts_.may_land = MayLand();
          break;
        case CommitStep::kProposeResult:
          Propose(std::move(checked_proposal_));
          break;
        case CommitStep::kProposeGivingUp:
          Propose(GivenUp(proposal_.status(), output_fault_ ? *output_fault_ : *input_fault_, options_));
          break;
        case CommitStep::kPublish:
        case CommitStep::kStartOver:
          if (const auto later = ReadPlanToPublish())
            return Commit(store_, *later, proposal_, options_, pool_);
          if (!output_fault_) UseOutput([&] { Settle(output_->Publish(*decided_, options_.now_us)); });
          break;
        case CommitStep::kWithdraw:
          Withdraw();
          break;
        case CommitStep::kReportSettled:
          return settled_;
        case CommitStep::kWait:
          return Waiting((decided_ ? *decided_ : proposal_).status(), Obstacle());
        case CommitStep::kEndUnpublished:
          return UnlessOvertaken(ledger_, plan_, *output_, UnpublishedEnding());
      }
    }
  }

 private:
  using Decision = CommitFacts::Decision;

  // The marker comes first, as it is deleted once the job is published and its ending stored.
  void LookForEnding() {
    std::optional<JobStatus> published;
    UseOutput([&] {
      const bool sees_output = SeesOutput(store_, plan_);
      published = sees_output ? output_->FindPublished() : FindOnShare(plan_, *output_);
      if (!sees_output) throw UnseenOutputError(plan_);
    });
    const auto ending = ledger_.ReadEnding(plan_);
    // Its publisher may have died before its last look at the files.
    if (published && !ending && !output_fault_) {
      UseOutput([&] { output_->UndoIfVacuumed(published->report().version(), options_.now_us); });
      if (output_fault_) published = output_->FindPublished();
    }
    Settle(ending ? ending : published);
  }

  void CheckInputs() {
    using enum CommitFacts::Inputs;
    // Before and after the read, since the mount may come or go meanwhile.
    const auto lacks_mount = [&] {
      return options_.may_lack_inputs && FindUnseenInput(store_, plan_.spec());
    };
    const bool may_blame_input = options_.is_last_try && !lacks_mount();
    input_fault_ =
        FaultOf([&] { checked_proposal_ = UnlessItErases(store_, plan_, *output_, proposal_, pool_); },
                options_.gives_up);
    facts_.inputs = kChecked;
    if (input_fault_) facts_.inputs = may_blame_input && !lacks_mount() ? kUnreadable : kUnmounted;
  }

  // If this one is only the request. Damage keeps the job out of the output, as a lasting fault there would.
  std::optional<Plan> ReadPlanToPublish() {
    try {
      if (plan_.has_opening()) return ledger_.ReadOpened(plan_);
      if (plan_.steps().empty()) return ledger_.ReadRevised(plan_);
    } catch (const DamagedRecord& damage) {
      facts_.has_only_opening = false;
      if (!output_fault_) UseOutput([&] { throw DamagedRecord(damage); });
    }
    return std::nullopt;
  }

  bool MayLand() const {
    if (facts_.decision == Decision::kCommit) return output_->HasOpenAttempt();
    if (options_.may_have_landed) return true;
    if (output_fault_ && !options_.gives_up && MayHaveCommittedOutOfSight()) return true;
    // With no decision to commit, an output that cannot be read holds up no ending.
    bool was_attempted = false;
    FaultOf([&] { was_attempted = output_->HasOpenAttempt() || output_->FindPublished(); },
            options_.gives_up);
    return was_attempted;
  }

  // After the job's records were copied, on a share that is away now or in a folder that was moved.
  bool MayHaveCommittedOutOfSight() const {
    const Origin origin(store_, plan_);
    if (!origin.has_copied_records()) return false;
    const auto [may_be_away, moved_to] = origin.Locate();
    if (!may_be_away || SeesOutput(store_, plan_)) return false;
    if (moved_to.empty()) return true;
    Plan moved = plan_;
    moved.mutable_spec()->set_out(moved_to);
    bool is_there = true;
    FaultOf([&] { is_there = OpenOutput(store_, moved, pool_)->FindPublished().has_value(); });
    return is_there;
  }

  void Propose(Outcome wanted) {
    wanted.mutable_status()->set_run_id(RunIdOf(plan_));
    NoteDecision(ledger_.Decide(wanted));
  }

  void Withdraw() {
    const auto fault = FaultOf([&] {
      const MountWatch mounts;
      Settle(FindOnShare(plan_, *output_));
      if (facts_.is_settled) return;
      output_->Withdraw(options_.now_us, mounts);
      Settle(FindOnShare(plan_, *output_));
    });
    const bool is_open = fault && !MayEndWithoutOutput(*fault);
    facts_.withdrawal = is_open ? CommitFacts::Withdrawal::kFailed : CommitFacts::Withdrawal::kDone;
    facts_.may_land.reset();
    if (!output_fault_) output_fault_ = fault;
  }

  bool MayEndWithoutOutput(const Error& fault) const {
    if (!options_.is_cancelled || facts_.decision != Decision::kCommit) return false;
    const Origin origin(store_, plan_);
    const bool looks_bare = std::string_view(fault.what()) == UnseenOutputError(plan_).what();
    // Restored records may lack an attempt.
    const bool trusts_records =
        options_.gives_up || origin.has_same_records() || (looks_bare && !origin.MayBeAway());
    return (trusts_records && ForbidAttempts(store_, plan_)) || (looks_bare && IsDeleted(origin));
  }

  // Of an output that looks like a bare mount point. A late log entry shows no rows without the job's parts,
  // but one file has its own, and is stopped only by the loss of the folder in which it is put together.
  bool IsDeleted(const Origin& origin) const {
    const bool is_file = plan_.spec().single_file();
    if (IsS3(plan_.spec().out())) return options_.no_worker_finds_marker && !is_file;
    const std::string& out = plan_.real_out();
    const std::string folder = out.substr(0, out.rfind('/') + 1);
    const auto has_upload = [out] { return !ListTemporaries(out).empty(); };
    // In this order, since the share may come back meanwhile, or an upload land.
    return origin.SeesSameShare() && !store_.Stat(JobMarkerUrl(plan_)) && !FindOnShare(plan_, *output_) &&
           (!is_file || (!WithDeadline(out, has_upload) && store_.ListNamesAnywhere(folder).empty()));
  }

  void UseOutput(const std::function<void()>& call) {
    using enum CommitFacts::Fault;
    output_fault_ = FaultOf(call, options_.gives_up);
    if (output_fault_)
      facts_.output_fault = output_fault_->kind() == ErrorKind::kUnavailable ? kPassing : kLasting;
  }

  void Settle(std::optional<JobStatus> ending) {
    if (!ending) return;
    settled_ = std::move(*ending);
    facts_.is_settled = true;
  }

  void NoteDecision(std::optional<Outcome> outcome) {
    decided_ = std::move(outcome);
    facts_.decision = Decision::kNone;
    if (decided_)
      facts_.decision =
          decided_->status().state() == JobStatus::COMMITTED ? Decision::kCommit : Decision::kAbort;
  }

  Error Obstacle() const {
    if (output_fault_) return *output_fault_;
    return {input_fault_->kind(), std::format("the coordinator cannot check for an empty input: {}",
                                              ToFailure(*input_fault_).message())};
  }

  JobStatus UnpublishedEnding() const {
    if (facts_.decision == Decision::kAbort) return decided_->status();
    return GivenUp(decided_->status(), *output_fault_, options_).status();
  }

  Store& store_;
  const Plan& plan_;
  const Outcome& proposal_;
  const CommitOptions& options_;
  Pool& pool_;
  const Ledger ledger_{store_, plan_.state_url()};
  const std::unique_ptr<Output> output_ = OpenOutput(store_, plan_, pool_);

  CommitFacts facts_{.is_last_try = options_.is_last_try,
                     .gives_up = options_.gives_up,
                     .has_only_opening = plan_.has_opening()};
  // What lies behind the facts.
  JobStatus settled_;
  std::optional<Outcome> decided_;
  Outcome checked_proposal_;
  std::optional<Error> output_fault_;
  std::optional<Error> input_fault_;
};

// Another process may have ended the same job and forgotten it.
bool IsIdInUseAgain(const Ledger& ledger, const Plan& plan) {
  const auto stored = ledger.ReadPlan(plan.job_id());
  return stored && RunIdOf(*stored) != RunIdOf(plan);
}

}  // namespace

JobStatus StatusOf(const Plan& plan) {
  JobStatus status;
  status.set_job_id(plan.job_id());
  status.set_run_id(RunIdOf(plan));
  status.set_out(plan.spec().out());
  status.set_submitted_us(plan.submitted_us());
  SetSchedule(status, plan.schedule());
  Report& report = *status.mutable_report();
  const bool approximates = plan.has_opening() ? plan.spec().approx() : plan.has_approx();
  report.set_method(plan.has_index() ? "index" : approximates ? "approx" : "exact");
  if (plan.spec().approx() && !approximates) *report.mutable_recall() = FullRecall();
  report.set_queries(ExpectedMatches(plan.queries()));
  report.set_base_rows(ExpectedMatches(plan.base()));
  NameColumns(plan, report);
  report.set_metric(plan.spec().metric());
  if (plan.spec().has_partition()) *report.mutable_partition() = plan.spec().partition();
  report.set_workers(plan.fleet().workers());
  report.set_stripes(plan.layout().stripes());
  report.set_copies(plan.layout().copies());
  report.set_passes(plan.layout().passes());
  report.set_block_rows(plan.layout().block_rows());
  return status;
}

Outcome Failed(JobStatus status, const Failure& failure) {
  status.set_state(JobStatus::FAILED);
  *status.mutable_failure() = failure;
  Outcome outcome;
  *outcome.mutable_status() = std::move(status);
  return outcome;
}

Outcome Success(const Plan& plan, std::span<const Receipt> receipts, JobStatus status) {
  Outcome outcome;
  Report& report = *status.mutable_report();
  if (HasThreshold(plan.spec())) report.set_queries_cut_off(0);
  uint64_t answered = 0;
  uint64_t read = 0;
  uint64_t balance = 0;
  uint64_t index_balance = 0;
  for (const Receipt& receipt : receipts) {
    answered += receipt.queries();
    read += receipt.queries_read();
    balance += receipt.balance();
    index_balance += receipt.index_balance();
    if (report.has_queries_cut_off())
      report.set_queries_cut_off(report.queries_cut_off() + receipt.queries_cut_off());
    if (receipt.has_recall()) {
      *report.mutable_recall() = FinalRecall(receipt, receipts);
      if (receipt.recall().lists() == 0) report.set_method("exact");
    }
    report.set_skipped_rows(report.skipped_rows() + receipt.skipped_rows());
    for (const InvalidRow& row : receipt.skipped()) {
      if (report.skipped_size() < kSkippedRowsShown) *report.add_skipped() = row;
    }
    for (const Part& part : receipt.parts()) {
      *outcome.add_parts() = part;
      report.set_result_rows(report.result_rows() + part.rows());
      if (plan.has_index() && !IsWithin(part.path(), PartFolder(plan)))
        report.set_kept_rows(report.kept_rows() + part.rows());
    }
  }
  Require(answered == read && balance == 0, "the parts to cover each row that was read once");
  if (index_balance != 0) {
    throw Error(ErrorKind::kInput,
                std::format("the rows of the index {} do not add up to the base's", plan.spec().out()),
                kRebuildHint);
  }
  report.set_queries(answered);
  if (plan.base().spec().skip_invalid()) report.set_base_rows(ValidBaseRows(plan, receipts, report));
  if (report.skipped_rows() > 0) report.set_skipped_list(SkippedFolder(plan));
  status.set_state(JobStatus::COMMITTED);
  status.set_progress(1);
  outcome.set_partition_schema(plan.partition_schema());
  *outcome.mutable_status() = std::move(status);
  return outcome;
}

bool SeesOutput(Store& store, const Plan& plan) {
  try {
    return store.Stat(JobMarkerUrl(plan)).has_value();
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    return false;  // This node has no permission, or does not serve that folder.
  }
}

Error UnseenOutputError(const Plan& plan) {
  return {
      ErrorKind::kInput,
      std::format("the coordinator cannot see {}, which was written when the job began", JobMarkerUrl(plan)),
      "give every node the same output folder, and do not delete it while a job runs"};
}

bool AwaitsLog(Store& store, const Plan& plan) {
  if (plan.spec().single_file() || plan.spec().has_iceberg() || plan.pinned_version() < 0) return false;
  const std::string pinned = std::format("{:020}", plan.pinned_version());
  const auto reaches_it = [&](const std::string& name) { return name.starts_with('0') && name >= pinned; };
  const std::string log = std::format("{}/{}", plan.spec().out(), delta::kLogFolder);
  return std::ranges::none_of(store.ListNames(log), reaches_it) && SeesOutput(store, plan);
}

void RequireOnShare(Store& store, const Plan& plan, const std::function<bool()>& is_there) {
  if (!SeesOutput(store, plan)) throw UnseenOutputError(plan);
  if (IsS3(plan.spec().out()) || is_there()) return;
  throw Error(ErrorKind::kUnavailable,
              std::format("the result was written, yet is not in {}", plan.spec().out()));
}

std::optional<Outcome> FindOutcome(Store& store, const Plan& plan, Pool& store_pool) {
  auto outcome = Ledger(store, plan.state_url()).ReadOutcome(plan);
  if (outcome) return outcome;
  FaultOf([&] {
    if (const auto published = FindOnShare(plan, *OpenOutput(store, plan, store_pool)))
      *outcome.emplace().mutable_status() = *published;
  });
  return outcome;
}

JobStatus Commit(Store& store, const Plan& plan, const Outcome& proposal, const CommitOptions& options,
                 Pool& store_pool) {
  // Only a job that was found in its output has a version already. It has no parts to decide on.
  if (proposal.status().state() == JobStatus::COMMITTED && proposal.status().report().has_version())
    return proposal.status();
  return Committer(store, plan, proposal, options, store_pool).Run();
}

void DeleteLeftovers(Store& store, const Plan& plan, Pool& store_pool, const JobStatus& ending) {
  FreeRoom(store, plan, store_pool, ending);
  Dequeue(store, plan, store_pool);
}

void FreeRoom(Store& store, const Plan& plan, Pool& store_pool, const JobStatus& ending) {
  const Ledger ledger(store, plan.state_url());
  const auto output = OpenOutput(store, plan, store_pool);
  Outcome outcome;
  *outcome.mutable_status() = ending;
  // Parts that this node may not delete are left to a clean-up.
  FaultOf([&] { output->DeleteUnusedParts(outcome); });
  if (IsIdInUseAgain(ledger, plan)) return;
  ledger.DeleteWorkingFiles(plan.job_id());
  if (output->KeepsRecords()) FaultOf([&] { DeleteOtherDrafts(store, plan, store_pool); });
}

void Dequeue(Store& store, const Plan& plan, Pool& store_pool) {
  const Ledger ledger(store, plan.state_url());
  if (IsIdInUseAgain(ledger, plan)) return;
  const bool keeps_records = OpenOutput(store, plan, store_pool)->KeepsRecords();
  if (keeps_records) FaultOf([&] { ledger.CopyIfEnded(plan); }, /*gives_up=*/true);
  ledger.Dequeue(plan.job_id());
  if (!keeps_records) ledger.Forget(plan.job_id());
}

bool IsForgotten(Store& store, const Plan& plan) {
  return plan.spec().single_file() && plan.state_url() == LocalStateUrl(plan.spec()) &&
         !store.Stat(JobMarkerUrl(plan)) && !Ledger(store, plan.state_url()).ReadEnding(plan);
}

void FinishEndedJobs(Store& store, const Plan& next, Pool& store_pool) {
  if (next.state_url() != LocalStateUrl(next.spec())) return;
  const Ledger ledger(store, next.state_url());
  for (const std::string& job_id :
       next.spec().single_file() ? store.ListNames(next.state_url() + "/jobs") : ledger.QueuedJobs()) {
    FaultOf([&] {
      auto plan = ledger.ReadPlan(job_id);
      if (!plan) return;
      // These records go with the output wherever it is copied.
      plan->mutable_spec()->set_out(next.spec().out());
      const auto ending = ledger.ReadEnding(*plan);
      if (ending || IsForgotten(store, *plan))
        DeleteLeftovers(store, *plan, store_pool, ending.value_or(JobStatus()));
    });
  }
}

}  // namespace nearjoin
