// Under --match-on, the kernel's lists are a stripe's keys. A small key is one list. A large key, in which
// APPROX probes, has a list for each leaf of the base's tree that holds some of its rows.
#pragma once

#include <span>
#include <vector>

#include "base/ragged.h"
#include "kernel/search.h"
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
  // The expected share of the rows that have a query's key, if keys are as common among queries as among
  // rows.
  double ShareOfOwnKey() const;

  // The number of each query's key.
  std::vector<uint32_t> KeysOf(const JobSpec& spec, const Rows& tile_queries) const;
  // For each query, the lists of its key that lie in its `leaves`. If `leaves` is empty, all the lists of its
  // key. It stops after the query that brings them to `most`.
  Ragged<uint32_t> ProbesOf(std::span<const uint32_t> keys, Probes leaves, size_t most) const;

 private:
  KeyNumbers keys_;
  std::vector<uint32_t> first_lists_{0};  // Each key's first list, and then the number of lists.
  std::vector<uint32_t> leaf_of_list_;    // Ascending within each key.
  std::vector<uint32_t> of_rows_;
};

}  // namespace nearjoin
