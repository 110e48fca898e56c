// Opens a table that has been listed: at once, or in shares that may be surveyed on many machines.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/pool.h"
#include "table/listing.pb.h"
#include "table/listing/listing.h"

namespace nearjoin::table {

struct ListedTable {
  TableSpec spec;
  Listing listing;
  bool wants_vectors = true;
  // If set, the snapshot keeps its files' facts, for programs of just this generation.
  uint32_t facts_generation = 0;
  std::vector<std::string> ordered = {};  // The columns that must have an order, besides the filter's.
};

// See TableSpec::shares.
[[noreturn]] void RefuseSharesOfPositions(const TableSpec& spec);

// Gives each listed file the facts that `earlier` has of it, if it is unchanged and is read in the same way.
void RecallFacts(Store& store, const Snapshot& earlier, ListedTable& table, Pool& pool);

// As OpenSnapshot. `surveyed` has the files of every SurveyShare, in any order, and gives the same snapshot.
Snapshot OpenListed(Store& store, const ListedTable& table, Pool& pool,
                    const SurveyedFiles* surveyed = nullptr);

// Opens each file and settles the columns, and so throws what OpenListed would for those. It reads no row.
Snapshot OpenColumns(Store& store, const ListedTable& table, Pool& pool);

SurveyedFiles SurveyShare(Store& store, const ListedTable& table, uint32_t share, uint32_t shares,
                          Pool& pool);

// Opens only a few files, from the first to the last, and guesses the table's size from theirs. It has no
// dims if the filter tests each row. No row can be read from it.
Snapshot Preview(Store& store, const ListedTable& table, Pool& pool);

}  // namespace nearjoin::table
