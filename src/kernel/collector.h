// Gathers each query's best rows from all threads.
//
// Candidates wait with their bounds. The k-th best lower bound is a floor, so most are dropped before they
// cost a float64 score and the cache misses that come with it.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "kernel/candidates.h"
#include "kernel/prepared.h"
#include "kernel/queries.h"
#include "kernel/shard.h"

namespace nearjoin::kernel {

struct Scored {
  double merit;
  uint32_t row;
};

// What all threads share.
class Standings {
 public:
  // With `eager`, candidates are scored soon, for the highest floors.
  Standings(const Prepared& shard, const Search& search, const Queries& queries, bool eager, Pool& pool);

  static uint64_t BytesFor(uint64_t queries, uint32_t k);
  static size_t MostWaiting(uint32_t k) { return RoundUp(3 * size_t{k} + 16, kWidestVector); }

  uint32_t k() const { return k_; }
  // Rows with a lower value are not needed.
  float Floor(uint32_t query) const { return states_[query].floor.load(std::memory_order_relaxed); }
  void PrefetchFloor(uint32_t query) const { __builtin_prefetch(&states_[query]); }

  // Every query must have been settled.
  Hits ToHits(Pool& pool) const;

 private:
  friend class Collector;

  struct alignas(64) State {
    std::mutex mutex;  // Guards the rest, and the query's waiting and best rows.
    std::atomic<float> floor;
    uint32_t waiting = 0;
    uint32_t kept = 0;
    double least_merit = 0;  // The caller's floor, or the k-th best merit.
  };

  const Prepared& shard_;
  const Search& search_;
  const Queries& queries_;
  uint32_t k_;
  bool eager_;
  Array<State> states_;
  CandidateLists waiting_;
  Array<double> best_merits_;  // k for each query, best first.
  Array<uint32_t> best_rows_;
};

// One thread's way into the standings. No row may be offered to a query twice.
class Collector {
 public:
  explicit Collector(Standings& standings);

  static uint64_t BytesFor(uint32_t k);

  // Uses up `found`, which needs room for Standings::MostWaiting more. Rows stand for their copies too.
  void Offer(uint32_t query, Candidates found);
  // The same for rows without bounds.
  void OfferUnfiltered(uint32_t query, std::span<const uint32_t> rows);
  // Rows in row order, all with merit 0. They stand only for themselves.
  void OfferZeros(uint32_t query, std::span<const uint32_t> rows);

  // Scores the candidates that are still waiting.
  void Settle(uint32_t query);

 private:
  using State = Standings::State;

  void Narrow(State& state, Candidates& candidates) const;
  void ScoreBestFirst(uint32_t query, Candidates& candidates);
  void Score(uint32_t query, std::span<const uint32_t> rows);
  bool Admit(uint32_t query, Scored scored);
  void SortAdmitted();
  void MergeAdmitted(uint32_t query);
  bool Before(const Scored& a, const Scored& b) const;

  Standings& standings_;
  const Prepared& shard_;
  const uint32_t k_;
  const size_t batch_;
  CandidateLists settling_;
  std::vector<uint32_t> chosen_;
  Array<double> merits_;
  Array<Scored> admitted_;
  size_t admitted_count_ = 0;
  Array<uint64_t> keys_;
  Array<Scored> sorted_;
};

}  // namespace nearjoin::kernel
