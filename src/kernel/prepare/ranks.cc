#include "kernel/prepare/ranks.h"

#include "base/hash.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/prepare/ranks.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using Lanes = hn::CappedTag<uint32_t, kWidestVector>;

void MarkWithin(const uint32_t* ranks, RankRange range, std::span<uint64_t> words) {
  const Lanes d;
  const auto first = hn::Set(d, range.first);
  const auto count = hn::Set(d, range.count);
  for (uint64_t& word : words) {
    uint64_t bits = 0;
#pragma unroll
    for (size_t i = 0; i < kPanelRows; i += hn::MaxLanes(d))
      bits |= hn::BitsFromMask(d, hn::Lt(hn::Sub(hn::LoadU(d, ranks + i), first), count)) << i;
    word = bits;
    ranks += kPanelRows;
  }
}

// Each query's first range counts.
void MarkPairsWithin(const uint32_t* ranks, PerQuery<RankRange> ranges, const uint32_t* queries,
                     std::span<const uint32_t> pairs, std::span<uint64_t> words) {
  const Lanes d;
  const auto gather = [&](const uint32_t* values, hn::Vec<Lanes> places) HWY_ATTR {
    return hn::GatherIndex(d, values, hn::BitCast(hn::RebindToSigned<Lanes>(), places));
  };
  const auto step = hn::Set(d, ranges.each * sizeof(RankRange) / sizeof(uint32_t));
  std::ranges::fill(words, 0);
  for (size_t i = 0; i < pairs.size(); i += hn::MaxLanes(d)) {
    const auto both = hn::LoadN(d, &pairs[i], pairs.size() - i);
    const auto places = hn::Mul(gather(queries, hn::ShiftRight<16>(both)), step);
    const auto offsets =
        hn::Sub(gather(ranks, hn::And(both, hn::Set(d, UINT16_MAX))), gather(&ranges.values->first, places));
    words[i / kPanelRows] |= hn::BitsFromMask(d, hn::Lt(offsets, gather(&ranges.values->count, places)))
                             << i % kPanelRows;
  }
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kernel {

HWY_EXPORT(MarkWithin);
HWY_EXPORT(MarkPairsWithin);

namespace {

// Combines what mark(leaf, words) sets for each of the test's leaves.
void MarkBy(const PairTest& test, std::span<uint64_t> words, const auto& mark) {
  if (test.kind == PairTest::kRank) return mark(test, words);
  const uint64_t undecided = test.kind == PairTest::kAll ? UINT64_MAX : 0;
  std::ranges::fill(words, undecided);
  uint64_t more[kMostCellRows / kPanelRows];
  for (const PairTest& part : test.parts) {
    MarkBy(part, {more, words.size()}, mark);
    uint64_t open = 0;
    for (size_t i = 0; i < words.size(); ++i) {
      words[i] = test.kind == PairTest::kAll ? words[i] & more[i] : words[i] | more[i];
      open |= ~(words[i] ^ undecided);
    }
    if (open == 0) return;
  }
}

}  // namespace

bool RankColumns::PassesSeries(const PairTest& test, const RankRange* ranges, uint32_t place) const {
  // Stopping early would be a branch that cannot be predicted.
  size_t passed = 0;
  for (const PairTest& part : test.parts) passed += Passes(part, ranges, place) ? 1 : 0;
  return passed >= (test.kind == PairTest::kAll ? test.parts.size() : 1);
}

void RankColumns::Mark(const PairTest& test, const RankRange* ranges, uint32_t first,
                       std::span<uint64_t> words) const {
  MarkBy(test, words, [&](const PairTest& leaf, std::span<uint64_t> marks) {
    const RankRange range = ranges[leaf.range];
    if (range.count == 0) {
      std::ranges::fill(marks, 0);
    } else {
      HWY_DYNAMIC_DISPATCH(MarkWithin)(columns[leaf.column] + first, range, marks);
    }
  });
}

void RankColumns::MarkPairs(const PairCondition& condition, const uint32_t* queries, uint32_t first,
                            std::span<const uint32_t> pairs, std::span<uint64_t> words) const {
  MarkBy(*condition.test, words, [&](const PairTest& leaf, std::span<uint64_t> marks) {
    HWY_DYNAMIC_DISPATCH(MarkPairsWithin)(columns[leaf.column] + first,
                                          {condition.ranges.values + leaf.range, condition.ranges.each},
                                          queries, pairs, marks);
  });
}

Ranks::Ranks(std::span<const std::span<const uint32_t>> columns, const PackedBase& packed, Pool& pool)
    : with_copies(packed.scales.size()), values_(columns.size()) {
  if (columns.empty()) return;
  pool.ParallelFor(columns.size(), [&](size_t column) {
    const std::span<const uint32_t> ranks = columns[column];
    std::vector<uint32_t>& values = values_[column];
    values.resize(kSampled + packed.row_of_berth.size() + kPanelRows);
    for (size_t i = 0; i < kSampled; ++i) values[i] = ranks[Hash(i) % ranks.size()];
  });
  pool.ParallelFor(packed.cells.size(), [&](size_t number) {
    const PackedCell& cell = packed.cells[number];
    for (uint32_t berth = 0; berth < cell.berths; ++berth) {
      const uint32_t row = packed.row_of_berth[cell.first_berth + berth];
      for (size_t column = 0; column < columns.size(); ++column)
        values_[column][kSampled + cell.first_berth + berth] = columns[column][row];
      if (packed.next_copy[row] != kNoCopy)
        with_copies[cell.first_panel + berth / kPanelRows] |= uint64_t{1} << berth % kPanelRows;
    }
  });
  for (size_t row = 0; row < packed.next_copy.size(); ++row) {
    if (packed.next_copy[row] == kNoCopy) continue;
    has_copies.resize(packed.next_copy.size());
    has_copies[row] = true;
  }
  for (size_t column = 0; column < columns.size(); ++column) {
    of_rows.columns.push_back(columns[column].data());
    of_sample.columns.push_back(values_[column].data());
    of_berths.columns.push_back(values_[column].data() + kSampled);
  }
}

}  // namespace nearjoin::kernel
#endif
