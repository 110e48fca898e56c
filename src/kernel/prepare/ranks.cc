#include "kernel/prepare/ranks.h"

#include <bit>
#include <functional>

#include "base/hash.h"
#include "kernel/prepare/rank_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/prepare/ranks.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using Lanes = hn::CappedTag<uint32_t, kWidestVector>;

void MarkWhere(const uint32_t* ranks, std::span<uint64_t> words, const auto& passes) {
  const Lanes d;
  for (uint64_t& word : words) {
    uint64_t bits = 0;
#pragma unroll
    for (size_t i = 0; i < kPanelRows; i += hn::MaxLanes(d)) bits |= passes(ranks + i) << i;
    word = bits;
    ranks += kPanelRows;
  }
}

void MarkWithin(const uint32_t* ranks, RankRange range, std::span<uint64_t> words) {
  const Lanes d;
  MarkWhere(ranks, words, [=](const uint32_t* some) HWY_ATTR {
    return hn::BitsFromMask(
        d, hn::Lt(hn::Sub(hn::LoadU(d, some), hn::Set(d, range.first)), hn::Set(d, range.count)));
  });
}

void MarkAmong(const uint32_t* ranks, RankSet set, std::span<uint64_t> words) {
  const Lanes d;
  MarkWhere(ranks, words, [=](const uint32_t* some) HWY_ATTR {
    const auto buckets = hn::ShiftRightSame(hn::LoadU(d, some), set.shift());
    const auto places = hn::ShiftRight<std::countr_zero(RankSet::kWordBuckets)>(buckets);
    const auto bits =
        hn::Shr(hn::GatherIndex(d, set.buckets(), hn::BitCast(hn::RebindToSigned<Lanes>(), places)),
                hn::ShiftLeft<1>(hn::And(buckets, hn::Set(d, RankSet::kWordBuckets - 1))));
    return hn::BitsFromMask(d, hn::TestBit(bits, hn::Set(d, RankSet::kHasAll))) |
           BitsWhere(hn::BitsFromMask(d, hn::TestBit(bits, hn::Set(d, RankSet::kHasSome))),
                     [&](int lane) { return set.Has(some[lane]); });
  });
}

