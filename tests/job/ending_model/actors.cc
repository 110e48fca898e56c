#include <format>
#include <tuple>
#include <utility>

#include "job/ending_model/stepper.h"

namespace nearjoin::ending::model {
namespace {

using enum Call;

bool IsWrite(Call call) { return call >= kPutPlan; }

// A try forgets all that its write does not need, which keeps the states few.
Try Next(const Try& now, Call call) { return {.call = call, .run = now.run, .folder = now.folder}; }

Try EndAs(const Try& now, Answer answer) { return {.call = kPutEnding, .run = now.run, .ending = answer}; }

void GoOnDeleting(Try& now) {
  if (std::exchange(now.deletes_verdict, false)) {
    now.call = kDeleteVerdict;
  } else {
    now = now.deletes_parts ? Next(now, kDeleteParts) : Try();
  }
}

// Only what the store gets.
Try RequestOf(const Try& now, Kind kind) {
  if (now.call == kPutEnding || now.call == kPutPlan) return now;
  if (now.call == kPutOutcome) return {.call = now.call, .run = now.run, .outcome = now.outcome};
  Try request = Next(now, now.call);
  if (now.call == kPutVerdict)
    std::tie(request.verdict, request.verdicts) = std::pair(now.verdict, now.verdicts);
  if (now.call == kPublish || now.call == kVoid || (now.call == kPutVerdict && kind == Kind::kFile))
    request.number = now.number;
  return request;
}

Told ToldOf(Answer ending) {
  if (ending == Answer::kNone) return Told::kNothing;
  return ending == Answer::kUnchanged ? Told::kUncommitted : Told::kCommitted;
}

}  // namespace

void Stepper::Say(const char* what) {
  if (story_ != nullptr) *story_ += std::format("{}\n", what);
}

void Stepper::Say(const char* who, const Try& now) {
  static constexpr std::array kCalls{"begins a try",       "lists the markers",   "reads the turns",
                                     "reads the history",  "reads the verdict",   "reads the marker",
                                     "checks the parts",   "reads the catalog",   "stores the plan",
                                     "stores the outcome", "stores the ending",   "writes the marker",
                                     "writes the verdict", "publishes",           "voids",
                                     "deletes the marker", "deletes the verdict", "deletes the parts"};
  static constexpr std::array kWords{"", ", commit", ", abort", ", damaged"};
  static constexpr std::array kAnswers{"", ", committed", ", offered", ", no row changed"};
  if (story_ == nullptr) return;
  const Word word = now.call == kPutOutcome   ? now.outcome
                    : now.call == kPutVerdict ? now.verdict
                                              : Word::kNone;
  *story_ += std::format("{} {}", who, kCalls.at(static_cast<size_t>(now.call)));
  if (now.call != kNone) {
    *story_ +=
        std::format(" (run {}, folder {}{}{})", now.run, now.folder, kWords.at(static_cast<size_t>(word)),
                    kAnswers.at(static_cast<size_t>(now.ending)));
  }
  *story_ += '\n';
}

void Stepper::Begin() {
  state_.are_apart = world_.kind != Kind::kFile && Strikes(kPartitions);
  if (!Has(kUpgrade)) return;
  state_.records.plan[0] = 0;
  state_.records.outcome[0] = std::array{Word::kNone, Word::kCommit, Word::kAbort}.at(choices_.Pick(3));
  state_.runs[0] = {.turn = 1, .is_drafted = true};
  state_.leaders[0].is_witness = state_.leaders[1].is_witness = false;
  Files& files = state_.folders[0].of[0];
  files = {.marker = choices_.Maybe(), .parts = choices_.Maybe()};
  if (!files.parts || !choices_.Maybe()) return;
  state_.folders[0].history.place[0] = 1;
  if (world_.kind == Kind::kIceberg) files.verdict = Word::kCommit;
}

void Stepper::Step() {
  enum Actor : uint8_t { kFirst, kSecond, kOfB, kCleaner, kStore, kPerson, kActors };
  auto& leaders = state_.leaders;
  switch (const int actor = choices_.Pick(kActors)) {
    case kCleaner:
      if (Has(kClean)) Clean();
      break;
    case kStore:
      if (state_.late.call == kNone || WaitsForBackup(state_.late)) break;
      if (Has(kS3)) ChooseFolder(state_.late);
      Say("a late request", state_.late);
      Land(std::exchange(state_.late, {}));
      break;
    case kPerson:
      Meddle();
      break;
    default:
      if ((actor == kSecond && !Has(kTwoLeaders)) || (actor == kOfB && !Has(kRival))) break;
      if (leaders[actor].now.call != kNone && choices_.Maybe()) {
        leaders[actor].now = {};
        Say("a leader gives its try up");
      } else {
        Lead(leaders[actor], JobOf(actor));
      }
  }
  // A's leaders are alike, so it does not matter which is which.
  if (Has(kTwoLeaders) && leaders[0] < leaders[1]) std::swap(leaders[0], leaders[1]);
  CheckState();
}

void Stepper::Meddle() {
  Files& files = state_.folders[0].of[0];
  const bool is_idle = state_.leaders[0].now.call == kNone && state_.leaders[1].now.call == kNone;
  // The client, which is not modelled, reads back the parts of an offer that has waited, and refuses damage.
  const bool awaits_commit = files.parts && !state_.folders[0].history.Has(0) &&
                             (world_.kind != Kind::kIceberg || files.verdict == Word::kNone);
  if (!state_.is_deleted && Strikes(kDeletion)) {
    Say("the output is deleted");
    state_.is_deleted = true;
    if (Has(kTwins) && state_.records.plan[0] != kNoRun) LoseRecords();
  } else if (state_.records.outcome[0] != Word::kNone && Strikes(kDamage)) {
    Say("the outcome of run 0 is damaged");
    state_.runs[0].damaged_abort |= std::exchange(state_.records.outcome[0], Word::kDamaged) == Word::kAbort;
  } else if (is_idle && awaits_commit && Strikes(kLostParts)) {
    Say("a part of run 0 is damaged");
    files.parts = false;
  } else if (Has(kRestoreState | kRestoreOutput) && !state_.is_restored) {
    BackUp();
  }
}

// A try keeps the folder that it has opened. On S3 each call goes by the name.
void Stepper::ChooseFolder(Try& now) {
  if (now.call != kNone && !Has(kS3 | kNoHold)) return;
  if (now.call == kPutPlan || now.call == kPutEnding) return;
  // An entry names its table, so in a successor it is a stray, and no version. Python names its table too.
  const bool names_table =
      now.call == kCheckParts || now.call == kReadCatalog || now.call == kPublish || now.call == kVoid;
  if (Has(kS3) && names_table) return;
  now.folder = state_.is_deleted || (!Has(kS3) && Strikes(kAway)) ? 1 : 0;
}

void Stepper::BeginTry(Try& now, int job) {
  const Records& records = state_.records;
  now.run = records.plan[job];
  if (now.run == kNoRun) {
    now.run = 2 * job + (job == 0 && state_.runs[0].is_drafted && Has(kRetry) ? 1 : 0);
    Run& run = state_.runs[now.run];
    if (std::exchange(run.is_drafted, true)) return void(now = {});
    run.follows = records.plan[1 - job];
    now.call = Has(kTurnsBeforeMarkers) ? kReadTurns : kListMarkers;
    return;
  }
  if (is_healthy_ && !state_.is_deleted) now.folder = state_.runs[now.run].home;
  if (records.ending[now.run] != Answer::kNone) {
    // Python is tied to one table, whatever the path shows.
    now.folder = state_.runs[now.run].home;
    now = records.ending[now.run] == Answer::kOffered ? Next(now, kReadCatalog) : Try();
    return;
  }
  now.outcome = records.outcome[now.run];
  now.call = now.outcome == Word::kNone ? kPutOutcome : kReadHistory;
  if (now.outcome != Word::kNone) return;
  const bool is_cut_short =
      !Seen(now).of[now.run].marker || IsTooEmpty(Seen(now), now.run) || (job == 0 && choices_.Maybe());
  now.outcome = is_cut_short ? Word::kAbort : Word::kCommit;
  if (is_cut_short) return;
  // The workers write the parts, and the leader rehearses. An earlier verdict names other parts.
  Files& files = state_.folders[now.folder].of[now.run];
  files.parts |= files.verdict == Word::kNone;
  if (world_.kind == Kind::kIceberg) return;
  now.history = ShownPastOf(Seen(now), now.run);
  now.number = Seen(now).history.version();
}

void Stepper::Lead(Leader& leader, int job) {
  Try& now = leader.now;
  ChooseFolder(now);
  Say(job == 0 ? "a leader of A" : "the leader of B", now);
  const Folder& folder = Seen(now);
  switch (now.call) {
    case kNone:
      return BeginTry(now, job);
    case kListMarkers:
    case kReadTurns:
      for (int other = 0; other < kRuns; ++other) {
        const bool shows_turn = now.call == kListMarkers ? folder.of[other].marker
                                : world_.kind == Kind::kIceberg
                                    ? folder.of[other].verdict != Word::kNone
                                    : folder.history.Has(other) && AreRivals(now.run, other);
        if (shows_turn) now.number = std::max(now.number, state_.runs[other].turn);
      }
      if ((now.call == kListMarkers) != Has(kTurnsBeforeMarkers))
        return void(now.call = now.call == kListMarkers ? kReadTurns : kListMarkers);
      state_.runs[now.run].turn = now.number + 1;
      return void(now = Next(now, kPutMarker));
    case kReadHistory:
      now.history = world_.kind == Kind::kIceberg ? Past::kNothing : ShownPastOf(folder, now.run);
      if (Strikes(kAway)) now.history = Past::kNoAnswer;
      now.number = world_.kind != Kind::kIceberg ? folder.history.version() : 0;
      return void(now.call = kReadVerdict);
    case kReadVerdict:
      return ReadVerdict(now);
    case kReadMarker:
      return Decide(leader, Parts::kUnchecked);
    case kCheckParts:
      // Only Python's tries have no outcome.
      return now.outcome == Word::kNone ? CommitOffer(now) : Decide(leader, CheckParts(now));
    case kReadCatalog:
      return CommitOffer(now);
    default:
      return Write(now);
  }
}

void Stepper::ReadVerdict(Try& now) {
  const Files& files = Seen(now).of[now.run];
  now.verdict = files.verdict;
  now.verdicts = files.verdicts;
  now.is_spent = world_.kind == Kind::kFile && files.verdict == Word::kCommit && files.replaces != now.number;
  const bool is_outdated = now.history == Past::kNothing && Seen(now).history.version() != now.number;
  now.call = now.is_spent && is_outdated ? kReadHistory : kReadMarker;
}

// A job that has lost its inputs too cannot make its parts again.
Parts Stepper::CheckParts(const Try& now) {
  const auto is_unlucky = [&] { return JobOf(now.run) == 0 && (is_healthy_ ? is_unfit_ : choices_.Maybe()); };
  if (!Seen(now).of[now.run].parts) return is_unlucky() ? Parts::kUnfit : Parts::kDamaged;
  const bool stops_fitting = IsTooEmpty(Seen(now), now.run) || (world_.kind == Kind::kTable && is_unlucky());
  return stops_fitting ? Parts::kUnfit : Parts::kFit;
}

void Stepper::Decide(Leader& leader, Parts parts) {
  Try& now = leader.now;
  const Move move = world_.next_move({.kind = world_.kind,
                                      .outcome = now.outcome,
                                      .is_witness = leader.is_witness,
                                      .has_records = JobOf(now.run) != 0 || !state_.records.are_gone,
                                      .history = now.history,
                                      .verdict = now.verdict,
                                      .is_spent = now.is_spent,
                                      .has_marker = parts == Parts::kFit || Seen(now).of[now.run].marker,
                                      .lacked_marker = now.lacked_marker,
                                      .parts = parts,
                                      .refuses_verdict = std::exchange(now.was_refused, false)});
  moves_ |= 1U << static_cast<int>(move);
  const auto answer_of = [](Word word) {
    return word == Word::kCommit ? Answer::kCommitted : Answer::kUnchanged;
  };
  switch (move) {
    case Move::kCheckParts:
      now.call = kCheckParts;
      break;
    case Move::kRunAgain:
      state_.folders[now.folder].of[now.run].parts = true;
      [[fallthrough]];
    case Move::kReadAgain:
      now = {.call = kReadHistory,
             .run = now.run,
             .folder = now.folder,
             .outcome = now.outcome,
             .lacked_marker = move == Move::kReadAgain};
      break;
    case Move::kCopyOutcome:
    case Move::kRenewVerdict:
    case Move::kWriteAbort:
      if (move != Move::kRenewVerdict) now.verdict = move == Move::kCopyOutcome ? now.outcome : Word::kAbort;
      now.call = kPutVerdict;
      break;
    case Move::kDeleteParts:
      now.call = kDeleteParts;
      break;
    case Move::kPublish:
    case Move::kVoid:
      now.call = move == Move::kPublish ? kPublish : kVoid;
      break;
    case Move::kEndCommitted:
      now = EndAs(now, Answer::kCommitted);
      break;
    case Move::kEndOffered:
      now = EndAs(now, Answer::kOffered);
      break;
    case Move::kEndSuperseded:
    case Move::kEndVoided:
      now = EndAs(now, Answer::kUnchanged);
      break;
    case Move::kEndByVerdict:
      now = EndAs(now, answer_of(now.verdict));
      break;
    case Move::kEndByOutcome:
      now = EndAs(now, answer_of(now.outcome));
      now.is_by_witness = Has(kRestoreState);
      break;
    case Move::kUnknown:
      // Nor may the command of a twin say so, which no later try would put right.
      Require(Promise::kUnknownOnlyWithoutProof,
              !Has(kTwins) || Has(kAway | kS3) || world_.kind == Kind::kIceberg ||
                  ShownPastOf(Seen(now), now.run) != Past::kThisRun || Seen(now).of[now.run].marker);
      now = {};
  }
}

// Python's part.
void Stepper::CommitOffer(Try& now) {
  const Folder& folder = Seen(now);
  if (now.call == kCheckParts) {
    const Files& files = folder.of[now.run];
    now.call = kPublish;
    if (!files.parts || files.verdict != Word::kCommit) now = {};
    return;
  }
  const Past past = PastOf(folder, now.run);
  now.call = kCheckParts;
  now.number = folder.history.version();
  if (past == Past::kNothing) return;
  Tell(now.run, past == Past::kThisRun ? Answer::kCommitted : Answer::kUnchanged);
  now = {};
}

void Stepper::BeginCleaning() {
  Try& now = state_.cleaner;
  now.run = choices_.Pick(kRuns);
  now.ending = state_.records.ending[now.run];
  now.call = kReadHistory;
  const Files& files = Seen(now).of[now.run];
  const uint8_t owner = state_.records.plan[JobOf(now.run)];
  if (!files.marker && !files.parts && (world_.kind == Kind::kTable || files.verdict == Word::kNone)) {
    now = {};
  } else if (owner != kNoRun && owner != now.run && !files.parts && files.verdict == Word::kNone) {
    now = Next(now, kDeleteMarker);  // A draft that has lost its id.
  }
}

void Stepper::Clean() {
  Try& now = state_.cleaner;
  if (WaitsForBackup(now)) return;
  ChooseFolder(now);
  Say("clean", now);
  if (now.call == kNone) return BeginCleaning();
  if (IsWrite(now.call)) return Write(now);
  if (now.call == kReadVerdict) return Judge();
  // Only Python's sweep sees a catalog.
  const bool sees_history = world_.kind != Kind::kIceberg || choices_.Maybe();
  now.history = sees_history ? ShownPastOf(Seen(now), now.run) : Past::kNothing;
  if (Strikes(kAway)) now.history = Past::kNoAnswer;
  now.deletes_parts = now.history == Past::kThisRun && !IsCurrent(Seen(now).history, now.run);
  now.call = kReadVerdict;
}

void Stepper::Judge() {
  Try& now = state_.cleaner;
  const Files& files = Seen(now).of[now.run];
  // A leader does, and `clean` does not.
  const bool keeps_proof = world_.kind == Kind::kFile && Has(kRestoreState) && choices_.Maybe();
  const Proofs proofs = world_.proofs_for({.kind = world_.kind,
                                           .ending = ToldOf(now.ending),
                                           .history = now.history,
                                           .verdict = files.verdict,
                                           .refuses_writes = Strikes(kFullDisk),
                                           .keeps_proof = keeps_proof});
  state_.runs[now.run].is_expired |= Has(kRestoreState) && !keeps_proof && proofs.verdict_goes;
  const bool is_outdated = now.deletes_parts || now.history == Past::kLaterTurn;
  const bool parts_go = proofs.parts_go || (proofs.unneeded_parts_go && now.deletes_parts);
  now = Next(now, proofs.writes_abort ? kPutVerdict : kDeleteMarker);
  if (proofs.writes_abort) return void(now.verdict = Word::kAbort);
  // Python drops an offer last, once a later job has committed.
  if (world_.kind == Kind::kIceberg && is_outdated && !files.marker && !files.parts)
    return void(now.call = kDeleteVerdict);
  now.deletes_verdict = proofs.verdict_goes;
  now.deletes_parts = parts_go;
  if (!proofs.marker_goes || !files.marker) GoOnDeleting(now);
}

void Stepper::Write(Try& now) {
  const bool is_cleaner = &now == &state_.cleaner;
  if (state_.late.call == kNone && (is_cleaner || JobOf(now.run) == 0) && Strikes(kLateWrites)) {
    state_.late = RequestOf(now, world_.kind);
    const bool is_sent_again = (now.call != kPutMarker || Has(kMarkerSentTwice)) && choices_.Maybe();
    Say(is_sent_again ? "  and sends that twice" : "  and gets no answer");
    if (!is_sent_again) return void(now = {});
  }
  now.was_refused = !is_cleaner && now.call == kPutVerdict && Strikes(kFullDisk);
  if (!now.was_refused) Land(now);
  if (Has(kTwins) && world_.kind == Kind::kFile && now.call == kDeleteParts && JobOf(now.run) == 0 &&
      state_.records.ending[now.run] == Answer::kCommitted)
    LoseRecords();
  if (is_cleaner) return GoOnDeleting(now);
  switch (now.call) {
    case kPutMarker:
      now = {.call = kPutPlan, .run = now.run};
      break;
    case kPutOutcome: {
      // The history of the rehearsal stays in use.
      const bool has_history =
          now.outcome == Word::kCommit && state_.records.outcome[now.run] == Word::kCommit;
      now.outcome = state_.records.outcome[now.run];
      now.call = has_history ? kReadVerdict : kReadHistory;
      break;
    }
    case kPutVerdict:
    case kDeleteParts:
      now.call = kReadVerdict;
      now.verdict = Word::kNone;
      break;
    case kPublish:
    case kVoid:
      now = {.call = world_.kind == Kind::kIceberg ? kReadCatalog : kReadHistory,
             .run = now.run,
             .folder = now.folder,
             .outcome = now.outcome};
      break;
    default:
      now = {};
  }
}

}  // namespace nearjoin::ending::model
