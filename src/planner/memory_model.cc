#include "planner/memory_model.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <format>
#include <ranges>

#include "base/arithmetic.h"
#include "base/error.h"
#include "ivf/sizing.h"
#include "kernel/shard.h"
#include "kernel/vectors.h"
#include "partition/training.h"
#include "store/scratch.h"

namespace nearjoin {
namespace {

constexpr uint64_t kProcessBytes = 72 * kMiB;  // Code, libraries and thread stacks.
constexpr uint64_t kMinWorkingBytes = 16 * kMiB;

constexpr double kMinReadBytes = kMiB;
constexpr double kUsualReadBytes = 32 * kMiB;
constexpr double kMaxReadBytes = 256 * kMiB;
// Every reader is asked for a piece by every stripe or block, so rows that are exchanged come in large reads.
constexpr double kMinExchangedReadBytes = 16 * kMiB;
constexpr double kMostChunks = 1 << 13;
constexpr double kCopiesWhileStoring = 4;  // Decoded, with keys, in pages, and as a file.
// A run's share of a chunk on scratch should be worth a read, and a reader's share of a slot worth a message.
constexpr double kPieceBytes = 32 << 10;
constexpr double kAnswerBytes = 32 << 10;
// Chunks and slots that are larger than usual each get this share of the memory for holding.
constexpr double kMovingShare = 1.0 / 6;
constexpr double kCopiesWhileMoving = 3;
// A stripe's values are all in memory while it is built.
constexpr double kBuildingShare = 1.0 / 8;
// With so many stripes each, the workers still have equal shares once a quarter of them are lost.
constexpr uint32_t kStripesOfLoneCopies = 3;
// Covers the pages' headers, the counts, and spare products of tasks that ran twice.
constexpr double kScratchOverhead = 9.0 / 8;
// The checksums, and where the pages are.
constexpr uint64_t kScratchBytesPerByte = Scratch::kBytesPerChecksumByte / 2;
// A query that probes is shipped to each stripe with one of its lists, so there a stripe is one region, and
// copies follow the load. Other joins even out their load with several runs.
constexpr uint32_t kRunsPerWorker = 8;
constexpr double kSlotBytesPerThread = 8 * kMiB;
constexpr double kMaxSlotBytes = 32 * kMiB;

constexpr double kBytesPerList = 96;
constexpr double kBytesPerEmptyList = 32;   // In each stripe.
constexpr uint64_t kMostListsPerMean = 32;  // In one stripe, if its lists are short.
constexpr double kBytesPerCheckedId = 56;
constexpr double kOrderBytes = 4;      // For each row of a product.
constexpr double kHashedIdBytes = 12;  // Besides the position.
constexpr double kAddressBytes = 20;   // The same, for --exclude.
constexpr double kPairBytes = 16;      // Besides the ids, if no two pairs in a row are one query's.
constexpr double kCopiesWhileRouting = 4;
constexpr double kPairsWorthATask = 1 << 18;
constexpr double kCandidateBytes = 24;
constexpr double kIntegerIdBytes = 9;  // With what marks the nulls.

constexpr uint64_t kMaxSpanCandidates = 1 << 21;
constexpr uint64_t kMaxBlockCandidates = 1 << 30;
constexpr uint64_t kMaxBlocks = 1 << 15;
constexpr uint64_t kMaxPartBytes = 2048 * kMiB;
constexpr uint64_t kMaxCarryingPartBytes = 32 * kMiB;
constexpr uint64_t kMaxStripeRows = uint64_t{1} << 31;
constexpr uint64_t kMaxStripes = 1 << 15;
constexpr uint32_t kMaxPasses = 256;

// These size the lists of an exact join, which only arrange its rows. Under --match-on they are hashes of
// keys, and need no training.
constexpr uint32_t kKeyListsPerStripe = 256;
constexpr uint64_t kRowsPerArrangingList = 6000;
constexpr uint64_t kQueriesPerArrangingList = 2000;
constexpr uint64_t kMostArrangingLists = 1 << 15;
// Below these sizes, sorting an exact join's queries by list costs more than it saves in the kernel.
constexpr uint64_t kFewestGroupedQueries = 50'000;
constexpr double kFewestGroupedPairs = 2e10;

uint32_t Survivors(uint32_t workers) { return workers - workers / 4; }

// The most that one of so many workers must be able to hold.
uint64_t StripesAfterLoss(const Layout& layout, uint32_t workers) {
  return std::min<uint64_t>(layout.stripes(), std::max<uint64_t>(layout.stripes_per_worker() + 1,
                                                                 DivideUp(layout.stripes(), workers)));
}

Matrix BaseOf(const JobShape& shape) {
  return {nullptr, shape.base_rows, shape.dims, shape.value_bytes == sizeof(double)};
}

}  // namespace

MemoryModel::MemoryModel(const JobShape& shape, const Fleet& fleet, const Tuning& tuning)
    : shape_(shape), fleet_(fleet), tuning_(tuning) {
  // In a cluster, two stripes load at once.
  const uint64_t fixed = kProcessBytes + shape.decoding_bytes * std::min(fleet.workers(), 2U);
  const uint64_t usable = fleet.memory_bytes() - std::min(fleet.memory_bytes(), fixed);
  // A huge result needs large blocks, or it would have too many parts.
  const bool has_huge_result = shape.queries * shape.neighbours() / kMaxBlocks > kMaxSpanCandidates;
  // A sieve waits for memory unless many queries meet each list at once.
  const uint64_t wanted = (256 + 128 * uint64_t{fleet.threads()}) * kMiB;
  working_bytes_ =
      std::min(usable / 3, has_huge_result   ? usable
                           : shape.may_sieve ? std::max(wanted, std::min(4 * wanted, usable / 16))
                                             : wanted);
  holding_bytes_ = usable - working_bytes_;
}

uint32_t MemoryModel::Reads() const {
  return std::clamp<uint64_t>(working_bytes_ / (16 * kMiB + shape_.decoding_bytes), 1, fleet_.threads() + 1);
}

// These two fit in the working memory.
double MemoryModel::SmallChunkBytes() const {
  return std::min(std::clamp(shape_.all_base_bytes() / kMostChunks, kUsualReadBytes, kMaxReadBytes),
                  working_bytes_ / (8.0 * Reads()));
}

double MemoryModel::SmallSlotBytes() const {
  return std::min({kSlotBytesPerThread * fleet_.threads(), kMaxSlotBytes, working_bytes_ / 32.0});
}

uint64_t MemoryModel::ChunkRows(const Layout& layout, uint32_t workers) const {
  const double readers = static_cast<double>(workers) * fleet_.threads() * (fleet_.threads() > 1 ? 4 : 1);
  double largest = SmallChunkBytes();
  if (layout.base_on_scratch()) {
    const double runs = static_cast<double>(layout.passes()) * layout.stripes() * layout.runs_per_stripe();
    const double wanted = std::clamp(runs * kPieceBytes, kUsualReadBytes, kMaxReadBytes);
    const double room = holding_bytes_ * (workers > 1 ? kMovingShare : 0.5) / (kCopiesWhileMoving * Reads());
    largest = std::max(largest, std::min(wanted, room));
  }
  const double smallest = layout.exchanges_base()
                              ? std::min(kMinExchangedReadBytes, shape_.all_base_bytes() / readers / 4 +
                                                                     shape_.all_base_bytes() / 256)
                              : kMinReadBytes;
  // Several chunks each keep the readers even.
  const double share = shape_.all_base_bytes() / readers / (layout.base_on_scratch() ? 8 : 1);
  double rows = std::min(largest, std::max(smallest, share)) / shape_.row_bytes();
  // Stripes of chunks are even only if each has several.
  if (!layout.exchanges_base() && layout.stripes() > 1)
    rows = std::min(rows, std::ceil(shape_.base_rows / (4.0 * layout.stripes())));
  return std::max(1.0, rows);
}

uint64_t MemoryModel::ReadingBytes(const Layout& layout) const {
  const double chunk_bytes = layout.chunk_rows() * shape_.row_bytes();
  return layout.base_on_scratch() && chunk_bytes > SmallChunkBytes()
             ? kCopiesWhileMoving * Reads() * chunk_bytes
             : 0;
}

void MemoryModel::CutSlots(uint32_t workers, Layout& layout) const {
  layout.set_loads_per_worker(Reads());
  if (!layout.exchanges_base()) return;
  layout.set_loads_per_worker(
      std::max(layout.values_on_scratch() ? 2 : 2 * layout.stripes_per_worker(), std::min(Reads(), 8U)));
  const double room = holding_bytes_ * kMovingShare / (kCopiesWhileMoving * layout.loads_per_worker());
  const double bytes =
      std::max(SmallSlotBytes(), layout.values_on_scratch() ? std::min(workers * kAnswerBytes, room) : 0);
  layout.set_slots_per_stripe(
      RoundUp(1 + shape_.all_base_bytes() / layout.passes() / layout.stripes() / bytes, layout.copies()));
}

uint64_t MemoryModel::RangeRows(const Layout& layout, uint32_t workers) const {
  const double largest =
      std::min(std::clamp(shape_.all_query_bytes() / kMostChunks, kUsualReadBytes, kMaxReadBytes),
               working_bytes_ / (2.0 * Reads() * kCopiesWhileStoring));
  const double smallest = layout.groups_queries()
                              ? std::min(kMinExchangedReadBytes, shape_.all_query_bytes() / 32)
                              : kMinReadBytes;
  const double share = shape_.all_query_bytes() / workers / fleet_.threads();
  return std::max(1.0, std::ceil(std::min(largest, std::max(smallest, share)) / shape_.query_bytes()));
}

void MemoryModel::CutExclusions(Layout& layout, uint32_t workers) const {
  if (shape_.excluded_pairs == 0) return;
  const auto pairs = static_cast<double>(shape_.excluded_pairs);
  const double pair_bytes = shape_.pair_id_bytes + kPairBytes;
  const double task_bytes = working_bytes_ / (2.0 * Reads() * kCopiesWhileStoring);
  const double quick_tasks = std::min(pairs / kPairsWorthATask, 2.0 * workers * fleet_.threads());
  const double ranges = std::ceil(std::max(quick_tasks, pairs * pair_bytes / task_bytes));
  layout.set_exclusion_range_rows(std::ceil(pairs / ranges));
  const double address_bytes = shape_.queries * (shape_.pair_id_bytes + kAddressBytes);
  layout.set_exclusion_partitions(
      std::ceil(std::max(quick_tasks, (pairs * pair_bytes + address_bytes) / task_bytes)));
}

uint32_t MemoryModel::ArrangingLists(const Arrangement& arrangement, uint64_t stripes) const {
  if (shape_.lists > 0) return 0;
  if (shape_.has_keys) return kKeyListsPerStripe * std::max<uint64_t>(stripes, 16);
  const uint64_t wanted = arrangement.exchanges_base
                              ? std::max(4 * stripes, shape_.base_rows / kRowsPerArrangingList)
                              : std::min(shape_.queries / kQueriesPerArrangingList, shape_.base_rows / 1000);
  return std::clamp<uint64_t>(wanted, 1, kMostArrangingLists);
}

uint64_t MemoryModel::ListBytes(const Layout& layout) const {
  const uint32_t lists = shape_.lists + layout.arranging_lists();
  const ivf::Effort effort = shape_.has_index ? ivf::kIndexEffort : ivf::kJoinEffort;
  return lists * kBytesPerList +
         (shape_.lists_are_keys() ? 0 : BytesToKeepLists(BaseOf(shape_), lists, effort, fleet_));
}

uint64_t MemoryModel::TrainingBytes(const Layout& layout, uint32_t workers) const {
  const uint32_t lists = shape_.lists + layout.arranging_lists();
  if (lists == 0 || shape_.lists_are_keys() || shape_.has_index) return 0;
  return BytesToTrain(BaseOf(shape_), lists, ivf::kJoinEffort, workers, fleet_.threads());
}

// A deal of lists is even within an eighth, and one of chunks within a chunk.
uint64_t MemoryModel::StripeRows(const Layout& layout) const {
  if (shape_.queries == 0) return 0;
  const uint64_t stripes = uint64_t{layout.stripes()} * layout.passes();
  const uint64_t mean = DivideUp(shape_.base_rows, stripes);
  return shape_.listings() * (mean + (stripes == 1              ? 0
                                      : layout.exchanges_base() ? mean / 8
                                                                : layout.chunk_rows()));
}

MemoryModel::Room MemoryModel::RoomOfStripe(const Layout& layout) const {
  const uint64_t rows = StripeRows(layout);
  if (rows > kMaxStripeRows) return {UINT64_MAX};
  const bool is_listed = shape_.lists > 0 || layout.exchanges_base();
  const double labels = 8 + (shape_.carries_base_columns ? 12 + std::min(shape_.base_attribute_bytes, 64.0)
                                                         : shape_.base_attribute_bytes);
  const uint32_t key_numberings = shape_.differ_columns + (shape_.has_keys ? 1 : 0);
  const double extra = labels + key_numberings * (64 + 2 * shape_.base_attribute_bytes) +
                       (is_listed ? 4 * shape_.listings() : -8.0);
  const uint64_t lists = shape_.has_keys ? rows : is_listed ? shape_.lists + layout.arranging_lists() : 0;
  // An exchanged stripe has rows of only a few lists, and the others take no cells.
  const uint64_t stripes =
      layout.exchanges_base() && !shape_.has_keys ? layout.stripes() * layout.passes() : 1;
  const uint64_t own = std::min(lists, kMostListsPerMean * DivideUp(lists, stripes));
  const uint64_t values = rows * shape_.row_bytes();
  const uint64_t rest =
      1 + rows * extra + (lists - own) * kBytesPerEmptyList +
      Shard::BytesToHold(rows, shape_.dims, fleet_.threads(), own, shape_.neighbours(), shape_.may_sieve);
  if (!layout.values_on_scratch()) return {rest + values};
  return {rest + values / kScratchBytesPerByte, static_cast<uint64_t>(values * kScratchOverhead)};
}

// A thread builds one stripe at a time, and so does a worker whose values are on scratch.
uint64_t MemoryModel::BuildingBytes(const Layout& layout) const {
  const uint64_t rows = shape_.base_rows / (uint64_t{layout.stripes()} * layout.passes());
  const uint64_t trial = Shard::BytesForTrial(rows, shape_.dims, shape_.neighbours());
  if (!layout.values_on_scratch()) return std::min(fleet_.threads(), layout.stripes()) * trial;
  const double values = StripeRows(layout) * shape_.row_bytes();
  const double slot = layout.exchanges_base() ? values / layout.slots_per_stripe() : 0;
  return trial + values + fleet_.threads() * kernel::Vectors::kMostFetchedBytes +
         (slot > 2 * SmallSlotBytes() ? kCopiesWhileMoving * layout.loads_per_worker() * slot : 0);
}

MemoryModel::Room MemoryModel::RoomOfProducts(const Layout& layout, uint32_t workers) const {
  Room room;
  const auto add = [&](bool on_scratch, uint64_t rows, uint64_t task_rows, double row_bytes) {
    const double bytes =
        static_cast<double>(std::min(rows, DivideUp(rows, workers) + task_rows)) * (row_bytes + kOrderBytes);
    room.memory += on_scratch ? bytes / kScratchBytesPerByte : bytes;
    room.scratch += on_scratch ? bytes * kScratchOverhead : 0;
  };
  // As they were read, and as they were routed.
  add(layout.exclusions_on_scratch(), shape_.excluded_pairs, layout.exclusion_range_rows(),
      shape_.pair_id_bytes + kPairBytes + shape_.excluded_id_bytes());
  if (layout.exchanges_base())
    add(layout.base_on_scratch(), shape_.base_rows, layout.chunk_rows(),
        shape_.listings() * shape_.row_bytes());
  add(layout.queries_on_scratch(), shape_.queries, layout.range_rows(),
      shape_.query_bytes() + kHashedIdBytes + (shape_.excluded_pairs > 0 ? kAddressBytes : 0));
  return room;
}

uint64_t MemoryModel::StripesThatFit(const Layout& layout, uint32_t workers) const {
  const Room products = RoomOfProducts(layout, workers);
  const uint64_t taken = ListBytes(layout) + products.memory;
  // Training is over before any stripe that needs its lists is loaded, but others load meanwhile. In a
  // cluster, the chunks of lost workers are read again beside the stripes.
  uint64_t training = TrainingBytes(layout, workers);
  // Rows that go to scratch are not read before the training ends, so it can have the working memory too.
  if (fleet_.workers() == 1 && layout.base_on_scratch() && layout.queries_on_scratch())
    training -= std::min(training / 3, working_bytes_);
  const uint64_t reading = ReadingBytes(layout);
  const uint64_t beside = BuildingBytes(layout) +
                          (shape_.lists > 0 || layout.exchanges_base() ? 0 : training) +
                          (fleet_.workers() > 1 ? reading : 0);
  if (taken + std::max({training, reading, beside}) > holding_bytes_ ||
      products.scratch > fleet_.scratch_bytes())
    return 0;
  const Room stripe = RoomOfStripe(layout);
  uint64_t fit = std::min<uint64_t>((holding_bytes_ - taken - beside) / stripe.memory, layout.stripes());
  if (stripe.scratch > 0) fit = std::min(fit, (fleet_.scratch_bytes() - products.scratch) / stripe.scratch);
  return fit >= StripesAfterLoss(layout, workers) ? fit : 0;
}

uint64_t MemoryModel::ScratchBytes(const Layout& layout, uint32_t workers) const {
  return RoomOfProducts(layout, Survivors(workers)).scratch +
         StripesAfterLoss(layout, Survivors(workers)) * RoomOfStripe(layout).scratch;
}

// With two stripes on each worker, a busy stripe's holders can leave their other stripes to other workers.
// Those do the same in turn, so the load evens out over the whole fleet.
uint64_t MemoryModel::StripesOf(const Arrangement& arrangement, uint32_t passes) const {
  if (tuning_.stripes() > 0) return tuning_.stripes();
  const auto [workers, copies, exchanges_base, values_on_scratch] = arrangement;
  const uint64_t step =
      copies == workers ? 1 : (exchanges_base && copies == 1 ? kStripesOfLoneCopies : 2) * workers / copies;
  if (!values_on_scratch) return step;
  return RoundUp(1 + shape_.all_base_bytes() / passes / (holding_bytes_ * kBuildingShare), step);
}

void MemoryModel::Arrange(const Arrangement& arrangement, uint32_t passes, bool groups_queries,
                          Overflow overflow, Layout& layout) const {
  const uint32_t workers = arrangement.workers;
  const uint64_t stripes = std::clamp<uint64_t>(DivideUp(shape_.base_rows, passes), 1,
                                                std::min(StripesOf(arrangement, passes), kMaxStripes));
  layout.set_passes(passes);
  layout.set_stripes(stripes);
  layout.set_stripes_per_worker(std::min(stripes, DivideUp(stripes * layout.copies(), workers)));
  layout.set_runs_per_stripe(workers > 1 && shape_.lists == 0
                                 ? DivideUp(kRunsPerWorker, std::max(2U, layout.stripes_per_worker()))
                                 : 1);
  layout.set_groups_queries(groups_queries);
  layout.set_exclusions_on_scratch(overflow >= kExclusions && shape_.excluded_pairs > 0);
  layout.set_base_on_scratch(overflow >= kBase && arrangement.exchanges_base);
  layout.set_queries_on_scratch(overflow >= kQueries);
  layout.set_chunk_rows(ChunkRows(layout, workers));
  layout.set_range_rows(RangeRows(layout, workers));
  layout.set_arranging_lists(groups_queries ? ArrangingLists(arrangement, stripes * passes) : 0);
  CutSlots(workers, layout);
}

std::optional<Layout> MemoryModel::PlaceTables(const Arrangement& arrangement) const {
  if (working_bytes_ < kMinWorkingBytes) return std::nullopt;
  const auto [workers, copies, exchanges_base, values_on_scratch] = arrangement;
  Layout layout;
  layout.set_exchanges_base(exchanges_base);
  layout.set_values_on_scratch(values_on_scratch);
  layout.set_copies(copies);
  layout.set_reads_per_worker(Reads());
  const double check_bytes = working_bytes_ / (2.0 * Reads());
  const double quick_checks =
      std::min({shape_.queries / 1e5, static_cast<double>(workers) * fleet_.threads(), 16.0});
  layout.set_id_partitions(
      std::ceil(std::max(quick_checks, shape_.queries * kBytesPerCheckedId / check_bytes)));
  CutExclusions(layout, workers);

  const auto fits = [&](uint32_t passes, bool groups_queries) {
    for (const Overflow overflow : {kNone, kExclusions, kBase, kQueries}) {
      if (tuning_.force_scratch() && overflow != kQueries) continue;
      Arrange(arrangement, passes, groups_queries, overflow, layout);
      if (StripesThatFit(layout, Survivors(workers)) > 0) return true;
    }
    return false;
  };
  const bool is_worth_grouping =
      shape_.queries >= kFewestGroupedQueries &&
      (shape_.lists > 0 || shape_.has_keys ||
       (!tuning_.no_prune() &&
        static_cast<double>(shape_.queries) * shape_.base_rows >= kFewestGroupedPairs));
  bool found = !exchanges_base && ((is_worth_grouping && fits(1, true)) || fits(1, false));
  // More copies are never worth another pass.
  const uint32_t fewest_passes = std::clamp(tuning_.passes(), 1U, kMaxPasses);
  const uint32_t most_passes = copies == 1 || tuning_.copies() > 0 ? kMaxPasses : fewest_passes;
  for (uint32_t passes = fewest_passes; !found && exchanges_base && passes <= most_passes;
       passes += 1 + passes / 16)
    found = fits(passes, true);
  if (!found) return std::nullopt;

  const auto counts = std::views::iota(1U, Survivors(workers));
  layout.set_fewest_workers(*std::ranges::partition_point(
      counts, [&](uint32_t count) { return StripesThatFit(layout, count) == 0; }));
  layout.set_max_stripes_per_worker(StripesThatFit(layout, layout.fewest_workers()));
  layout.set_most_stripe_rows(StripeRows(layout));
  // Keys have no sample by which to tell whether the first chunks are like the rest.
  layout.set_deals_early(exchanges_base && !shape_.lists_are_keys() && workers > 1);
  return layout;
}

// Where pairs far outnumber the queries, most may be other queries'. So a block of one query is always
// planned.
double MemoryModel::ExclusionBytes() const {
  return std::min(shape_.exclusion_bytes(), working_bytes_ / 64.0);
}

uint64_t MemoryModel::BlockBytes(const Layout& layout) const {
  const auto neighbours = static_cast<double>(shape_.neighbours());
  const double id_bytes = shape_.carries_base_columns ? 12 + std::min(shape_.base_attribute_bytes, 64.0)
                                                      : shape_.base_attribute_bytes;
  const double candidates = neighbours * (kCandidateBytes - 8 + id_bytes);
  // A deal leaves some blocks larger than planned.
  const double rows = layout.block_rows() * (layout.groups_queries() ? 1.25 : 1);
  const double span = std::min<double>(rows, layout.span_rows());
  const double result = rows * (candidates + neighbours * shape_.query_attribute_bytes);
  const double part =
      shape_.carries_base_columns ? layout.part_bytes() : std::min<double>(result, layout.part_bytes());
  const double searching = span * (candidates * (layout.stripes() > 1 ? 6 : 3) + 16 * shape_.probes);
  const double owned =
      rows * (2 * shape_.query_bytes() + 3 * ExclusionBytes() + candidates * (rows > span ? 2 : 1)) +
      std::max(searching, 3 * part);

  const double probes = span * (shape_.lists_are_keys() ? 1 : shape_.probes);
  const double shipped = shape_.query_bytes() + ExclusionBytes();
  const double tile =
      span * (shipped + 2 * candidates) + 8 * probes +
      Shard::BytesToFind(span, shape_.dims, shape_.neighbours(), fleet_.threads(), probes, shape_.may_sieve);
  // Tiles that several holders have claimed at once wait to be sent.
  const double sending =
      fleet_.workers() > 1
          ? std::min<uint32_t>(layout.tiles_per_block(), layout.stripes()) / 2.0 * span * shipped
          : 0;
  return layout.blocks_per_worker() * owned + layout.tiles_per_worker() * tile + sending;
}

bool MemoryModel::SizeBlocks(uint64_t wanted_rows, Layout& layout) const {
  const uint64_t neighbours = shape_.neighbours();
  uint64_t rows = std::min(wanted_rows, kMaxSpanCandidates / neighbours);
  if (tuning_.block_rows() == 0) rows = std::max(rows, DivideUp(shape_.queries, kMaxBlocks));
  rows = std::min(rows, kMaxBlockCandidates / neighbours);
  if (!layout.groups_queries())
    rows =
        std::min(rows, std::max<uint64_t>(layout.range_rows(), kUsualReadBytes / 4 / shape_.query_bytes()));
  layout.set_part_bytes(std::min(shape_.carries_base_columns ? kMaxCarryingPartBytes : kMaxPartBytes,
                                 std::bit_floor(working_bytes_ / (6 * layout.blocks_per_worker()))));
  // At a large k, the scratch space of two searches would leave no room for their queries.
  const uint64_t search_bytes = Shard::BytesToFind(0, shape_.dims, neighbours, fleet_.threads());
  if (4 * search_bytes > working_bytes_) {
    layout.set_tiles_per_worker(1);
    layout.set_blocks_per_worker(2);
  }
  // Each block costs a task in every pass, so there large blocks gain more than a second search.
  if (fleet_.workers() == 1 && layout.passes() > 1) {
    layout.set_tiles_per_worker(1);
    // An exact search is long enough for one other block to be opened and closed meanwhile.
    layout.set_blocks_per_worker(
        std::min(layout.blocks_per_worker(), shape_.lists == 0 && !shape_.has_keys ? 2U : 3U));
  }
  // Some blocks have more excluded pairs or longer ids than others.
  const uint64_t room = shape_.excluded_pairs > 0 || shape_.base_attribute_bytes > kIntegerIdBytes
                            ? working_bytes_ / 4 * 3
                            : working_bytes_;
  for (; rows > 0; rows = rows * 7 / 8) {
    layout.set_block_rows(rows);
    layout.set_span_rows(std::min(rows + rows / 4, kMaxSpanCandidates * 5 / 4 / neighbours));
    if (BlockBytes(layout) <= (rows > 1 ? room : working_bytes_)) break;
  }
  // A range that is not sorted is cut into whole blocks.
  if (!layout.groups_queries()) layout.set_range_rows(std::max(layout.range_rows(), rows));
  return rows > 0;
}

bool MemoryModel::DeepenQueue(Layout& layout) const {
  if (2 * BlockBytes(layout) > working_bytes_) return false;
  layout.set_tiles_per_worker(layout.tiles_per_worker() + 1);
  return true;
}

Bounds MemoryModel::BoundsOf(const Layout& layout) const {
  const uint32_t workers = layout.most_workers() > 0 ? layout.most_workers() : fleet_.workers();
  const double spare =
      fleet_.memory_bytes() - std::min(fleet_.memory_bytes(), PeakBytes(layout, Survivors(workers)));
  const double blocks = layout.blocks_per_worker();
  const double tiles = layout.tiles_per_worker();
  Bounds bounds;
  // A row of the exchange has a position, a key and an offset. All blocks are seldom at their peaks at once.
  bounds.set_block_exclusion_bytes(2 * layout.block_rows() * (ExclusionBytes() + 24) +
                                   spare / (2 * blocks + tiles));
  bounds.set_span_id_bytes(2 * layout.span_rows() * shape_.neighbours() *
                               (kCandidateBytes + shape_.base_attribute_bytes) +
                           spare / (6 * blocks + 2 * tiles));
  // A partition has all the pairs of each of its queries, and now and then a few such queries.
  const double routing = (spare + BlockBytes(layout)) / kCopiesWhileRouting;
  bounds.set_partitions_per_worker(
      std::clamp<double>(routing / (1 + 8 * shape_.exclusion_bytes()), 1, Reads()));
  bounds.set_partition_exclusion_bytes(routing / bounds.partitions_per_worker());
  bounds.set_reads_beside_blocks(spare >= working_bytes_);
  return bounds;
}

uint64_t MemoryModel::PeakBytes(const Layout& layout, uint32_t workers) const {
  const uint64_t stripes = BuildingBytes(layout) + layout.stripes_per_worker() * RoomOfStripe(layout).memory;
  return kProcessBytes + ListBytes(layout) + RoomOfProducts(layout, workers).memory +
         std::max(ReadingBytes(layout), stripes) + BlockBytes(layout);
}

void RefuseScratch(uint64_t needed_bytes, const Fleet& fleet) {
  throw Error(
      ErrorKind::kUsage,
      std::format(
          "the job does not fit: beside their {} MiB of memory, it needs {} MiB of scratch on each of {} "
          "worker(s), and they have {} MiB",
          fleet.memory_bytes() / kMiB, DivideUp(needed_bytes, kMiB), fleet.workers(),
          fleet.scratch_bytes() / kMiB),
      "give --scratch a folder on a disk with more room, raise --memory, or add workers");
}

void RefuseToFit(uint64_t needed_bytes, const Fleet& fleet) {
  throw Error(
      ErrorKind::kUsage,
      std::format("the job does not fit: it needs {} MiB on each of {} worker(s), and they have {} MiB",
                  needed_bytes / kMiB, fleet.workers(), fleet.memory_bytes() / kMiB),
      "raise --memory, lower --threads, or add workers");
}

uint64_t TasksThatFit(uint64_t task_bytes, const Fleet& fleet) {
  const uint64_t needed = RoundUp(kProcessBytes + task_bytes, kMiB);
  if (fleet.memory_bytes() < needed) RefuseToFit(needed, fleet);
  return (fleet.memory_bytes() - kProcessBytes) / std::max<uint64_t>(task_bytes, 1);
}

}  // namespace nearjoin
