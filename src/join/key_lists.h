// The kernel's lists for a stripe under --match-on: one for each key, or, for a key in which APPROX probes,
// one for each leaf of the base's tree that has some of its rows.
#pragma once

#include <span>
#include <vector>

#include "base/ragged.h"
#include "partition/match_keys.h"
#include "plan/plan.pb.h"

namespace nearjoin {

class KeyLists {
 public:
  // `leaf_of_row` is read only for the rows of large keys.
  KeyLists(const Plan& plan, const std::vector<Batch>& slots, std::span<const uint32_t> leaf_of_row,
           Pool& pool);

  uint32_t size() const { return first_lists_.back(); }
  std::span<const uint32_t> of_rows() const { return of_rows_; }
  // The share of the rows that has a query's key, if queries have the keys that rows have.
  double ShareOfOwnKey() const;

  // The lists of each query's key: those in its `leaves`, or all of them if `leaves` is empty.
  Ragged<uint32_t> ProbesOf(const JobSpec& spec, const Rows& tile_queries,
                            const Ragged<uint32_t>& leaves) const;

 private:
  KeyNumbers keys_;
  std::vector<uint32_t> first_lists_{0};  // Of each key, and one more.
  std::vector<uint32_t> leaf_of_list_;    // Ascending within each key.
  std::vector<uint32_t> of_rows_;
};

}  // namespace nearjoin
