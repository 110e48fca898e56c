#include "kernel/prepared.h"

#include <algorithm>

#include "kernel/effort.h"

namespace nearjoin::kernel {

Prepared::Prepared(const ShardInput& input, Pool& pool)
    : base(input.pieces), row_before(input.row_before), prune(input.prune) {
  if (base.rows() == 0) return;
  effort = Effort::For(input, base.rows(), base.dims(), pool.width());
  // The space is fitted on one thread, so the others lay out the rows meanwhile.
  pool.ParallelFor(2, [&](size_t job) {
    if (job == 0) layout = Layout(input, base, effort.cluster, pool);
    if (job == 1) space = Space(base, input.metric, effort);
  });
  packed = PackedBase(base, layout, space, row_before, pool);
  sorted_ = std::vector<std::once_flag>(layout.cells().size());
}

void Prepared::Widen(Pool& pool) {
  effort = {.wide = true};
  packed = {};
  space = Space(base, space.metric(), effort);
  packed = PackedBase(base, layout, space, row_before, pool);
  guesses_hold = true;
}

std::span<const uint32_t> Prepared::RowsInOrder(uint32_t cell) const {
  const std::span<uint32_t> rows = layout.RowsOf(layout.cells()[cell]);
  std::call_once(sorted_[cell], [&] { std::ranges::sort(rows, std::cref(row_before)); });
  return rows;
}

}  // namespace nearjoin::kernel
