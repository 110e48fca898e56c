// The rows' ranks, laid out so that a PairTest is evaluated for whole panels at once.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "base/pool.h"
#include "kernel/pair_condition.h"
#include "kernel/prepare/packing.h"

namespace nearjoin::kernel {

// Those of the set bits whose numbers pass.
uint64_t BitsWhere(uint64_t bits, const auto& passes) {
  uint64_t passed = 0;
  for (; bits != 0; bits &= bits - 1)
    passed |= uint64_t{passes(std::countr_zero(bits))} << std::countr_zero(bits);
  return passed;
}

// A view of some columns of ranks. A place is a row, a packed row or one of a sample.
struct RankColumns {
  bool Passes(const PairTest& test, const RankRange* ranges, uint32_t place) const {
    return test.kind == PairTest::kRank ? ranges[test.range].Has(columns[test.column][place])
                                        : PassesOther(test, ranges, place);
  }
  // Sets a bit for each place from `first` on that passes. There are at most a cell's worth. A few that a
  // negated kAmong rules out may be set too, since it is quicker to test only those that score well.
  void Mark(const PairTest& test, const RankRange* ranges, uint32_t first, std::span<uint64_t> words) const;
  // The same, exactly, for pairs. Each has a place in `queries` in its high half, and one from `first` on in
  // the other.
  void MarkPairs(const PairCondition& condition, const uint32_t* queries, uint32_t first,
                 std::span<const uint32_t> pairs, std::span<uint64_t> words) const;

  std::vector<const uint32_t*> columns;
  std::span<const uint32_t> lists;

 private:
  bool PassesOther(const PairTest& test, const RankRange* ranges, uint32_t place) const;
  // These two ignore PairTest::is_negated.
  bool Finds(const PairTest& leaf, const RankRange& range, uint32_t place) const;
  void MarkFound(const PairTest& leaf, const RankRange& range, uint32_t first,
                 std::span<uint64_t> words) const;
};

class Ranks {
 public:
  static constexpr size_t kSampled = 2048;

  Ranks() = default;
  Ranks(std::span<const std::span<const uint32_t>> columns, std::span<const uint32_t> lists,
        const PackedBase& packed, Pool& pool);

  RankColumns of_rows;
  RankColumns of_packed_rows;         // Each has the ranks of its first row.
  RankColumns of_sample;              // Of random rows.
  std::vector<uint64_t> with_copies;  // By panel: the packed rows that have several rows.
  std::vector<bool> has_copies;       // By row, to stay in the cache. Empty if none has.

 private:
  std::vector<std::vector<uint32_t>> values_;
};

}  // namespace nearjoin::kernel
