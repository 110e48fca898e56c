#include "planner/cost_model.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <cmath>
#include <format>
#include <optional>

#include "base/arithmetic.h"
#include "base/error.h"
#include "ivf/sizing.h"
#include "kernel/shard.h"

namespace nearjoin {
namespace {

// Measured costs, in core-seconds.
constexpr double kReadPerByte = 1e-9;
constexpr double kShipPerByte = 3e-9;       // Sender and receiver together.
constexpr double kPreparePerValue = 12e-9;  // To build a shard.
constexpr double kVisitPerValue = 8e-9;     // For a query to enter a stripe or a list.
constexpr double kCandidate = 150e-9;       // To find, ship and merge one.
constexpr double kResultRow = 60e-9;
constexpr double kAssignPerValue = 8e-9;  // To find a base row's list.
constexpr double kTrainPerValue = 2e-6;   // Of each centroid.
constexpr double kPairsPerCentroid = 8;   // What it costs a query to weigh one.
constexpr double kTileMessages = 400e-6;
constexpr double kStepSeconds = 0.05;  // On the clock: leases and store round trips.

// A stripe's cells are coarser than the whole base's, and its early floors lower. As shares of the scan, for
// each e-fold in the number of stripes: what that always costs, and what it may cost in lost pruning.
constexpr double kStripeCost = 0.03;
constexpr double kStripeRegret = 0.1;
// Each further pass reloads every stripe at once, and stores every block's lists.
constexpr double kPassRegret = 0.01;

constexpr uint64_t kProcessBytes = 72 * kMiB;  // Code, libraries and thread stacks.
constexpr uint64_t kMinWorkingBytes = 16 * kMiB;
constexpr uint64_t kMaxReadBytes = 32 * kMiB;
constexpr uint64_t kMinReadBytes = kMiB;
constexpr double kCopiesWhileStaging = 3;      // Decoded, sealed, and as a file.
constexpr double kBytesPerCentroidValue = 24;  // As stored, and packed for assigning and for probing.
constexpr double kBytesPerCheckedId = 56;
constexpr uint64_t kMaxBlockCandidates = 1 << 21;
constexpr uint64_t kMaxBlocks = 1 << 15;
constexpr uint64_t kMaxStripeRows = uint64_t{1} << 31;
constexpr uint32_t kMaxPasses = 256;

double AllStripes(const Layout& layout) { return layout.stripes() * layout.passes(); }

class Model {
 public:
  Model(const JobShape& shape, const Fleet& fleet, const Tuning& tuning, const Speeds& speeds)
      : shape_(shape),
        fleet_(fleet),
        tuning_(tuning),
        speeds_(speeds),
        cores_(static_cast<double>(fleet.workers()) * fleet.threads()),
        k_(std::clamp<uint64_t>(shape.base_rows, 1, std::max(shape.k, 1U))),
        query_bytes_(shape.dims * shape.value_bytes + 8 + shape.query_attribute_bytes + 4 * shape.probes),
        row_bytes_(shape.dims * shape.value_bytes + 8 + shape.base_attribute_bytes) {
    // In a cluster, two stripes load at once.
    const auto fixed = static_cast<uint64_t>(kProcessBytes + Lists() * shape.dims * kBytesPerCentroidValue) +
                       shape.decoding_bytes * std::min(fleet.workers(), 2U);
    const uint64_t usable = fleet.memory_bytes() - std::min(fleet.memory_bytes(), fixed);
    working_bytes_ = std::min(usable / 3, (256 + 128 * uint64_t{fleet.threads()}) * kMiB);
    holding_bytes_ = usable - working_bytes_;
  }

  std::optional<Prediction> Best() const {
    if (working_bytes_ < kMinWorkingBytes) return std::nullopt;
    std::optional<Prediction> best;
    const uint32_t workers = fleet_.workers();
    const uint32_t forced = std::min(tuning_.copies(), workers);
    for (uint32_t copies = std::max(forced, 1U); copies <= (forced > 0 ? forced : workers);
         copies = std::min(std::max(copies + 1, copies * 9 / 8), std::max(workers, copies + 1))) {
      const auto option = With(copies);
      if (option && (!best || Regret(*option) < Regret(*best))) best = option;
    }
    return best;
  }

