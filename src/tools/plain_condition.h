// Evaluates --where as it is written, on a table that has a row for each pair, and a deduplication's order by
// Arrow's sort. A join does both by ranks.
#pragma once

#include <cstdint>
#include <vector>

#include "exchange/batches.h"
#include "plan/job.pb.h"
#include "table/filter/pair_filter.h"
#include "table/rows.h"

namespace nearjoin::tools {

struct ScoredPairs {
  void Add(uint64_t query, uint64_t row, double score) {
    queries.push_back(query);
    rows.push_back(row);
    scores.push_back(score);
  }
  size_t size() const { return scores.size(); }

  std::vector<uint64_t> queries;
  std::vector<uint64_t> rows;
  std::vector<double> scores;
};

// With neither, every pair passes.
class PlainCondition {
 public:
  PlainCondition(const JobSpec& job, const Snapshot& queries, const Snapshot& base);

  // What the condition needs of the rows. Null if that is nothing.
  Batch ColumnsOf(table::Term::Side side, const Rows& rows) const;
  // Both batches are from ColumnsOf.
  std::vector<bool> Passes(const Batch& queries, const Batch& base, const ScoredPairs& pairs) const;

 private:
  std::vector<bool> AreEarlier(const Batch& queries, const Batch& base, const ScoredPairs& pairs) const;

  std::optional<Dedup> dedup_;
  std::array<int, 2> first_columns_;  // By side.
  std::shared_ptr<const table::PairFilter> terms_;
  std::optional<table::Filter> whole_;
};

}  // namespace nearjoin::tools
