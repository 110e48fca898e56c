#include "join/chunk_answers.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/arrow_status.h"
#include "base/count_up.h"
#include "join/row_filter.h"
#include "kernel/shard.h"
#include "partition/assignment.h"
#include "plan/spec.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

// Each may lie in a list of its own, for which a shard keeps a whole panel.
constexpr uint32_t kGuessesAtOnce = 512;
constexpr int kRowInChunk = Rows::kOthers;  // The last column of the best so far.

Batch WithoutSpares(const Batch& chunk) {
  std::vector<uint32_t> rows = CountUpTo(chunk->num_rows());
  std::erase_if(rows, [keys = KeysOf(*chunk)](uint32_t row) { return TwinOfKey(keys[row]).is_original; });
  return Pick(chunk, std::move(rows));
}

// A guess depends only on the two vectors and the centroids, so a shard of just the hits gives a stripe's.
std::vector<Guess> GuessesAt(const Plan& plan, const Broadcasts& broadcasts, const Rows& queries,
                             std::span<const uint32_t> query_of_hit, const Batch& chunk,
                             std::span<const uint32_t> row_of_hit, Pool& pool) {
  std::vector<Guess> guesses(row_of_hit.size());
  Pool alone;
  pool.ParallelFor(DivideUp(guesses.size(), kGuessesAtOnce), [&](size_t lot) {
    const size_t first = lot * kGuessesAtOnce;
    const size_t count = std::min<size_t>(kGuessesAtOnce, guesses.size() - first);
    const auto picks = row_of_hit.subspan(first, count);
    const Rows rows{Pick(chunk, {picks.begin(), picks.end()})};
    std::vector<uint32_t> lists(count);
    std::ranges::transform(KeysOf(*rows.batch), lists.begin(), ListOfKey);
    const Shard shard({.pieces = {rows.vectors()},
                       .metric = MetricOf(plan.spec()),
                       .row_before = std::less<>(),
                       .list_of_row = lists,
                       .lists = ListsOf(plan),
                       .centroids = CentroidsOf(broadcasts.lists().tree())},
                      alone);
    const auto asking = query_of_hit.subspan(first, count);
    Hits hits{.rows = CountUpTo(count)};
    for (uint32_t query = asking.front(); query <= asking.back() + 1; ++query)
      hits.offsets.push_back(std::ranges::lower_bound(asking, query) - asking.begin());
    const Matrix vectors = queries.vectors().Slice(asking.front(), hits.offsets.size() - 1);
    std::ranges::copy(shard.GuessesAt(vectors, hits, alone), &guesses[first]);
  });
  return guesses;
}

Candidates SearchChunk(const JobSpec& spec, const Rows& queries, uint32_t k, const Floors& floors,
                       const Rows& chunk, Pool& pool) {
  if (chunk.size() == 0 || queries.size() == 0) return Candidates::None(queries.size());
  const Ids ids(*chunk.batch->column(Rows::kId));
  const auto row_before = [&ids, positions = chunk.positions()](uint32_t a, uint32_t b) {
    return std::is_lt(ids.Compare(a, ids, b)) ||
           (std::is_eq(ids.Compare(a, ids, b)) && positions[a] < positions[b]);
  };
  // Few rows beat the floors of earlier chunks.
  const uint32_t likely_hits = std::isfinite(floors.merits(0)) ? 1 : k;
  const Shard shard({.pieces = {chunk.vectors()},
                     .metric = MetricOf(spec),
                     .row_before = row_before,
                     .expected_k = likely_hits,
                     .expected_queries = queries.size(),
                     .prune = !spec.tuning().no_prune()},
                    pool);
  Search search{.queries = queries.vectors(), .k = k, .floors = {floors.merits().data(), queries.size()}};
  const Rows unkeyed{KeepColumns(queries.batch, 0, Rows::kOthers)};
  const RowFilter filter(spec, unkeyed, ids, {});
  if (filter.may_exclude()) search.excluded = std::bind_front(&RowFilter::Excludes, &filter);
  Hits hits = shard.Find(search, pool);
  const auto rows = ToArray(std::move(hits.rows));
  const Batch labels = Take(KeepColumns(chunk.batch, Rows::kPosition, 2), rows);
  return {std::move(hits.offsets),
          ToBatch({ToArray(std::move(hits.merits)), labels->column(0), labels->column(1), rows})};
}

}  // namespace

