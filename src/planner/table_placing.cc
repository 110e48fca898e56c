#include "planner/table_placing.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>
#include <utility>

#include "base/choices.h"
#include "ivf/sizing.h"
#include "join/stripe_log.h"
#include "join/tile_batch.h"
#include "kernel/coded_shard.h"
#include "kernel/shard.h"
#include "kernel/vectors.h"
#include "partition/training.h"
#include "plan/steps.h"
#include "planner/block_sizing.h"
#include "store/scratch.h"

namespace nearjoin {
namespace {

constexpr uint64_t kMinWorkingBytes = 16 * kMiB;

constexpr double kMinReadBytes = kMiB;
constexpr double kMostChunksPerPage = 8;
constexpr double kMostChunkGrowth = 17.0 / 16;
constexpr double kLargerCuts = 257.0 / 256;  // Than their mean, which a short last file lowers.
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
// Covers the pages' headers, the counts, and spare products of tasks that ran twice.
constexpr double kScratchOverhead = 9.0 / 8;
// The checksums, and where the pages are.
constexpr uint64_t kScratchBytesPerByte = Scratch::kBytesPerChecksumByte / 2;
// A query that probes is shipped to each stripe with one of its lists, so there a stripe is one region, and
// copies follow the load. Other joins even out their load with several runs.
constexpr uint32_t kRunsPerWorker = 8;
// With fewer readers, a block's questions cost less than shipping its queries twice.
constexpr uint32_t kFewestBundlingWorkers = 64;
constexpr uint64_t kRangesPerBundle = 2;
constexpr uint32_t kMostStripesFilledTogether = 16;
constexpr double kSlotBytesPerThread = 8 * kMiB;
constexpr double kMaxSlotBytes = 32 * kMiB;

constexpr uint64_t kCopiesOfSample = 3;  // As it was answered, in pieces, and gathered.
constexpr double kBytesPerList = 96;
constexpr double kBytesPerEmptyList = 32;   // In each stripe.
constexpr uint64_t kMostListsPerMean = 32;  // In one stripe, if its lists are short.
constexpr double kBytesPerCheckedId = 56;
constexpr double kOrderBytes = 4;         // For each row of a product.
constexpr uint64_t kRowNumberBytes = 16;  // To find a row by its position.
constexpr double kHashedIdBytes = 12;     // Besides the position.
constexpr double kAddressBytes = 20;      // The same, for --exclude.
constexpr double kPairBytes = 16;         // Besides the ids, if no two pairs in a row are one query's.
constexpr double kPairsWorthATask = 1 << 18;

// Under an elevator, a stripe may be so many times its room, and a worker may hold so many times its share.
constexpr double kLargestPiecedStripe = 4.0 / 3;
constexpr double kUsualErrorOfSample = 8.0 / 7;
constexpr uint64_t kMostSharesHeld = 3;
// An inbox has room for each of a worker's queries at least so many times, since some holders are far busier
// than most.
constexpr uint32_t kInboxCopies = 20;
constexpr uint64_t kMostQueriesParkedInMemory = 1 << 17;  // Of one owner.

constexpr uint64_t kMaxStripeRows = uint64_t{1} << 31;
constexpr uint64_t kMaxStripes = 1 << 15;

// These size the lists of an exact join, which only arrange its rows. Under --match-on they are hashes of
// keys, and need no training.
constexpr uint32_t kKeyListsPerStripe = 256;
constexpr uint64_t kRowsPerArrangingList = 6000;
constexpr uint64_t kQueriesPerArrangingList = 2000;
constexpr uint64_t kMostArrangingLists = 1 << 15;
// Below these sizes, sorting an exact join's queries by list costs more than it saves in the kernel.
constexpr uint64_t kFewestGroupedQueries = 50'000;
constexpr double kFewestGroupedPairs = 2e10;

// The most that one of so many workers must be able to hold.
uint64_t StripesAfterLoss(const Layout& layout, uint32_t workers) {
  return std::min<uint64_t>(layout.stripes(), std::max<uint64_t>(layout.stripes_per_worker() + 1,
                                                                 DivideUp(layout.stripes(), workers)));
}

// How much of what the readers keep goes to scratch. Each level includes those before it.
enum Overflow { kNone, kExclusions, kBase, kQueries };

struct Room {
  uint64_t memory = 0;
  uint64_t scratch = 0;
};

struct Placer : MemoryBudget {
  Matrix base{nullptr, shape.base_rows, shape.dims, shape.value_bytes == sizeof(double)};
  uint32_t fineness = 1;  // Times the usual stripes.
  double thrift = 1;      // Of the usual shares for moving and building.

