// What the threads of one search know about each query: its floor, its waiting candidates and its best rows.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "kernel/collect/estimates.h"
#include "kernel/collect/gate.h"
#include "kernel/collect/hit_table.h"
#include "kernel/prepare/prepared_shard.h"
#include "kernel/prepare/query_points.h"
#include "kernel/search.h"

namespace nearjoin::kernel {

struct alignas(64) QueryState {
  float Floor() const { return floor.load(std::memory_order_relaxed); }
  void RaiseFloor(float value) { floor.store(std::max(Floor(), value), std::memory_order_relaxed); }

  std::mutex mutex;  // Guards the rest, and the query's waiting and best rows. Anyone may read the floor.
  std::atomic<float> floor = kNoFloor;  // Rows with a lower value are dropped. It may be a guess.
  std::atomic<uint32_t> waiting = 0;
  uint32_t kept : 31 = 0;
  uint32_t misled : 1 = 0;  // Known once the query is settled.
  uint8_t verdicts = 0;  // 1 once any exclusion was looked for, and one more for each of the first two found.
  // Under cosine: it has k rows at 1, and many more came close. Anyone may read it.
  std::atomic<bool> crowded_at_one = false;
  bool has_few_rows = false;  // As Gate::LeavesFew. It never changes.
  double least_merit = 0;     // The caller's floor, or the k-th best merit. It is never a guess.
};

// The int8 product is usually far closer to the truth than its bound. So a search first guesses floors from
// the products, which spares most float64 scores, and checks the guesses at its end. A query that was
// misled is searched again with sure floors.
class TopKState {
 public:
  TopKState(const PreparedShard& shard, const Search& search, const QueryPoints& queries, HitRoom room,
            Pool& pool);

  static uint64_t BytesFor(uint64_t queries, uint32_t dims, uint32_t k, bool capped);
  // Wide codes count as no dimensions.
  static size_t MostWaiting(uint32_t dims, uint32_t k);

  const PreparedShard& shard() const { return shard_; }
  const Search& search() const { return search_; }
  const Gate& gate() const { return gate_; }
  const QueryPoints& queries() const { return queries_; }
  uint32_t k() const { return room_.k; }
  bool capped() const { return search_.margin.has_value(); }
  size_t most_waiting() const { return most_waiting_; }

  QueryState& operator[](size_t query) const { return states_[query]; }
  // A lock waits for every store before it, so a search on one thread takes none.
  std::unique_lock<std::mutex> Lock(size_t query) const {
    return is_shared_ ? std::unique_lock(states_[query].mutex) : std::unique_lock<std::mutex>();
  }
  Estimates Waiting(size_t query) const {
    return waiting_.View(query, states_[query].waiting.load(std::memory_order_relaxed));
  }
  // It needs no lock.
  [[gnu::always_inline]] void PrefetchWaiting(size_t query) const {
    if (!capped()) return waiting_.View(query, std::min(2 * k(), 64U)).Prefetch();
    const Estimates waiting = Waiting(query);
    for (size_t first = 0; first <= std::min<size_t>(waiting.size, 63); first += kWidestVector) {
      for (const float* values : {waiting.lows, waiting.uppers, waiting.caps}) PrefetchFar(values + first, 1);
      PrefetchFar(waiting.rows + first, 1);
    }
  }
  // Fetches the lines that an offer would write. It needs no lock either.
  [[gnu::always_inline]] void PrefetchForOffer(size_t query) const {
    const Estimates waiting = Waiting(query);
    PrefetchToWrite(&states_[query]);
    PrefetchToWrite(waiting.lows + waiting.size);
    PrefetchToWrite(waiting.uppers + waiting.size);
    PrefetchToWrite(waiting.rows + waiting.size);
    if (waiting.caps != nullptr) PrefetchToWrite(waiting.caps + waiting.size);
  }
  double* MeritsOverWaiting(size_t query) const { return waiting_.MeritsOver(query); }
  // Room for k, best first.
  double* BestMerits(size_t query) const { return room_.From(query).merits; }
  uint32_t* BestRows(size_t query) const { return room_.From(query).rows; }
  double* BestUncapped(size_t query) const { return room_.From(query).uncapped; }

  // The share of the int8 error bound by which a candidate's low estimate lies below its product.
  float error_share() const { return error_share_; }
  // How many low estimates make a floor.
  size_t estimates_for_floor() const { return estimates_for_floor_; }
  // Whether the query's candidates must be checked for exclusion before they can raise its floor. If nearly
  // all queries exclude one row or none, one more estimate for a floor is cheaper, and only a few are
  // watched.
  bool VetsEarly(size_t query) const;
  // Notes the exclusions that such a check found. The caller holds the query's lock.
  void CountExclusions(size_t query, size_t count);

  // With those that are marked as met.
  std::span<const uint32_t> ProbesOf(size_t query) const {
    const Probes& probes = search_.probes;
    return probes.lists.subspan(probes.offsets[query], probes.offsets[query + 1] - probes.offsets[query]);
  }
  // Whether the query probes a list before `own`, which it probes too.
  bool ProbesEarlier(size_t query, uint32_t list, uint32_t own) const {
    return *std::ranges::find_if(ProbesOf(query), [&](uint32_t probed) {
      return probed == own || (probed & ~Probes::kMet) == list;
    }) != own;
  }
  // Whether the query is to get the row's twin in its place. A sieve has asked that already.
  bool PrefersTwin(size_t query, uint32_t row) const {
    return shard_.packed.signs.twins.size() > 0 && !IsSieved(query) && MeetsTwinFirst(query, row);
  }
  bool IsSieved(size_t query) const { return capped() && queries_.facts[query].sievable; }

  Support SupportOfQuery(size_t query) const {
    return supports_.size() == 0 ? kFullSupport : supports_[query];
  }

  float ValueOf(size_t query, double merit) const;
  double MeritAt(size_t query, float value) const {
    return shard_.space.MeritAt(value, queries_.facts[query].squares);
  }
  // The floor that the query's least merit proves.
  float SureFloor(size_t query) const { return ValueOf(query, states_[query].least_merit); }

  // Empties `found`, and ends the query's search if it may have one of them. The caller holds its lock.
  void StopAtFirst(size_t query, Estimates& found) const;
  // Lets the query meet its rows again. It keeps its floor.
  void ForgetRows(size_t query) const;
  // Stops guessing. Returns the settled queries whose guess was too high, with their rows forgotten.
  std::vector<uint32_t> RestartMisled();

  // Pairs that got a float64 score.
  std::atomic<uint64_t> rescored = 0;
  // Queries whose last candidates were scored a stretch of the base at a time.
  std::atomic<uint64_t> by_stretch = 0;

 private:
  void SetGuessing(bool guessing);
  bool MeetsTwinFirst(size_t query, uint32_t row) const;

  const PreparedShard& shard_;
  const Search& search_;
  const Gate gate_;
  const QueryPoints& queries_;
  HitRoom room_;
  const bool is_shared_;
  size_t most_waiting_;
  bool guessing_ = false;
  float error_share_ = 1;
  size_t estimates_for_floor_ = 0;
  Array<QueryState> states_;
  EstimateLists waiting_;
  Array<Support> supports_;  // By query, if the shard is sparse.
};

}  // namespace nearjoin::kernel
