// What a shard is built from, what it is asked, and what it answers.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/matrix.h"
#include "kernel/metric.h"
#include "kernel/pair_condition.h"

namespace nearjoin {

namespace kernel {
class CommonSpaces;
class QueryMemo;
}  // namespace kernel

using RowOrder = std::function<bool(uint32_t, uint32_t)>;

// A base row that is spilled comes twice, as two rows in two lists. This tells one of them about the other.
struct Twin {
  uint32_t list : 31;
  uint32_t is_original : 1;  // Then this row is the spare, and a search without probes leaves it out.
};

struct ShardInput {
  // Rows are numbered through the pieces in order. The values are valid (finite, and zero or with their
  // largest in 1e-150..1e150), of one type, and outlive the shard, which does not copy them.
  std::vector<Matrix> pieces;
  // Optional: copies these rows, which rise, to `out`, on any thread. The pieces then need only outlive the
  // shard's construction.
  std::function<void(std::span<const uint32_t> rows, char* out)> fetch;
  // Optional, with fetch: the first bytes of a piece, if those need no fetching now.
  std::function<std::shared_ptr<const std::string_view>(uint32_t piece)> lend;
  Metric metric = Metric::kCosine;
  // Which of two rows with equal merits comes first: a strict total order, safe on any thread.
  RowOrder row_before;
  // Optional: the list of each row, below `lists`. A list may have no row, one, or most of them.
  std::span<const uint32_t> list_of_row;
  uint32_t lists = 0;
  // Optional: the centroid of each list that has a row. With them, a search may sieve.
  Matrix centroids;
  // Optional, with centroids: by row. A row counts only if the query does not probe its twin's list earlier.
  // So no query gets both, even if they are in different shards.
  std::span<const Twin> twins;
  // Optional, by column and then row: what a PairTest reads. They outlive the shard.
  std::vector<std::span<const uint32_t>> ranks;
  std::span<const uint32_t> rank_lists;  // Each is a count, and so many ascending ranks.
  // Optional, for distinct searches. Groups are numbered from 0.
  std::span<const uint32_t> group_of_row;
  // Optional, by row: 1 if no search meets it, since another row stands for it. See Search::stood_for.
  std::span<const uint8_t> is_hidden;

  // The rest changes the speed, never the answer.
  uint32_t expected_k = 20;
  uint64_t expected_queries = 0;             // Over the shard's life; it decides how much preparing pays.
  double expected_share = 1;                 // Of the rows that one query meets; below 1 with probes.
  uint64_t expected_shards = 1;              // That a query meets, each with the floors of those before.
  bool prune = true;                         // False multiplies every dimension of every pair.
  std::optional<double> expected_threshold;  // A merit that no floor will be below.
  kernel::CommonSpaces* common_spaces = nullptr;
  bool force_staircase = false;  // For tests: take it wherever it can run, whether it pays or not.
};

// The distinct lists that each query meets, most promising first.
struct Probes {
  // Marks those of a query's first lists that an earlier search has met. They are named only for their twins.
  static constexpr uint32_t kMet = 1U << 31;

  std::span<const uint32_t> offsets;  // One more than there are queries.
  std::span<const uint32_t> lists;
};

struct Search {
  Matrix queries;  // Valid as base rows are; the type may differ from theirs.
  uint32_t k = 0;
  std::span<const double> floors;  // Optional, by query: merits strictly below are not wanted.
  Probes probes;                   // Optional: without, every query meets every row.
  // Optional, with probes and centroids: the search sieves. Each merit then counts as no more than the pair's
  // cap, which lies so many deviations above what their signs suggest. A cap depends only on the two vectors,
  // the centroids and the own list, so the best of several searches are still the best of all.
  std::optional<float> margin;
  // Optional, by query. In that list no cap lowers the merit of a row that equals the query.
  std::span<const uint32_t> own_lists;
  std::function<bool(uint32_t query, uint32_t row)>
      excluded;  // Optional; safe on any thread. It may exclude any number of rows.
  // Optional: hears of rows that `excluded` will soon be asked about, so that it can fetch what it needs.
  std::function<void(std::span<const uint32_t> rows)> prefetch_exclusions;
  PairCondition condition;
  // Optional, with a condition and k = 1: the row that counts in place of one that the query may have. That
  // is the row itself, or a hidden copy which comes after it by row_before. Safe on any thread.
  std::function<uint32_t(uint32_t query, uint32_t row)> stood_for;
  bool distinct = false;  // Of each group, only the best row that the query may have counts.
  // It changes only the speed: the floors come from no rows, and so may lie far below the k-th best.
  bool floors_are_thresholds = false;
  // Optional, for speed. All searches that get it have the very same `queries`, and run one at a time.
  kernel::QueryMemo* memo = nullptr;
  // With k = 1: a query has a hit if some row reaches its floor, and perhaps if one comes close. The hit's
  // row and merit mean nothing.
  bool stops_at_first = false;
};

// Each query's best k rows or fewer, by merit and then ShardInput::row_before.
struct Hits {
  std::vector<uint32_t> offsets;  // One more than there are queries.
  std::vector<uint32_t> rows;
  std::vector<double> merits;
  std::vector<double> uncapped;  // If the search sieved: the true merits, which are no lower.
  uint64_t pairs = 0;            // Pairs of a query and a row that the answer covers.
};

// What a pair's signs suggest, on the scale of LevelOf. Its cap is the estimate plus so many deviations.
struct Guess {
  double estimate = 0;  // Infinite if the pair has no cap.
  double deviation = 0;
};

}  // namespace nearjoin
