#include "job/ending.h"

#include <format>

#include "job/commit.h"
#include "job/empty_input.h"
#include "job/input_paths.h"
#include "job/ledger.h"
#include "job/output.h"
#include "job/verdicts.h"
#include "plan/status.h"
#include "store/url.h"

namespace nearjoin {
namespace {

using ending::Move;
using ending::Parts;
using ending::Past;
using ending::Word;
using Faults = CommitOptions::Faults;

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

JobStatus Waiting(JobStatus status, const Error& fault, bool is_unknown) {
  status.set_state(JobStatus::RUNNING);
  *status.mutable_failure() = ToFailure(fault);
  status.set_ending_is_unknown(is_unknown);
  return status;
}

JobStatus Superseded(JobStatus status) {
  status.set_state(JobStatus::SUPERSEDED);
  status.clear_failure();
  return status;
}

ending::Kind KindOf(const JobSpec& spec) {
  if (spec.has_iceberg()) return ending::Kind::kIceberg;
  return spec.single_file() ? ending::Kind::kFile : ending::Kind::kTable;
}

class Try {
 public:
  Try(Store& store, const Plan& plan, const CommitOptions& options, Pool& store_pool)
      : store_(store), plan_(&plan), options_(options), pool_(store_pool) {}

  JobStatus Run(Outcome proposal) {
    if (auto told = ledger_.ReadEnding(*plan_)) return std::move(*told);
    outcome_ = std::move(proposal);
    try {
      if (WordOf(outcome_) == Word::kCommit && !ledger_.ReadOutcome(*plan_)) {
        if (auto waiting = Rehearse()) return std::move(*waiting);
      }
      outcome_ = ledger_.Decide(Sealed(outcome_));
      read_.outcome = WordOf(outcome_);
    } catch (const DamagedRecord& damage) {
      NoteDamage(damage);
    }
    // An outcome binds nobody until it is copied, so one that is given up is as good as lost.
    if (options_.gives_up && read_.outcome == Word::kCommit) {
      outcome_ = Cancelled(outcome_.status());
      read_.outcome = Word::kDamaged;
    }
    if (read_.outcome != Word::kCommit) read_.history = Past::kNoAnswer;
    JobStatus status = Settle();
    return HasEnded(status) && status.state() != JobStatus::FAILED ? status : UnlessOvertaken(status);
  }

 private:
  Outcome Sealed(Outcome outcome) const {
    outcome.set_format_version(FormatVersionOf(outcome));
    outcome.mutable_status()->set_run_id(JobRunOf(*plan_));
    return outcome;
  }

  void NoteDamage(const DamagedRecord& damage) {
    outcome_ = Failed(outcome_.status(), ToFailure(damage));
    read_.outcome = Word::kDamaged;
  }

  // A fault that counts turns the proposal into one to abort. For any other, this returns the status.
  std::optional<JobStatus> Rehearse() {
    bool reads_inputs = false;
    const auto fault = FaultOf([&] {
      ReadHistory();
      if (read_.history == Past::kThisRun) return;
      if (!SeesOutput(*held_, *plan_)) throw UnseenOutputError(*plan_);
      reads_inputs = true;
      outcome_ = Sealed(UnlessItErases(store_, *plan_, *output_, outcome_, pool_));
      reads_inputs = false;
      while (WordOf(outcome_) == Word::kCommit && read_.history == Past::kNothing) {
        if (Stage(outcome_)) return output_->RequireWritableHistory();
        ReadHistory();
      }
    });
    // That needs no outcome, and this one may lack the parts.
    if (!fault) return read_.history == Past::kThisRun ? std::optional(Settle()) : std::nullopt;
    read_.history = Past::kNoAnswer;
    const bool awaits_log = AwaitsLog(store_, *plan_);
    // A node that only lacks an input's mount fails no job.
    const bool may_lack_inputs =
        reads_inputs && options_.counts == Faults::kLastingOfOutput && FindUnseenInput(store_, plan_->spec());
    if (awaits_log || may_lack_inputs || options_.counts == Faults::kNone) {
      const Error of_inputs(fault->kind(), std::format("the coordinator cannot check for an empty input: {}",
                                                       ToFailure(*fault).message()));
      return Waiting(outcome_.status(),
                     awaits_log     ? ShortLogError(*plan_)
                     : reads_inputs ? of_inputs
                                    : *fault,
                     awaits_log);
    }
    outcome_ = Failed(outcome_.status(), ToFailure(*fault));
    return std::nullopt;
  }

  JobStatus Settle() {
    std::optional<JobStatus> status;
    const auto follow_rules = [&] {
      if (read_.history == Past::kNoAnswer) ReadHistory();
      ReadVerdictAndMarker();
      while (!status) {
        RequireSamePath();
        status = Make(ending::NextMove(read_));
      }
    };
    const auto fault = FaultOf(follow_rules, /*gives_up=*/true);
    if (!fault) return *status;
    fault_ = fault;
    if (read_.history == Past::kThisRun) return Unknown();
    read_.history = Past::kNoAnswer;
    const Move move = ending::NextMove(read_);
    // A witness only gives the output its time, so its ending is not unknown.
    if (fault->kind() == ErrorKind::kUnavailable && !options_.has_waited)
      return Waiting(outcome_.status(), *fault, move == Move::kUnknown);
    return Make(move).value();
  }

