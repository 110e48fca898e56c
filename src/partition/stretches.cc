#include "partition/stretches.h"

#include <algorithm>

#include "base/hash.h"
#include "base/reading_room.h"

namespace nearjoin {

std::vector<RowRange> Stretches(const Snapshot& table, uint64_t most) {
  constexpr uint64_t kStretchRows = 256;
  const uint64_t rows = RowsToRead(table);
  const std::vector<RowRange> parts = PartsToRead(table);
  std::vector<RowRange> stretches;
  auto part = parts.begin();
  uint64_t before = 0;
  for (uint64_t stretch = 0; stretch < most; ++stretch) {
    const uint64_t room = rows * (stretch + 1) / most - rows * stretch / most;
    const uint64_t count = std::min(kStretchRows, room);
    if (count == 0) continue;
    // Even steps could fall in step with equal files that are each sorted.
    const uint64_t first = rows * stretch / most + Hash(stretch) % (room - count + 1);
    while (before + part->count() <= first) before += part++->count();
    stretches.push_back(
        RangeOf(part->first() + first - before, std::min(count, before + part->count() - first)));
  }
  return stretches;
}

std::vector<Batch> Glance(Store& store, const Snapshot& table, uint64_t stretch_rows, Pool& store_pool) {
  constexpr uint64_t kGlancedStretches = 8;
  const std::vector<RowRange> stretches = Stretches(table, kGlancedStretches);
  std::vector<Batch> pieces(stretches.size());
  store_pool.ParallelFor(pieces.size(), [&](size_t piece) {
    uint64_t first = stretches[piece].first();
    if (const uint64_t to_cut = RowsToNextCut(table, first); 2 * to_cut * pieces.size() < RowsToRead(table))
      first += to_cut;
    const RowRange range = RangeOf(first, std::min(stretch_rows, table.rows() - first));
    const Reading reading(ReadingRoom::ForPlanning(), table.spec().url());
    pieces[piece] = ReadRows(store, table, range, /*attributes=*/0).batch;
  });
  return pieces;
}

}  // namespace nearjoin
