#include "job/ending.h"

#include <format>
#include <map>
#include <numeric>

#include "base/arithmetic.h"
#include "job/commit.h"
#include "job/empty_input.h"
#include "job/input_paths.h"
#include "job/ledger.h"
#include "job/linked_output.h"
#include "job/output.h"
#include "job/stored_parts.h"
#include "job/turn.h"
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

std::string NameOfParts(const Outcome& outcome) {
  std::string name;
  for (const Part& part : outcome.parts()) name += std::format("{} {}\n", part.path(), part.crc32());
  return name;
}

// One that was made from a history has only the report.
bool HasItsParts(const Outcome& outcome) {
  return WordOf(outcome) == Word::kCommit &&
         outcome.status().report().result_rows() ==
             std::accumulate(outcome.parts().begin(), outcome.parts().end(), uint64_t{0},
                             [](uint64_t rows, const Part& part) { return rows + part.rows(); });
}

class Try {
 public:
  Try(Store& store, const Plan& plan, const CommitOptions& options, Pool& store_pool)
      : store_(store), plan_(&plan), options_(options), pool_(store_pool) {}

  JobStatus Run(Outcome proposal) {
    if (auto told = ledger_.ReadEnding(*plan_)) return std::move(*told);
    if (proposal.format_version() == 0 && !options_.doubts_parts && WordOf(proposal) == Word::kCommit)
      is_sound_[NameOfParts(proposal)] = true;
    outcome_ = proposal_ = Sealed(std::move(proposal));
    try {
      if (ledger_.ReadOutcome(*plan_)) {
        ReleaseRoom();  // An earlier try's. Even a record that exists is written aside first.
      } else if (WordOf(outcome_) == Word::kCommit) {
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
    if (has_reserved_) ReleaseRoom();
    return HasEnded(status) && status.state() != JobStatus::FAILED ? status : UnlessOvertaken(status);
  }

 private:
  Outcome Sealed(Outcome outcome) const {
    outcome.set_format_version(FormatVersionOf(outcome));
    outcome.mutable_status()->set_run_id(JobRunOf(*plan_));
    return outcome;
  }

  Outcome WithTurn(Outcome outcome) const {
    outcome.mutable_status()->set_submitted_us(turn_.value());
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
      outcome_ = proposal_ = Sealed(UnlessItErases(store_, *plan_, *output_, outcome_, pool_));
      reads_inputs = false;
      while (WordOf(outcome_) == Word::kCommit && read_.history == Past::kNothing) {
        read_.parts = Stage(outcome_);
        if (read_.parts != Parts::kUnchecked) break;
        ReadHistory();
      }
      if (read_.parts != Parts::kFit) return;
      output_->RequireWritableHistory();
      ReserveRoom();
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

  std::string ReserveUrl() const {
    return std::format("{}/{}/{}", PartRoot(*plan_), CompanionFolder(*plan_), delta::kReserveName);
  }

  // A job that has proposed to commit frees nothing until it has ended, so a disk that fills must not stop
  // it.
  void ReserveRoom() {
    constexpr uint64_t kCopies = 3;  // The verdict, an offer's notes, and the ending.
    constexpr uint64_t kSlackBytes = kMiB / 16;
    if (IsS3(target_)) return;
    held_->PutUnsynced(ReserveUrl(),
                       std::string(kCopies * staged_.size() + output_->BytesToPublish() + kSlackBytes, '\0'));
    has_reserved_ = true;
  }

  void ReleaseRoom() {
    const auto release = [&] {
      if (!held_) Hold();
      if (!IsS3(target_)) held_->Delete(ReserveUrl());
    };
    FaultOf(release, /*gives_up=*/true);
  }

  JobStatus Settle() {
    std::optional<JobStatus> status;
    const auto follow_rules = [&] {
      if (read_.history == Past::kNoAnswer) ReadHistory();
      if (!has_reserved_) ReleaseRoom();  // An earlier try's.
      ReadVerdictAndMarker();
      while (!status) {
        RequireSamePath();
        status = Make(NextMove());
      }
    };
    const auto fault = FaultOf(follow_rules, /*gives_up=*/true);
    if (!fault) return *status;
    fault_ = fault;
    if (read_.history == Past::kThisRun) return Unknown();
    read_.history = Past::kNoAnswer;
    const Move move = NextMove();
    // A witness only gives the output its time, so its ending is not unknown.
    if (fault->kind() == ErrorKind::kUnavailable && !options_.has_waited)
      return Waiting(outcome_.status(), *fault, move == Move::kUnknown);
    return Make(move).value();
  }

  // Without a cluster the records go with the output, or when a twin has ended the job. The plan goes first.
  Move NextMove() {
    const Move move = ending::NextMove(read_);
    const bool rests_on_outcome =
        move == Move::kEndByOutcome ||
        (!read_.has_marker && (move == Move::kEndByVerdict || move == Move::kEndSuperseded));
    if (rests_on_outcome && plan_->state_url() == LocalStateUrl(plan_->spec())) {
      const Ledger ledger(held_ ? *held_ : store_, plan_->state_url());
      const auto stored = WordOf(ledger.ReadOutcome(*plan_)) == Word::kAbort
                              ? ledger.ReadPlan(plan_->job_id())
                              : std::nullopt;
      read_.has_records = stored && JobRunOf(*stored) == JobRunOf(*plan_);
    }
    return ending::NextMove(read_);
  }

  // Empty if the rules have more to say.
  std::optional<JobStatus> Make(Move move) {
    switch (move) {
      case Move::kCheckParts:
        CheckParts();
        return std::nullopt;
      case Move::kReadAgain:
        read_.lacked_marker = true;
        return ReadAgain();
      case Move::kCopyOutcome:
      case Move::kRenewVerdict:
        return WriteVerdict(read_.parts == Parts::kFit ? sound_ : outcome_);
      case Move::kWriteAbort:
        return WriteVerdict(abort_.emplace(Abort()));
      case Move::kDeleteParts:
        output_->DeleteParts();
        output_->WriteVerdict(outcome_);
        read_.refuses_verdict = false;
        ReadVerdictAndMarker();
        return std::nullopt;
      case Move::kPublish:
        if (!output_->Publish()) return ReadAgain();
        read_.history = Past::kThisRun;
        verdict_ = sound_;  // Its report is that of these parts.
        return std::nullopt;
      case Move::kVoid:
        output_->Void(options_.now_us);
        return ReadAgain();
      case Move::kEndCommitted:
        return Committed();
      case Move::kEndOffered:
        return verdict_.value().status();
      case Move::kEndSuperseded:
        return Superseded(WithTurn(verdict_.value()).status());
      case Move::kEndVoided:
        return Abort().status();
      case Move::kEndByVerdict:
        // The outcome knows the cause, which a withdrawn offer does not.
        return abort_.value_or(WordOf(outcome_) == Word::kAbort ? outcome_ : verdict_.value()).status();
      case Move::kEndByOutcome:
        return outcome_.status();
      case Move::kRunAgain:
        return StatusOf(*plan_);
      case Move::kUnknown:
        break;
    }
    return Unknown();
  }

  std::nullopt_t WriteVerdict(const Outcome& verdict) {
    const auto refusal = FaultOf([&] { output_->WriteVerdict(verdict); }, /*gives_up=*/true);
    if (refusal && (read_.outcome != Word::kAbort || verdict_)) throw Error(*refusal);
    read_.parts = Parts::kUnchecked;
    ReadVerdictAndMarker();  // It may have landed all the same, and so may another's.
    read_.refuses_verdict = refusal.has_value();
    if (!refusal && !verdict_ && read_.has_marker)
      throw Error(ErrorKind::kUnavailable,
                  std::format("the job's verdict was written, yet is not in {}", plan_->spec().out()));
    return std::nullopt;
  }

  Error MovedError() const {
    return {ErrorKind::kUnavailable,
            std::format("{} no longer leads to the folder in which the job began", plan_->spec().out())};
  }

  // What was read and written counts only if readers still find it. To tell an ending is a move too.
  void RequireSamePath() const {
    if (HoldOutput(*held_, *plan_) != held_ || FileBehindLinks(plan_->spec().out()) != target_)
      throw MovedError();
    const bool may_publish = read_.parts == Parts::kFit && read_.history == Past::kNothing;
    if (may_publish && !options_.link.empty() && !LeadsTo(options_.link, target_))
      throw Error(ErrorKind::kUnavailable, std::format("{} no longer leads to {}", options_.link, target_));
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
    if (!turn_) turn_ = RaisedTurn(*held_, *plan_);
    if (!output_) output_ = OpenOutput(*held_, *plan_, pool_);
    read_.history = output_->ReadHistory();
  }

  void ReadVerdictAndMarker() {
    // The history alone ends a job that it has, whose verdict only adds to the report.
    const auto fault = FaultOf([&] { verdict_ = output_->ReadVerdict(); });
    if (fault && read_.history != Past::kThisRun && read_.history != Past::kVoided) throw Error(*fault);
    read_.verdict = WordOf(verdict_);
    read_.has_marker = SeesOutput(*held_, *plan_);
    read_.is_spent =
        read_.verdict == Word::kCommit && read_.history == Past::kNothing && output_->IsVerdictSpent();
  }

  std::nullopt_t ReadAgain() {
    ReadHistory();
    ReadVerdictAndMarker();
    return std::nullopt;
  }

  // The plan at hand may be only the request, which does not say how to publish the job.
  bool TakeWholePlan() {
    if (whole_plan_ || (!plan_->has_opening() && !plan_->steps().empty())) return false;
    whole_plan_ = ledger_.ReadRevised(*plan_);
    if (!whole_plan_) return false;
    output_.reset();
    plan_ = &*whole_plan_;
    return true;
  }

  bool IsSound(const Outcome& outcome) {
    const std::string name = NameOfParts(outcome);
    if (!is_sound_.contains(name))
      is_sound_.emplace(name, DamagedParts(*held_, *plan_, outcome, pool_).empty());
    return is_sound_.at(name);
  }

  // What was `decided`, or the same rows in the parts that this try has come with.
  std::optional<Outcome> FindSoundParts(const Outcome& decided) {
    const bool has_others = HasItsParts(proposal_) && NameOfParts(proposal_) != NameOfParts(decided);
    if (!has_others || !IsSound(proposal_)) return IsSound(decided) ? std::optional(decided) : std::nullopt;
    Outcome others = proposal_;
    if (const Report& report = decided.status().report(); report.has_empty_input())
      others.mutable_status()->mutable_report()->set_empty_input(report.empty_input());
    return others;
  }

  // Unchecked if the history must be read again. Throws why they are unfit.
  Parts Stage(const Outcome& decided) {
    if (TakeWholePlan()) return Parts::kUnchecked;
    // A restore may have taken the real plan.
    auto sound = plan_->has_opening() ? std::nullopt : FindSoundParts(decided);
    if (!sound && WordOf(proposal_) == Word::kCommit) return Parts::kDamaged;
    if (!sound && proposal_.status().has_failure()) throw ToError(proposal_.status().failure());
    // A cancel comes too late for a job that can still make them, and only a log can void that.
    if (!sound) throw read_.kind == ending::Kind::kTable ? WithdrawnError() : LostPartsError();
    sound_ = WithTurn(std::move(*sound));
    const std::string earlier = std::exchange(staged_, ToJson(sound_));
    if (earlier.empty() || earlier == staged_)
      return output_->Stage(sound_, options_.now_us) ? Parts::kFit : Parts::kUnchecked;
    output_.reset();
    return Parts::kUnchecked;
  }

  void CheckParts() {
    read_.parts = Parts::kUnfit;
    if (options_.gives_up) return;
    try {
      if (!verdict_ && TakeWholePlan()) return void(ReadAgain());
    } catch (const DamagedRecord& damage) {
      return NoteDamage(damage);  // Nothing could be published without the plan.
    }
    fault_ = FaultOf([&] { read_.parts = Stage(verdict_.value_or(outcome_)); });
    if (fault_ && options_.counts == Faults::kNone) throw Error(*fault_);
    if (read_.parts == Parts::kUnchecked) return void(ReadAgain());
    // Another try may have ended the job, and deleted them.
    if (read_.parts != Parts::kFit) read_.has_marker = SeesOutput(*held_, *plan_);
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

  Error LostPartsError() const {
    return {ErrorKind::kUnavailable,
            std::format("the job has proposed to commit to {}, and has lost its files", plan_->spec().out())};
  }

  Error WithdrawnError() const {
    return {ErrorKind::kInput,
            std::format("the job was withdrawn from {}, since its files were lost or no longer fit",
                        plan_->spec().out()),
            "run the job again"};
  }

  // Of a run that does not commit, whatever was proposed.
  Outcome Abort() const {
    if (!fault_ && WordOf(outcome_) == Word::kAbort) return outcome_;
    if (read_.history != Past::kOnlyLaterTurns)
      return Failed(outcome_.status(), ToFailure(fault_.value_or(WithdrawnError())));
    Outcome superseded;
    *superseded.mutable_status() = Superseded(outcome_.status());
    return superseded;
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
  JobStatus UnlessOvertaken(const JobStatus& status) const {
    if (auto told = ledger_.ReadEnding(*plan_)) return std::move(*told);
    // If its records have gone with its ending, only the file still tells. One that was begun anew says
    // nothing of another, in which the run may have been published. But a command without an id that has
    // proposed no commit answers only for itself.
    const bool is_its_own = !IsNamed(*plan_) && read_.outcome == Word::kAbort && !options_.is_repeat;
    const bool is_too_late = !HasEnded(status) && read_.history == Past::kLaterTurn &&
                             (is_its_own || output_->ContinuesPinned()) && !output_->KeepsRecords();
    return is_too_late && !ledger_.ReadPlan(status.job_id()) ? Superseded(outcome_.status()) : status;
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
  std::optional<int64_t> turn_;  // See RaisedTurn.

  ending::Reading read_{
      .kind = KindOf(plan_->spec()), .outcome = Word::kNone, .is_witness = options_.is_witness};
  // What lies behind that.
  Outcome proposal_;
  Outcome outcome_;
  std::optional<Outcome> verdict_;
  std::map<std::string, bool> is_sound_;  // By NameOfParts.
  Outcome sound_;                         // Whose parts are staged.
  std::string staged_;                    // What the output was given.
  std::optional<Outcome> abort_;          // This try has sent it as the verdict.
  bool has_reserved_ = false;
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