  // These fit in the working memory.
  double MostTaskBytes() const { return working_bytes / (2.0 * reads * kCopiesWhileStoring); }
  double SmallReadBytes(double table_bytes) const {
    return std::min(std::clamp(table_bytes / kMostChunks, kUsualReadBytes, kMaxReadBytes), MostTaskBytes());
  }
  double SmallSlotBytes(const Layout& layout) const {
    // Slots on their way to memory take the room that they will have there.
    const uint32_t at_once = std::max(layout.values_on_scratch() ? layout.loads_per_worker() : 0, 8U);
    return std::min({kSlotBytesPerThread * fleet.threads(), SizeOf("slot", 16 << 10, kMaxSlotBytes),
                     working_bytes / 4.0 / at_once});
  }

  // The rows between two cuts are split evenly, so a limit just short of a share would give far smaller
  // chunks.
  double GrownToAShare(double rows) const {
    if (shape.uncut_base_rows <= rows) return rows;
    const double share = kLargerCuts * shape.uncut_base_rows / std::floor(shape.uncut_base_rows / rows);
    return share <= kMostChunkGrowth * rows ? share : rows;
  }

  uint64_t ChunkRows(const Layout& layout, uint32_t workers) const {
    const double readers = static_cast<double>(workers) * fleet.threads() * (fleet.threads() > 1 ? 4 : 1);
    double largest = SmallReadBytes(shape.all_base_bytes());
    if (layout.base_on_scratch()) {
      const double runs = static_cast<double>(layout.passes()) * layout.stripes() * layout.runs_per_stripe();
      const double wanted = std::clamp(runs * kPieceBytes, kUsualReadBytes, kMaxReadBytes);
      const double room =
          holding_bytes * (workers > 1 ? thrift * kMovingShare : 0.5) / (kCopiesWhileMoving * reads);
      largest = std::max(largest, std::min(wanted, room));
    }
    const double smallest = shape.filters_large_base_pages ? SmallReadBytes(shape.all_base_bytes())
                            : layout.exchanges_base()
                                ? std::min(kMinExchangedReadBytes, shape.all_base_bytes() / readers / 4 +
                                                                       shape.all_base_bytes() / 256)
                                : kMinReadBytes;
    // Several chunks each keep the readers even.
    const double share = shape.all_base_bytes() / readers / (layout.base_on_scratch() ? 8 : 1);
    // Each chunk reads all of a page that it has rows of.
    const double page = std::min(kMinReadBytes, shape.uncut_base_rows * shape.row_bytes());
    double rows =
        std::min(largest, std::max({smallest, share, page / kMostChunksPerPage})) / shape.row_bytes();
    if (layout.base_on_scratch()) rows = GrownToAShare(rows);
    // Stripes of chunks are even only if each has several.
    if (!layout.exchanges_base() && layout.stripes() > 1)
      rows = std::min(rows, std::ceil(shape.base_rows / (4.0 * layout.stripes())));
    return std::max(1.0, rows);
  }

  uint64_t ReadingBytes(const Layout& layout) const {
    const double chunk_bytes = layout.chunk_rows() * shape.row_bytes();
    const double small = SmallReadBytes(shape.all_base_bytes());
    if (!layout.base_on_scratch() || chunk_bytes <= small) return 0;
    // A small chunk that has only grown is still read in the working memory, but for its growth.
    const bool has_only_grown = layout.chunk_rows() <= GrownToAShare(small / shape.row_bytes());
    return reads *
           (has_only_grown ? kCopiesWhileStoring * (chunk_bytes - small) : kCopiesWhileMoving * chunk_bytes);
  }

  void CutSlots(uint32_t workers, Layout& layout) const {
    layout.set_loads_per_worker(reads);
    if (!layout.exchanges_base()) return;
    // The copy of a hot stripe would otherwise ask for every chunk once more.
    const uint32_t held = layout.stripes_per_worker() + (layout.has_elevator() ? 1 : 0);
    // A slot of each stripe fills while the one before is put away. A lone worker fills one stripe at a time.
    const uint32_t together =
        layout.values_on_scratch() && workers == 1 ? 1 : std::min(held, kMostStripesFilledTogether);
    layout.set_loads_per_worker(std::max(2 * together, std::min(reads, 8U)));
    const double room =
        holding_bytes * thrift * kMovingShare / (kCopiesWhileMoving * layout.loads_per_worker());
    const double bytes =
        std::max(SmallSlotBytes(layout),
                 layout.values_on_scratch() ? std::min(workers * kAnswerBytes / together, room) : 0);
    layout.set_slots_per_stripe(
        RoundUp(1 + shape.all_base_bytes() / layout.passes() / layout.stripes() / bytes, layout.copies()));
  }

