#include "kernel/collector.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <limits>
#include <utility>

namespace nearjoin::kernel {
namespace {

constexpr size_t kBatchRows = 2048;

// Stored rows that stay in the second-level cache while many queries are scored against them.
constexpr size_t kSweepBytes = 384 << 10;

}  // namespace

Collector::Collector(Standings& standings) : standings_(standings), ranker_(standings), merits_(kBatchRows) {}

uint64_t Collector::BytesFor(uint32_t k) {
  return Ranker::BytesFor(k) + 3 * kBatchRows * sizeof(double) + 8 * kMostSettled * sizeof(Rescoring);
}

void Collector::Offer(uint32_t query, Candidates& found) {
  Standing& standing = standings_[query];
  const std::lock_guard lock(standing.mutex);
  Candidates waiting = standings_.Waiting(query);
  const size_t room = standings_.most_waiting();
  // A screen gains from every rise of the floor.
  const bool screened = standings_.shard().space.prefixes().size() > 1;
  if (waiting.size + found.size > room || (screened && found.size * 32 > waiting.size)) {
    found.Append(waiting);
    waiting.size = 0;
    Narrow(standing, found);
    // If the bounds are too loose to make room, exact scores must.
    if (found.size > room - room / 8) ScoreBestFirst(query, found);
  }
  waiting.Append(found);
  standing.waiting = waiting.size;
  found.size = 0;
}

void Collector::OfferUnfiltered(uint32_t query, std::span<const uint32_t> rows) {
  const std::lock_guard lock(standings_[query].mutex);
  ScoreAndRank(query, rows);
}

void Collector::OfferZeros(uint32_t query, std::span<const uint32_t> rows) {
  const std::lock_guard lock(standings_[query].mutex);
  ranker_.AddZeros(query, rows);
}

void Collector::Settle(std::span<const uint32_t> queries) {
  constexpr size_t kAhead = 3;
  settling_.clear();
  size_t total = 0;
  for (size_t i = 0; i < queries.size(); ++i) {
    if (i + 2 * kAhead < queries.size()) __builtin_prefetch(&standings_[queries[i + 2 * kAhead]]);
    if (i + kAhead < queries.size()) standings_.Waiting(queries[i + kAhead]).Prefetch();
    Standing& standing = standings_[queries[i]];
    Candidates waiting = standings_.Waiting(queries[i]);
    Narrow(standing, waiting);
    standing.waiting = 0;
    if (waiting.size > 0)
      settling_.push_back(
          {queries[i], {waiting.rows, waiting.size}, standings_.MeritsOverWaiting(queries[i])});
    total += waiting.size;
  }

  // Sweeps pay once the queries share rows, and each query has a few in a sweep.
  const Vectors& base = standings_.shard().base;
  const size_t sweep_rows =
      std::max(kSweepBytes / base.row_bytes(), 8 * base.rows() * queries.size() / (total + 1));
  if (total >= 2 * size_t{base.rows()} && base.rows() >= 4 * sweep_rows) {
    ScoreInSweeps(settling_, sweep_rows);
  } else {
    Score(settling_);
  }

  const Array<uint32_t>& next_copy = standings_.shard().packed.next_copy;
  for (size_t i = 0; i < settling_.size(); ++i) {
    if (i + 1 < settling_.size()) {
      for (const uint32_t row : settling_[i + 1].rows) __builtin_prefetch(&next_copy[row]);
    }
    ranker_.Add(settling_[i]);
  }
  for (const uint32_t query : queries)
    standings_[query].misled = standings_[query].Floor() > standings_.SureFloor(query);
}

void Collector::Narrow(Standing& standing, Candidates& candidates) const {
  if (candidates.size > standings_.witnesses()) {
    standing.RaiseFloor(ReachedByBest(candidates, standings_.witnesses()));
  }
  DropBelow(standing.Floor(), candidates);
}

// The exact floor of the likeliest candidates drops many of the rest.
void Collector::ScoreBestFirst(uint32_t query, Candidates& candidates) {
  for (size_t wanted = standings_.k(); candidates.size > 2 * wanted + 8; wanted *= 4) {
    const float bar = ReachedByBest(candidates, wanted);
    for (size_t next = 0; next < candidates.size;) {
      chosen_.clear();
      for (; next < candidates.size && chosen_.size() < kBatchRows; ++next) {
        if (candidates.lows[next] < bar) continue;
        chosen_.push_back(candidates.rows[next]);
        candidates.uppers[next] = -std::numeric_limits<float>::infinity();
      }
      ScoreAndRank(query, chosen_);
    }
    DropBelow(standings_[query].Floor(), candidates);
  }
  ScoreAndRank(query, {candidates.rows, std::exchange(candidates.size, 0)});
}

void Collector::ScoreAndRank(uint32_t query, std::span<const uint32_t> rows) {
  for (size_t first = 0; first < rows.size(); first += kBatchRows) {
    const Rescoring batch{query, rows.subspan(first, std::min(kBatchRows, rows.size() - first)),
                          merits_.data()};
    Score({&batch, 1});
    ranker_.Add(batch);
  }
}

void Collector::Score(std::span<const Rescoring> list) {
  for (const Rescoring& item : list) rescored_ += item.rows.size();
  Rescore(standings_.shard().space.metric(), standings_.queries(), standings_.shard().base, list);
}

// Goes through the base once, a few rows at a time, for all the queries together.
void Collector::ScoreInSweeps(std::span<const Rescoring> list, size_t sweep_rows) {
  for (const Rescoring& item : list) {
    hwy::VQSort(standings_.Waiting(item.query).rows, item.rows.size(), hwy::SortAscending());
  }
  unswept_.assign(list.begin(), list.end());
  for (size_t begin = 0; begin < standings_.shard().base.rows(); begin += sweep_rows) {
    sweep_.clear();
    for (Rescoring& rest : unswept_) {
      const size_t count =
          std::ranges::find_if(rest.rows, [&](uint32_t row) { return row >= begin + sweep_rows; }) -
          rest.rows.begin();
      if (count > 0) sweep_.push_back({rest.query, rest.rows.first(count), rest.merits});
      rest = {rest.query, rest.rows.subspan(count), rest.merits + count};
    }
    Score(sweep_);
  }
}

}  // namespace nearjoin::kernel
