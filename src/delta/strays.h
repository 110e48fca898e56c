// A store may deliver a write long after it has answered it with an error. If the table has been dropped and
// made anew by then, its log gets an entry of the dropped table: a stray.
//
// A stray is never deleted, as a paused process might delete a real entry that has taken its name. The log
// goes past it with a checkpoint of its version, and every Delta reader starts from there.
#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "delta/actions.h"
#include "store/store.h"

namespace nearjoin::delta {

// The first line of an entry that follows `state`. It adds to `info` which table the entry is for.
std::string FormatCommitInfo(const State& state, Json info);

// Whether the entry says that it is for another table than `state`, which may be any earlier version.
bool IsStray(const State& state, std::string_view entry);

// A stray is a version once another tool has written on top of it, but its files are still the dropped
// table's. This moves them out of `state`, and undoes its metadata. The next job's entry must do the same.
State::Files TakeFilesOfStrays(Store& store, State& state);

struct UnprovenCheckpoint {
  std::string url;
  bool has_its_entry = false;     // A trimmed log keeps that.
  std::string oldest_url;         // Of the log's first checkpoint.
  std::function<State()> latest;  // The last version that follows from it, with its files.
};

// Throws kInput if `state`, which was just read from `checkpoint`, is of another table than the log's first
// result. A checkpoint can be late too, and every reader would take it for the table.
// If the log may be trimmed, that result's entry may be the late file instead. The data files then tell.
void RequireOwnCheckpoint(Store& store, const State& state, const UnprovenCheckpoint& checkpoint);

// A late checkpoint in an emptied folder looks like a trimmed log. Only the data files tell them apart.
// The first is a quick look, which needs no list of files. The second throws kInput if `state` names files,
// and all are gone.
bool MayBeOnlyLateWrites(Store& store, const State& state);
void RequireSomeFiles(Store& store, const State& state);

// Whether a log with only these entries, and no checkpoint, is all that has come of a dropped table. One that
// has lost its other entries has files beside it.
bool AreOnlyLateEntries(Store& store, const std::string& url, const std::set<int64_t>& entries);

// Whether the table has the files of a job that has ended, and that `state` lacks. Its entry may be lost.
bool HasUnloggedJob(Store& store, const State& state);

// One step past State::stray_version: it fills the gap before it with entries that change nothing, or else
// writes the checkpoint. Returns a version that the log now has. `state` must have everything. Safe to race.
int64_t StepPastStray(Store& store, State state, int64_t now_ms);

}  // namespace nearjoin::delta