  uint64_t RangeRows(const Layout& layout, uint32_t workers) const {
    const double largest = SmallReadBytes(shape.all_query_bytes());
    const double smallest = shape.filters_large_query_pages ? largest
                            : layout.groups_queries()
                                ? std::min(kMinExchangedReadBytes, shape.all_query_bytes() / 32)
                                : kMinReadBytes;
    const double share = shape.all_query_bytes() / workers / fleet.threads();
    return std::max(1.0, std::ceil(std::min(largest, std::max(smallest, share)) / shape.query_bytes()));
  }

  void CutExclusions(Layout& layout, uint32_t workers) const {
    if (shape.excluded_pairs == 0) return;
    const auto pairs = static_cast<double>(shape.excluded_pairs);
    const double pair_bytes = shape.pair_id_bytes + kPairBytes;
    const double quick_tasks =
        std::min(pairs / SizeOf("excluded pairs", 200, kPairsWorthATask), 2.0 * workers * fleet.threads());
    const double ranges = std::ceil(std::max(quick_tasks, pairs * pair_bytes / MostTaskBytes()));
    layout.set_exclusion_range_rows(std::ceil(pairs / ranges));
    const double address_bytes = shape.queries * (shape.pair_id_bytes + kAddressBytes);
    layout.set_exclusion_partitions(
        std::ceil(std::max(quick_tasks, (pairs * pair_bytes + address_bytes) / MostTaskBytes())));
  }

  uint32_t ArrangingLists(const Arrangement& arrangement, uint64_t stripes) const {
    if (shape.lists > 0) return 0;
    if (shape.has_keys) return kKeyListsPerStripe * std::max<uint64_t>(stripes, 16);
    const uint64_t wanted = arrangement.exchanges_base
                                ? std::max(4 * stripes, shape.base_rows / kRowsPerArrangingList)
                                : std::min(shape.queries / kQueriesPerArrangingList, shape.base_rows / 1000);
    return std::clamp<uint64_t>(wanted, 1, kMostArrangingLists);
  }

  uint64_t ListBytes(const Layout& layout) const {
    const uint32_t lists = shape.lists + layout.arranging_lists();
    // A spiller packs the centroids once more, as a descent does.
    const ivf::Effort effort = shape.has_index                   ? ivf::kIndexEffort
                               : shape.seeks && !shape.may_spill ? ivf::kSeekingEffort
                                                                 : ivf::kJoinEffort;
    return lists * kBytesPerList +
           (shape.lists_are_keys() ? 0 : BytesToKeepLists(base, lists, effort, fleet));
  }

  uint64_t TrainingBytes(const Layout& layout, uint32_t workers) const {
    const uint32_t lists = shape.lists + layout.arranging_lists();
    if (lists == 0 || shape.lists_are_keys() || shape.has_index) return 0;
    return BytesToTrain(base, lists, ivf::kJoinEffort, workers, fleet.threads());
  }

  // A deal of lists is even within an eighth, and one of chunks within a chunk.
  uint64_t StripeRows(const Layout& layout) const {
    if (shape.queries == 0) return 0;
    const uint64_t stripes = uint64_t{layout.stripes()} * layout.passes();
    const uint64_t mean = DivideUp(shape.base_rows, stripes);
    return shape.listings() * (mean + (stripes == 1              ? 0
                                       : layout.exchanges_base() ? mean / 8
                                                                 : layout.chunk_rows()));
  }

  // All that a search of one stripe needs in memory, but for the values.
  uint64_t CodeBytes(const Layout& layout) const {
    const uint64_t rows = StripeRows(layout);
    const bool is_listed = shape.lists > 0 || shape.coded_bytes > 0 || layout.exchanges_base();
    const uint32_t key_numberings =
        shape.differ_columns + (shape.has_keys ? 1 : 0) + (shape.has_groups ? 1 : 0);
    // A ranked column has each row's key, and its rank twice. One at a time is sorted.
    const double ranks =
        shape.ranked_columns == 0 ? 0 : 40.0 * shape.ranked_columns + 48 + shape.base_attribute_bytes;
    const double extra = 8 + shape.label_bytes() + ranks +
                         key_numberings * (64 + 2 * shape.base_attribute_bytes) +
                         (is_listed ? 4 * shape.listings() : -8.0);
    const uint64_t lists = shape.has_keys ? rows
                           : is_listed ? std::max(shape.lists + layout.arranging_lists(), shape.coded_lists)
                                       : 0;
    // An exchanged stripe has rows of only a few lists, and the others take no cells.
    const uint64_t stripes =
        layout.exchanges_base() && !shape.has_keys ? layout.stripes() * layout.passes() : 1;
    const uint64_t own = std::min(lists, kMostListsPerMean * DivideUp(lists, stripes));
    if (shape.coded_bytes > 0)
      return 1 + rows * extra + lists * kBytesPerEmptyList + CodedShard::BytesToHold(rows, shape.dims, own);
    return 1 + rows * extra + (lists - own) * kBytesPerEmptyList +
           Shard::BytesToHold(rows, shape.dims, fleet.threads(), own, shape.neighbours(), shape.may_sieve);
  }

