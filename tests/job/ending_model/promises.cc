#include "job/ending_model/stepper.h"

namespace nearjoin::ending::model {

void Stepper::Require(Promise promise, bool holds) {
  if (!holds && broken_ == Promise::kAllHold) broken_ = promise;
}

void Stepper::Tell(int run, Answer answer) {
  Answer& told = state_.runs[run].told;
  // An offer is not the last word.
  if (answer == Answer::kOffered) return;
  Require(Promise::kOthersChangeNoRow, told == Answer::kNone || told == answer);
  told = answer;
}

bool Stepper::MayStillCommit(int folder, int run) const {
  const Files& files = state_.folders[folder].of[run];
  const bool is_offered = world_.kind == Kind::kIceberg && files.verdict == Word::kCommit;
  const bool will_abort = files.verdict == Word::kNone &&
                          (state_.records.outcome[run] == Word::kAbort || state_.runs[run].damaged_abort);
  return (files.marker || is_offered) && !will_abort && files.verdict != Word::kAbort &&
         PastOf(state_.folders[folder], run) == Past::kNothing && state_.records.plan[JobOf(run)] == run &&
         state_.runs[run].told == Answer::kNone && state_.records.ending[run] != Answer::kCommitted;
}

// An answer no longer binds if the restore has taken every record of it.
void Stepper::ForgetLostAnswers() {
  for (int number = 0; number < kRuns; ++number) {
    Run& run = state_.runs[number];
    const Folder& home = state_.folders[run.home];
    const bool is_in_records =
        state_.records.ending[number] == Answer::kUnchanged || state_.records.outcome[number] == Word::kAbort;
    const bool is_in_output =
        home.of[number].verdict == Word::kAbort || PastOf(home, number) != Past::kNothing;
    const bool is_lost = run.told == Answer::kCommitted ? !home.history.Has(number)
                                                        : !is_in_records && !is_in_output &&
                                                              (run.told_by_witness || Has(kRestoreOutput));
    if (is_lost) run.told = Answer::kNone;
    run.told_by_witness = false;
  }
}

void Stepper::CheckState() {
  for (int number = 0; number < kRuns; ++number) {
    const Run& run = state_.runs[number];
    const Folder& home = state_.folders[run.home];
    Require(Promise::kCommittedIsInHistoryOnce, run.told != Answer::kCommitted || home.history.Has(number));
    for (const Folder& folder : state_.folders) {
      Require(Promise::kOthersChangeNoRow, run.told != Answer::kUnchanged || !folder.history.Has(number));
      // A file has its rows in itself.
      Require(Promise::kNeededFilesStay,
              world_.kind == Kind::kFile || folder.of[number].parts || !IsCurrent(folder.history, number));
    }
    // Nor may an earlier job supersede it.
    if (run.follows != kNoRun && state_.records.plan[JobOf(number)] == number && home.of[number].marker &&
        home.history.Has(run.follows))
      Require(Promise::kNoLaterJobIsReplaced,
              !AreRivals(number, run.follows) || state_.runs[run.follows].turn < run.turn);
  }
}

// Any actor may give up, so whatever the stores can hold, they also hold while all are idle.
void Stepper::CheckProgress() {
  const auto is_idle = [](const Leader& leader) { return leader.now.call == Call::kNone; };
  if (!std::ranges::all_of(state_.leaders, is_idle) || state_.cleaner.call != Call::kNone) return;
  const int job = choices_.Pick(2);
  if (state_.records.plan[job] != kNoRun) RunAlone(job);
}

void Stepper::RunAlone(int job) {
  constexpr int kMostCalls = 40;
  Say("a leader starts anew, and runs alone on healthy stores");
  is_healthy_ = true;
  is_unfit_ = choices_.Maybe();
  const int number = state_.records.plan[job];
  const Answer& ending = state_.records.ending[number];
  for (int tries = 0; tries == 0 || (tries == 1 && ending == Answer::kOffered); ++tries) {
    Leader leader{.is_witness = false};
    for (int calls = 0; calls == 0 || leader.now.call != Call::kNone; ++calls) {
      if (calls == kMostCalls) return Require(Promise::kNothingHangs, false);
      Lead(leader, job);
      CheckState();
    }
  }
  const Run& run = state_.runs[number];
  const Folder& home = state_.folders[run.home];
  const Files& files = home.of[number];
  const bool is_answered = ending == Answer::kOffered ? run.told != Answer::kNone : ending != Answer::kNone;
  const bool keeps_abort = run.has_abort && !run.is_expired && !Has(kRestoreOutput) &&
                           state_.records.outcome[number] != Word::kCommit;
  const bool lacks_proof =
      (world_.kind == Kind::kIceberg || !home.history.Has(number)) && !keeps_abort &&
      (!files.marker || (ending == Answer::kOffered && (files.verdict == Word::kNone || !files.parts)));
  // Nothing stops an upload that is on its way, so only the file's next version tells.
  const bool may_land = world_.kind == Kind::kFile && files.verdict == Word::kCommit && is_unfit_ &&
                        !files.parts && files.replaces == home.history.version();
  const bool may_be_forgotten =
      files.verdict == Word::kCommit && ShownPastOf(home, number) == Past::kOnlyLaterTurns;
  Require(Promise::kUnknownOnlyWithoutProof, is_answered || may_be_forgotten || may_land ||
                                                 (state_.is_deleted && run.home == 0) ||
                                                 ((state_.is_restored || Has(kUpgrade)) && lacks_proof));
}

}  // namespace nearjoin::ending::model
