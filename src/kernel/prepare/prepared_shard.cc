#include "kernel/prepare/prepared_shard.h"

#include <algorithm>

#include "base/error.h"
#include "kernel/prepare/common_spaces.h"
#include "kernel/prepare/preparation.h"

namespace nearjoin::kernel {

PreparedShard::PreparedShard(const ShardInput& input, Pool& pool, const std::optional<Preparation>& chosen)
    : base(input.pieces),
      row_before(input.row_before),
      prune(input.prune),
      force_staircase(input.force_staircase) {
  if (base.rows() == 0) return;
  preparation = chosen ? *chosen : Preparation::For(input, base, pool.width());
  Require(input.twins.empty() || (preparation.sieve && input.twins.size() == base.rows()),
          "centroids and a twin for each row");
  const Vectors centroids({&input.centroids, 1});
  // The space is fitted on one thread, so the others lay out the rows meanwhile. A sieve's is the same in
  // every shard.
  pool.ParallelFor(2, [&](size_t job) {
    if (job == 0) cell_map = CellMap(input, base, preparation, pool);
    if (job == 1) space = Space(preparation.sieve ? centroids : base, input.metric, preparation);
  });
  if (input.common_spaces != nullptr && preparation.screen && !cell_map.cells().empty()) {
    common_space = input.common_spaces->Choose(space, base, cell_map);
    space = *common_space;
  }
  packed = PackedBase(base, input, cell_map, space, pool);
  originals = base.rows() - std::ranges::count_if(input.twins, [](Twin twin) { return twin.is_original; });
  supports = Supports(base, input.metric, cell_map.cells().size(), pool);
  ranks = Ranks(input.ranks, input.rank_lists, packed, pool);
  if (!input.group_of_row.empty()) groups = RowGroups(input.group_of_row, packed, pool);
  sorted_ = std::vector<std::once_flag>(cell_map.cells().size());
}

std::span<const uint32_t> PreparedShard::RowsInOrder(uint32_t cell) const {
  const std::span<uint32_t> rows = cell_map.RowsOf(cell_map.cells()[cell]);
  std::call_once(sorted_[cell], [&] { std::ranges::sort(rows, std::cref(row_before)); });
  return rows;
}

}  // namespace nearjoin::kernel
