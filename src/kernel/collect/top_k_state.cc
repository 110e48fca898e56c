#include "kernel/collect/top_k_state.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <memory>
#include <utility>

#include "base/choices.h"

namespace nearjoin::kernel {

constexpr size_t kWatchedShare = 16;  // One query in so many.

TopKState::TopKState(const PreparedShard& shard, const Search& search, const QueryPoints& queries,
                     HitRoom room, Pool& pool)
    : shard_(shard),
      search_(search),
      gate_(shard, search),
      queries_(queries),
      room_(room),
      is_shared_(pool.width() > 1),
      most_waiting_(MostWaiting(shard.space.wide() ? 0 : shard.base.dims(), k())),
      states_(queries.size()),
      waiting_(queries.size(), most_waiting_, capped(), room.filling),
      supports_(shard.supports.sparse() ? queries.size() : 0) {
  SetGuessing(shard.guesses_hold);
  constexpr size_t kGrain = 4096;
  constexpr double kLowest = -std::numeric_limits<double>::infinity();
  pool.ParallelRanges(queries.size(), kGrain, [&](size_t begin, size_t end) {
    for (size_t query = begin; query < end; ++query) {
      std::construct_at(&states_[query])->least_merit =
          search.floors.empty() ? kLowest : search.floors[query];
      if (gate_.LeavesNone(query)) states_[query].least_merit = -kLowest;
      states_[query].RaiseFloor(SureFloor(query));
      states_[query].has_few_rows = !IsSieved(query) && gate_.LeavesFew(query);
      if (supports_.size() > 0) supports_[query] = shard.supports.OfQuery(search.queries.Slice(query, 1));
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

uint64_t TopKState::BytesFor(uint64_t queries, uint32_t dims, uint32_t k, bool capped) {
  return queries * (sizeof(QueryState) + sizeof(Support)) +
         EstimateLists::BytesFor(queries, MostWaiting(dims, k), capped);
}

void TopKState::SetGuessing(bool guessing) {
  // Rounding errors point in no particular direction, so their sum has a standard deviation of about
  // bound / sqrt(2 * dims). The k-th best of many moves less than any one of them.
  const float deviations = !Pays("careful guesses", true) ? 0 : k() < 8 ? 5 : 3.5F;
  error_share_ = guessing ? std::min(1.0F, deviations / std::sqrt(2.0F * shard_.base.dims())) : 1;
  // The usual exclusion is of one row, the query itself.
  estimates_for_floor_ = search_.excluded && guessing ? k() + 1 : k();
  guessing_ = guessing;
}

bool TopKState::VetsEarly(size_t query) const {
  if (!search_.excluded) return false;
  const uint64_t watched = shard_.watched_queries.load(std::memory_order_relaxed);
  return !guessing_ || search_.distinct || query % kWatchedShare == 0 || watched < 16 ||
         50 * shard_.much_excluding_queries.load(std::memory_order_relaxed) > watched;
}

void TopKState::CountExclusions(size_t query, size_t count) {
  if (query % kWatchedShare != 0) return;
  uint8_t& verdicts = states_[query].verdicts;
  const uint8_t before = std::exchange(verdicts, std::min<size_t>(std::max<size_t>(verdicts, 1) + count, 3));
  if (before == 0) ++shard_.watched_queries;
  if (before < 3 && verdicts == 3) ++shard_.much_excluding_queries;
}

bool TopKState::MeetsTwinFirst(size_t query, uint32_t row) const {
  const uint32_t packed_row = shard_.packed.signs.packed_row_of_row[row];
  const Twin twin = shard_.packed.signs.twins[packed_row];
  if (search_.probes.offsets.empty()) return twin.is_original;
  return ProbesEarlier(query, twin.list,
                       shard_.cell_map.cells()[shard_.packed.CellOfPackedRow(packed_row)].list);
}

float TopKState::ValueOf(size_t query, double merit) const {
  const QueryFacts& facts = queries_.facts[query];
  return shard_.space.ValueOf(merit, std::sqrt(facts.squares), facts.lift);
}

void TopKState::StopAtFirst(size_t query, Estimates& found) const {
  QueryState& state = states_[query];
  for (size_t i = 0, all = std::exchange(found.size, 0); i < all; ++i) {
    if (found.uppers[i] < state.Floor() || !gate_.AllowsAnyCopy(query, found.rows[i])) continue;
    state.kept = 1;
    BestRows(query)[0] = found.rows[i];
    BestMerits(query)[0] = state.least_merit = std::numeric_limits<double>::infinity();
    return state.RaiseFloor(SureFloor(query));
  }
}

void TopKState::ForgetRows(size_t query) const {
  // Such a hit has raised the floor above every row, so it could not be found again.
  if (search_.stops_at_first) return;
  QueryState& state = states_[query];
  state.waiting = 0;
  state.kept = 0;
  state.crowded_at_one = false;
}

std::vector<uint32_t> TopKState::RestartMisled() {
  SetGuessing(false);
  std::vector<uint32_t> misled;
  for (size_t query = 0; query < queries_.size(); ++query) {
    QueryState& state = states_[query];
    if (!state.misled) continue;
    state.floor = SureFloor(query);
    ForgetRows(query);
    misled.push_back(query);
  }
  if (misled.size() > 8 + queries_.size() / 8) shard_.guesses_hold = false;
  return misled;
}

}  // namespace nearjoin::kernel