  // An elevator's codes belong to no one stripe.
  Room RoomOfStripe(const Layout& layout) const {
    if (StripeRows(layout) > kMaxStripeRows) return {UINT64_MAX};
    const uint64_t values = StripeRows(layout) * shape.row_bytes();
    const uint64_t numbers = shape.carries_base_columns ? StripeRows(layout) * kRowNumberBytes : 0;
    if (!layout.values_on_scratch()) return {CodeBytes(layout) + values + numbers};
    if (!layout.has_elevator())
      return {CodeBytes(layout) + numbers + values / kScratchBytesPerByte,
              static_cast<uint64_t>(values * kScratchOverhead)};
    const uint64_t log = layout.most_stripe_bytes() + numbers;
    return {1 + log / kScratchBytesPerByte, static_cast<uint64_t>(log * kScratchOverhead)};
  }

  double CodeBytesPerRow(const Layout& layout) const {
    return static_cast<double>(CodeBytes(layout)) / std::max<double>(StripeRows(layout), 1);
  }

  uint64_t WantedInboxBytes(const Layout& layout, uint32_t workers) const {
    const uint64_t share = DivideUp(shape.queries, workers);
    const double visits = std::max<double>(kInboxCopies, std::ceil(shape.RegionsProbed(layout.stripes())));
    // On scratch a query is kept once for each stripe that it visits, and in memory once for the holder.
    const uint64_t queries =
        layout.has_elevator()
            ? share * std::min<uint64_t>(layout.stripes(), visits) * (workers - 1) / workers
            : std::min(share, kMostQueriesParkedInMemory) * std::min(workers - 1, kInboxCopies);
    return RoundUp(queries * shape.query_bytes(), kMiB);
  }

  // The values beyond a stripe's first piece are fetched singly, so few stripes should have any.
  uint64_t PieceRows(const Layout& layout) const {
    const bool may_err = layout.has_elevator() && layout.deals_early() && layout.stripes() > 1;
    return StripeRows(layout) * (may_err ? kUsualErrorOfSample : 1);
  }

  uint64_t FewestCodedRows(const Layout& layout) const {
    return std::ceil(StripeRows(layout) * kLargestPiecedStripe);
  }

  // What the codes of so many further rows give up while chunks are read again.
  uint64_t YieldedBytes(const Layout& layout, uint64_t rows) const {
    if (shape.reads_runs || fleet.workers() == 1) return 0;
    rows = std::min(rows, reads * layout.chunk_rows() * kCodedRowsPerReadRow);
    return std::min<uint64_t>(ReadingBytes(layout), rows * CodeBytesPerRow(layout));
  }

  // An inbox on scratch gives way to all else, but for the segments that are being written or read.
  uint64_t FirmInboxBytes(uint64_t bytes) const {
    return std::min(bytes, MemoryOfInbox(bytes, fleet.memory_bytes()));
  }

  // What is free while no worker is lost, and each has one copy of a busy stripe. `spare` is free after a
  // loss.
  uint64_t ScratchForInbox(const Layout& layout, uint32_t workers, uint64_t spare) const {
    const uint64_t taken = RoomOfProducts(layout, workers).scratch +
                           StripesAfterLoss(layout, workers) * StripeRows(layout) * shape.row_bytes();
    const uint64_t free = fleet.scratch_bytes() - std::min(fleet.scratch_bytes(), taken);
    return std::min(FirmInboxBytes(free) <= spare / 4 * 3 ? free : spare / 4 * 3,
                    MostInboxBytes(fleet.memory_bytes()));
  }

  // For an elevator's codes, and for the inbox.
  Room RoomOfSweeps(const Layout& layout) const {
    const uint64_t codes = layout.coded_rows() > 0 ? layout.coded_rows() * CodeBytesPerRow(layout) : 0;
    if (!layout.has_elevator() || fleet.workers() == 1) return {codes + layout.inbox_bytes()};
    return {codes + MemoryOfInbox(WantedInboxBytes(layout, fleet.workers()), fleet.memory_bytes()),
            FirmInboxBytes(layout.inbox_bytes())};
  }

