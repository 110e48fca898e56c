#include "join/chunk_answers.h"

#include <algorithm>
#include <iterator>
#include <limits>

#include "base/arrow_status.h"
#include "base/choices.h"
#include "base/count_up.h"
#include "exchange/product.h"
#include "join/row_filter.h"
#include "kernel/shard.h"
#include "partition/assignment.h"
#include "plan/spec.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

// Each may lie in a list of its own, for which a shard keeps a whole panel.
constexpr uint32_t kGuessesAtOnce = 512;
constexpr uint64_t kSetBytes = 4 * kMiB;  // Of queries and their answers.
constexpr uint64_t kAnswerBytes = 56;     // But for its id.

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

Candidates Merged(const Candidates& known, const Candidates& found, uint32_t k) {
  return Merge(known, std::array{PartialCandidates{CountUpTo(found.queries()), found}}, k);
}

// Only the merit, the position and the id.
Candidates Bare(const Hits& hits, const Rows& chunk) {
  const Batch labels = Take(KeepColumns(chunk.batch, Rows::kPosition, 2), ToArray(hits.rows));
  return {hits.offsets, ToBatch({ToArray(hits.merits), labels->column(0), labels->column(1)})};
}

// Those of the hits that are among the best k with what is known.
Hits Winners(const Hits& hits, const Rows& chunk, Candidates known, uint32_t k) {
  if (known.size() == 0) return hits;
  known.rows = KeepColumns(known.rows, 0, Rows::kOthers);
  const Candidates best = Merged(known, Bare(hits, chunk), k);
  const auto positions = Rows{best.rows}.positions();
  Hits winners{.offsets = {0}};
  for (size_t query = 0; query < best.queries(); ++query) {
    uint32_t hit = hits.offsets[query];
    for (uint32_t row = best.offsets[query]; row < best.offsets[query + 1] && hit < hits.offsets[query + 1];
         ++row) {
      if (positions[row] != chunk.positions()[hits.rows[hit]]) continue;
      winners.rows.push_back(hits.rows[hit]);
      winners.merits.push_back(hits.merits[hit++]);
    }
    winners.offsets.push_back(winners.rows.size());
  }
  return winners;
}

// With all that the calibration must know of each hit.
Candidates Described(const Plan& plan, const Broadcasts& broadcasts, const Rows& queries, const Hits& hits,
                     const Rows& chunk, Pool& pool) {
  std::vector<uint32_t> query_of_hit;
  for (uint32_t query = 0; query < queries.size(); ++query)
    query_of_hit.resize(hits.offsets[query + 1], query);
  Candidates found = Bare(hits, chunk);
  const auto add = [&](const char* name, const auto& items, const auto& value_of) {
    std::vector<std::remove_cvref_t<decltype(std::invoke(value_of, items[0]))>> values(items.size());
    std::ranges::transform(items, values.begin(), value_of);
    found.rows = Unwrap(found.rows->AddColumn(found.rows->num_columns(), name, ToArray(std::move(values))));
  };
  const auto keys = KeysOf(*chunk.batch);
  add(Candidates::kList, hits.rows, [&](uint32_t row) { return ListOfKey(keys[row]); });
  if (broadcasts.spiller)
    add(Candidates::kTwinList, hits.rows,
        [&](uint32_t row) -> uint32_t { return TwinOfKey(keys[row]).list; });
  if (Sieves(plan, broadcasts.lists())) {
    const auto guesses = GuessesAt(plan, broadcasts, queries, query_of_hit, chunk.batch, hits.rows, pool);
    add(Candidates::kEstimate, guesses, &Guess::estimate);
    add(Candidates::kDeviation, guesses, &Guess::deviation);
  }
  add("key", query_of_hit, [keys = KeysOf(*queries.batch)](uint32_t query) { return keys[query]; });
  return found;
}

Batch NoAnswers() { return WithKeys(ToBatch({ToArray(std::vector<double>())}), {}); }

}  // namespace

uint64_t BytesOfAnswers(const Plan& plan, uint32_t k) {
  return k * (kAnswerBytes + plan.base().mean_id_bytes());
}

