#include "partition/stretches.h"

#include <algorithm>

#include "base/hash.h"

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

}  // namespace nearjoin
