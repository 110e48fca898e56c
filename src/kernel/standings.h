// What the threads of one search know about each query: its floor, its waiting candidates and its best rows.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "kernel/candidates.h"
#include "kernel/hit_table.h"
#include "kernel/prepared.h"
#include "kernel/queries.h"
#include "kernel/shard.h"

namespace nearjoin::kernel {

struct alignas(64) Standing {
  float Floor() const { return floor.load(std::memory_order_relaxed); }
  void RaiseFloor(float value) { floor.store(std::max(Floor(), value), std::memory_order_relaxed); }

  std::mutex mutex;  // Guards the rest, and the query's waiting and best rows. Anyone may read the floor.
  std::atomic<float> floor = kNoFloor;  // Rows with a lower value are dropped. It may be a guess.
  uint32_t waiting = 0;
  uint32_t kept : 31 = 0;
  uint32_t misled : 1 = 0;  // Known once the query is settled.
  double least_merit = 0;   // The caller's floor, or the k-th best merit. It is never a guess.
};

// The int8 product is usually far closer to the truth than its bound. So a search first guesses floors from
// the products, which spares most float64 scores, and checks the guesses at its end. A query that was
// misled is searched again with sure floors.
class Standings {
 public:
  Standings(const Prepared& shard, const Search& search, const Queries& queries, HitRoom room, Pool& pool);

  static uint64_t BytesFor(uint64_t queries, uint32_t dims, uint32_t k);
  // Wide codes count as no dimensions.
  static size_t MostWaiting(uint32_t dims, uint32_t k);

  const Prepared& shard() const { return shard_; }
  const Search& search() const { return search_; }
  const Queries& queries() const { return queries_; }
  uint32_t k() const { return room_.k; }
  size_t most_waiting() const { return most_waiting_; }

  Standing& operator[](size_t query) const { return standings_[query]; }
  Candidates Waiting(size_t query) const { return waiting_.View(query, standings_[query].waiting); }
  double* MeritsOverWaiting(size_t query) const { return waiting_.MeritsOver(query); }
  // Room for k, best first.
  double* BestMerits(size_t query) const { return room_.From(query).merits; }
  uint32_t* BestRows(size_t query) const { return room_.From(query).rows; }

  // The share of the int8 error bound by which a candidate's low estimate lies below its product.
  float doubt() const { return doubt_; }
  // How many low estimates make a floor; more than there are if they cannot.
  size_t witnesses() const { return witnesses_; }
  // The floor that the query's least merit proves.
  float SureFloor(size_t query) const;

  // Stops guessing. Returns the settled queries whose guess was too high, with their rows forgotten.
  std::vector<uint32_t> RestartMisled();

  // Pairs that got a float64 score.
  std::atomic<uint64_t> rescored = 0;

 private:
  void SetGuessing(bool guessing);

  const Prepared& shard_;
  const Search& search_;
  const Queries& queries_;
  HitRoom room_;
  size_t most_waiting_;
  float doubt_ = 1;
  size_t witnesses_ = 0;
  Array<Standing> standings_;
  CandidateLists waiting_;
};

}  // namespace nearjoin::kernel
