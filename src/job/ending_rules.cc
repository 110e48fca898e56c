#include "job/ending_rules.h"

namespace nearjoin::ending {
namespace {

using enum Move;

// Without the marker, the folder may be a successor that a late write has reached. An offer to commit is tied
// to its table, and "abort" confirms an outcome that says the same, if no other can have been lost.
bool VerdictCounts(const Reading& read) {
  if (read.has_marker) return true;
  if (read.kind == Kind::kIceberg && read.verdict == Word::kCommit) return true;
  return read.outcome == Word::kAbort && read.has_records;
}

Move WithoutOutput(const Reading& read) {
  if (read.outcome == Word::kAbort && read.is_witness && read.has_records) return kEndByOutcome;
  // A marker goes after the commit, which may have come since the history was read.
  return read.history != Past::kNoAnswer && !read.has_marker && !read.lacked_marker ? kReadAgain : kUnknown;
}

Move ByParts(const Reading& read, Move if_fit, Move if_unfit) {
  if (read.parts == Parts::kUnchecked) return kCheckParts;
  if (read.parts == Parts::kDamaged) return kRunAgain;
  return read.parts == Parts::kFit ? if_fit : if_unfit;
}

Move UnderCommit(const Reading& read) {
  if (read.kind == Kind::kIceberg) return kEndOffered;
  if (read.history == Past::kLaterTurn) return kEndSuperseded;
  if (!read.has_marker || read.history == Past::kOnlyLaterTurns) return WithoutOutput(read);
  if (read.is_spent) return ByParts(read, kRenewVerdict, kWriteAbort);
  // Nothing recalls an upload that may be on its way.
  return ByParts(read, kPublish, read.kind == Kind::kTable ? kVoid : kUnknown);
}

}  // namespace

Move NextMove(const Reading& read) {
  if (read.history == Past::kVoided) return kEndVoided;
  if (read.history == Past::kThisRun) return kEndCommitted;
  if (read.history == Past::kNoAnswer || !VerdictCounts(read)) return WithoutOutput(read);
  if (read.verdict == Word::kAbort) return kEndByVerdict;
  if (read.verdict == Word::kCommit) return UnderCommit(read);
  if (!read.has_marker) return WithoutOutput(read);
  if (read.refuses_verdict) return read.outcome == Word::kAbort ? kDeleteParts : WithoutOutput(read);
  // The run has never been published, and a full footer could not show that later.
  if (read.outcome == Word::kDamaged || read.history == Past::kOnlyLaterTurns) return kWriteAbort;
  if (read.outcome == Word::kAbort || read.history == Past::kLaterTurn) return kCopyOutcome;
  // A late "abort" could reach a table's successor, and a void entry cannot.
  return ByParts(read, kCopyOutcome, read.kind == Kind::kTable ? kCopyOutcome : kWriteAbort);
}

Proofs ProofsFor(const Evidence& seen) {
  const bool has_ended = seen.ending != Told::kNothing;
  if (seen.kind == Kind::kFile) {
    const bool is_needed = seen.keeps_proof && seen.ending == Told::kUncommitted;
    return {.parts_go = has_ended, .marker_goes = has_ended, .verdict_goes = has_ended && !is_needed};
  }
  if (seen.history == Past::kThisRun) return {.unneeded_parts_go = true, .marker_goes = has_ended};
  if (seen.history == Past::kVoided) return {.parts_go = true, .marker_goes = has_ended};
  if (seen.verdict == Word::kNone) {
    if (seen.ending != Told::kUncommitted || seen.history == Past::kNoAnswer) return {};
    return {.writes_abort = !seen.refuses_writes, .parts_go = seen.refuses_writes};
  }
  const bool is_superseded = seen.verdict == Word::kCommit && seen.history == Past::kLaterTurn;
  return {.parts_go = seen.verdict == Word::kAbort || is_superseded, .marker_goes = has_ended};
}

}  // namespace nearjoin::ending