  // A thread builds one stripe at a time, and so does a worker whose values are on scratch.
  uint64_t BuildingBytes(const Layout& layout) const {
    const uint64_t rows = shape.base_rows / (uint64_t{layout.stripes()} * layout.passes());
    const uint64_t trial = Shard::BytesForTrial(rows, shape.dims, shape.neighbours());
    if (!layout.values_on_scratch()) return std::min(fleet.threads(), layout.stripes()) * trial;
    const double slot =
        layout.exchanges_base() ? StripeRows(layout) * shape.row_bytes() / layout.slots_per_stripe() : 0;
    return trial + PieceRows(layout) * shape.row_bytes() +
           fleet.threads() * kernel::Vectors::kMostFetchedBytes +
           (slot > 2 * SmallSlotBytes(layout) ? kCopiesWhileMoving * layout.loads_per_worker() * slot : 0);
  }

  // Blocks finish in a random order. If the queries are sorted, a worker has read only a few of them.
  double KeptQueryBytes(uint32_t workers) const {
    if (shape.streams_queries) return sizeof(uint64_t) + (shape.excluded_pairs > 0 ? shape.pair_id_bytes : 0);
    if (shape.like.unanswered == 1) return shape.query_bytes();
    const double share = shape.like.unanswered;
    const double blocks = static_cast<double>(shape.queries) / shape.like.earlier->block_rows() / workers;
    return shape.query_bytes() *
           std::min(1.0, share + std::max(3 * std::sqrt(share * (1 - share) / blocks), 1 / blocks));
  }

  // What one of so many workers keeps of the rows that it read.
  Room RoomOfProducts(const Layout& layout, uint32_t workers) const {
    Room room;
    // On scratch, short values take two bytes each.
    const double saved_bytes = shape.dims * (shape.value_bytes - 2);
    const double of_query = shape.has_short_queries ? saved_bytes : 0;
    const auto add = [&](bool on_scratch, uint64_t rows, uint64_t task_rows, double row_bytes,
                         double saved = 0) {
      const auto kept = static_cast<double>(std::min(rows, DivideUp(rows, workers) + task_rows));
      const double bytes = kept * (row_bytes + kOrderBytes);
      room.memory += on_scratch ? bytes / kScratchBytesPerByte : bytes;
      room.scratch += on_scratch ? (bytes - kept * saved) * kScratchOverhead : 0;
    };
    // As they were read, and as they were routed.
    add(layout.exclusions_on_scratch(), shape.excluded_pairs, layout.exclusion_range_rows(),
        shape.pair_id_bytes + kPairBytes + shape.excluded_id_bytes());
    if (layout.exchanges_base() && (!shape.reads_runs || layout.passes() > 1))
      add(layout.base_on_scratch(), shape.base_rows, layout.chunk_rows(),
          shape.listings() * shape.row_bytes(), shape.has_short_base ? shape.listings() * saved_bytes : 0);
    const bool keeps_queries = !shape.streams_queries || shape.has_query_ids || shape.excluded_pairs > 0;
    add(layout.queries_on_scratch(), keeps_queries ? shape.queries : 0, layout.range_rows(),
        KeptQueryBytes(workers) + kHashedIdBytes + (shape.excluded_pairs > 0 ? kAddressBytes : 0),
        shape.streams_queries ? 0 : of_query * KeptQueryBytes(workers) / shape.query_bytes());
    // Each range keeps a second copy of its sampled queries.
    if (const uint64_t copied =
            std::max(layout.queries_on_scratch() ? shape.sampled_queries : 0, shape.enlarged_sample)) {
      const double share = static_cast<double>(copied) / std::max<double>(shape.queries, 1);
      add(layout.queries_on_scratch(), copied, 1 + layout.range_rows() * share, shape.query_bytes(),
          of_query);
    }
    // One task holds the whole sample. No block needs the working memory meanwhile.
    const uint64_t sample = (kCopiesOfSample + (layout.queries_on_scratch() ? 0 : 1)) *
                            shape.sampled_queries * shape.dims * shape.value_bytes;
    room.memory += sample - std::min(sample, working_bytes);
    // A shared sample is kept as it came, and as rows.
    if (shape.sample_answer_bytes > 0 && layout.exchanges_base())
      room.memory += shape.sample_answer_bytes + 2 * shape.sampled_queries * shape.dims * shape.value_bytes;
    if (layout.query_bundles() > 0)
      add(true, shape.queries, kRangesPerBundle * layout.range_rows(), shape.query_bytes(), of_query);
    return room;
  }

