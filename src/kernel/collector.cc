#include "kernel/collector.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <limits>
#include <memory>

#include "base/error.h"
#include "kernel/dense.h"

namespace nearjoin::kernel {
namespace {

constexpr size_t kQueryGrain = 1024;

size_t BatchFor(uint32_t k) { return 2 * size_t{k} + 64; }

// Sorts as the merit does, best first.
uint64_t DescendingBits(double merit) {
  const auto bits = std::bit_cast<uint64_t>(merit);
  return bits >> 63 != 0 ? bits : ~bits ^ uint64_t{1} << 63;
}

void Raise(std::atomic<float>& floor, float value) {
  floor.store(std::max(floor.load(std::memory_order_relaxed), value), std::memory_order_relaxed);
}

}  // namespace

Standings::Standings(const Prepared& shard, const Search& search, const Queries& queries, bool eager,
                     Pool& pool)
    : shard_(shard),
      search_(search),
      queries_(queries),
      k_(std::min(search.k, shard.base.rows())),
      eager_(eager),
      states_(queries.size()),
      waiting_(queries.size(), MostWaiting(k_)),
      best_merits_(queries.size() * k_),
      best_rows_(queries.size() * k_) {
  pool.ParallelRanges(queries.size(), kQueryGrain, [&](size_t begin, size_t end) {
    for (size_t query = begin; query < end; ++query) {
      State& state = *std::construct_at(&states_[query]);
      state.least_merit =
          search.floors.empty() ? -std::numeric_limits<double>::infinity() : search.floors[query];
      state.floor.store(shard.space.ValueOf(state.least_merit, queries.facts[query].norm),
                        std::memory_order_relaxed);
    }
  });
}

uint64_t Standings::BytesFor(uint64_t queries, uint32_t k) {
  const uint64_t best_and_hits = 2 * (k * (sizeof(double) + sizeof(uint32_t)) + sizeof(uint32_t));
  return queries * (sizeof(State) + best_and_hits) + CandidateLists::BytesFor(queries, MostWaiting(k));
}

Hits Standings::ToHits(Pool& pool) const {
  Hits hits;
  hits.offsets.resize(queries_.size() + 1);
  uint64_t total = 0;
  for (size_t query = 0; query < queries_.size(); ++query)
    hits.offsets[query + 1] = total += states_[query].kept;
  Require(total == hits.offsets.back(), "fewer than 2^32 hits in one search");
  hits.rows.resize(total);
  hits.merits.resize(total);
  pool.ParallelRanges(queries_.size(), kQueryGrain, [&](size_t begin, size_t end) {
    for (size_t query = begin; query < end; ++query) {
      std::copy_n(&best_rows_[query * k_], states_[query].kept, hits.rows.begin() + hits.offsets[query]);
      std::copy_n(&best_merits_[query * k_], states_[query].kept, hits.merits.begin() + hits.offsets[query]);
    }
  });
  return hits;
}

Collector::Collector(Standings& standings)
    : standings_(standings),
      shard_(standings.shard_),
      k_(standings.k_),
      batch_(BatchFor(k_)),
      settling_(1, Standings::MostWaiting(k_) + kWidestVector),
      merits_(batch_),
      admitted_(batch_),
      keys_(batch_),
      sorted_(batch_) {
  chosen_.reserve(batch_);
}

uint64_t Collector::BytesFor(uint32_t k) {
  return CandidateLists::BytesFor(1, Standings::MostWaiting(k) + kWidestVector) +
         BatchFor(k) * (2 * sizeof(Scored) + 20) + 1024;
}

void Collector::Offer(uint32_t query, Candidates found) {
  State& state = standings_.states_[query];
  const std::lock_guard lock(state.mutex);
  Candidates waiting = standings_.waiting_.View(query, state.waiting);
  const size_t room = standings_.eager_ ? k_ / 2 : Standings::MostWaiting(k_);
  if (waiting.size + found.size > room) {
    found.Append(waiting);
    waiting.size = 0;
    Narrow(state, found);
    // If the bounds are too loose to make room, exact scores must.
    if (found.size > room - room / 4) ScoreBestFirst(query, found);
  }
  waiting.Append(found);
  state.waiting = waiting.size;
}

void Collector::OfferUnfiltered(uint32_t query, std::span<const uint32_t> rows) {
  const std::lock_guard lock(standings_.states_[query].mutex);
  for (size_t first = 0; first < rows.size(); first += batch_) {
    Score(query, rows.subspan(first, std::min(batch_, rows.size() - first)));
  }
}

void Collector::OfferZeros(uint32_t query, std::span<const uint32_t> rows) {
  const std::lock_guard lock(standings_.states_[query].mutex);
  for (const uint32_t row : rows) {
    if (!Admit(query, {0.0, row})) break;
  }
  MergeAdmitted(query);
}

void Collector::Settle(uint32_t query) {
  State& state = standings_.states_[query];
  const std::lock_guard lock(state.mutex);
  Candidates candidates = settling_.View(0);
  candidates.Append(standings_.waiting_.View(query, std::exchange(state.waiting, 0)));
  Narrow(state, candidates);
  ScoreBestFirst(query, candidates);
}

void Collector::Narrow(State& state, Candidates& candidates) const {
  // A candidate that turns out to be excluded proves nothing about the others.
  if (candidates.size > k_ && !standings_.search_.excluded) Raise(state.floor, ReachedByBest(candidates, k_));
  DropBelow(state.floor.load(std::memory_order_relaxed), candidates);
}

// The exact floor of the likeliest candidates drops many of the rest.
void Collector::ScoreBestFirst(uint32_t query, Candidates& candidates) {
  for (size_t wanted = k_; candidates.size > wanted + wanted / 2 + 4; wanted *= 4) {
    const float bar = ReachedByBest(candidates, wanted);
    for (size_t next = 0; next < candidates.size;) {
      chosen_.clear();
      for (; next < candidates.size && chosen_.size() < batch_; ++next) {
        if (candidates.lowers[next] < bar) continue;
        chosen_.push_back(candidates.rows[next]);
        candidates.uppers[next] = -std::numeric_limits<float>::infinity();
      }
      Score(query, chosen_);
    }
    DropBelow(standings_.Floor(query), candidates);
  }
  for (size_t first = 0; first < candidates.size; first += batch_) {
    Score(query, {candidates.rows + first, std::min(batch_, candidates.size - first)});
  }
  candidates.size = 0;
}

// Takes at most a batch.
void Collector::Score(uint32_t query, std::span<const uint32_t> rows) {
  const Array<uint32_t>& next_copy = shard_.packed.next_copy;
  for (const uint32_t row : rows) __builtin_prefetch(&next_copy[row]);
  const Queries& queries = standings_.queries_;
  ScoreRows(shard_.space.metric(), queries.stored.Slice(query, 1), queries.facts[query].norm, shard_.base,
            rows, merits_.data());
  for (size_t i = 0; i < rows.size(); ++i) {
    for (uint32_t row = rows[i]; row != kNoCopy && Admit(query, {merits_[i], row});) row = next_copy[row];
  }
  MergeAdmitted(query);
}

// Returns false if the row is too poor, and so is any row after it.
inline bool Collector::Admit(uint32_t query, Scored scored) {
  const State& state = standings_.states_[query];
  if (scored.merit < state.least_merit) return false;
  if (state.kept == k_ && scored.merit == state.least_merit &&
      !shard_.row_before(scored.row, standings_.best_rows_[(size_t{query} + 1) * k_ - 1])) {
    return false;
  }
  if (standings_.search_.excluded && standings_.search_.excluded(query, scored.row)) return true;
  admitted_[admitted_count_++] = scored;
  if (admitted_count_ == batch_) MergeAdmitted(query);
  return true;
}

// Sorts by the merits' leading bits without branches, and then mends the few runs that those leave tied.
void Collector::SortAdmitted() {
  const size_t count = admitted_count_;
  const uint64_t index_mask = std::bit_ceil(count) - 1;
  for (size_t i = 0; i < count; ++i) keys_[i] = (DescendingBits(admitted_[i].merit) & ~index_mask) | i;
  if (count > 1) hwy::VQSort(keys_.data(), count, hwy::SortAscending());
  for (size_t i = 0; i < count; ++i) sorted_[i] = admitted_[keys_[i] & index_mask];
  for (size_t first = 0, end = 1; first < count; first = end++) {
    while (end < count && (keys_[end] ^ keys_[first]) <= index_mask) ++end;
    if (end - first == 1) continue;
    std::sort(&sorted_[first], &sorted_[end], [&](const Scored& a, const Scored& b) { return Before(a, b); });
  }
}

void Collector::MergeAdmitted(uint32_t query) {
  if (admitted_count_ == 0) return;
  SortAdmitted();
  State& state = standings_.states_[query];
  double* merits = &standings_.best_merits_[size_t{query} * k_];
  uint32_t* rows = &standings_.best_rows_[size_t{query} * k_];
  // From the back, in place. What would land beyond the k-th place is dropped.
  size_t old = state.kept;
  size_t fresh = std::min<size_t>(std::exchange(admitted_count_, 0), k_);
  state.kept = std::min<size_t>(old + fresh, k_);
  while (fresh > 0) {
    const bool old_is_last = old > 0 && Before(sorted_[fresh - 1], {merits[old - 1], rows[old - 1]});
    const Scored last = old_is_last ? Scored{merits[old - 1], rows[old - 1]} : sorted_[fresh - 1];
    --(old_is_last ? old : fresh);
    if (old + fresh >= k_) continue;
    merits[old + fresh] = last.merit;
    rows[old + fresh] = last.row;
  }
  if (state.kept < k_) return;
  state.least_merit = merits[k_ - 1];
  Raise(state.floor, shard_.space.ValueOf(state.least_merit, standings_.queries_.facts[query].norm));
}

inline bool Collector::Before(const Scored& a, const Scored& b) const {
  return a.merit != b.merit ? a.merit > b.merit : shard_.row_before(a.row, b.row);
}

}  // namespace nearjoin::kernel
