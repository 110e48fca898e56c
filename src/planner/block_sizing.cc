#include "planner/block_sizing.h"

#include <algorithm>
#include <bit>

#include "base/choices.h"
#include "join/block.h"
#include "kernel/coded_shard.h"
#include "kernel/shard.h"
#include "planner/table_placing.h"

namespace nearjoin {
namespace {

constexpr double kCopiesWhileRouting = 4;
constexpr double kCandidateBytes = 24;
constexpr double kIntegerIdBytes = 9;  // With what marks the nulls.
constexpr double kSeldomUsedBytes = kProcessBytes / 4.0;
constexpr uint64_t kMaxBlockCandidates = 1 << 30;
constexpr uint32_t kMostSpansOfKeptBlock = 8;
constexpr double kMostSpareBlocks = 16;
// An elevator's blocks. The bounds for excluded pairs are shares of the spare memory, so then there are
// fewer.
constexpr uint64_t kUsualOpenBlocks = 24;
constexpr uint64_t kMostOpenBlocks = 128;
constexpr uint64_t kMostExcludingBlocks = 12;
constexpr uint64_t kMostRidingRows = 1 << 15;  // In a block.
constexpr double kFewestWaitingProbes = 64;    // The sample may call for more than were expected.
constexpr double kSpilledVisits = 16;
constexpr uint64_t kMaxPartBytes = 2048 * kMiB;
constexpr uint64_t kMaxCarryingPartBytes = 32 * kMiB;
// What the leader keeps of a block until the commit, and of each pass of it. Both are measured.
constexpr uint64_t kRecordBytes = 4096;
constexpr uint64_t kRecordBytesPerPass = 256;
constexpr uint64_t kRecordsInProcessBytes = 1024;

// Where pairs far outnumber the queries, most may be other queries'. So a block of one query is always
// planned.
double ExclusionBytes(const MemoryBudget& budget) {
  return std::min(budget.shape.exclusion_bytes(), budget.working_bytes / 64.0);
}

uint64_t SearchBytes(const MemoryBudget& budget, uint64_t queries, uint64_t probes, bool sieves) {
  const JobShape& shape = budget.shape;
  const uint32_t threads = budget.fleet.threads();
  if (shape.coded_bytes > 0)
    return CodedShard::BytesToFind(queries, shape.dims, shape.neighbours(), threads, probes);
  return Shard::BytesToFind(queries, shape.dims, shape.neighbours(), threads, probes, sieves) +
         (shape.has_groups ? Shard::BytesForGroups(shape.dims, shape.neighbours(), threads, sieves) : 0);
}

uint64_t BlockBytes(const MemoryBudget& budget, const Layout& layout) {
  const auto& [shape, fleet, tuning, working_bytes, holding_bytes, reads] = budget;
  const auto neighbours = static_cast<double>(shape.neighbours());
  const double candidates = neighbours * (kCandidateBytes - 8 + shape.label_bytes());
  const double rows = layout.block_rows() * (layout.groups_queries() ? kLargestBlock : 1);
  const double span = std::min<double>(rows, layout.span_rows());
  const double result = rows * (candidates + neighbours * shape.query_attribute_bytes);
  const double part =
      shape.carries_base_columns ? layout.part_bytes() : std::min<double>(result, layout.part_bytes());
  const double searching = span * (candidates * (layout.stripes() > 1 ? 6 : 3) + 16 * shape.probes);
  const double owned =
      rows * (2 * shape.query_bytes() + 3 * ExclusionBytes(budget) + candidates * (rows > span ? 2 : 1)) +
      std::max(searching, 3 * part);

  // A stripe hears only of its own lists, unless rows spill.
  const double own_lists = layout.exchanges_base() && !shape.may_spill
                               ? 2.0 * shape.lists / (layout.stripes() * layout.passes()) + 1
                               : shape.probes;
  const double probes = span * (shape.lists_are_keys() ? 1 : std::min(shape.probes, own_lists));
  const double shipped = shape.query_bytes() + ExclusionBytes(budget);
  const double tile =
      span * (shipped + 2 * candidates) + 8 * probes + SearchBytes(budget, span, probes, shape.may_sieve);
  // Tile batches that several holders have claimed at once wait to be sent, and a holder takes a tile's
  // queries from its tile batch. Where queries go everywhere, tiles share tile batches, and a block keeps its
  // queries packed.
  const bool go_everywhere = shape.lists == 0 && !shape.has_keys;
  const bool share = go_everywhere && layout.copies() == 1 && layout.stripes_per_worker() > 1;
  const double tile_batches =
      std::min<uint32_t>(layout.tiles_per_block(), layout.stripes()) / (share ? 4.0 : 2.0) +
      layout.tiles_per_worker() + (go_everywhere ? 1.25 * layout.blocks_per_worker() : 0);
  const double sending = fleet.workers() > 1 ? tile_batches * span * shipped : 0;
  // A block that waits for elevators has its queries, their best rows, as many unmerged, and their lists. If
  // rows spill, each visit has all those. While it is gathered, it has its queries twice.
  const double lists =
      std::max(shape.probes, kFewestWaitingProbes) * 13 +
      (shape.may_spill ? 4 * shape.probes * std::min<double>(layout.stripes(), kSpilledVisits) : 0);
  const double waiting = layout.block_rows() * (shipped + std::max(shipped, 2 * candidates + lists));
  const uint32_t busy =
      std::min(layout.blocks_per_worker(), layout.has_elevator() ? BusyBlocks(fleet) : UINT32_MAX);
  return busy * owned + (layout.blocks_per_worker() - busy) * waiting + layout.tiles_per_worker() * tile +
         sending;
}

void SetBlockRows(const JobShape& shape, uint64_t rows, Layout& layout) {
  rows = std::min(rows, shape.most_block_rows);
  layout.set_block_rows(rows);
  layout.set_span_rows(
      std::min(rows + rows / 4, SizeOf("span", 24, kMaxSpanCandidates * 5 / 4 / shape.neighbours())));
}

// Blocks that just fit may be so many that their records do not. Larger ones then take less in all.
void GrowBlocks(const MemoryBudget& budget, uint64_t most_rows, Layout& layout) {
  const auto bytes = [&](const Layout& of) { return BlockBytes(budget, of) + RecordBytes(budget, of); };
  for (Layout larger = layout;; layout = larger) {
    SetBlockRows(budget.shape,
                 std::min<uint64_t>(most_rows, layout.block_rows() + layout.block_rows() / 8 + 1), larger);
    if (bytes(larger) >= bytes(layout)) return;
    // They stay as near to --block-rows as they can.
    if (budget.tuning.block_rows() > 0 && LackingBytes(budget, layout) == 0) return;
  }
}

// Parts and searches take some memory however few their queries are.
void LeaveRoomForQueries(const MemoryBudget& budget, uint64_t room, Layout& layout) {
  SetBlockRows(budget.shape, 0, layout);
  const auto is_crowded = [&] { return BlockBytes(budget, layout) > room / 4 * 3; };
  if (is_crowded() && budget.shape.carries_base_columns) layout.set_part_bytes(layout.part_bytes() / 2);
  if (is_crowded()) layout.set_tiles_per_worker(1);
  if (is_crowded()) layout.set_blocks_per_worker(2);
}

// Workers that are smaller than before hold fewer blocks, and search fewer of a block's queries at once.
bool KeepBlocks(const MemoryBudget& budget, uint64_t room, Layout& layout) {
  const Layout& earlier = *budget.shape.like.earlier;
  SetBlockRows(budget.shape, earlier.block_rows(), layout);
  if (!layout.groups_queries())
    layout.set_range_rows(std::max<uint64_t>(layout.range_rows(), earlier.block_rows()));
  while (BlockBytes(budget, layout) > room) {
    if (layout.blocks_per_worker() > 2) {
      layout.set_blocks_per_worker(layout.blocks_per_worker() - 1);
    } else if (layout.span_rows() > std::max(1U, layout.block_rows() / kMostSpansOfKeptBlock)) {
      layout.set_span_rows(layout.span_rows() / 2);
    } else {
      return false;
    }
  }
  return true;
}

}  // namespace

uint64_t RecordBytes(const MemoryBudget& budget, const Layout& layout) {
  if (budget.fleet.workers() > 1 || budget.shape.has_separate_leader) return 0;
  const uint64_t blocks = DivideUp(budget.shape.queries, layout.block_rows());
  return (blocks - std::min(blocks, kRecordsInProcessBytes)) *
         (kRecordBytes + layout.passes() * kRecordBytesPerPass);
}

bool SizeBlocks(const MemoryBudget& budget, uint64_t wanted_rows, Layout& layout) {
  const auto& [shape, fleet, tuning, working_bytes, holding_bytes, reads] = budget;
  const uint64_t neighbours = shape.neighbours();
  uint64_t rows = std::min(wanted_rows, kMaxSpanCandidates / neighbours);
  if (tuning.block_rows() == 0) rows = std::max(rows, DivideUp(shape.queries, kMaxBlocks));
  rows = std::min(rows, kMaxBlockCandidates / neighbours);
  if (!layout.groups_queries())
    rows = std::min(
        rows, std::max<uint64_t>(layout.range_rows(),
                                 kUsualReadBytes / (fleet.workers() > 1 ? 4 : 1) / shape.query_bytes()));
  layout.set_part_bytes(
      std::min(SizeOf("part", 16 << 10, shape.carries_base_columns ? kMaxCarryingPartBytes : kMaxPartBytes),
               std::bit_floor(working_bytes / (6 * layout.blocks_per_worker()))));
  // At a large k, the scratch space of two searches would leave no room for their queries.
  const uint64_t search_bytes = SearchBytes(budget, /*queries=*/0, /*probes=*/0, /*sieves=*/false);
  if (4 * search_bytes > working_bytes) {
    layout.set_tiles_per_worker(1);
    layout.set_blocks_per_worker(2);
  }
  // Each block costs a task in every pass, so fewer and larger ones pay. An exact search has serial
  // stretches, which a second one fills.
  if (fleet.workers() == 1 && layout.passes() > 1) {
    layout.set_blocks_per_worker(std::min(layout.blocks_per_worker(), 3U));
    if (shape.lists > 0 || shape.has_keys || 8 * search_bytes > working_bytes) layout.set_tiles_per_worker(1);
  }
  const uint64_t room = HasEvenBlocks(shape) ? working_bytes : working_bytes / 4 * 3;
  LeaveRoomForQueries(budget, room, layout);
  if (shape.like.earlier != nullptr) return KeepBlocks(budget, room, layout);
  const uint64_t most_rows = tuning.block_rows() > 0 ? kMaxSpanCandidates / neighbours : rows;
  for (; rows > 0; rows = rows * 7 / 8) {
    SetBlockRows(shape, rows, layout);
    if (BlockBytes(budget, layout) <= (rows > 1 ? room : working_bytes)) break;
  }
  if (rows == 0) return false;
  if (LackingBytes(budget, layout) > 0) GrowBlocks(budget, most_rows, layout);
  rows = layout.block_rows();
  // A range that is not sorted is cut into equal blocks, which a remainder would shrink.
  if (!layout.groups_queries()) layout.set_range_rows(std::max(layout.range_rows() / rows * rows, rows));
  return true;
}

bool HasEvenBlocks(const JobShape& shape) {
  return shape.excluded_pairs == 0 && shape.base_attribute_bytes <= kIntegerIdBytes;
}

uint64_t OpenMore(const MemoryBudget& budget, uint64_t open_queries, Layout& layout) {
  const uint64_t most_blocks = budget.shape.excluded_pairs == 0 ? kMostOpenBlocks : kMostExcludingBlocks;
  const bool keeps_rows =
      budget.tuning.block_rows() > 0 || budget.shape.like.earlier != nullptr || !layout.groups_queries();
  const uint64_t block_rows =
      std::min({open_queries / std::min(kUsualOpenBlocks, most_blocks), kMostRidingRows,
                budget.shape.most_block_rows, kMaxSpanCandidates / budget.shape.neighbours()});
  if (!keeps_rows && block_rows > layout.block_rows()) {
    layout.set_tile_seconds(layout.tile_seconds() * static_cast<double>(block_rows) / layout.block_rows());
    SetBlockRows(budget.shape, block_rows, layout);
  }
  layout.set_blocks_per_worker(std::max<uint64_t>(
      layout.blocks_per_worker(), std::min(DivideUp(open_queries, layout.block_rows()), most_blocks)));
  return std::max(BlockBytes(budget, layout), budget.working_bytes) - budget.working_bytes;
}

uint64_t LackingBytes(const MemoryBudget& budget, const Layout& layout) {
  if (RecordBytes(budget, layout) == 0) return 0;
  const uint64_t peak = PeakBytes(budget, layout, 1);
  return peak - std::min(peak, kProcessBytes + budget.shape.plan_bytes + budget.working_bytes +
                                   budget.holding_bytes);
}

bool DeepenQueue(const MemoryBudget& budget, Layout& layout) {
  if (2 * BlockBytes(budget, layout) > budget.working_bytes) return false;
  layout.set_tiles_per_worker(layout.tiles_per_worker() + 1);
  return true;
}

uint64_t PeakBytes(const MemoryBudget& budget, const Layout& layout, uint32_t workers) {
  return kProcessBytes + budget.shape.plan_bytes + TableBytes(budget, layout, workers) +
         BlockBytes(budget, layout) + RecordBytes(budget, layout);
}

Bounds BoundsOf(const MemoryBudget& budget, const Layout& layout) {
  const auto& [shape, fleet, tuning, working_bytes, holding_bytes, reads] = budget;
  const uint32_t workers = layout.most_workers() > 0 ? layout.most_workers() : fleet.workers();
  const double spare =
      fleet.memory_bytes() - std::min(fleet.memory_bytes(), PeakBytes(budget, layout, Survivors(workers)));
  const double blocks = layout.blocks_per_worker();
  const double tiles = layout.tiles_per_worker();
  // Those that wait for an elevator make no copies of their rows.
  const double busy = layout.has_elevator() ? std::min<double>(blocks, BusyBlocks(fleet)) : blocks;
  Bounds bounds;
  // A row of the exchange has a position, a key and an offset. All blocks are seldom at their peaks at once.
  bounds.set_block_exclusion_bytes(2 * layout.block_rows() * (ExclusionBytes(budget) + 24) +
                                   spare / (blocks + busy + tiles));
  const double candidates = 2.0 * layout.span_rows() * shape.neighbours();
  const double spans =
      std::clamp<double>(DivideUp(shape.queries, layout.block_rows()), 1, busy + (blocks - busy) / 6);
  // The plan has no room for ids as long as the carried columns, and each is held at least twice. Where the
  // tables just fit, ids may still have what a process seldom uses: see RoomForIds.
  bounds.set_span_id_bytes(std::min(
      candidates * (kCandidateBytes + shape.base_attribute_bytes) + spare / (6 * spans + 2 * tiles),
      candidates * (kCandidateBytes + shape.label_bytes()) + std::max(spare / 2, kSeldomUsedBytes / spans)));
  if (layout.streamed() != BASE_TABLE) {
    bounds.set_block_exclusion_bytes(SizeOf("excluded pairs", 1 << 10, bounds.block_exclusion_bytes()));
    bounds.set_span_id_bytes(SizeOf("long ids", 1 << 10, bounds.span_id_bytes()));
  }
  // A partition has all the pairs of each of its queries, and now and then a few such queries.
  const double routing = (spare + BlockBytes(budget, layout)) / kCopiesWhileRouting;
  bounds.set_partitions_per_worker(std::clamp<double>(routing / (1 + 8 * shape.exclusion_bytes()), 1, reads));
  bounds.set_partition_exclusion_bytes(routing / bounds.partitions_per_worker());
  bounds.set_surplus_read_bytes((spare + BlockBytes(budget, layout)) / (2 * reads));
  bounds.set_reads_beside_blocks(spare >= working_bytes);
  // Long ids and excluded pairs have the first claim to what is spare.
  Layout fuller = layout;
  fuller.set_blocks_per_worker(layout.blocks_per_worker() + 1);
  if (HasEvenBlocks(shape)) {
    const double block = std::max<double>(1, BlockBytes(budget, fuller) - BlockBytes(budget, layout));
    bounds.set_spare_blocks(std::min(kMostSpareBlocks, spare / 2 / block));
  }
  return bounds;
}

}  // namespace nearjoin
