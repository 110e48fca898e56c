// Random jobs on tiny tables that are full of ties.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "plan/job.pb.h"
#include "sim/dice.h"
#include "sim/tables.h"

namespace nearjoin::sim {

struct Job {
  std::string id;
  JobSpec spec;
  Table queries;
  Table base;
  std::optional<Table> earlier_base;  // The index is first built from this, and then refreshed.
  bool hides_rows = false;            // A refresh of an index whose owner has asked for deletion vectors.
  bool narrows_index = false;         // The join's index has no filter, and carries the columns to filter by.
  bool has_hiding_index = false;      // The join's index is built with --deletion-vectors.
};

Job DrawJob(Dice& dice, const std::string& id, const std::string& out, double approx_share = 0.2);

// A join on the same base with about one thing changed, so that the stripes which workers still hold are
// right for it, or nearly so. With `keeps_columns` its result has the same columns.
Job VariantOf(Dice& dice, const Job& join, const std::string& id, bool keeps_columns);

// Turns a join with no index into a deduplication of its base, whose rows get new ids.
void MakeDedup(Dice dice, Job& job);

// Builds or refreshes the index that the join names.
Job IndexJobFor(const Job& join, const std::string& id);
// The build that comes before this refresh.
Job FirstBuildFor(const Job& refresh, const std::string& id);

// The same table with other vectors in one file, which is returned.
size_t Revise(Dice& dice, Table& table);

}  // namespace nearjoin::sim
