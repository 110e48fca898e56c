// One try at ending a job. It reads what job/ending_rules.h asks for, and makes the moves that those name.
//
// A proposal to commit is first rehearsed: all but the last write is done, while a fault can still fail the
// job cleanly. The outcome is then stored, and the try goes on with whichever won, which may be a cancel's.
// It reaches the output through one open folder, and checks before each move that the path still leads there.
// So a mount that comes and goes cannot split a commit.
#pragma once

#include <optional>

#include "base/pool.h"
#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

struct CommitOptions {
  int64_t now_us = 0;
  bool is_witness = false;
  // The faults that count, since no other coordinator is likely to do better.
  enum class Faults : uint8_t { kNone, kLastingOfOutput, kLasting } counts = Faults::kLasting;
  bool has_waited = false;  // For so long that a passing fault is no answer.
  // A proposal that was never stored comes from a scheduler, which has read its parts back. That may be too
  // long ago.
  bool doubts_parts = false;
  bool is_repeat = false;  // An earlier try of this process may have published the job.
  bool gives_up = false;   // Nobody will run the job again, so it is published only if it has been.
  // By which a command without a cluster has named the plan's file. That is replaced only while it leads
  // there.
  std::string link = {};
};

// Rehearses a proposal to commit, stores the outcome, and carries out the verdict. Returns the status to
// store as the ending. Without one, it is RUNNING and has the cause as its `failure`. It also says whether
// the `ending_is_unknown`. It is QUEUED if the job must run again first, to make its parts or its real plan,
// which only a proposal to commit allows. Throws if the records fail, or if a rehearsal meets a passing
// fault.
JobStatus Commit(Store& store, const Plan& plan, const Outcome& proposal, const CommitOptions& options,
                 Pool& store_pool);

// What to propose for a job that has got that far before: its outcome or, if that is lost, its output's word.
std::optional<Outcome> FindOutcome(Store& store, const Plan& plan, Pool& store_pool);

}  // namespace nearjoin
