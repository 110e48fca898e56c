// The rows' ranks, laid out so that a PairTest is evaluated for whole panels at once.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/pool.h"
#include "kernel/pair_condition.h"
#include "kernel/prepare/packing.h"

namespace nearjoin::kernel {

// A view of some columns of ranks. A place is a row, a berth or one of a sample.
struct RankColumns {
  bool Passes(const PairTest& test, const RankRange* ranges, uint32_t place) const {
    return test.kind == PairTest::kRank ? ranges[test.range].Has(columns[test.column][place])
                                        : PassesSeries(test, ranges, place);
  }
  // Sets a bit for each place from `first` on that passes. There are at most a cell's worth.
  void Mark(const PairTest& test, const RankRange* ranges, uint32_t first, std::span<uint64_t> words) const;
  // The same for pairs. Each has a place in `queries` in its high half, and one from `first` on in the other.
  void MarkPairs(const PairCondition& condition, const uint32_t* queries, uint32_t first,
                 std::span<const uint32_t> pairs, std::span<uint64_t> words) const;

  std::vector<const uint32_t*> columns;

 private:
  bool PassesSeries(const PairTest& test, const RankRange* ranges, uint32_t place) const;
};

class Ranks {
 public:
  static constexpr size_t kSampled = 2048;

  Ranks() = default;
  Ranks(std::span<const std::span<const uint32_t>> columns, const PackedBase& packed, Pool& pool);

  RankColumns of_rows;
  RankColumns of_berths;              // Each has the ranks of its first row.
  RankColumns of_sample;              // Of random rows.
  std::vector<uint64_t> with_copies;  // By panel: the berths that have several rows.
  std::vector<bool> has_copies;       // By row, to stay in the cache. Empty if none has.

 private:
  std::vector<std::vector<uint32_t>> values_;
};

}  // namespace nearjoin::kernel