 private:
  // The predicted time, and what the prediction leaves out.
  double Regret(const Prediction& option) const {
    const double copies = option.layout.copies();
    // With few copies, work cannot flow away from a slow or dead worker.
    const double uneven = copies < fleet_.workers() ? 1 / (2 * copies * copies) : 0;
    const double unpruned = tuning_.no_prune() ? 0 : kStripeRegret * std::log(AllStripes(option.layout));
    return option.seconds() * (1 + kPassRegret * (option.layout.passes() - 1)) +
           option.scoring_seconds * (uneven + unpruned);
  }

  double Lists() const { return shape_.probes / shape_.share; }

  uint64_t StripeBytes(uint64_t rows) const {
    const double attributes = 8 + shape_.base_attribute_bytes;
    const double extra =
        attributes + (shape_.has_keys ? 64 + 2 * attributes : 0) + (shape_.probes > 0 ? 8 : 0);
    return rows * (row_bytes_ + extra) +
           Shard::BytesToHold(rows, shape_.dims, fleet_.threads(), shape_.has_keys ? rows : Lists(), k_);
  }

  uint64_t ChunkRows(uint64_t stripes) const {
    const double parallel = fleet_.threads() > 1 ? 4 * cores_ : cores_;
    const double wanted = std::max(shape_.base_rows / parallel, kMinReadBytes / row_bytes_);
    const double limit = std::min<double>(kMaxReadBytes, working_bytes_ / (8.0 * Reads())) / row_bytes_;
    return std::max(
        1.0, std::min({wanted, limit, std::ceil(shape_.base_rows / (stripes > 1 ? 4.0 * stripes : 1))}));
  }

  // Dealing chunks leaves a stripe less than one chunk above the mean.
  uint64_t StripeRows(uint64_t stripes) const {
    return DivideUp(shape_.base_rows, stripes) + (stripes > 1 ? ChunkRows(stripes) : 0);
  }

  uint32_t Reads() const {
    return std::clamp<uint64_t>(working_bytes_ / (16 * kMiB + shape_.decoding_bytes), 1,
                                fleet_.threads() + 1);
  }

  // Two stripes to a worker link all stripes in one graph, along which load evens out.
  bool PlaceStripes(uint32_t copies, Layout& layout) const {
    const uint32_t workers = fleet_.workers();
    uint64_t stripes = copies == workers ? 1 : 2 * workers / copies;
    if (tuning_.stripes() > 0) stripes = tuning_.stripes();
    stripes = std::clamp<uint64_t>(shape_.base_rows, 1, stripes);
    const uint64_t held = std::min(stripes, DivideUp(stripes * copies, workers));
    const uint64_t survivors = workers - workers / 4;
    const uint64_t needed = std::min(stripes, std::max(held + 1, DivideUp(stripes, survivors)));
    for (uint32_t passes = std::clamp(tuning_.passes(), 1U, kMaxPasses); passes <= kMaxPasses; ++passes) {
      const uint64_t rows = StripeRows(stripes * passes);
      const uint64_t fit = holding_bytes_ / std::max<uint64_t>(StripeBytes(rows), 1);
      if (fit < needed || rows > kMaxStripeRows) continue;
      layout.set_passes(passes);
      layout.set_stripes(stripes);
      layout.set_copies(copies);
      layout.set_stripes_per_worker(held);
      layout.set_max_stripes_per_worker(std::min(fit, stripes));
      layout.set_chunk_rows(ChunkRows(stripes * passes));
      return true;
    }
    return false;
  }

  uint64_t BlockBytes(uint64_t rows, const Layout& layout) const {
    const double lists = static_cast<double>(k_) * (24 + shape_.base_attribute_bytes);
    const double owned =
        2 * query_bytes_ + 4 * lists + static_cast<double>(k_) * shape_.query_attribute_bytes;
    const double tile = rows * (query_bytes_ + 2 * lists + 8 * shape_.probes) +
                        Shard::BytesToFind(rows, shape_.dims, k_, fleet_.threads(),
                                           rows * (shape_.has_keys ? 1 : shape_.probes));
    return layout.blocks_per_worker() * rows * owned + layout.tiles_per_worker() * tile;
  }

  // Candidates that a query brings back over all its stripes, in units of k.
  static double Shuffle(const Layout& layout) {
    const double stripes = AllStripes(layout);
    return std::min(stripes, 1 + layout.round_growth() * std::log(stripes));
  }

