#include "kernel/collect/top_k_state.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <memory>

namespace nearjoin::kernel {

TopKState::TopKState(const PreparedShard& shard, const Search& search, const QueryPoints& queries,
                     HitRoom room, Pool& pool)
    : shard_(shard),
      search_(search),
      queries_(queries),
      room_(room),
      most_waiting_(MostWaiting(shard.space.wide() ? 0 : shard.base.dims(), k())),
      states_(queries.size()),
      waiting_(queries.size(), most_waiting_) {
  SetGuessing(shard.guesses_hold);
  constexpr size_t kGrain = 4096;
  constexpr double kLowest = -std::numeric_limits<double>::infinity();
  pool.ParallelRanges(queries.size(), kGrain, [&](size_t begin, size_t end) {
    for (size_t query = begin; query < end; ++query) {
      std::construct_at(&states_[query])->least_merit =
          search.floors.empty() ? kLowest : search.floors[query];
      states_[query].RaiseFloor(SureFloor(query));
    }
  });
}

// The bound grows with the dimensions, relative to the spread of the scores, and so does the
// crowd just below a floor. It is densest for a small k.
size_t TopKState::MostWaiting(uint32_t dims, uint32_t k) {
  const double length = std::min(dims, 2048U);
  const double crowd = k * (2.2 + length / 200) + (std::min(k, 100U) + 4) * length / 140;
  return RoundUp(static_cast<size_t>(crowd) + 2, kWidestVector);
}

uint64_t TopKState::BytesFor(uint64_t queries, uint32_t dims, uint32_t k) {
  return queries * sizeof(QueryState) + EstimateLists::BytesFor(queries, MostWaiting(dims, k));
}

void TopKState::SetGuessing(bool guessing) {
  // Rounding errors point in no particular direction, so their sum has a standard deviation of about
  // bound / sqrt(2 * dims). The k-th best of many moves less than any one of them.
  const float deviations = k() < 8 ? 5 : 3.5F;
  error_share_ = guessing ? std::min(1.0F, deviations / std::sqrt(2.0F * shard_.base.dims())) : 1;
  estimates_for_floor_ = k();
  // The usual exclusion is of one row, the query itself.
  if (search_.excluded) estimates_for_floor_ = guessing ? k() + 1 : SIZE_MAX;
}

float TopKState::SureFloor(size_t query) const {
  return shard_.space.ValueOf(states_[query].least_merit, queries_.facts[query].norm);
}

std::vector<uint32_t> TopKState::RestartMisled() {
  SetGuessing(false);
  std::vector<uint32_t> misled;
  for (size_t query = 0; query < queries_.size(); ++query) {
    QueryState& state = states_[query];
    if (!state.misled) continue;
    state.floor = SureFloor(query);
    state.kept = 0;
    misled.push_back(query);
  }
  if (misled.size() > 8 + queries_.size() / 8) shard_.guesses_hold = false;
  return misled;
}

}  // namespace nearjoin::kernel