  // What one of so many workers has left for its stripes, if anything.
  std::optional<Room> RoomForStripes(const Layout& layout, uint32_t workers) const {
    const Room sweeps = RoomOfSweeps(layout);
    const Room products = RoomOfProducts(layout, workers);
    const uint64_t taken = ListBytes(layout) + products.memory;
    // Training is over before any stripe that needs its lists is loaded, but others load meanwhile. In a
    // cluster, the chunks of lost workers are read again beside the stripes.
    uint64_t training = TrainingBytes(layout, workers);
    // Rows that go to scratch are not read before the training ends, so it can have the working memory too.
    if (layout.base_on_scratch() && layout.queries_on_scratch())
      training -= std::min(training / 3, working_bytes);
    const uint64_t reading = ReadingBytes(layout);
    const uint64_t further = layout.coded_rows() - std::min(layout.coded_rows(), FewestCodedRows(layout));
    // An elevator would take all memory, but excluded pairs have their bounds from what is spare.
    const uint64_t spare = layout.has_elevator() && shape.excluded_pairs > 0 ? holding_bytes / 3 : 0;
    const uint64_t beside = BuildingBytes(layout) + sweeps.memory + spare +
                            (shape.lists > 0 || layout.exchanges_base() ? 0 : training) +
                            (fleet.workers() > 1 ? reading : 0) -
                            (further > 0 ? YieldedBytes(layout, further) : 0);
    if (taken + std::max({training, reading, beside}) > holding_bytes ||
        products.scratch + sweeps.scratch > fleet.scratch_bytes())
      return std::nullopt;
    return Room{holding_bytes - taken - beside, fleet.scratch_bytes() - products.scratch - sweeps.scratch};
  }

  // How many stripes fit on a worker. It is 0 if `workers` could not hold all between them.
  uint64_t StripesThatFit(const Layout& layout, uint32_t workers) const {
    const std::optional<Room> room = RoomForStripes(layout, workers);
    if (!room) return 0;
    const Room stripe = RoomOfStripe(layout);
    uint64_t fit = std::min<uint64_t>(room->memory / stripe.memory, layout.stripes());
    if (stripe.scratch > 0) fit = std::min(fit, room->scratch / stripe.scratch);
    return fit >= StripesAfterLoss(layout, workers) ? fit : 0;
  }

  // What the layout leaves once a quarter of the workers are lost. It must fit then.
  Room SpareRoom(const Layout& layout, uint32_t workers) const {
    const Room room = *RoomForStripes(layout, Survivors(workers));
    const Room stripe = RoomOfStripe(layout);
    const uint64_t stripes = StripesAfterLoss(layout, Survivors(workers));
    return {room.memory - stripes * stripe.memory, room.scratch - stripes * stripe.scratch};
  }

  void SetMostStripeRows(uint64_t rows, Layout& layout) const {
    layout.set_most_stripe_rows(rows);
    layout.set_most_stripe_bytes(rows * shape.row_bytes());
  }

  // Gives a join that probes what is spare: for the deal's errors, for the inbox, and for more codes.
  void ShareOutSpare(uint32_t workers, Layout& layout) const {
    if (layout.has_elevator() && layout.stripes() > 1) {
      Layout roomier = layout;
      SetMostStripeRows(FewestCodedRows(layout), roomier);
      if (StripesThatFit(roomier, Survivors(workers)) > 0) layout = roomier;
    }
    if (workers > 1 && layout.exchanges_base() && (layout.has_elevator() || HasEvenBlocks(shape))) {
      const Room spare = SpareRoom(layout, workers);
      const uint64_t wanted = WantedInboxBytes(layout, workers);
      const uint64_t room =
          layout.has_elevator() ? ScratchForInbox(layout, workers, spare.scratch) : spare.memory / 2;
      // Coarse steps keep the layout of a like fleet the same.
      const uint64_t step = std::max<uint64_t>(1, std::bit_floor(room) / (layout.has_elevator() ? 8 : 1));
      layout.set_inbox_bytes(std::min(wanted, room / step * step));
      layout.set_inbox_on_scratch(layout.has_elevator());
    }
    if (!layout.has_elevator()) return;
    const uint64_t held = std::min<uint64_t>(layout.stripes(), kMostSharesHeld * layout.stripes_per_worker());
    const uint64_t kept =
        (held - std::min(held, StripesAfterLoss(layout, Survivors(workers)))) * RoomOfStripe(layout).memory;
    const uint64_t spare = std::max(SpareRoom(layout, workers).memory, kept + 1) - kept - 1;
    const uint64_t wanted = std::max(held * StripeRows(layout), layout.coded_rows());
    const uint64_t room = spare > 0 ? spare + YieldedBytes(layout, wanted) : 0;
    layout.set_coded_rows(std::clamp<uint64_t>(wanted, layout.coded_rows(),
                                               layout.coded_rows() + room / CodeBytesPerRow(layout)));
    layout.set_coded_rows(SizeOf("coded rows", 1, layout.coded_rows()));
    layout.set_piece_rows(SizeOf("piece", 16, layout.piece_rows()));
  }