Candidates ChunkAnswers::Add(size_t set, const Candidates& found, uint32_t k) {
  const std::lock_guard lock(mutex_);
  if (set == best_.size()) best_.push_back(Candidates::None(found.queries()));
  return best_.at(set) = Merged(best_.at(set), found, k);
}

void ChunkAnswers::Meet(const Plan& plan, const Broadcasts& broadcasts, std::span<const uint32_t> queries,
                        uint32_t k, const Batch& chunk, Pool& pool) {
  const Rows rows{broadcasts.spiller ? WithoutSpares(chunk) : chunk};
  if (rows.size() == 0 || queries.empty()) return;
  std::unique_lock lock(mutex_);
  // Few rows beat the floors of earlier chunks.
  const uint32_t likely_hits = best_.empty() ? k : 1;
  if (set_size_ == 0) {
    const uint64_t bytes = queries.size() * (BytesOfAnswers(plan, k) + rows.vectors().row_bytes());
    set_size_ = SizeOf("set of the sample", 1 + queries.size() / 8,
                       DivideUp(queries.size(), DivideUp(bytes, kSetBytes)));
  }
  const size_t set_size = set_size_;
  lock.unlock();

  const JobSpec& spec = plan.spec();
  const Ids ids(*rows.batch->column(Rows::kId));
  const auto row_before = [&ids, positions = rows.positions()](uint32_t a, uint32_t b) {
    return std::is_lt(ids.Compare(a, ids, b)) ||
           (std::is_eq(ids.Compare(a, ids, b)) && positions[a] < positions[b]);
  };
  const Shard shard({.pieces = {rows.vectors()},
                     .metric = MetricOf(spec),
                     .row_before = row_before,
                     .expected_k = likely_hits,
                     .expected_queries = queries.size(),
                     .prune = !spec.tuning().no_prune()},
                    pool);
  for (size_t set = 0; set * set_size < queries.size(); ++set) {
    const auto picks = queries.subspan(set * set_size, std::min(set_size, queries.size() - set * set_size));
    const Rows some{Pick(broadcasts.sample, {picks.begin(), picks.end()})};
    const Candidates known = Add(set, Candidates::None(some.size()), k);
    const Floors floors =
        FloorsOf(known, k, std::vector(some.size(), -std::numeric_limits<double>::infinity()));
    Search search{.queries = some.vectors(), .k = k, .floors = {floors.merits().data(), some.size()}};
    const Rows unkeyed{KeepColumns(some.batch, 0, Rows::kOthers)};
    const RowFilter filter(spec, unkeyed, ids, {});
    if (filter.may_exclude()) search.excluded = std::bind_front(&RowFilter::Excludes, &filter);
    const Hits winners = Winners(shard.Find(search, pool), rows, known, k);
    Add(set, Described(plan, broadcasts, some, winners, rows, pool), k);
  }
}

Batch ChunkAnswers::Select(const Selection& keys, Pool& pool) const {
  std::vector<Batch> sets;
  for (const std::lock_guard lock(mutex_); const Candidates& set : best_) {
    if (set.size() > 0) sets.push_back(set.rows);
  }
  return sets.empty() ? NoAnswers() : SelectAmong(sets, keys, pool);
}

Batch MergeAnswers(const std::vector<Batch>& answers, uint32_t k) {
  std::vector<uint64_t> keys;
  for (const Batch& some : answers) std::ranges::unique_copy(KeysOf(*some), std::back_inserter(keys));
  if (keys.empty()) return NoAnswers();
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  std::vector<PartialCandidates> found;
  found.reserve(answers.size());
  for (const Batch& some : answers) found.push_back({CountUpTo(keys.size()), CandidatesOf(some, keys)});
  return Merge(Candidates::None(keys.size()), found, k).rows;
}

Candidates CandidatesOf(const Batch& answers, std::span<const uint64_t> keys) {
  const auto own = KeysOf(*answers);
  Candidates candidates{{0}, answers};
  for (const uint64_t key : keys)
    candidates.offsets.push_back(std::ranges::upper_bound(own, key) - own.begin());
  Require(candidates.size() == own.size(), "a query for each answer");
  return candidates;
}

}  // namespace nearjoin
