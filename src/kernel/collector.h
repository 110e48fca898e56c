// One thread's way into the standings.
//
// Candidates wait with their estimates, which give a floor. So most are dropped before they cost a float64
// score and the cache misses that come with it.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "kernel/candidates.h"
#include "kernel/ranker.h"
#include "kernel/rescoring.h"
#include "kernel/standings.h"

namespace nearjoin::kernel {

// The most queries for one Collector::Settle.
inline constexpr size_t kMostSettled = 512;

// No row may be offered to a query twice.
class Collector {
 public:
  explicit Collector(Standings& standings);
  ~Collector() { standings_.rescored += rescored_; }

  static uint64_t BytesFor(uint32_t k);

  // Empties `found`, which needs room for Standings::most_waiting() more. Rows stand for their copies too.
  void Offer(uint32_t query, Candidates& found);
  // The same for rows without estimates.
  void OfferUnfiltered(uint32_t query, std::span<const uint32_t> rows);
  // As Ranker::AddZeros.
  void OfferZeros(uint32_t query, std::span<const uint32_t> rows);

  // Scores the candidates that still wait, and checks the guesses. No other thread may use these queries.
  void Settle(std::span<const uint32_t> queries);

 private:
  void Narrow(Standing& standing, Candidates& candidates) const;
  void ScoreBestFirst(uint32_t query, Candidates& candidates);
  void ScoreAndRank(uint32_t query, std::span<const uint32_t> rows);
  void Score(std::span<const Rescoring> list);
  void ScoreInSweeps(std::span<const Rescoring> list, size_t sweep_rows);

  Standings& standings_;
  Ranker ranker_;
  uint64_t rescored_ = 0;
  std::vector<uint32_t> chosen_;
  Array<double> merits_;
  std::vector<Rescoring> settling_;
  std::vector<Rescoring> unswept_;
  std::vector<Rescoring> sweep_;
};

}  // namespace nearjoin::kernel
