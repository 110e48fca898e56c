#include "kernel/collect/group_leaders.h"

#include <algorithm>
#include <limits>

namespace nearjoin::kernel {

constexpr float kLowest = -std::numeric_limits<float>::infinity();

GroupLeaders::GroupLeaders(TopKState& top_k, size_t most_rows)
    : top_k_(top_k),
      places_(most_rows),
      lows_(most_rows + 1),
      lower_bounds_(most_rows + 1),
      place_of_candidate_(most_rows) {
  lows_[most_rows] = lower_bounds_[most_rows] = kLowest;
}

uint64_t GroupLeaders::BytesFor(size_t most_rows) {
  return GroupPlaces::BytesFor(most_rows) + 3 * sizeof(float) * (most_rows + 2 * kWidestVector);
}

void GroupLeaders::Tally(uint32_t query, const Estimates& estimates) {
  const RowGroups& groups = top_k_.shard().groups;
  const std::span<const uint32_t> best(top_k_.BestRows(query), top_k_[query].kept);
  for (const uint32_t row : best) __builtin_prefetch(&groups[row]);
  for (size_t i = 0; i < estimates.size; ++i) __builtin_prefetch(&groups[estimates.rows[i]]);
  const size_t rows = best.size() + estimates.size;
  places_.Reset(rows);
  std::fill_n(lows_.data(), rows, kLowest);
  std::fill_n(lower_bounds_.data(), rows, kLowest);
  for (size_t i = 0; i < best.size(); ++i) {
    const uint32_t place = places_.PlaceOf(groups[best[i]].group);
    lows_[place] = lower_bounds_[place] = top_k_.ValueOf(query, top_k_.BestMerits(query)[i]);
  }
  for (size_t i = 0; i < estimates.size; ++i) {
    const RowGroups::Member& member = groups[estimates.rows[i]];
    place_of_candidate_[i] = lows_.size() - 1;
    if (member.next_of_other != kNoCopy) continue;
    const uint32_t place = place_of_candidate_[i] = places_.PlaceOf(member.group);
    lows_[place] = std::max(lows_[place], estimates.lows[i]);
    lower_bounds_[place] = std::max(lower_bounds_[place], estimates.TrueBounds(i).first);
  }
}

void GroupLeaders::Narrow(uint32_t query, Estimates& estimates) {
  QueryState& state = top_k_[query];
  Tally(query, estimates);
  if (places_.size() >= top_k_.k())
    state.RaiseFloor(ReachedByBest({.lows = lows_.data(), .size = places_.size()}, top_k_.k()));
  for (size_t i = 0; i < estimates.size; ++i) {
    const float upper = estimates.uppers[i];
    estimates.uppers[i] = upper < lower_bounds_[place_of_candidate_[i]] ? kLowest : upper;
  }
  DropBelow(state.Floor(), estimates);
}

void GroupLeaders::Take(uint32_t query, Estimates& estimates, Estimates& leaders) {
  Tally(query, estimates);
  for (size_t i = 0; i < estimates.size; ++i) {
    const uint32_t place = place_of_candidate_[i];
    if (place >= places_.size() || estimates.lows[i] < lows_[place]) continue;
    leaders.PushBack(estimates, i);
    estimates.uppers[i] = kLowest;
  }
  DropBelow(top_k_[query].Floor(), estimates);
}

}  // namespace nearjoin::kernel
