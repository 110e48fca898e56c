// Narrows the candidates of a distinct search, on one thread. Only a group's best row counts, so the floor is
// what k groups reach, and a row is dropped as soon as another of its group is surely better.
#pragma once

#include <cstdint>

#include "kernel/collect/estimates.h"
#include "kernel/collect/group_places.h"
#include "kernel/collect/top_k_state.h"

namespace nearjoin::kernel {

// The caller holds the query's lock, and the Gate has allowed all the candidates.
class GroupLeaders {
 public:
  // `most_rows` counts the candidates and the query's best rows together.
  GroupLeaders(TopKState& top_k, size_t most_rows);

  static uint64_t BytesFor(size_t most_rows);

  void Narrow(uint32_t query, Estimates& estimates);
  // Moves each group's likeliest candidate to `leaders`. Their scores rule out most of the others.
  void Take(uint32_t query, Estimates& estimates, Estimates& leaders);

 private:
  void Tally(uint32_t query, const Estimates& estimates);

  TopKState& top_k_;
  GroupPlaces places_;
  // By place, and one more for candidates whose copies are of several groups.
  Array<float> lows_;
  Array<float> lower_bounds_;
  Array<uint32_t> place_of_candidate_;
};

}  // namespace nearjoin::kernel