  // Empty if the rules have more to say.
  std::optional<JobStatus> Make(Move move) {
    switch (move) {
      case Move::kCheckParts:
        CheckParts();
        return std::nullopt;
      case Move::kCopyOutcome:
      case Move::kWriteAbort:
        WriteVerdict();
        return std::nullopt;
      case Move::kDeleteParts:
        output_->DeleteParts();
        output_->WriteVerdict(outcome_);
        read_.refuses_verdict = false;
        ReadVerdictAndMarker();
        return std::nullopt;
      case Move::kPublish:
        if (!output_->Publish()) return ReadAgain();
        read_.history = Past::kThisRun;
        return std::nullopt;
      case Move::kVoid:
        output_->Void(options_.now_us);
        return ReadAgain();
      case Move::kEndCommitted:
        return Committed();
      case Move::kEndOffered:
        return verdict_.value().status();
      case Move::kEndSuperseded:
        return Superseded(verdict_.value().status());
      case Move::kEndVoided:
        return Voided();
      case Move::kEndByVerdict:
        // The outcome knows the cause, which a withdrawn offer does not.
        return (WordOf(outcome_) == Word::kAbort ? outcome_ : verdict_.value()).status();
      case Move::kEndByOutcome:
        return outcome_.status();
      case Move::kUnknown:
        break;
    }
    return Unknown();
  }

  void WriteVerdict() {
    try {
      if (read_.outcome == Word::kCommit && TakeWholePlan()) return void(ReadAgain());
    } catch (const DamagedRecord& damage) {
      NoteDamage(damage);  // Nothing could be published without the plan.
    }
    Outcome verdict = outcome_;
    if (read_.outcome == Word::kCommit && read_.history == Past::kOnlyLaterTurns)
      *(verdict = Outcome()).mutable_status() = Superseded(outcome_.status());
    const auto refusal = FaultOf([&] { output_->WriteVerdict(verdict); }, /*gives_up=*/true);
    if (refusal && (read_.outcome != Word::kAbort || read_.kind == ending::Kind::kIceberg))
      throw Error(*refusal);
    ReadVerdictAndMarker();  // It may have landed all the same, and so may another's.
    read_.refuses_verdict = refusal.has_value();
    if (!refusal && !verdict_ && read_.has_marker)
      throw Error(ErrorKind::kUnavailable,
                  std::format("the job's verdict was written, yet is not in {}", plan_->spec().out()));
  }

  Error MovedError() const {
    return {ErrorKind::kUnavailable,
            std::format("{} no longer leads to the folder in which the job began", plan_->spec().out())};
  }

  // What was read and written counts only if readers still find it. To tell an ending is a move too.
  void RequireSamePath() const {
    if (HoldOutput(*held_, *plan_) != held_ || FileBehindLinks(plan_->spec().out()) != target_)
      throw MovedError();
  }

  void Hold() {
    target_ = FileBehindLinks(plan_->spec().out());
    auto held = HoldOutput(store_, *plan_);
    // A process without a cluster still reaches the folder in which it began, and waits for that to return.
    if (!IsS3(target_) && !SeesOutput(*held, *plan_) && SeesOutput(store_, *plan_)) throw MovedError();
    held_ = std::move(held);
  }

  void ReadHistory() {
    read_.history = Past::kNoAnswer;
    read_.parts = Parts::kUnchecked;
    if (!held_) Hold();
    if (!output_) output_ = OpenOutput(*held_, *plan_, pool_);
    read_.history = output_->ReadHistory();
  }

  void ReadVerdictAndMarker() {
    // The history alone ends a job that it has, whose verdict only adds to the report.
    const auto fault = FaultOf([&] { verdict_ = output_->ReadVerdict(); });
    if (fault && read_.history != Past::kThisRun && read_.history != Past::kVoided) throw Error(*fault);
    read_.verdict = WordOf(verdict_);
    read_.has_marker = SeesOutput(*held_, *plan_);
  }

  std::nullopt_t ReadAgain() {
    ReadHistory();
    ReadVerdictAndMarker();
    return std::nullopt;
  }

  // The plan at hand may be only the request, which does not say how to publish the job.
  bool TakeWholePlan() {
    if (whole_plan_ || (!plan_->has_opening() && !plan_->steps().empty())) return false;
    whole_plan_ = plan_->has_opening() ? ledger_.ReadOpened(*plan_) : ledger_.ReadRevised(*plan_);
    if (!whole_plan_) return false;
    output_.reset();
    plan_ = &*whole_plan_;
    return true;
  }