void MarkWithBit(const uint32_t* bits, uint32_t bit, std::span<uint64_t> words) {
  const Lanes d;
  MarkWhere(bits, words, [=](const uint32_t* some) HWY_ATTR {
    return hn::BitsFromMask(d, hn::TestBit(hn::LoadU(d, some), hn::Set(d, bit)));
  });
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
HWY_EXPORT(MarkAmong);
HWY_EXPORT(MarkWithBit);
HWY_EXPORT(MarkPairsWithin);

namespace {

// Combines what mark(leaf, words) sets for each of the test's leaves.
void MarkBy(const PairTest& test, std::span<uint64_t> words, const auto& mark) {
  if (!test.is_series()) return mark(test, words);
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

bool RankColumns::Finds(const PairTest& leaf, const RankRange& range, uint32_t place) const {
  const uint32_t own = columns[leaf.column][place];
  if (range.count == 0) return false;
  if (leaf.kind == PairTest::kAmong) return RankSet(range).Has(own);
  if ((own & RankBit(range.first)) == 0) return false;
  const uint32_t start = columns[leaf.column + 1][place];
  return std::ranges::binary_search(lists.subspan(start + 1, lists[start]), range.first);
}

bool RankColumns::PassesOther(const PairTest& test, const RankRange* ranges, uint32_t place) const {
  if (!test.is_series()) return Finds(test, ranges[test.range], place) != test.is_negated;
  // Stopping early would be a branch that cannot be predicted.
  size_t passed = 0;
  for (const PairTest& part : test.parts) passed += Passes(part, ranges, place) ? 1 : 0;
  return passed >= (test.kind == PairTest::kAll ? test.parts.size() : 1);
}

void RankColumns::MarkFound(const PairTest& leaf, const RankRange& range, uint32_t first,
                            std::span<uint64_t> words) const {
  const uint32_t* ranks = columns[leaf.column] + first;
  if (range.count == 0) return void(std::ranges::fill(words, 0));
  if (leaf.kind == PairTest::kRank) return HWY_DYNAMIC_DISPATCH(MarkWithin)(ranks, range, words);
  if (leaf.kind == PairTest::kAmong) return HWY_DYNAMIC_DISPATCH(MarkAmong)(ranks, RankSet(range), words);
  HWY_DYNAMIC_DISPATCH(MarkWithBit)(ranks, RankBit(range.first), words);
  for (uint64_t& word : words) {
    word = BitsWhere(word, [&](int bit) { return Finds(leaf, range, first + bit); });
    first += kPanelRows;
  }
}

void RankColumns::Mark(const PairTest& test, const RankRange* ranges, uint32_t first,
                       std::span<uint64_t> words) const {
  MarkBy(test, words, [&](const PairTest& leaf, std::span<uint64_t> marks) {
    const RankRange& range = ranges[leaf.range];
    if (leaf.is_loose() && range.count > 0 && RankSet(range).is_small())
      return void(std::ranges::fill(marks, UINT64_MAX));
    MarkFound(leaf, range, first, marks);
    if (leaf.is_negated) std::ranges::transform(marks, marks.begin(), std::bit_not());
  });
}

void RankColumns::MarkPairs(const PairCondition& condition, const uint32_t* queries, uint32_t first,
                            std::span<const uint32_t> pairs, std::span<uint64_t> words) const {
  MarkBy(*condition.test, words, [&](const PairTest& leaf, std::span<uint64_t> marks) {
    if (leaf.kind == PairTest::kRank) {
      return HWY_DYNAMIC_DISPATCH(MarkPairsWithin)(
          columns[leaf.column] + first, {condition.ranges.values + leaf.range, condition.ranges.each},
          queries, pairs, marks);
    }
    std::ranges::fill(marks, 0);
    for (size_t i = 0; i < pairs.size(); ++i) {
      const RankRange* ranges = condition.ranges[queries[pairs[i] >> 16]].data();
      marks[i / kPanelRows] |= uint64_t{PassesOther(leaf, ranges, first + (pairs[i] & UINT16_MAX))}
                               << i % kPanelRows;
    }
  });
}

Ranks::Ranks(std::span<const std::span<const uint32_t>> columns, std::span<const uint32_t> lists,
             const PackedBase& packed, Pool& pool)
    : with_copies(packed.scales.size()), values_(columns.size()) {
  if (columns.empty()) return;
  of_rows.lists = of_sample.lists = of_packed_rows.lists = lists;
  pool.ParallelFor(columns.size(), [&](size_t column) {
    const std::span<const uint32_t> ranks = columns[column];
    std::vector<uint32_t>& values = values_[column];
    values.resize(kSampled + packed.row_of_packed.size() + kPanelRows);
    for (size_t i = 0; i < kSampled; ++i) values[i] = ranks[Hash(i) % ranks.size()];
  });
  pool.ParallelFor(packed.cells.size(), [&](size_t number) {
    const PackedCell& cell = packed.cells[number];
    for (uint32_t packed_row = 0; packed_row < cell.packed_rows; ++packed_row) {
      const uint32_t row = packed.row_of_packed[cell.first_packed_row + packed_row];
      for (size_t column = 0; column < columns.size(); ++column)
        values_[column][kSampled + cell.first_packed_row + packed_row] = columns[column][row];
      if (packed.next_copy[row] != kNoCopy)
        with_copies[cell.first_panel + packed_row / kPanelRows] |= uint64_t{1} << packed_row % kPanelRows;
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
    of_packed_rows.columns.push_back(values_[column].data() + kSampled);
  }
}

}  // namespace nearjoin::kernel
#endif
