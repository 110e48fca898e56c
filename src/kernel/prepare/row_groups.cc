#include "kernel/prepare/row_groups.h"

#include <algorithm>
#include <unordered_set>
#include <utility>

namespace nearjoin::kernel {

RowGroups::RowGroups(std::span<const uint32_t> group_of_row, const PackedBase& packed, Pool& pool)
    : count_(std::ranges::max(group_of_row) + 1), members_(group_of_row.size()) {
  for (size_t row = 0; row < members_.size(); ++row) members_[row] = {group_of_row[row], kNoCopy};
  pool.ParallelFor(packed.cells.size(), [&](size_t number) {
    const PackedCell& cell = packed.cells[number];
    for (uint32_t last : packed.row_of_packed.Span(cell.first_packed_row, cell.packed_rows)) {
      if (packed.next_copy[last] == kNoCopy) continue;
      std::unordered_set<uint32_t> met{group_of_row[last]};
      for (uint32_t row = last; row != kNoCopy; row = packed.next_copy[row]) {
        if (met.insert(group_of_row[row]).second) members_[std::exchange(last, row)].next_of_other = row;
      }
    }
  });
}

}  // namespace nearjoin::kernel