  // With two stripes on each worker, a busy stripe's holders can leave their other stripes to other workers.
  // Those do the same in turn, so the load evens out over the whole fleet.
  uint64_t StripesOf(const Arrangement& arrangement, uint32_t passes) const {
    const auto [workers, copies, exchanges_base, values_on_scratch, has_elevator, stripes] = arrangement;
    if (stripes > 0) return stripes;
    if (tuning.stripes() > 0) return tuning.stripes();
    const uint64_t step =
        copies == workers ? 1 : (exchanges_base && copies == 1 ? kStripesOfLoneCopies : 2) * workers / copies;
    if (!values_on_scratch) return step * fineness;
    return RoundUp(1 + shape.all_base_bytes() / passes / (holding_bytes * thrift * kBuildingShare), step);
  }

  // Reads that would be too large for these workers are cut anew, and what rests on them is not inherited.
  void KeepCuts(const Layout& earlier, Layout& layout) const {
    layout.set_arranging_lists(earlier.arranging_lists());
    if (earlier.range_rows() <= std::ceil(MostTaskBytes() / shape.query_bytes()))
      layout.set_range_rows(earlier.range_rows());
    if (shape.like.passes == 0) return;
    layout.set_regions(RegionsOf(earlier));
    layout.set_runs_per_stripe(earlier.runs_per_stripe());
    layout.set_deals_early(earlier.deals_early());
    if (layout.base_on_scratch() || earlier.chunk_rows() * shape.row_bytes() <= MostTaskBytes())
      layout.set_chunk_rows(earlier.chunk_rows());
  }

  void Arrange(const Arrangement& arrangement, uint32_t passes, bool groups_queries, Overflow overflow,
               Layout& layout) const {
    const uint32_t workers = arrangement.workers;
    const Layout* earlier = shape.like.earlier;
    const uint64_t stripes =
        shape.like.passes > 0 ? earlier->stripes() * earlier->passes() / passes
                              : std::clamp<uint64_t>(DivideUp(shape.base_rows, passes), 1,
                                                     std::min(StripesOf(arrangement, passes), kMaxStripes));
    layout.set_passes(passes);
    layout.set_stripes(stripes);
    layout.set_stripes_per_worker(std::min(stripes, DivideUp(stripes * layout.copies(), workers)));
    layout.set_runs_per_stripe(workers > 1 && shape.lists == 0
                                   ? DivideUp(kRunsPerWorker, std::max(2U, layout.stripes_per_worker()))
                                   : 1);
    layout.set_groups_queries(groups_queries);
    layout.set_exclusions_on_scratch(overflow >= kExclusions && shape.excluded_pairs > 0);
    layout.set_base_on_scratch(overflow >= kBase && arrangement.exchanges_base);
    layout.set_queries_on_scratch(overflow >= kQueries);
    layout.set_chunk_rows(SizeOf("chunk", 100, ChunkRows(layout, workers)));
    layout.set_range_rows(SizeOf("range", 32, RangeRows(layout, workers)));
    layout.set_arranging_lists(groups_queries ? ArrangingLists(arrangement, stripes * passes) : 0);
    // Keys have no sample by which to tell whether the first chunks are like the rest.
    layout.set_deals_early(arrangement.exchanges_base && !shape.lists_are_keys() && workers > 1);
    if (earlier != nullptr) KeepCuts(*earlier, layout);
    const bool bundles =
        layout.base_on_scratch() && workers >= (tuning.force_scratch() ? 2 : kFewestBundlingWorkers);
    layout.set_query_bundles(bundles ? DivideUp(shape.queries, kRangesPerBundle * layout.range_rows()) : 0);
    CutSlots(workers, layout);
    SetMostStripeRows(StripeRows(layout), layout);
    layout.set_piece_rows(layout.has_elevator() ? PieceRows(layout) : 0);
    layout.set_coded_rows(layout.has_elevator() ? FewestCodedRows(layout) : 0);
  }

