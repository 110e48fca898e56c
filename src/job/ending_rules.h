// The rules by which a run ends and its files are deleted, as pure functions of what was read.
//
// A run has four records, each written once. Its marker in the output proves that a folder is its output. Its
// outcome, among the job's records, proposes to commit or to abort. Its verdict is a copy of an outcome in
// the output, and decides. Its ending, among the records again, is the answer that clients hear. An output's
// history is its log or its footer.
//
// A run is undecided until it has a verdict. After "abort" it never changes a row. After "commit" it is
// published, unless a later turn reaches the history first, or it is withdrawn since its parts do not fit. A
// table withdraws it by a void entry. A file has no log for that, so its verdict names the one version that
// the run may replace. Once that has gone the verdict is spent, and a next one renews it or aborts.
//
// These invariants hold:
//
// - A verdict is written only beside the marker, or for a run that has ended uncommitted. It never changes.
// - A run is published only under the verdict "commit", beside its marker, and on the version that was read.
// - Whoever offers or publishes parts has read them back. Any sound parts of a run have the same rows, so
//   damaged ones are made again.
// - An ending is stored only on proof, before anyone hears it. Without proof the answer is "unknown".
// - A file is deleted only on proof that no version needs it, and that none ever will. Only where the output
//   takes no verdict is an outcome or an ending that aborts enough for the parts.
//
// Any number of tries may follow these rules at once, and each may pause anywhere.
#pragma once

#include <cstdint>

namespace nearjoin::ending {

enum class Kind : uint8_t { kTable, kFile, kIceberg };

// What an outcome or a verdict says. Only an outcome is read as damaged: a damaged verdict is no answer.
enum class Word : uint8_t { kNone, kCommit, kAbort, kDamaged };

// What the history says of the run. An Iceberg table's is in its catalog, and reads as kNothing.
enum class Past : uint8_t {
  kNothing,
  kThisRun,
  kVoided,
  kLaterTurn,       // It lacks the run, and a later turn or another run of its id has written the same rows.
  kOnlyLaterTurns,  // It is a full footer with only later turns, which may have forgotten the run.
  // The output cannot be read or refuses a write, or its log lacks the version that the run pinned.
  kNoAnswer,
};

enum class Parts : uint8_t {
  kUnchecked,
  kFit,      // This process has read them back, and they fit the history.
  kDamaged,  // Or missing, and the job can make them again.
  kUnfit,    // Or it cannot.
};

// The outcome is stored first. Then the history, the verdict and the marker are read, in that order and in
// one folder.
struct Reading {
  Kind kind = Kind::kTable;
  Word outcome = Word::kAbort;
  // This process began before the job had records. A restore stops every node, so none has lost an outcome.
  bool is_witness = false;
  bool has_records = true;  // Its plan still lies beside that outcome, so no other process has forgotten one.
  Past history = Past::kNoAnswer;
  Word verdict = Word::kNone;
  bool is_spent = false;  // That verdict let the run replace an earlier version of the file than this.
  bool has_marker = false;
  bool lacked_marker = false;  // Already before that history was read.
  Parts parts = Parts::kUnchecked;
  bool refuses_verdict = false;  // The last try at writing it has failed, as on a full disk.
};

enum class Move : uint8_t {
  kCheckParts,
  kReadAgain,
  // After each of these writes, the try reads again.
  kCopyOutcome,
  kRenewVerdict,
  kWriteAbort,
  kDeleteParts,
  kPublish,
  kVoid,
  // Each of these is stored as the ending.
  kEndCommitted,
  kEndOffered,
  kEndSuperseded,
  kEndVoided,
  kEndByVerdict,
  kEndByOutcome,
  // The run has no ending yet. It goes back to the workers, or is tried again later.
  kRunAgain,
  kUnknown,
};

Move NextMove(const Reading& read);

// What a run's ending says. An offer counts as committed.
enum class Told : uint8_t { kNothing, kCommitted, kUncommitted };

// The history is read before the verdict.
struct Evidence {
  Kind kind = Kind::kTable;
  Told ending = Told::kNothing;
  Past history = Past::kNoAnswer;
  Word verdict = Word::kNone;
  bool refuses_writes = false;  // As a full disk does, which needs the room all the more.
  // A file's verdict then outlasts a run that did not commit, since a restore may take the run's ending.
  bool keeps_proof = false;
};

struct Proofs {
  bool writes_abort = false;       // Nothing else holds until that verdict has been read back.
  bool parts_go = false;           // Only Python deletes those of an Iceberg table.
  bool unneeded_parts_go = false;  // Those that no retained version names.
  bool marker_goes = false;
  bool verdict_goes = false;  // A file loses its marker, then its verdict, then its parts.
};

Proofs ProofsFor(const Evidence& seen);

}  // namespace nearjoin::ending
