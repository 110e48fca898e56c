// Lists a job's input tables, which decides their snapshots, and then opens them.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "index/index_format.h"
#include "plan/plan.pb.h"
#include "table/opening/open_snapshot.h"

namespace nearjoin {

struct Input {
  std::string side;  // "query", "base" or "exclude".
  table::ListedTable table;
  bool is_joined = true;             // It is one of two tables that some options name together.
  std::optional<Snapshot> recalled;  // From the index, in place of a listing.
  std::optional<SurveyedFiles> surveyed;
};

struct Inputs {
  std::vector<Input> tables;
  std::optional<StoredIndex> index;  // That of a join, or the one that is refreshed.
};

// Each has the spec in which the job reads it, and no files yet.
std::vector<Input> InputsOf(const JobSpec& spec);
Inputs ListInputs(Store& store, const JobSpec& spec, Pool& store_pool);
// For a build, finds the index that its output has pinned. Files that this knows need not be opened.
void FindEarlierIndex(Inputs& inputs, const Plan& plan, Store& store, Pool& store_pool);

// The plan's snapshot of that input.
const Snapshot& SnapshotOf(const Plan& plan, const Input& input);

// See the function of that name in table/opening/joined_tables.h.
void NamingSide(const Input& input, const std::function<void()>& open);

// Both give the plan its snapshots, and check that they can be joined. See table::Preview.
void OpenInputs(Plan& plan, const Inputs& inputs, Store& store, Pool& store_pool);
void PreviewInputs(Plan& plan, const Inputs& inputs, Store& store, Pool& store_pool);

}  // namespace nearjoin