  std::optional<Layout> Place(const Arrangement& arrangement) const {
    if (working_bytes < kMinWorkingBytes) return std::nullopt;
    const auto [workers, copies, exchanges_base, values_on_scratch, has_elevator, stripes] = arrangement;
    Layout layout;
    layout.set_exchanges_base(exchanges_base);
    layout.set_values_on_scratch(values_on_scratch);
    layout.set_has_elevator(has_elevator);
    layout.set_copies(copies);
    layout.set_reads_per_worker(reads);
    const double check_bytes = working_bytes / (2.0 * reads);
    const double quick_checks =
        std::min({shape.queries / 1e5, static_cast<double>(workers) * fleet.threads(), 16.0});
    layout.set_id_partitions(
        std::ceil(std::max(quick_checks, shape.queries * kBytesPerCheckedId / check_bytes)));
    CutExclusions(layout, workers);

    const auto fits = [&](uint32_t passes, bool groups_queries) {
      const auto [earlier, wanted_passes, unanswered] = shape.like;
      if (earlier != nullptr &&
          (groups_queries != earlier->groups_queries() || (wanted_passes > 0 && passes != wanted_passes)))
        return false;
      for (const Overflow overflow : {kNone, kExclusions, kBase, kQueries}) {
        // An elevator that is given its stripes has better uses for memory.
        if ((tuning.force_scratch() || stripes > 0) && overflow != kQueries) continue;
        Arrange(arrangement, passes, groups_queries, overflow, layout);
        if (StripesThatFit(layout, Survivors(workers)) > 0) return true;
      }
      return false;
    };
    // Any block has queries enough for each of so few lists.
    const bool has_few_lists = shape.lists > 0 && shape.lists <= 128 && !shape.has_keys && workers == 1;
    const bool has_many_queries =
        shape.queries >= kFewestGroupedQueries && !has_few_lists &&
        (shape.lists > 0 || shape.has_keys ||
         (!tuning.no_prune() && static_cast<double>(shape.queries) * shape.base_rows >= kFewestGroupedPairs));
    const bool is_worth_grouping =
        !shape.streams_queries && !shape.streams_base &&
        (shape.like.earlier != nullptr ||
         (shape.queries > 0 && shape.base_rows > 0 && PaysInPlan("grouped queries", has_many_queries)));
    bool found = !exchanges_base && ((is_worth_grouping && fits(1, true)) || fits(1, false));
    // More copies are never worth another pass.
    const uint32_t fewest_passes = std::clamp(tuning.passes(), 1U, kMaxPasses);
    const uint32_t most_passes = has_elevator                         ? 1
                                 : copies == 1 || tuning.copies() > 0 ? kMaxPasses
                                                                      : fewest_passes;
    for (uint32_t passes = std::max(fewest_passes, shape.like.passes);
         !found && exchanges_base && passes <= most_passes; passes += 1 + passes / 16)
      found = fits(passes, true);
    if (!found) return std::nullopt;
    if (shape.lists > 0 && layout.passes() == 1) ShareOutSpare(workers, layout);

    const auto counts = std::views::iota(1U, Survivors(workers));
    layout.set_fewest_workers(*std::ranges::partition_point(
        counts, [&](uint32_t count) { return StripesThatFit(layout, count) == 0; }));
    layout.set_max_stripes_per_worker(StripesThatFit(layout, layout.fewest_workers()));
    // An index's sample says nothing of a filter, or of the rows that came since.
    layout.set_deals_by_sample(layout.deals_early() && shape.lists > 0 && !shape.has_index &&
                               PaysInPlan("deal by sample", layout.most_stripe_rows() > StripeRows(layout)));
    return layout;
  }
};

}  // namespace

std::optional<Layout> PlaceTables(const MemoryBudget& budget, const Arrangement& arrangement) {
  Placer placer{budget};
  auto usual = placer.Place(arrangement);
  if ((usual ? usual->passes() == 1 : !arrangement.has_elevator) || arrangement.workers == 1) return usual;
  if (!arrangement.values_on_scratch) {
    // A worker has room for one stripe more than its share, so smaller ones leave more for the base.
    for (placer.fineness = 2; placer.fineness <= 4; placer.fineness *= 2) {
      if (auto fine = placer.Place(arrangement); fine && fine->passes() == 1) return fine;
    }
    return usual;
  }
  // Smaller chunks, slots and stripes cost less than a second pass, which ships the base twice.
  for (const double thrift : {0.875, 0.75, 0.625, 0.5}) {
    placer.thrift = thrift;
    if (auto lean = placer.Place(arrangement); lean && lean->passes() == 1) return lean;
  }
  return usual;
}

uint64_t TableBytes(const MemoryBudget& budget, const Layout& layout, uint32_t workers) {
  const Placer placer{budget};
  const uint64_t stripes = placer.BuildingBytes(layout) + placer.RoomOfSweeps(layout).memory +
                           layout.stripes_per_worker() * placer.RoomOfStripe(layout).memory;
  return placer.ListBytes(layout) + placer.RoomOfProducts(layout, workers).memory +
         std::max(placer.ReadingBytes(layout), stripes);
}

uint64_t ScratchBytes(const MemoryBudget& budget, const Layout& layout, uint32_t workers) {
  const Placer placer{budget};
  return placer.RoomOfProducts(layout, Survivors(workers)).scratch + placer.RoomOfSweeps(layout).scratch +
         StripesAfterLoss(layout, Survivors(workers)) * placer.RoomOfStripe(layout).scratch;
}

}  // namespace nearjoin