Candidates ChunkAnswers::Add(const Candidates& found, uint32_t k) {
  const std::lock_guard lock(mutex_);
  best_.offsets.resize(found.offsets.size());
  return best_ = Merge(best_, std::array{PartialCandidates{CountUpTo(found.queries()), found}}, k);
}

Batch ChunkAnswers::Find(const Plan& plan, const Broadcasts& broadcasts, const Rows& queries, uint32_t k,
                         const Batch& chunk, Pool& pool) {
  const Rows rows{broadcasts.spiller ? WithoutSpares(chunk) : chunk};
  const Floors floors = FloorsOf(Add(Candidates::None(queries.size()), k), k,
                                 std::vector(queries.size(), -std::numeric_limits<double>::infinity()));
  const Candidates best = Add(SearchChunk(plan.spec(), queries, k, floors, rows, pool), k);

  std::vector<double> merits;
  std::vector<uint32_t> query_of_hit;
  std::vector<uint32_t> row_of_hit;
  for (uint32_t query = 0, hit = 0; query < queries.size(); ++query) {
    for (; hit < best.offsets[query + 1]; ++hit) {
      const uint32_t row = ValuesOf<uint32_t>(*best.rows, kRowInChunk)[hit];
      if (row >= rows.size() || rows.positions()[row] != Rows{best.rows}.positions()[hit]) continue;
      merits.push_back(ValuesOf<double>(*best.rows, Candidates::kMerit)[hit]);
      query_of_hit.push_back(query);
      row_of_hit.push_back(row);
    }
  }
  const Batch labels = Take(DropColumns(rows.batch, Rows::kVector, 1), ToArray(row_of_hit));
  Batch hits = ToBatch({ToArray(std::move(merits)), labels->column(0), labels->column(1)});
  const auto add = [&](const char* name, const auto& items, const auto& value_of) {
    std::vector<std::remove_cvref_t<decltype(std::invoke(value_of, items[0]))>> values(items.size());
    std::ranges::transform(items, values.begin(), value_of);
    hits = Unwrap(hits->AddColumn(hits->num_columns(), name, ToArray(std::move(values))));
  };
  add(Candidates::kList, KeysOf(*labels), ListOfKey);
  if (broadcasts.spiller)
    add(Candidates::kTwinList, KeysOf(*labels), [](uint64_t key) -> uint32_t { return TwinOfKey(key).list; });
  if (Sieves(plan, broadcasts.lists())) {
    const auto guesses = GuessesAt(plan, broadcasts, queries, query_of_hit, rows.batch, row_of_hit, pool);
    add(Candidates::kEstimate, guesses, &Guess::estimate);
    add(Candidates::kDeviation, guesses, &Guess::deviation);
  }
  add("key", query_of_hit, [keys = KeysOf(*queries.batch)](uint32_t query) { return keys[query]; });
  return hits;
}

// The rows come chunk after chunk, so each stretch in which they are in order is one set of candidates.
Block MergeChunkAnswers(const Rows& queries, const Batch& found, uint32_t k) {
  const auto query_keys = KeysOf(*queries.batch);
  const auto keys = KeysOf(*found);
  const auto merits = ValuesOf<double>(*found, Candidates::kMerit);
  std::vector<PartialCandidates> stretches;
  for (size_t first = 0, row = 0; first < keys.size(); first = row) {
    auto& [members, candidates] = stretches.emplace_back();
    do {
      if (row > first && keys[row] == keys[row - 1]) continue;
      members.push_back(std::ranges::lower_bound(query_keys, keys[row]) - query_keys.begin());
      candidates.offsets.push_back(row - first);
    } while (++row < keys.size() &&
             std::pair(keys[row - 1], -merits[row - 1]) < std::pair(keys[row], -merits[row]));
    candidates.offsets.push_back(row - first);
    candidates.rows = found->Slice(static_cast<int64_t>(first), static_cast<int64_t>(row - first));
  }
  return {.queries = queries, .best = Merge(Candidates::None(queries.size()), stretches, k)};
}

}  // namespace nearjoin
