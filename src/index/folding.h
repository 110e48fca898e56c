// When a refresh writes stored rows again, so that a run's small files and removed rows do not pile up.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "plan/approx.pb.h"

namespace nearjoin {

// The runs that waste the most room, in order. Changes fall on all runs alike, so all come due together. Only
// a few times the share of the base that has changed is therefore folded at once.
std::vector<uint32_t> ChooseFoldableRuns(const IndexInput& earlier, double changed_share);

struct RunChange {
  uint32_t run;
  std::span<const uint64_t> rows_of_files;  // With removed ones. The largest comes first.
  uint64_t removed_rows;
  uint64_t new_rows;
};
// How many of the first files stay. The others' rows go into one file with the new ones.
size_t FilesToKeep(const IndexPlan& index, const RunChange& change);

}  // namespace nearjoin
