#include "partition/quarter.h"

#include <algorithm>

#include "base/arithmetic.h"
#include "base/hash.h"
#include "base/matrix.h"
#include "kernel/shard.h"
#include "table/rows.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// Each piece is a read of its own, and neighbouring rows are often alike. So there are many, but none is
// tiny.
constexpr uint64_t kMostPieceBytes = 64 * kMiB;
constexpr uint64_t kEnoughPieces = 256;
constexpr uint64_t kFewestPieces = 16;
constexpr uint64_t kFewestPieceRows = 4096;

}  // namespace

std::vector<RowRange> ChooseQuarter(const Snapshot& base, uint64_t seed) {
  const uint64_t rows = RowsToRead(base);
  const uint64_t row_bytes = Matrix{.dims = base.dims(), .is_double = base.is_double()}.row_bytes();
  const uint64_t piece_rows =
      std::max(rows / kEnoughPieces, std::min(rows / kFewestPieces, kFewestPieceRows));
  const auto pieces = CutRanges(base, 1 + std::min(piece_rows, kMostPieceBytes / row_bytes));
  std::vector<RowRange> quarter;
  for (size_t first = 0; first + 4 <= pieces.size(); first += 4)
    quarter.push_back(pieces[first + Hash(first, Hash(seed)) % 4]);
  return quarter;
}

bool AreNeighboursAdjacent(const std::vector<Batch>& stretches, Metric metric, Pool& pool) {
  std::vector<size_t> stretch_of_row;
  for (size_t stretch = 0; stretch < stretches.size(); ++stretch)
    stretch_of_row.insert(stretch_of_row.end(), stretches[stretch]->num_rows(), stretch);
  if (stretch_of_row.empty()) return false;
  const Rows rows{Concatenate(stretches)};
  const Shard shard({.pieces = {rows.vectors()}, .metric = metric, .row_before = std::less<>()}, pool);
  const Hits hits = shard.Find({.queries = rows.vectors(), .k = 1, .excluded = std::equal_to<>()}, pool);
  size_t adjacent = 0;
  for (size_t row = 0; row < hits.rows.size(); ++row)
    adjacent += stretch_of_row[hits.rows[row]] == stretch_of_row[row] ? 1 : 0;
  return 2 * adjacent > rows.size();
}

bool IsInQuarter(const Plan& plan, uint64_t position) {
  const auto& quarter = plan.approx().quarter();
  const auto after = std::ranges::upper_bound(quarter, position, {}, &RowRange::first);
  return after != quarter.begin() && position - after[-1].first() < after[-1].count();
}

std::vector<uint64_t> BordersOfQuarter(const Plan& plan) {
  std::vector<uint64_t> borders;
  for (const RowRange& piece : plan.approx().quarter())
    borders.insert(borders.end(), {piece.first(), piece.first() + piece.count()});
  return borders;
}

uint32_t ChunksOfQuarter(const Plan& plan) {
  return std::ranges::count_if(plan.chunks(),
                               [&](const RowRange& chunk) { return IsInQuarter(plan, chunk.first()); });
}

}  // namespace nearjoin
