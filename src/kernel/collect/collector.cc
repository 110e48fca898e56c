#include "kernel/collect/collector.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "base/choices.h"

namespace nearjoin::kernel {
namespace {

constexpr size_t kBatchRows = 2048;

// Stored rows that stay in the second-level cache while many queries are scored against them.
constexpr size_t kStretchBytes = 384 << 10;

size_t MostCandidates(size_t most_waiting) { return kMostOffered + most_waiting + kWidestVector; }

}  // namespace

Collector::Collector(TopKState& top_k)
    : top_k_(top_k),
      ranker_(top_k),
      leaders_(top_k, top_k.search().distinct ? MostCandidates(top_k.most_waiting()) + top_k.k() : 0),
      merits_(kBatchRows),
      batch_list_(1, kBatchRows, top_k.capped()),
      aside_list_(top_k.search().excluded || top_k.gate().has_condition() || top_k.search().distinct ? 1 : 0,
                  MostCandidates(top_k.most_waiting()), top_k.capped()) {}

uint64_t Collector::BytesFor(uint32_t dims, uint32_t k) {
  const size_t candidates = MostCandidates(TopKState::MostWaiting(dims, k));
  return Ranker::BytesFor(k) + kBatchRows * sizeof(double) +
         EstimateLists::BytesFor(1, kBatchRows + candidates + kWidestVector) +
         8 * kMostSettled * sizeof(Rescoring);
}

uint64_t Collector::BytesForGroups(uint32_t dims, uint32_t k) {
  return GroupPlaces::BytesFor(k) +
         GroupLeaders::BytesFor(MostCandidates(TopKState::MostWaiting(dims, k)) + k);
}

void Collector::Offer(uint32_t query, Estimates& found) {
  QueryState& state = top_k_[query];
  const auto lock = top_k_.Lock(query);
  if (top_k_.search().stops_at_first) return top_k_.StopAtFirst(query, found);
  if (top_k_.gate().has_condition()) {
    Estimates undecided = aside_list_.View(0);
    top_k_.gate().Sort(query, top_k_.queries().facts[query], found, undecided);
    ScoreBestFirst(query, undecided);
  }
  if (top_k_.VetsEarly(query)) DropExcluded(query, found);
  Estimates waiting = top_k_.Waiting(query);
  const size_t room = top_k_.most_waiting();
  if (waiting.size + found.size > room) {
    found.Append(waiting);
    waiting.size = 0;
    MakeRoom(query, found, room - room / 8);
    waiting.Append(found);
  } else {
    waiting.Append(found);
    // A screen or a sieve gains from every rise of the floor. Most of what a sieve offers gives none.
    const bool may_gain = top_k_.capped()
                              ? std::ranges::any_of(std::span(found.lows, found.size),
                                                    [&](float low) { return low > state.Floor(); })
                              : top_k_.shard().space.prefixes().size() > 1;
    if (may_gain && found.size * 33 > waiting.size) Narrow(query, waiting);
  }
  state.waiting.store(waiting.size, std::memory_order_relaxed);
  found.size = 0;
}

// If the bounds are too loose for that, exact scores must do it.
void Collector::MakeRoom(uint32_t query, Estimates& found, size_t room) {
  Narrow(query, found);
  if (found.size > room && top_k_.search().distinct) {
    Estimates leaders = aside_list_.View(0);
    leaders_.Take(query, found, leaders);
    ScoreBestFirst(query, leaders);
    Narrow(query, found);
  }
  if (found.size > room) ScoreBestFirst(query, found);
}

void Collector::OfferUnfiltered(uint32_t query, std::span<const uint32_t> rows) {
  const auto lock = top_k_.Lock(query);
  ScoreAndRank(query, rows);
}

void Collector::OfferZeros(uint32_t query, Support support, std::span<const uint32_t> rows) {
  const auto lock = top_k_.Lock(query);
  ranker_.AddZeros(query, support, rows);
}

bool Collector::OfferEarlier(uint32_t query, std::span<const uint32_t> rows) {
  const auto lock = top_k_.Lock(query);
  const uint32_t last = top_k_.BestRows(query)[top_k_.k() - 1];
  const auto is_earlier = [&](uint32_t row) { return top_k_.shard().row_before(row, last); };
  if (is_earlier(rows[rows.size() / kPairsPerRescoring])) return false;
  const Rescoring batch{query, {rows.begin(), std::ranges::find_if_not(rows, is_earlier)}, merits_.data()};
  Score({&batch, 1});
  ranker_.AddSingly(batch);
  return true;
}

void Collector::Settle(std::span<const uint32_t> queries) {
  constexpr size_t kAhead = 3;
  settling_.clear();
  size_t total = 0;
  for (size_t i = 0; i < queries.size(); ++i) {
    if (i + 2 * kAhead < queries.size()) __builtin_prefetch(&top_k_[queries[i + 2 * kAhead]]);
    if (i + kAhead < queries.size()) top_k_.Waiting(queries[i + kAhead]).Prefetch();
    QueryState& state = top_k_[queries[i]];
    Estimates waiting = top_k_.Waiting(queries[i]);
    Narrow(queries[i], waiting);
    state.waiting.store(0, std::memory_order_relaxed);
    if (waiting.size > 0)
      settling_.push_back(
          {queries[i], {waiting.rows, waiting.size}, top_k_.MeritsOverWaiting(queries[i]), waiting.caps});
    total += waiting.size;
  }

  // Stretches pay once the queries share rows, and each query has a few in a stretch. They reorder the rows.
  const Vectors& base = top_k_.shard().base;
  const size_t stretch_rows =
      SizeOf("stretch", 32,
             std::max(kStretchBytes / base.row_bytes(), 8 * base.rows() * queries.size() / (total + 1)));
  if (!top_k_.capped() && base.is_in_memory() &&
      Pays("stretches", total >= 2 * size_t{base.rows()} && base.rows() >= 4 * stretch_rows)) {
    ScoreByStretch(settling_, stretch_rows);
    top_k_.by_stretch += settling_.size();
  } else {
    Score(settling_);
  }

  for (size_t i = 0; i < settling_.size(); ++i) {
    if (i + 1 < settling_.size()) PrefetchForRanking(settling_[i + 1].rows);
    ranker_.Add(settling_[i]);
  }
  for (const uint32_t query : queries) top_k_[query].misled = top_k_[query].Floor() > top_k_.SureFloor(query);
}

void Collector::PrefetchForRanking(std::span<const uint32_t> rows) const {
  for (const uint32_t row : rows) __builtin_prefetch(&top_k_.shard().packed.next_copy[row]);
  top_k_.gate().Prefetch(rows);
}

void Collector::Narrow(uint32_t query, Estimates& estimates) {
  if (top_k_.search().distinct) return leaders_.Narrow(query, estimates);
  QueryState& state = top_k_[query];
  if (estimates.size > top_k_.estimates_for_floor()) {
    state.RaiseFloor(ReachedByBest(estimates, top_k_.estimates_for_floor()));
  }
  DropBelow(state.Floor(), estimates);
}

// Empties `estimates` into take(batch), the likeliest first. As `take` raises the floor, many of the rest
// drop out.
template <typename Take>
void Collector::TakeBestFirst(uint32_t query, Estimates& estimates, const Take& take) {
  for (size_t wanted = top_k_.k(); estimates.size > 0; wanted *= 3) {
    constexpr float kLowest = -std::numeric_limits<float>::infinity();
    const float bar = estimates.size > 2 * wanted + 8 ? ReachedByBest(estimates, wanted) : kLowest;
    for (size_t next = 0; next < estimates.size;) {
      Estimates batch = batch_list_.View(0);
      for (; next < estimates.size && batch.size < kBatchRows; ++next) {
        if (estimates.lows[next] < bar) continue;
        batch.PushBack(estimates, next);
        estimates.uppers[next] = kLowest;
      }
      take(batch);
    }
    DropBelow(top_k_[query].Floor(), estimates);
  }
}

// Leaves in `found` only rows that are not excluded, while asking about as few as it can.
void Collector::DropExcluded(uint32_t query, Estimates& found) {
  Estimates vetted = aside_list_.View(0);
  size_t excluded = 0;
  TakeBestFirst(query, found, [&](const Estimates& batch) {
    PrefetchForRanking({batch.rows, batch.size});
    for (size_t i = 0; i < batch.size; ++i) {
      if (!top_k_.gate().AllowsAnyCopy(query, batch.rows[i])) {
        ++excluded;
      } else {
        vetted.PushBack(batch, i);
      }
    }
    Narrow(query, vetted);
  });
  found.Append(vetted);
  top_k_.CountExclusions(query, excluded);
}

void Collector::ScoreBestFirst(uint32_t query, Estimates& estimates) {
  constexpr size_t kCrowd = 256;
  const bool many = estimates.size >= kCrowd;
  TakeBestFirst(query, estimates,
                [&](const Estimates& batch) { ScoreAndRank(query, {batch.rows, batch.size}, batch.caps); });
  QueryState& state = top_k_[query];
  if (many && state.kept == top_k_.k() && state.least_merit == 1 &&
      top_k_.shard().space.metric() == Metric::kCosine) {
    state.crowded_at_one = true;
  }
}

void Collector::ScoreAndRank(uint32_t query, std::span<const uint32_t> rows, const float* caps) {
  for (size_t first = 0; first < rows.size(); first += kBatchRows) {
    const Rescoring batch{query, rows.subspan(first, std::min(kBatchRows, rows.size() - first)),
                          merits_.data(), caps != nullptr ? caps + first : nullptr};
    Score({&batch, 1});
    ranker_.Add(batch);
  }
}

void Collector::Score(std::span<const Rescoring> list) {
  for (const Rescoring& item : list) rescored_ += item.rows.size();
  Rescore(top_k_.shard().space.metric(), top_k_.queries(), top_k_.shard().base, list);
}

// Goes through the base once, a few rows at a time, for all the queries together.
void Collector::ScoreByStretch(std::span<const Rescoring> list, size_t stretch_rows) {
  for (const Rescoring& item : list) {
    hwy::VQSort(top_k_.Waiting(item.query).rows, item.rows.size(), hwy::SortAscending());
  }
  unscored_.assign(list.begin(), list.end());
  for (size_t begin = 0; begin < top_k_.shard().base.rows(); begin += stretch_rows) {
    stretch_.clear();
    for (Rescoring& rest : unscored_) {
      const size_t count =
          std::ranges::find_if(rest.rows, [&](uint32_t row) { return row >= begin + stretch_rows; }) -
          rest.rows.begin();
      if (count > 0) stretch_.push_back({rest.query, rest.rows.first(count), rest.merits});
      rest = {rest.query, rest.rows.subspan(count), rest.merits + count};
    }
    Score(stretch_);
  }
}

}  // namespace nearjoin::kernel
