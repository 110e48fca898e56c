// Finds the checkpoint and the log entries that make up a version of a table, and replays them.
#pragma once

#include <optional>
#include <string>

#include "base/pool.h"
#include "delta/actions.h"
#include "store/store.h"

namespace nearjoin::delta {

// The latest version or the named one; empty if `url` has no Delta log. Call it inside Parsing.
// Strays at the end of the log are no versions. With a pool, it fetches several entries at once.
std::optional<State> Replay(Store& store, const std::string& url, Detail detail,
                            std::optional<int64_t> version = {}, Pool* pool = nullptr,
                            ListingRoom* room = nullptr);

// The same, but it does not ask whether a gap before the strays once held entries. So the log may lack its
// end.
std::optional<State> ReplayWhatIsThere(Store& store, const std::string& url, Detail detail,
                                       std::optional<int64_t> version = {}, Pool* pool = nullptr,
                                       ListingRoom* room = nullptr);

// The log entries that have not been removed, by version.
std::map<int64_t, ObjectInfo> ListEntries(Store& store, const std::string& url);

// The text of an entry that a listing has shown. Empty if it is gone since.
std::optional<std::string> GetListedEntry(Store& store, const std::string& url, int64_t version);

// Moves `state` on by one version, given the text of its log entry.
void Advance(State& state, std::string_view entry);

}  // namespace nearjoin::delta
