// A job's turn orders it among all that write its output, from whatever cluster or process.
//
// An accepted job shows its turn in its marker until it has ended, and in the output once it has committed. A
// new job looks at both, in that order, and takes a larger one. So it follows all that were accepted before
// its command began, whatever the clocks say. A turn is also no less than the time at which the command
// began, by the clock of the output's store. That leaves room for a command that had to wait, which goes
// before the jobs that clearly began after it.
//
// A command without an id may take up an interrupted job. It takes a new turn in that job's marker, with
// which the rows are published. Whether they may be still goes by the plan's turn, which every process knows.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "job/identity.h"
#include "job/output.h"
#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

// Tells how many microseconds ago the command began.
using Age = std::function<int64_t()>;

// By how much a stamp may be behind the store's clock.
int64_t LagOfStamp(int64_t stamp_us);

// What a new job has seen of the others for its output.
struct Rivals {
  struct Unfinished {
    int64_t turn = 0;
    int64_t marked_us = 0;  // It was not accepted before this time.
    std::string marker_url = {};
  };
  std::vector<Unfinished> unfinished;
  Output::Pinned pinned;
  int64_t waited_us = 0;      // The age of its command, when it had seen these.
  int64_t head_start_us = 0;  // The part of that which an earlier command has passed on.

  // Whether one of the unfinished has a later turn than that job, for the same rows.
  bool Follow(const Plan& job) const;
};

std::string RunOfMarker(const std::string& url);
// A marker that is damaged, or of an earlier release, has only its stamp.
Rivals::Unfinished ReadMarker(Store& store, const ObjectInfo& marker);

// With which the job's rows are published.
int64_t RaisedTurn(Store& store, const Plan& plan);

// Pins the output, and writes nothing. `queued` are jobs whose markers may not show their turns.
Rivals FindRivals(Store& store, const Plan& draft, Output& output, std::span<const Plan> queued,
                  const Age& age_us, Pool& store_pool);

// Makes the draft's folders, with the file that shows the store's clock. That goes once there is a marker.
void PutProbe(Store& store, const Plan& draft, const RecordsName& records);

// Sets the draft's `submitted_us`, which comes in as its command's beginning by this node's clock, and its
// `turn_version`. Writes its marker, once the store has proved to honour put-if-absent. Without an age, this
// node's clock is taken on trust.
void TakeTurn(Store& store, Plan& draft, const RecordsName& records, const Output& output,
              const Rivals& rivals, const Age& age_us);

// In place of TakeTurn, if an earlier draft of the same command has taken one.
void KeepTurn(Store& store, Plan& draft, const RecordsName& records, const Plan& earlier);

// Of a file's job without a cluster, whose marker lies among the records that hold its id and its turn. It is
// written again if it is missing.
void RestoreMarker(Store& store, const Plan& plan);

// The records in which a marker's job is, or would have been.
RecordsName RecordsInMarker(const std::string& content);
// Whether those are the ones at this URL. Another machine may have others at the same path.
bool IsMarkerOf(Store& store, const std::string& content, const std::string& state_url);

// The other tries at accepting this job, which have written their markers and nothing else.
std::vector<Plan> FindOtherDrafts(Store& store, const Plan& plan);
// Deletes only its marker, without which it could get no verdict.
void DeleteDraft(Store& store, const Plan& draft);
// Deletes their markers. None can succeed now that the plan has its id.
void DeleteOtherDrafts(Store& store, const Plan& plan);

}  // namespace nearjoin
