#include "kernel/collect/gate.h"

#include <bit>
#include <cmath>
#include <utility>

#include "base/choices.h"

namespace nearjoin::kernel {
namespace {

constexpr size_t kRowsPerFew = 512;

size_t CountBits(std::span<const uint64_t> words) {
  size_t count = 0;
  for (const uint64_t word : words) count += std::popcount(word);
  return count;
}

void ForEachBit(std::span<const uint64_t> words, const auto& take) {
  for (size_t word = 0; word < words.size(); ++word) {
    for (uint64_t bits = words[word]; bits != 0; bits &= bits - 1)
      take(word * kPanelRows + std::countr_zero(bits));
  }
}

bool MayPass(const PairTest& test, const RankRange* ranges) {
  if (!test.is_series()) return test.is_negated || ranges[test.range].count > 0;
  const auto may_pass = [&](const PairTest& part) { return MayPass(part, ranges); };
  return test.kind == PairTest::kAll ? std::ranges::all_of(test.parts, may_pass)
                                     : std::ranges::any_of(test.parts, may_pass);
}

// A value below the first is of a lower merit, and one above the second of a higher.
std::pair<float, float> ValuesAround(const Space& space, const QueryFacts& facts, double merit) {
  const float below = space.ValueOf(merit, std::sqrt(facts.squares), facts.lift);
  return {below, below + std::abs(below) * 0x1p-20F + 0x1p-118F};
}

}  // namespace

bool Gate::AllowsAnyCopy(uint32_t query, uint32_t row) const {
  while (row != kNoCopy && !Allows(query, row)) row = shard_.packed.next_copy[row];
  return row != kNoCopy;
}

void Gate::Prefetch(std::span<const uint32_t> rows) const {
  for (const uint32_t* ranks : shard_.ranks.of_rows.columns) {
    for (const uint32_t row : rows) __builtin_prefetch(ranks + row);
  }
  if (search_.prefetch_exclusions) search_.prefetch_exclusions(rows);
}

size_t Gate::MarkOpen(uint32_t query, const PackedCell& cell, uint32_t first_panel,
                      std::span<uint64_t> words) const {
  const Ranks& ranks = shard_.ranks;
  ranks.of_packed_rows.Mark(*condition_.test, RangesOf(query),
                            cell.first_packed_row + first_panel * kPanelRows, words);
  for (size_t i = 0; i < words.size(); ++i) words[i] |= ranks.with_copies[cell.first_panel + first_panel + i];
  if (const size_t end = (first_panel + words.size()) * kPanelRows; end > cell.packed_rows)
    words.back() &= UINT64_MAX >> (end - cell.packed_rows);
  return CountBits(words);
}

size_t Gate::KeepOpen(const uint32_t* queries, const PackedCell& cell, uint32_t first_packed_row,
                      std::span<uint32_t> pairs) const {
  uint64_t words[kMostCellRows / kPanelRows];
  const std::span open(words, DivideUp(pairs.size(), kPanelRows));
  shard_.ranks.of_packed_rows.MarkPairs(condition_, queries, cell.first_packed_row + first_packed_row, pairs,
                                        open);
  const auto with_copies = std::span(shard_.ranks.with_copies).subspan(cell.first_panel, cell.panels());
  if (std::ranges::any_of(with_copies, std::identity())) {
    for (size_t i = 0; i < pairs.size(); ++i) {
      const uint32_t packed_row = first_packed_row + (pairs[i] & UINT16_MAX);
      open[i / kPanelRows] |= (with_copies[packed_row / kPanelRows] >> packed_row % kPanelRows & 1)
                              << i % kPanelRows;
    }
  }
  size_t kept = 0;
  ForEachBit(open, [&](size_t i) {
    if (i < pairs.size()) pairs[kept++] = pairs[i];
  });
  return kept;
}

size_t Gate::ListAllowed(uint32_t query, const PackedCell& cell, std::span<const uint64_t> open,
                         uint32_t* rows) const {
  size_t count = 0;
  ForEachBit(open, [&](size_t packed_row) {
    rows[count] = shard_.packed.row_of_packed[cell.first_packed_row + packed_row];
    count += SomeCopyPasses(query, rows[count]) ? 1 : 0;
  });
  return count;
}

bool Gate::LeavesNone(uint32_t query) const {
  return closes_packed_rows() && !MayPass(*condition_.test, RangesOf(query));
}

bool Gate::LeavesFew(uint32_t query) const {
  if (!closes_packed_rows()) return false;
  uint64_t words[Ranks::kSampled / kPanelRows];
  shard_.ranks.of_sample.Mark(*condition_.test, RangesOf(query), 0, words);
  return Pays("ranks first", CountBits(words) * kRowsPerFew <= Ranks::kSampled);
}

void Gate::Sort(uint32_t query, const QueryFacts& facts, Estimates& found, Estimates& undecided) const {
  if (is_loose_ || (closes_packed_rows() && !shard_.ranks.has_copies.empty())) {
    for (size_t i = 0, all = std::exchange(found.size, 0); i < all; ++i) {
      if (SomeCopyPasses(query, found.rows[i])) found.PushBack(found, i);
    }
  }
  for (const MeritRange& barred : condition_.barred[query]) {
    const auto [below_least, above_least] = ValuesAround(shard_.space, facts, barred.least);
    const auto [below_most, above_most] = ValuesAround(shard_.space, facts, barred.most);
    for (size_t i = 0, all = std::exchange(found.size, 0); i < all; ++i) {
      const auto [lower, upper] = found.TrueBounds(i);
      if (upper < below_least || lower > above_most) {
        found.PushBack(found, i);
      } else if (lower <= above_least || upper >= below_most) {
        undecided.PushBack(found, i);
      }
    }
  }
}

}  // namespace nearjoin::kernel
