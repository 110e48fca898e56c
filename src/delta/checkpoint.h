// Checkpoints: a table's state as rows of actions, so that readers need not replay the whole log.
#pragma once

#include <string>

#include "delta/actions.h"
#include "store/store.h"

namespace nearjoin::delta {

// Passes on the actions in one file of a checkpoint, Parquet or JSON, in the form of a log entry's.
void ReadCheckpoint(Store& store, const ObjectInfo& object, Detail detail, const ActionSink& sink);

// Writes a classic checkpoint of a state with Detail::kEverything. Safe to repeat and to race.
void WriteCheckpoint(Store& store, const std::string& table_url, const State& state);

}  // namespace nearjoin::delta
