// Which of Delta's table features nearjoin can read, and write under.
#pragma once

#include <string>

#include "delta/actions.h"
#include "delta/log.h"

namespace nearjoin::delta {

// Throws kInput, naming a feature that a reader must implement and this one does not.
void RequireReadable(const State& state, const std::string& url);
// Call it inside Parsing.
ColumnMapping ColumnMappingOf(const State& state);
// Throws kUsage, naming a feature or property that forbids replacing the table's content as Publish does.
void RequireWritable(const State& state, const std::string& url);
// False if the table may hold domain metadata, which a checkpoint must keep and a State does not.
bool CanCheckpoint(const State& state);

// The protocol of a new table.
Json PlainProtocol();
// `protocol`, raised if need be to include a feature that binds readers and writers.
Json WithFeature(const Json& protocol, const std::string& feature);
// `protocol` with a writer feature that only nearjoin knows, or without it if the version hides no rows.
// Another writer's compaction may bring such rows back, and the feature makes it refuse.
Json GuardingHiddenRows(Json protocol, bool hides_rows);

}  // namespace nearjoin::delta