  double QuerySeconds(const Layout& layout) const {
    const double stripes = AllStripes(layout);
    const double remote = layout.copies() < fleet_.workers() ? stripes : 0;
    return shape_.base_rows * shape_.share * 2 * shape_.dims / speeds_.core_ops *
               (1 + kStripeCost * std::log(stripes)) +
           stripes * (1 + shape_.probes / 8) * shape_.dims * kVisitPerValue +
           remote * query_bytes_ * kShipPerByte +
           static_cast<double>(k_) * (Shuffle(layout) * kCandidate + kResultRow);
  }

  // Large blocks use the kernel well. Small ones end the job evenly, and lose little in a crash.
  bool SizeBlocks(Layout& layout) const {
    const double stripes = layout.stripes();
    // This keeps the shuffle under 12 k a query for any number of stripes.
    layout.set_round_growth(tuning_.round_growth() > 0 ? tuning_.round_growth()
                                                       : std::clamp(10 / std::log(stripes + 1), 1.15, 4.0));
    layout.set_blocks_per_worker(stripes < 8 ? 4 : 2);
    layout.set_tiles_per_worker(2);

    const double worker_seconds = QuerySeconds(layout) / layout.passes() / fleet_.threads();
    const double tile_seconds =
        std::clamp(worker_seconds * shape_.queries / fleet_.workers() / 200, 0.05, 2.0);
    const double efficient =
        shape_.probes > 0 || shape_.has_keys ? 1 << 15 : std::max(512U, 256 * fleet_.threads());
    double rows = std::max(efficient, std::min(tile_seconds * stripes, 4.0) / worker_seconds);
    const double busy_blocks =
        std::max(layout.copies(), fleet_.workers() / 2) * (fleet_.workers() > 1 ? 4 : 1);
    rows = std::min(rows, std::max(64.0, shape_.queries / busy_blocks));
    rows = std::max(rows, static_cast<double>(shape_.queries) / kMaxBlocks);
    if (tuning_.block_rows() > 0) rows = tuning_.block_rows();

    auto block_rows = std::min<uint64_t>(
        {static_cast<uint64_t>(std::ceil(rows)), kMaxBlockCandidates / k_, layout.staging_rows()});
    while (block_rows > 0 && BlockBytes(block_rows, layout) > working_bytes_) block_rows = block_rows * 7 / 8;
    layout.set_block_rows(block_rows);
    layout.set_tile_seconds(worker_seconds * block_rows / stripes);
    // Short tiles need a longer queue to hide the round trip of a claim.
    while (layout.tiles_per_worker() < 6 && (layout.tiles_per_worker() - 1) * layout.tile_seconds() < 0.05 &&
           fleet_.workers() > 1 && 2 * BlockBytes(block_rows, layout) < working_bytes_) {
      layout.set_tiles_per_worker(layout.tiles_per_worker() + 1);
    }
    return block_rows > 0;
  }

  void SizeStaging(Layout& layout) const {
    layout.set_reads_per_worker(Reads());
    const double task_bytes = working_bytes_ / (2.0 * Reads());
    layout.set_staging_rows(
        std::max(1.0, std::min<double>(kMaxReadBytes, task_bytes / kCopiesWhileStaging) / query_bytes_));
    if (tuning_.staging_rows() > 0) {
      layout.set_staging_rows(std::min<uint64_t>(layout.staging_rows(), tuning_.staging_rows()));
    }
    const double quick = std::min({shape_.queries / 1e5, cores_, 16.0});
    layout.set_id_partitions(std::ceil(std::max(quick, shape_.queries * kBytesPerCheckedId / task_bytes)));
  }

  // What APPROX does besides scoring. One worker trains, and the sample needs a sweep of its own.
  double ApproxSeconds(const Layout& layout, double loading_seconds) const {
    if (shape_.probes == 0) return 0;
    const double lists = Lists();
    const double sample_pairs =
        static_cast<double>(ivf::SampledQueries(shape_.queries, k_)) * shape_.base_rows;
    const double pairs = sample_pairs + shape_.queries * lists * kPairsPerCentroid;
    return lists * shape_.dims * kTrainPerValue / fleet_.threads() +
           (pairs * 2 / speeds_.core_ops + shape_.base_rows * kAssignPerValue) * shape_.dims / cores_ +
           (layout.passes() > 1 ? loading_seconds : 0) + 3 * kStepSeconds;
  }

