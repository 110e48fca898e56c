// Tells whether an index can serve a join, and otherwise how to get one that can.
#pragma once

#include <arrow/type_fwd.h>

#include <optional>
#include <string>

#include "index/index_format.h"
#include "table/listing/listing.h"

namespace nearjoin {

// The base's columns that a join takes from the index: its id, if any, those that it carries, and those of
// --distinct-on, --where and --differ-on.
arrow::FieldVector WantedAttributes(const Plan& plan);

// Another generation took it, and may have let pass what this one refuses. It is checked again before use.
bool HasEarlierRules(const Snapshot& snapshot);
// Throws what reading its packed vectors would, by a few rows of each file. An index has only their values.
void CheckPackedVectors(Store& store, const Snapshot& snapshot, Pool& pool);

// The base as OpenSnapshot would give it, but from the index's manifest and the listing. Empty unless the
// index was built from those very files, read in the same way and by the same rules.
std::optional<Snapshot> RecallBase(Store& store, const StoredIndex& index, const TableSpec& spec,
                                   const table::Listing& listing, Pool& pool);

// `index` is what the plan's spec names. Throws kInput unless it is of the plan's base snapshot, metric,
// filter and columns. The hint is a command that leaves the index fit for the joins that it serves now.
void RequireFresh(Store& store, const std::optional<StoredIndex>& index, const Plan& plan, Pool& pool);
// Whether the rows that a fresh index has counted in its lists are sure to be the base's. A query probes by
// those counts until it has met k rows.
bool CountsRowsOf(const Snapshot& indexed, const Snapshot& base);
// Whether a fresh index has the very rows and values, if perhaps among others, that the plan's base gives
// now.
bool HoldsRowsOf(const Snapshot& indexed, const Plan& plan);
// Throws RequireFresh's error for another problem that a refresh mends.
[[noreturn]] void AskForRefresh(Store& store, IndexManifest manifest, const Plan& plan,
                                const std::string& problem, Pool& pool);

}  // namespace nearjoin