  // False if the history must be read again.
  bool Stage(const Outcome& outcome) {
    if (TakeWholePlan()) return false;
    const std::string earlier = std::exchange(staged_, ToJson(outcome));
    if (earlier.empty() || earlier == staged_) return output_->Stage(outcome, options_.now_us);
    output_.reset();
    return false;
  }

  void CheckParts() {
    bool is_staged = false;
    if (!options_.gives_up) fault_ = FaultOf([&] { is_staged = Stage(verdict_.value()); });
    if (fault_ && options_.counts == Faults::kNone) throw Error(*fault_);
    read_.parts = is_staged ? Parts::kFit : Parts::kLostOrUnfit;
    if (!is_staged && !fault_ && !options_.gives_up) ReadAgain();
  }

  std::optional<JobStatus> Committed() {
    // Its publisher may have died before this last look at the files.
    if (const auto loss = read_.has_marker ? output_->UndoIfVacuumed(options_.now_us) : std::nullopt) {
      fault_ = loss;
      read_.history = Past::kVoided;
      return std::nullopt;
    }
    const auto version = output_->PublishedVersion();
    if (read_.verdict != Word::kCommit && (version || read_.outcome != Word::kCommit)) {
      if (auto published = output_->FindPublished()) return published;
      throw Error(ErrorKind::kUnavailable,
                  std::format("{} was replaced while it was read", plan_->spec().out()));
    }
    JobStatus status = (read_.verdict == Word::kCommit ? verdict_.value() : outcome_).status();
    if (version) status.mutable_report()->set_version(*version);
    return status;
  }

  JobStatus Voided() const {
    if (!fault_ && WordOf(outcome_) == Word::kAbort) return outcome_.status();
    const Error withdrawn(
        ErrorKind::kInput,
        std::format("the job was withdrawn from {}, since its files were deleted or no longer fit",
                    plan_->spec().out()),
        "run the job again");
    return Failed(outcome_.status(), ToFailure(fault_.value_or(withdrawn))).status();
  }

  JobStatus Unknown() const {
    const Error forgotten(ErrorKind::kInput,
                          std::format("so many later jobs have written {} that it remembers no earlier one",
                                      plan_->spec().out()));
    const bool is_forgotten = read_.history == Past::kOnlyLaterTurns;
    return Waiting(outcome_.status(), fault_.value_or(is_forgotten ? forgotten : UnseenOutputError(*plan_)),
                   /*is_unknown=*/true);
  }

  // Another try may have ended the job and deleted its files, after which this one's own error would mislead.
  JobStatus UnlessOvertaken(JobStatus status) const {
    if (auto told = ledger_.ReadEnding(*plan_)) return std::move(*told);
    const bool is_too_late = read_.history == Past::kLaterTurn;
    // A run that is unknown may have been published in a file that was then moved away.
    if (!HasEnded(status) && !(is_too_late && output_->ContinuesPinned())) return status;
    if (!output_ || output_->KeepsRecords() || ledger_.ReadPlan(status.job_id())) return status;
    // Its records have gone with its ending, so only the file still tells.
    if (is_too_late) return Superseded(outcome_.status());
    const Error overtaken(ErrorKind::kUnavailable, "another process ran the same job, and ended it first",
                          "see that process's result, or run the command again");
    return Failed(status, ToFailure(overtaken)).status();
  }

  Store& store_;
  const Plan* plan_;
  const CommitOptions& options_;
  Pool& pool_;
  const Ledger ledger_{store_, plan_->state_url()};
  std::optional<Plan> whole_plan_;
  std::shared_ptr<Store> held_;
  std::string target_;  // Where the output led then, if it is a link.
  std::unique_ptr<Output> output_;

  ending::Reading read_{
      .kind = KindOf(plan_->spec()), .outcome = Word::kNone, .is_witness = options_.is_witness};
  // What lies behind that.
  Outcome outcome_;
  std::optional<Outcome> verdict_;
  std::string staged_;  // The outcome that the output was given.
  std::optional<Error> fault_;
};

}  // namespace

JobStatus Commit(Store& store, const Plan& plan, const Outcome& proposal, const CommitOptions& options,
                 Pool& store_pool) {
  return Try(store, plan, options, store_pool).Run(proposal);
}

std::optional<Outcome> FindOutcome(Store& store, const Plan& plan, Pool& store_pool) {
  const Ledger ledger(store, plan.state_url());
  std::optional<Outcome> outcome;
  try {
    outcome = ledger.ReadOutcome(plan);
  } catch (const DamagedRecord& damage) {
    outcome = Failed(StatusOf(plan), ToFailure(damage));
  }
  if (outcome) return outcome;
  std::optional<JobStatus> published;
  FaultOf([&] {
    const auto held = HoldOutput(store, plan);
    const auto output = OpenOutput(*held, plan, store_pool);
    outcome = output->ReadVerdict();
    if (!outcome) published = output->FindPublished();
  });
  // This has no parts to decide on, so it must never become an outcome.
  if (published) *outcome.emplace().mutable_status() = ledger.End(*published);
  return outcome;
}

}  // namespace nearjoin
