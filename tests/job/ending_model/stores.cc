#include <utility>

#include "job/ending_model/stepper.h"

namespace nearjoin::ending::model {
namespace {

// In the manual's order. It copies a table's markers and verdicts before the log, and again after it.
enum BackupStep : uint8_t { kRecords, kEarlyData, kHistory, kData, kComplete };

template <typename Record>
void PutIfAbsent(Record& stored, Record record, Record none = {}) {
  if (stored == none) stored = record;
}

}  // namespace

const Folder& Stepper::Seen(const Try& now) const {
  static constexpr Folder kEmpty;
  return state_.is_deleted && now.folder == 0 ? kEmpty : state_.folders[now.folder];
}

Past Stepper::PastOf(const Folder& folder, int run) const {
  if (folder.history.voided[run]) return Past::kVoided;
  if (folder.history.Has(run)) return Past::kThisRun;
  for (int other = 0; other < kRuns; ++other) {
    if (folder.history.Has(other) && AreRivals(run, other) && state_.runs[other].turn > state_.runs[run].turn)
      return Past::kLaterTurn;
  }
  return Past::kNothing;
}

Past Stepper::ShownPastOf(const Folder& folder, int run) const {
  const bool is_forgetful = world_.kind == Kind::kFile && Has(kShortFooter);
  const Past past = PastOf(folder, run);
  return is_forgetful && past != Past::kNothing && !IsCurrent(folder.history, run) ? Past::kOnlyLaterTurns
                                                                                   : past;
}

bool Stepper::IsCurrent(const History& history, int run) const {
  for (int other = 0; other < kRuns; ++other) {
    if (AreRivals(run, other) && history.place[other] > history.place[run]) return false;
  }
  return history.Has(run);
}

void Stepper::Publish(Folder& folder, int run) {
  History& history = folder.history;
  Require(Promise::kCommittedIsInHistoryOnce,
          !state_.folders[0].history.Has(run) && !state_.folders[1].history.Has(run));
  for (int other = 0; other < kRuns; ++other) {
    Require(Promise::kNoLaterJobIsReplaced,
            !history.Has(other) || !AreRivals(run, other) || state_.runs[other].follows != run);
  }
  history.place[run] = std::ranges::max(history.place) + 1;
}

bool Stepper::IsTooEmpty(const Folder& folder, int run) const {
  return Has(kEmptyJob) && JobOf(run) == 0 && world_.kind != Kind::kIceberg && IsCurrent(folder.history, 2);
}

void Stepper::LoseRecords() {
  Records& records = state_.records;
  records.are_gone = true;
  records.outcome[0] = records.outcome[1] = Word::kNone;
  records.ending[0] = records.ending[1] = Answer::kNone;
}

void Stepper::PutVerdict(Files& files, const Try& write) {
  if (world_.kind != Kind::kFile) return PutIfAbsent(files.verdict, write.verdict);
  if (files.verdicts != write.verdicts) return;
  ++files.verdicts;
  files.verdict = write.verdict;
  files.replaces = write.number;
  state_.runs[write.run].has_abort = Has(kRestoreState) && files.marker && write.verdict == Word::kAbort;
}

void Stepper::Land(const Try& write) {
  using enum Call;
  Records& records = state_.records;
  const uint8_t run = write.run;
  if (write.call == kPutPlan) return PutIfAbsent(records.plan[JobOf(run)], run, kNoRun);
  if (write.call == kPutOutcome) return PutIfAbsent(records.outcome[run], write.outcome);
  if (write.call == kPutEnding && records.ending[run] == Answer::kNone) {
    records.ending[run] = write.ending;
    state_.runs[run].told_by_witness = write.is_by_witness;
    return Tell(run, write.ending);
  }
  if (state_.is_deleted && write.folder == 0) return;
  Folder& folder = state_.folders[write.folder];
  Files& files = folder.of[run];
  const bool is_on_its_version = folder.history.version() == write.number;
  if (write.call == kPutMarker) {
    files.marker = true;
    state_.runs[run].home = write.folder;
  }
  if (write.call == kPutVerdict) PutVerdict(files, write);
  if (write.call == kPublish && is_on_its_version) Publish(folder, run);
  if (write.call == kVoid && is_on_its_version) folder.history.voided[run] = true;
  if (write.call == kDeleteMarker) files.marker = false;
  if (write.call == kDeleteVerdict) files = {.marker = files.marker, .parts = files.parts};
  if (write.call == kDeleteParts) {
    Require(Promise::kNeededFilesStay, !files.parts || !MayStillCommit(write.folder, run));
    files.parts = false;
  }
}

// The manual lets nothing delete a version's files during a backup.
bool Stepper::WaitsForBackup(const Try& write) const {
  if (state_.backup_steps <= kEarlyData || state_.backup_steps == kComplete) return false;
  return (write.call == Call::kDeleteParts && world_.kind != Kind::kFile &&
          state_.folders[0].history.Has(write.run)) ||
         (write.call == Call::kDeleteVerdict && world_.kind == Kind::kIceberg);
}

void Stepper::BackUp() {
  uint8_t& step = state_.backup_steps;
  if (step == kComplete) return Restore();
  if (step == kRecords && !Has(kRestoreState)) ++step;
  if (step == kEarlyData && world_.kind == Kind::kFile) ++step;
  const Folder& output = state_.folders[0];
  Folder& saved = state_.saved_folder;
  Say(std::array{"the records are backed up", "markers and verdicts are backed up",
                 "the history is backed up", "markers, verdicts and parts are backed up"}[step]);
  if (step == kRecords) {
    state_.saved_records = state_.records;
  } else if (step == kHistory) {
    saved.history = output.history;
  } else {
    for (int run = 0; run < kRuns; ++run) {
      saved.of[run].marker |= output.of[run].marker;
      saved.of[run].parts = step == kData && output.of[run].parts;
      if (output.of[run].verdict == Word::kNone) continue;
      saved.of[run].verdict = output.of[run].verdict;
      saved.of[run].verdicts = output.of[run].verdicts;
      saved.of[run].replaces = output.of[run].replaces;
    }
  }
  step = Has(kRestoreOutput) ? step + 1 : kComplete;
}

// It ends every try, and no earlier write lands after it.
void Stepper::Restore() {
  Say("the backup is restored");
  state_.is_restored = true;
  if (Has(kRestoreState)) state_.records = std::exchange(state_.saved_records, {});
  if (Has(kRestoreOutput)) state_.folders[0] = std::exchange(state_.saved_folder, {});
  state_.cleaner = state_.late = {};
  for (int leader = 0; leader < std::ssize(state_.leaders); ++leader) {
    state_.leaders[leader].now = {};
    if (Has(kRestoreState)) state_.leaders[leader].is_witness = state_.records.plan[JobOf(leader)] == kNoRun;
  }
  ForgetLostAnswers();
}

}  // namespace nearjoin::ending::model
