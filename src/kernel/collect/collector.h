// One thread's access to the top-k state.
//
// Candidates wait with their estimates, which give a floor. So most are dropped before they cost a float64
// score and the cache misses that come with it.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "kernel/collect/estimates.h"
#include "kernel/collect/group_leaders.h"
#include "kernel/collect/ranker.h"
#include "kernel/collect/rescoring.h"
#include "kernel/collect/top_k_state.h"

namespace nearjoin::kernel {

// The most queries for one Collector::Settle. Where rows must be fetched, more queries share more reads.
inline constexpr size_t kMostSettled = 512;
inline constexpr size_t kMostSettledByFetching = 8192;

// The most estimates in one Collector::Offer.
inline constexpr size_t kMostOffered = 2560;

// No row may be offered to a query twice.
class Collector {
 public:
  explicit Collector(TopKState& top_k);
  ~Collector() { top_k_.rescored += rescored_; }

  static uint64_t BytesFor(uint32_t dims, uint32_t k);
  // Besides that, in a distinct search.
  static uint64_t BytesForGroups(uint32_t dims, uint32_t k);

  // Empties `found`, which needs room for TopKState::most_waiting() more. Rows stand for their copies too,
  // and their packed rows are open (see Gate).
  void Offer(uint32_t query, Estimates& found);
  // The same for rows without estimates.
  void OfferUnfiltered(uint32_t query, std::span<const uint32_t> rows);
  // As Ranker::AddZeros.
  void OfferZeros(uint32_t query, Support support, std::span<const uint32_t> rows);
  // For a query that is crowded_at_one. `rows` are in row order, and only those before the query's k-th row
  // can beat it, so only they are scored. If there are too many, it does nothing and returns false.
  bool OfferEarlier(uint32_t query, std::span<const uint32_t> rows);

  // Scores the candidates that still wait, and checks the guesses. No other thread may use these queries.
  void Settle(std::span<const uint32_t> queries);

 private:
  template <typename Take>
  void TakeBestFirst(uint32_t query, Estimates& estimates, const Take& take);
  void DropExcluded(uint32_t query, Estimates& found);
  void MakeRoom(uint32_t query, Estimates& found, size_t room);
  void PrefetchForRanking(std::span<const uint32_t> rows) const;
  void Narrow(uint32_t query, Estimates& estimates);
  void ScoreBestFirst(uint32_t query, Estimates& estimates);
  void ScoreAndRank(uint32_t query, std::span<const uint32_t> rows, const float* caps = nullptr);
  void Score(std::span<const Rescoring> list);
  void ScoreByStretch(std::span<const Rescoring> list, size_t stretch_rows);

  TopKState& top_k_;
  Ranker ranker_;
  GroupLeaders leaders_;
  uint64_t rescored_ = 0;
  Array<double> merits_;
  EstimateLists batch_list_;
  EstimateLists aside_list_;
  std::vector<Rescoring> settling_;
  std::vector<Rescoring> unscored_;
  std::vector<Rescoring> stretch_;
};

}  // namespace nearjoin::kernel
