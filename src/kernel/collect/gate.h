// All that rules out a pair of a search: the condition's test, its barred merits, and the exclusions.
//
// The Ranker asks Admits of every row. The other methods let scanners and the Collector drop rows sooner, and
// tell which may raise a floor.
#pragma once

#include <cstdint>
#include <span>

#include "kernel/collect/estimates.h"
#include "kernel/prepare/prepared_shard.h"
#include "kernel/prepare/query_points.h"
#include "kernel/search.h"

namespace nearjoin::kernel {

class Gate {
 public:
  Gate(const PreparedShard& shard, const Search& search)
      : shard_(shard),
        search_(search),
        condition_(search.condition),
        is_loose_(closes_packed_rows() && condition_.test->is_loose()) {}

  bool Admits(uint32_t query, uint32_t row, double true_merit) const {
    for (const MeritRange& barred : condition_.barred[query]) {
      if (barred.least <= true_merit && true_merit <= barred.most) return false;
    }
    return Allows(query, row);
  }
  // Whatever their merit.
  bool AllowsAnyCopy(uint32_t query, uint32_t row) const;
  void Prefetch(std::span<const uint32_t> rows) const;

  // A packed row is open if its row passes the test, or has copies, and under a loose test a few more are.
  // Scanners offer estimates only of open packed rows.
  bool closes_packed_rows() const { return condition_.test != nullptr; }
  // Keeps the pairs whose packed rows are open, and returns their number. A pair has its place in `queries`
  // in the high half, and in the low half its packed row, counted from `first_packed_row` of the cell.
  size_t KeepOpen(const uint32_t* queries, const PackedCell& cell, uint32_t first_packed_row,
                  std::span<uint32_t> pairs) const;
  // Sets a word for each of some panels of the cell. Returns how many of their packed rows are open.
  size_t MarkOpen(uint32_t query, const PackedCell& cell, uint32_t first_panel,
                  std::span<uint64_t> words) const;
  // Writes the first rows of the cell's open packed rows, but not where no copy passes. Returns their number.
  size_t ListAllowed(uint32_t query, const PackedCell& cell, std::span<const uint64_t> open,
                     uint32_t* rows) const;
  // Whether the query's ranges alone show that no row passes the test.
  bool LeavesNone(uint32_t query) const;
  // Whether so few rows seem to pass the test that scoring them all is quicker than a scan.
  bool LeavesFew(uint32_t query) const;

  bool has_condition() const { return !condition_.empty(); }
  // Leaves in `found`, which are of open packed rows, only those that surely meet the condition. Those of
  // which only a score can tell go to `undecided`.
  void Sort(uint32_t query, const QueryFacts& facts, Estimates& found, Estimates& undecided) const;

 private:
  const RankRange* RangesOf(uint32_t query) const { return condition_.ranges[query].data(); }
  // For the first row of an open packed row.
  bool SomeCopyPasses(uint32_t query, uint32_t row) const {
    const bool is_unsure = is_loose_ || (!shard_.ranks.has_copies.empty() && shard_.ranks.has_copies[row]);
    return !is_unsure || AllowsAnyCopy(query, row);
  }
  bool Allows(uint32_t query, uint32_t row) const {
    return (!closes_packed_rows() || shard_.ranks.of_rows.Passes(*condition_.test, RangesOf(query), row)) &&
           !(search_.excluded && search_.excluded(query, row));
  }

  const PreparedShard& shard_;
  const Search& search_;
  const PairCondition condition_;
  const bool is_loose_;
};

}  // namespace nearjoin::kernel