  std::optional<Prediction> With(uint32_t copies) const {
    Prediction prediction;
    Layout& layout = prediction.layout;
    SizeStaging(layout);
    if (!PlaceStripes(copies, layout) || !SizeBlocks(layout)) return std::nullopt;

    const double workers = fleet_.workers();
    const double stripes = AllStripes(layout);
    const double stripe_bytes = shape_.base_rows * row_bytes_ / stripes;
    const double held_bytes = stripe_bytes * layout.stripes_per_worker() * layout.passes();
    const double read_bytes = (shape_.base_rows * row_bytes_ + 2 * shape_.queries * query_bytes_) / workers;
    const double swapped_bytes = held_bytes * (copies - 1) / copies;
    const double prepare_per_byte = kPreparePerValue * shape_.dims / row_bytes_;
    layout.set_stripe_seconds(std::max(stripe_bytes / speeds_.network_bytes,
                                       stripe_bytes * (kShipPerByte + prepare_per_byte) / fleet_.threads()));
    prediction.loading_seconds =
        std::max({read_bytes * workers / speeds_.store_bytes,
                  (read_bytes + swapped_bytes) / speeds_.network_bytes,
                  (read_bytes * kReadPerByte + swapped_bytes * kShipPerByte) / fleet_.threads()}) +
        held_bytes * prepare_per_byte / fleet_.threads() + 2 * kStepSeconds;
    prediction.loading_seconds += ApproxSeconds(layout, prediction.loading_seconds);

    const double tiles = static_cast<double>(DivideUp(shape_.queries, layout.block_rows())) * stripes;
    const double tile_bytes = copies < workers ? shape_.queries * query_bytes_ * stripes / workers : 0;
    prediction.scoring_seconds =
        std::max((shape_.queries * QuerySeconds(layout) + tiles * kTileMessages) / cores_,
                 tile_bytes / speeds_.network_bytes) +
        layout.passes() * (kStepSeconds + layout.tile_seconds());
    prediction.committing_seconds = kStepSeconds;
    prediction.memory_bytes = kProcessBytes + layout.stripes_per_worker() * StripeBytes(StripeRows(stripes)) +
                              BlockBytes(layout.block_rows(), layout);
    prediction.store_bytes = read_bytes;
    prediction.network_bytes = swapped_bytes + tile_bytes;
    return prediction;
  }

  const JobShape& shape_;
  const Fleet& fleet_;
  const Tuning& tuning_;
  const Speeds& speeds_;
  double cores_;
  uint64_t k_;
  double query_bytes_;
  double row_bytes_;
  uint64_t working_bytes_;  // For reads, blocks and tiles.
  uint64_t holding_bytes_;  // For stripes.
};

[[noreturn]] void RefuseToFit(uint64_t needed_bytes, const Fleet& fleet) {
  throw Error(
      ErrorKind::kUsage,
      std::format("the job does not fit: it needs {} MiB on each of {} worker(s), and they have {} MiB",
                  needed_bytes / kMiB, fleet.workers(), fleet.memory_bytes() / kMiB),
      "raise --memory, lower --threads, or add workers");
}

}  // namespace

Prediction Predict(const JobShape& shape, const Fleet& fleet, const Tuning& tuning, const Speeds& speeds) {
  Require(fleet.workers() > 0 && fleet.threads() > 0, "a worker with a thread");
  if (auto best = Model(shape, fleet, tuning, speeds).Best()) return *best;
  Fleet larger = fleet;
  do {
    larger.set_memory_bytes(RoundUp(larger.memory_bytes() * 9 / 8 + 1, 8 * kMiB));
  } while (larger.memory_bytes() < uint64_t{1} << 50 && !Model(shape, larger, tuning, speeds).Best());
  RefuseToFit(larger.memory_bytes(), fleet);
}

uint64_t MemoryThatMatters(const JobShape& shape, Fleet fleet, const Tuning& tuning, const Layout& layout) {
  const Speeds speeds;
  for (;;) {
    const uint64_t enough = fleet.memory_bytes();
    fleet.set_memory_bytes(enough / 4 * 3);
    const auto smaller = Model(shape, fleet, tuning, speeds).Best();
    if (!smaller || !google::protobuf::util::MessageDifferencer::Equals(smaller->layout, layout))
      return enough;
  }
}

uint64_t TasksThatFit(uint64_t task_bytes, const Fleet& fleet) {
  const uint64_t needed = RoundUp(kProcessBytes + task_bytes, kMiB);
  if (fleet.memory_bytes() < needed) RefuseToFit(needed, fleet);
  return (fleet.memory_bytes() - kProcessBytes) / std::max<uint64_t>(task_bytes, 1);
}

}  // namespace nearjoin
