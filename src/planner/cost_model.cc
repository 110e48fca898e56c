#include "planner/cost_model.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>

#include "base/arithmetic.h"
#include "base/choices.h"
#include "base/error.h"
#include "ivf/sizing.h"
#include "join/query_sample.h"
#include "partition/training_steps.h"
#include "plan/spec.h"
#include "planner/block_sizing.h"
#include "planner/streaming.h"
#include "planner/table_placing.h"
#include "planner/usual_matches.h"

namespace nearjoin {
namespace {

// Measured costs, in core-seconds.
constexpr double kReadPerByte = 1e-9;
constexpr double kShipPerByte = 12e-9;      // Sender and receiver together, on a virtual network.
constexpr double kPreparePerValue = 12e-9;  // To build a shard.
constexpr double kVisitPerValue = 8e-9;     // For a query to enter a stripe or a list.
constexpr double kCandidate = 150e-9;       // To find, ship and merge one.
constexpr double kResultRow = 60e-9;
constexpr double kAssignPerValue = 8e-9;   // To find a row's list.
constexpr double kTrainPerValue = 2e-6;    // Of each centroid.
constexpr double kPairsPerCentroid = 2.5;  // What it costs a query to weigh one.
// Through zones, it weighs only about so many, and some more for each probe.
constexpr double kCentroidsThroughZones = 8000;
constexpr double kCentroidsPerProbe = 80;
// In whole pairs: one that is sieved, and the rows that pass for each neighbour.
constexpr double kSievedPair = 0.22;
constexpr double kPairsPerSievedNeighbour = 1500;
constexpr double kTileMessages = 2.5e-3;
constexpr double kConnection = 3e-3;
constexpr double kScratchPerByte = 0.6e-9;  // To write or read it, if the page cache keeps up.
constexpr double kFetchedRow = 2e-6;        // Likewise.
constexpr double kCarryPerByte = 12e-9;     // Of a block, from one pass to the next.
constexpr double kLoneCarryPerByte = 3e-9;  // Where it crosses no network.
constexpr double kDiskBytes = 500e6;        // A second.
// On the clock, for each step that others wait for: leases, store round trips, and orders to every worker.
constexpr double kStepSeconds = 0.03;
constexpr double kStepSecondsPerWorker = 2e-4;
constexpr double kCommitSecondsPerPart = 5e-4;
// The standard deviation of the workers' times for their shares of a step, over the mean.
constexpr double kWorkerSpread = 0.14;
// The same for scoring under an elevator, where hot stripes have copies that take over each other's tiles.
constexpr double kSweepingSpread = 0.04;
constexpr double kPackedShare = 0.85;  // Of a float's bytes, on the wire.
constexpr double kResultRowBytes = 15;
constexpr double kCarriedCandidateBytes = 24;
constexpr double kWriteCost = 1.5;  // Of a byte, against reading one.
// The share of an early exchange that remains once the last chunk is read.
constexpr double kLastSlotsShare = 0.2;

// A training in branches. Its heaviest branch is about twice the mean.
constexpr double kBranchSteps = 6;
constexpr double kSampleGatherings = 4;

// A stripe of chunks has coarser cells than the whole base, and gives lower floors at first. The next two are
// shares of the scan, added each time that the number of stripes grows by a factor of e: the certain cost,
// and the pruning that may be lost.
constexpr double kStripeCost = 0.03;
constexpr double kStripeRegret = 0.15;
// With one copy, work cannot flow away from a slow worker until its stripes are copied. Stripes of chunks
// must then be read again, while those of lists come from their readers.
constexpr double kOneCopyRegret = 0.5;
constexpr double kOneGatheredCopyRegret = 0.1;
// A disk may be far slower than the model's.
constexpr double kScratchRegret = 0.1;
// Machines share switches, so bytes have a price even where the model hides them behind other work.
constexpr double kNetworkRegret = 0.5;

// A block's queries are neighbours, so together they visit only some times more stripes than one of them.
constexpr double kProbedTilesPerStripe = 2.5;
constexpr double kProbedTilesPerVisit = 10;
// Probes that no cluster holds together scatter, and a block's queries then have few stripes in common. Each
// tile is cheap, since an elevator joins them. See journal/cheaper-tiles.md.
constexpr double kScatteringPower = 1.0 / 3;  // Of the lists in a stripe: so many probes share a visit.
constexpr double kScatteredTilesPerVisit = 50;
constexpr double kScatteredTilesPerStripe = 2;
constexpr double kJoinedTile = 0.4e-3;
constexpr uint32_t kTilesInFlight = 64;  // Of all of an owner's blocks.
constexpr double kSurroundingProbes = 8;
constexpr double kLongTileSeconds = 0.75;
constexpr uint32_t kFewestWorkersToThin = 32;

// For each wave of open queries, an elevator loads a stripe for the sample, for its own queries and for the
// visitors. One that loses its codes is loaded for those that probe further too, and for stragglers.
constexpr double kStopsWithCodes = 3;
constexpr double kStopsWithoutCodes = 5;
constexpr double kSieveCodePerValue = 1.4e-9;
constexpr double kOpenShares = 4.0 / 3;  // Some workers own more blocks than others, or those of lost ones.
constexpr double kRegionsOfHolder = 2;   // A query goes to it once, and most of its stripes are neighbours.
constexpr double kOpenStep = 0.8;

double AllStripes(const Layout& layout) { return layout.stripes() * layout.passes(); }

class Model {
 public:
  Model(const JobShape& shape, const Fleet& fleet, const Tuning& tuning, const Speeds& speeds,
        bool is_warm = false)
      : shape_(shape),
        fleet_(fleet),
        tuning_(tuning),
        speeds_(speeds),
        is_warm_(is_warm),
        memory_(shape, fleet, tuning) {}

  std::optional<Prediction> Best() const {
    Options best;
    const bool is_tuned = tuning_.stripes() > 0 || tuning_.copies() > 0;
    for (uint32_t workers = fleet_.workers();; workers = workers * 3 / 4) {
      Consider({workers}, best);
      for (const bool values_on_scratch : {false, true})
        Consider({.workers = workers, .exchanges_base = true, .values_on_scratch = values_on_scratch}, best);
      if (shape_.lists > 0)
        Consider(
            {.workers = workers, .exchanges_base = true, .values_on_scratch = true, .has_elevator = true},
            best);
      if (is_tuned || workers < kFewestWorkersToThin) break;
    }
    // A job that fits in memory writes no scratch.
    const bool has_one_pass = best.other && best.other->layout.passes() == 1;
    if (!best.swept || (has_one_pass && !best.other->layout.values_on_scratch())) return best.other;
    Prediction swept = WithElevator(*best.swept);
    // With few queries, most single values come from spare copies.
    if (!best.other) return swept;
    const bool pays = Regret(swept) < Regret(*best.other) ||
                      (has_one_pass &&
                       StopSeconds(swept.layout, WorkersOf(swept.layout)) < FetchSeconds(best.other->layout));
    return PaysInPlan("elevator", pays) ? swept : best.other;
  }

 private:
  // The best layouts with an elevator, and without.
  struct Options {
    std::optional<Prediction> swept;
    std::optional<Prediction> other;
  };

  // An elevator gains from open queries, from codes that stay, and from large stripes. All three want the
  // memory that the usual layout leaves, so this tries each mix.
  Prediction WithElevator(Prediction best) const {
    const Layout usual = best.layout;
    const uint32_t workers = WorkersOf(usual);
    const double fewest_open = static_cast<double>(usual.blocks_per_worker()) * usual.block_rows();
    const double most_open = std::min(kOpenShares * shape_.queries / workers,
                                      fewest_open + memory_.holding_bytes / shape_.query_bytes() / 2);
    const bool keeps_stripes = tuning_.stripes() > 0 || shape_.like.passes > 0;
    const uint32_t fewest =
        keeps_stripes ? usual.stripes() : std::min(usual.stripes(), kStripesOfLoneCopies * workers);
    for (uint32_t stripes = usual.stripes(); stripes >= fewest;
         stripes = stripes * 7 / 8 / workers * workers) {
      const Arrangement arrangement{workers,
                                    usual.copies(),
                                    /*exchanges_base=*/true,
                                    /*values_on_scratch=*/true,
                                    /*has_elevator=*/true,
                                    stripes};
      for (double open = most_open;; open *= kOpenStep) {
        // The room for a deal by the sample is worth more than any of the three.
        if (auto fitted = FitElevator(arrangement, open);
            fitted && fitted->deals_by_sample() >= usual.deals_by_sample()) {
          Prediction option = Priced(*std::move(fitted), workers);
          const bool has_all_codes = CodedShare(option.layout) == 1;
          if (option.seconds() < best.seconds()) best = std::move(option);
          if (has_all_codes) break;
        }
        if (open <= fewest_open) break;
      }
    }
    return best;
  }

  uint32_t WorkersOf(const Layout& layout) const {
    return layout.most_workers() > 0 ? layout.most_workers() : fleet_.workers();
  }

  // The tables give way to the blocks.
  std::optional<Layout> FitElevator(const Arrangement& arrangement, uint64_t open_queries) const {
    MemoryBudget for_tables = memory_;
    for (uint64_t lent = 0;;) {
      auto placed = PlaceTables(for_tables, arrangement);
      if (!placed || !SizeBlocks(*placed, arrangement.workers)) return std::nullopt;
      const uint64_t needed = OpenMore(memory_, open_queries, *placed) + RecordBytes(memory_, *placed);
      if (needed <= lent) return placed;
      if (needed >= memory_.holding_bytes) return std::nullopt;
      lent = needed;
      for_tables.holding_bytes = memory_.holding_bytes - lent;
    }
  }

  // Of the stripes that a worker holds.
  double CodedShare(const Layout& layout) const {
    const uint64_t rows = shape_.listings() * DivideUp(shape_.base_rows, layout.stripes());
    const uint64_t coded = layout.coded_rows() / (rows + rows / 16);
    return std::min(1.0, static_cast<double>(coded) / layout.stripes_per_worker());
  }

  // These are for one query: to fetch its values singly, the bytes that an elevator goes through once, and
  // all that it costs to have values on scratch.
  double FetchSeconds(const Layout& layout) const {
    const double fetches = shape_.coded_bytes > 0 ? kFetchesPerNeighbour : layout.values_on_scratch() ? 1 : 0;
    return fetches * shape_.neighbours() * Shuffle(layout) * kFetchedRow;
  }
  double SweptBytes(const Layout& layout, uint32_t workers) const {
    const double open = static_cast<double>(workers) * layout.blocks_per_worker() * layout.block_rows();
    return shape_.all_base_bytes() /
           std::max(1.0, std::min<double>(shape_.queries, open / (workers > 1 ? kOpenShares : 1)));
  }
  double StopSeconds(const Layout& layout, uint32_t workers) const {
    const double stops = std::lerp(kStopsWithoutCodes, kStopsWithCodes, CodedShare(layout));
    return stops * SweptBytes(layout, workers) * kScratchPerByte;
  }
  double ValueSeconds(const Layout& layout, uint32_t workers) const {
    if (!layout.has_elevator()) return FetchSeconds(layout);
    const double coded =
        std::lerp(kStopsWithoutCodes * SweptBytes(layout, workers),
                  shape_.all_base_bytes() / std::max<double>(shape_.queries, 1), CodedShare(layout));
    // The disk works for all threads. Searches hide most of that, but not the stops for a few queries.
    const double waits =
        kStopsWithCodes / 4 + (kStopsWithoutCodes - kStopsWithCodes) * (1 - CodedShare(layout));
    return StopSeconds(layout, workers) + CodingSeconds(coded) +
           waits * SweptBytes(layout, workers) * fleet_.threads() / kDiskBytes;
  }
  double CodingSeconds(double bytes) const {
    return shape_.coded_bytes > 0 ? 0
                                  : bytes / shape_.row_bytes() * shape_.dims *
                                        (Sieves() ? kSieveCodePerValue : kPreparePerValue);
  }
  bool Sieves() const {
    return shape_.may_sieve &&
           ivf::SievingPays(shape_.queries, shape_.k, shape_.base_rows, shape_.lists, shape_.probes);
  }

  void Consider(Arrangement arrangement, Options& options) const {
    const uint32_t workers = arrangement.workers;
    const bool may_exchange = shape_.queries > 0 && shape_.base_rows > 0;
    const bool must_exchange = may_exchange && (tuning_.stripe_by() == Tuning::LISTS || tuning_.passes() > 1);
    const bool is_allowed = arrangement.exchanges_base
                                ? must_exchange || (may_exchange && tuning_.stripe_by() != Tuning::CHUNKS)
                                : !must_exchange;
    if (shape_.like.passes > 0 ? arrangement.exchanges_base != shape_.like.earlier->exchanges_base()
                               : !is_allowed)
      return;
    arrangement.values_on_scratch |= tuning_.force_scratch();
    if (arrangement.values_on_scratch && shape_.coded_bytes > 0) return;
    const uint32_t forced = std::min(tuning_.copies(), workers);
    // On scratch, a second copy of every stripe crowds the first out of the page cache.
    const uint32_t most = forced > 0 ? forced : arrangement.values_on_scratch ? 1 : workers;
    for (uint32_t copies = std::max(forced, 1U); copies <= most;
         copies = std::min(std::max(copies + 1, copies * 9 / 8), std::max(workers, copies + 1))) {
      arrangement.copies = copies;
      const auto option = With(arrangement);
      if (!option || (arrangement.exchanges_base && !must_exchange && AllStripes(option->layout) == 1))
        continue;
      std::optional<Prediction>& best = option->layout.has_elevator() ? options.swept : options.other;
      if (!best || Regret(*option) < Regret(*best)) best = option;
    }
  }

  // The predicted time, plus penalties for the risks that the prediction leaves out. The lowest wins.
  double Regret(const Prediction& option) const {
    const Layout& layout = option.layout;
    const double fragile = layout.copies() > 1 || fleet_.workers() == 1 ? 0
                           : layout.exchanges_base() ? kOneGatheredCopyRegret * option.scoring_seconds
                                                     : kOneCopyRegret * option.seconds();
    const double unpruned =
        tuning_.no_prune() || layout.exchanges_base() ? 0 : kStripeRegret * std::log(AllStripes(layout));
    const double crowding =
        kNetworkRegret * static_cast<double>(option.network_bytes) * kShipPerByte / fleet_.threads();
    return option.seconds() * (option.scratch_bytes > 0 ? 1 + kScratchRegret : 1) + fragile +
           option.scoring_seconds * unpruned + crowding;
  }

  // How often a job in several passes goes through them all: for the sample, for each round that needs all
  // earlier answers, and for the carried columns.
  double Sweeps(const Layout& layout) const {
    if (layout.passes() == 1) return 1;
    return (shape_.lists > 0 ? 3 : shape_.has_keys ? 1 : 2) + (shape_.carries_base_columns ? 1 : 0);
  }

  // 0 for the probes of clear clusters, and 1 from twice as many on.
  double Scattering() const {
    if (shape_.lists == 0) return 0;
    return std::clamp(shape_.probes / ExpectedProbes(JobSpec(), shape_.lists, /*likely_probes=*/0) - 1, 0.0,
                      1.0);
  }

  double RegionsProbed(double regions) const {
    const double near = shape_.RegionsProbed(regions);
    const double drawn = shape_.probes / std::pow(std::max(1.0, shape_.lists / regions), kScatteringPower);
    return std::lerp(near, std::max(near, -regions * std::expm1(-drawn / regions)), Scattering());
  }

  // The stripes that one query goes to.
  double Visits(const Layout& layout) const {
    if (!layout.exchanges_base() || (shape_.lists == 0 && !shape_.has_keys)) return AllStripes(layout);
    if (shape_.lists_are_keys()) return 1;
    return RegionsProbed(AllStripes(layout));
  }

  double TileSecondsOfBlock(const Layout& layout) const {
    const double stripes = AllStripes(layout);
    const double visits = Visits(layout);
    if (shape_.lists == 0 || !layout.exchanges_base()) return std::min(stripes, 4 * visits) * kTileMessages;
    return std::lerp(
        std::min(kProbedTilesPerStripe * stripes, kProbedTilesPerVisit * visits) * kTileMessages,
        std::min(kScatteredTilesPerStripe * stripes, kScatteredTilesPerVisit * visits) * kJoinedTile,
        layout.has_elevator() ? Scattering() : 0);
  }

  // Of the visits to an elevator: those for which the inboxes have room.
  double ParkedShare(const Layout& layout, uint32_t workers) const {
    const double open = std::min(static_cast<double>(layout.blocks_per_worker()) * layout.block_rows(),
                                 static_cast<double>(shape_.queries) / workers);
    return std::min(
        1.0, static_cast<double>(layout.inbox_bytes()) / (1 + open * Visits(layout) * shape_.query_bytes()));
  }

  // Parked visits to one holder share a journey. Each other visit has its own.
  double JourneysToElevators(const Layout& layout, uint32_t workers) const {
    const double holders =
        RegionsProbed(std::min(AllStripes(layout), std::lerp(kRegionsOfHolder, 1, Scattering()) * workers));
    return std::lerp(Visits(layout), std::min<double>(workers, holders), ParkedShare(layout, workers));
  }

  // Candidates that a query brings back over all its stripes, in units of k.
  double Shuffle(const Layout& layout) const {
    if (layout.exchanges_base()) return std::min(Visits(layout), 2.0);
    return std::min(AllStripes(layout), 1 + layout.round_growth() * std::log(AllStripes(layout)));
  }

  double ShippedPerQuery(const Layout& layout, uint32_t workers) const {
    const double remote = 1 - static_cast<double>(layout.copies()) / workers;
    // Where a query meets every stripe, it goes to a holder once. Other holders take some of the tiles.
    const double holders = layout.has_elevator()                 ? JourneysToElevators(layout, workers)
                           : Visits(layout) < AllStripes(layout) ? Visits(layout)
                           : layout.copies() == 1                ? layout.passes() * workers
                                                                 : Visits(layout) * 2 / 3;
    const double whole = kPackedShare * shape_.query_bytes() + shape_.exclusion_bytes();
    // Once an exact query has been home, it goes on as a sketch, of a byte for each value.
    const bool sketches =
        layout.exchanges_base() && shape_.lists == 0 && !shape_.has_keys && !tuning_.no_prune();
    const double further = sketches ? std::min(whole, shape_.dims + 16.0) : whole;
    return remote * (whole + (std::min(holders, Visits(layout)) - 1) * further + Visits(layout) * 16);
  }

  double QuerySeconds(const Layout& layout, uint32_t workers) const {
    const double thinning = layout.exchanges_base() ? 1 : AllStripes(layout);
    const double neighbours = shape_.neighbours();
    double pairs = shape_.base_rows * shape_.share();
    if (Sieves()) pairs = std::min(pairs, pairs * kSievedPair + neighbours * kPairsPerSievedNeighbour);
    const double centroids = std::min<double>(
        shape_.lists, shape_.seeks ? kCentroidsThroughZones + kCentroidsPerProbe * shape_.probes : INFINITY);
    const double scan = pairs * (1 + kStripeCost * std::log(thinning)) + centroids * kPairsPerCentroid;
    // In the other sweeps, few blocks or few queries take part in a pass.
    const double carried =
        (layout.passes() - 1) * (shape_.query_bytes() + 2 * neighbours * kCarriedCandidateBytes);
    // A parked visit is written, and read.
    const double parked =
        layout.has_elevator() ? 2 * ParkedShare(layout, workers) * Visits(layout) * shape_.query_bytes() : 0;
    return scan * 2 * shape_.dims / speeds_.core_ops + ValueSeconds(layout, workers) +
           parked * kScratchPerByte + carried * (workers > 1 ? kCarryPerByte : kLoneCarryPerByte) +
           (Visits(layout) + thinning * shape_.probes / 8) * shape_.dims * kVisitPerValue +
           ShippedPerQuery(layout, workers) * kShipPerByte +
           neighbours * (Shuffle(layout) * kCandidate + kResultRow);
  }

  // Large blocks use the kernel well and make few parts. Small ones spread the owners' work, end the job
  // evenly, and lose little in a crash.
  uint64_t WantedBlockRows(const Layout& layout, uint32_t workers) const {
    if (tuning_.block_rows() > 0) return tuning_.block_rows();
    const auto queries = static_cast<double>(shape_.queries);
    // Each block unpacks nearly all codes anew.
    if (shape_.coded_bytes > 0) return 4096;
    const bool is_probed = shape_.lists > 0 || shape_.has_keys;
    const double efficient =
        std::max(is_probed ? 1 << 15 : 1 << 13, 2048 * static_cast<int>(fleet_.threads()));
    // The more queries of a region one search has, the closer are the kernel's groups.
    const double grouped = layout.groups_queries() && !is_probed ? std::min(queries / 8, 1e5) : 0;
    // APPROX is so quick that opening the first block and writing the last, on one thread each, would show.
    if (workers == 1 && shape_.lists > 0) return std::clamp(queries / 8, 4096.0, efficient);
    if (workers == 1 && is_probed) return efficient;
    if (workers == 1) return std::min(std::max(3 * efficient, grouped), RowsForShortEnd(layout));
    // Each worker should be able to choose among the tiles of several blocks.
    const double fewest_blocks = workers * std::max(1.0, 8.0 / layout.stripes());
    // Where tiles are long anyway, smaller blocks cost nothing.
    const double long_tile =
        kLongTileSeconds * fleet_.threads() * AllStripes(layout) / QuerySeconds(layout, workers);
    const double quarter = queries / workers / 4;
    const double enough = std::max({long_tile, 8192.0, efficient / 4});
    const double plenty = quarter > 4096 ? std::min(quarter, enough) : std::clamp(long_tile, 1024.0, 4096.0);
    return std::ceil(std::max(64.0, std::min({plenty, queries / fewest_blocks, 4 * efficient})));
  }

  double WritingSeconds() const { return static_cast<double>(shape_.neighbours()) * kResultRow; }

  // Most threads idle while the last block is written, so that should be a small part of the job.
  double RowsForShortEnd(const Layout& layout) const {
    constexpr double kFewestBlockRows = 1400;  // Fewer queries share too few of the rows that they score.
    const double scoring = shape_.queries * QuerySeconds(layout, 1) / fleet_.threads();
    return std::max(kFewestBlockRows, std::max(0.01, scoring / 32) / WritingSeconds());
  }

  bool SizeBlocks(Layout& layout, uint32_t workers) const {
    const double stripes = layout.stripes();
    // This keeps the shuffle under 12 k a query for any number of stripes.
    layout.set_round_growth(std::clamp(10 / std::log(stripes + 1), 1.15, 4.0));
    // A block that meets few stripes spends much of its time waiting: for rounds, and for its part to be
    // stored.
    layout.set_blocks_per_worker(layout.stripes() < 8 || shape_.lists > 0 || shape_.has_keys ? 4 : 2);
    // One thread writes most of a part. Where that is much of the work, every thread needs a block.
    if (workers == 1 && layout.passes() == 1 && 8 * WritingSeconds() > QuerySeconds(layout, workers))
      layout.set_blocks_per_worker(std::max(layout.blocks_per_worker(), fleet_.threads()));
    // One thread reads a block of streamed queries.
    if (shape_.streams_queries) layout.set_blocks_per_worker(std::max(4U, memory_.reads + 1));
    layout.set_tiles_per_worker(2);
    layout.set_tiles_per_block(std::max(kTilesInFlight / layout.blocks_per_worker(), 16U));
    if (!nearjoin::SizeBlocks(memory_, WantedBlockRows(layout, workers), layout)) return false;
    const double rows = std::min<double>(layout.block_rows(), shape_.queries);
    layout.set_tile_seconds(QuerySeconds(layout, workers) / fleet_.threads() * rows / AllStripes(layout));
    // Short tiles need a longer queue to hide the round trip of a claim. Pruning may make them far shorter.
    const double shortest = layout.tile_seconds() / (shape_.lists > 0 || tuning_.no_prune() ? 1 : 16);
    while (workers > 1 && layout.tiles_per_worker() < 6 &&
           (layout.tiles_per_worker() - 1) * shortest < 0.05 && DeepenQueue(memory_, layout)) {
    }
    return true;
  }

  // What APPROX does between loading and scoring.
  double CalibratingSeconds(double cores) const {
    if (shape_.lists == 0) return 0;
    // Only the held-out queries meet every row. The others meet a few times the lists that they will probe.
    const uint64_t sampled = ivf::SampledQueries(shape_.queries, shape_.k);
    const double share = 1.0 / QueriesPerHeldOut(sampled) + kSurroundingProbes * shape_.share();
    const double pairs = static_cast<double>(sampled) * shape_.base_rows * std::min(1.0, share);
    return pairs * 2 * shape_.dims / speeds_.core_ops / cores;
  }

  double TrainingSeconds(uint32_t lists, double workers) const {
    const double seconds = lists * shape_.dims * kTrainPerValue / fleet_.threads();
    const uint64_t row_bytes = uint64_t{shape_.dims} * shape_.value_bytes;
    const uint64_t sample =
        ivf::TrainingRows(lists, ivf::kJoinEffort, shape_.base_rows, row_bytes) * row_bytes;
    const double gathering = workers > 1 ? static_cast<double>(sample) * kShipPerByte / fleet_.threads() : 0;
    const double branches = BranchesFor(lists, sample);
    if (branches == 0) return seconds + gathering;
    return kBranchSteps * kStepSeconds +
           (seconds + kSampleGatherings * gathering) / std::min(workers, branches / 2);
  }

  void PredictLoading(uint32_t workers, Prediction& prediction) const {
    Layout& layout = prediction.layout;
    const double threads = fleet_.threads();
    const auto shipping = [&](double bytes) {
      return std::max(bytes / speeds_.network_bytes, bytes * kShipPerByte / threads);
    };
    const auto per_value = [&](double bytes, double seconds) {
      return shape_.coded_bytes > 0 ? 0 : bytes / shape_.row_bytes() * shape_.dims * seconds / threads;
    };
    const double stripe_bytes = shape_.all_base_bytes() / AllStripes(layout);
    layout.set_stripe_seconds((workers > 1 ? shipping(kPackedShare * stripe_bytes) : 0) +
                              per_value(stripe_bytes, kPreparePerValue));

    // All are for one worker.
    const bool loads = !is_warm_ || layout.passes() > 1;
    // Each sweep begins with the pass in which the one before ended.
    const double loaded_passes = Sweeps(layout) * (layout.passes() - 1) + 1;
    const double held_bytes = loads ? stripe_bytes * layout.stripes_per_worker() * loaded_passes : 0;
    const double read_bytes = ((loads ? shape_.all_base_bytes() : 0) + shape_.all_query_bytes()) / workers;
    // Holders of codes read their own runs.
    const bool is_gathered = layout.exchanges_base() && shape_.coded_bytes == 0;
    const double swapped_bytes =
        workers == 1 ? 0 : kPackedShare * held_bytes * (is_gathered ? 1 : 1 - 1.0 / layout.copies());

    const uint32_t lists =
        shape_.lists_are_keys() || shape_.has_index ? 0 : shape_.lists + layout.arranging_lists();
    const bool lists_base = lists > 0 && (shape_.lists > 0 || layout.exchanges_base());
    const double training = loads || !lists_base ? TrainingSeconds(lists, workers) : 0;
    const double decoding = std::max(
        read_bytes / speeds_.network_bytes,
        read_bytes * kReadPerByte / threads + (lists_base ? per_value(read_bytes, kAssignPerValue) : 0));
    prediction.store_seconds = read_bytes * workers / speeds_.store_bytes;
    const double reading = std::max(prediction.store_seconds, decoding);
    // Rows are read while the lists are trained only if they can wait for them in a reader's memory.
    const double overlap = layout.exchanges_base() && !layout.base_on_scratch() ? training : 0;
    double& seconds = prediction.loading_seconds = training - overlap;
    if (!layout.exchanges_base()) {
      seconds += std::max(reading, shipping(swapped_bytes));
    } else if (layout.deals_early()) {
      // Only the first pass is shipped during the reading.
      const double first = shipping(swapped_bytes) / loaded_passes;
      seconds += std::max(reading, std::max(overlap, decoding) + first) +
                 (kLastSlotsShare + loaded_passes - 1) * first;
    } else {
      seconds += std::max(reading, overlap) + shipping(swapped_bytes);
    }
    const double readers =
        layout.exchanges_base()
            ? std::min<double>(workers, shape_.all_base_bytes() / shape_.row_bytes() / layout.chunk_rows()) /
                  layout.copies()
            : 0;
    const double peers =
        std::min<double>(workers - 1, 4 * (layout.stripes() + readers) + 2 * layout.copies());
    const int steps =
        2 + (lists > 0 ? 2 : 0) + (layout.exchanges_base() ? 1 : 0) + (shape_.lists > 0 ? 2 : 0);
    const double disk_bytes = (layout.base_on_scratch() ? read_bytes + held_bytes / layout.copies() : 0) +
                              (layout.has_elevator()        ? held_bytes
                               : layout.values_on_scratch() ? 2 * held_bytes
                                                            : 0);
    seconds +=
        std::max(disk_bytes * kScratchPerByte / threads, workers > 1 ? 0 : disk_bytes / kDiskBytes / 4);
    seconds += (layout.has_elevator() ? 0 : per_value(held_bytes, kPreparePerValue)) + peers * kConnection +
               steps * StepSeconds(workers);
    seconds += CalibratingSeconds(workers * threads);
    prediction.store_bytes = read_bytes;
    prediction.network_bytes = swapped_bytes;
  }

  static double StepSeconds(uint32_t workers) { return kStepSeconds + workers * kStepSecondsPerWorker; }

  // The tables give way if the blocks' records need their room.
  std::optional<Layout> Fit(const Arrangement& arrangement) const {
    for (MemoryBudget for_tables = memory_;;) {
      auto placed = PlaceTables(for_tables, arrangement);
      if (!placed || !SizeBlocks(*placed, arrangement.workers)) return std::nullopt;
      const uint64_t lacking = LackingBytes(memory_, *placed);
      if (lacking == 0) return placed;
      const uint64_t held =
          std::min(for_tables.holding_bytes, TableBytes(for_tables, *placed, arrangement.workers));
      const uint64_t less = std::max(lacking, held / 64);
      if (held <= less) return std::nullopt;
      for_tables.holding_bytes = held - less;
    }
  }

  std::optional<Prediction> With(const Arrangement& arrangement) const {
    auto placed = Fit(arrangement);
    return placed ? std::optional(Priced(*std::move(placed), arrangement.workers)) : std::nullopt;
  }

  Prediction Priced(Layout fitted, uint32_t workers) const {
    Prediction prediction{std::move(fitted)};
    Layout& layout = prediction.layout;
    layout.set_most_workers(workers < fleet_.workers() ? workers : 0);
    layout.set_reads_per_fleet(FirstReadsOf(fleet_, layout));
    PredictLoading(workers, prediction);

    const double queries = shape_.like.unanswered * static_cast<double>(shape_.queries);
    const double tile_seconds = std::ceil(queries / layout.block_rows()) * TileSecondsOfBlock(layout);
    const double tile_bytes = queries * ShippedPerQuery(layout, workers) / workers;
    const double writing = queries * static_cast<double>(shape_.neighbours()) * kResultRowBytes * kWriteCost /
                           speeds_.store_bytes;
    prediction.scoring_seconds =
        std::max({(queries * QuerySeconds(layout, workers) + tile_seconds) / workers / fleet_.threads(),
                  tile_bytes / speeds_.network_bytes, writing}) +
        layout.passes() * (StepSeconds(workers) + (workers > 1 ? layout.tile_seconds() / 2 : 0));
    prediction.committing_seconds = kStepSeconds;
    prediction.memory_bytes = PeakBytes(memory_, layout, workers);
    prediction.scratch_bytes = ScratchBytes(memory_, layout, workers);
    prediction.network_bytes += tile_bytes;
    return prediction;
  }

  const JobShape& shape_;
  const Fleet& fleet_;
  const Tuning& tuning_;
  const Speeds& speeds_;
  bool is_warm_;
  MemoryBudget memory_;
};

std::optional<Prediction> Best(const JobShape& shape, const Fleet& fleet, const Tuning& tuning,
                               const Speeds& speeds, bool is_warm = false) {
  const auto of_stripes = [&](const JobShape& held, const Tuning& as_tuned) {
    return Model(held, fleet, as_tuned, speeds, is_warm).Best();
  };
  return ForUsualMatches(shape, tuning, [&](const JobShape& usual, const Tuning& as_tuned) {
    return StreamedOrKept(usual, fleet, as_tuned, speeds, of_stripes);
  });
}

double SlowestOf(uint32_t workers, double spread) {
  return 1 + spread * std::sqrt(2 * std::log(std::max(workers, 1U)));
}

}  // namespace

double Straggling(const Layout& layout, uint32_t workers) {
  return SlowestOf(workers, layout.has_elevator() ? kSweepingSpread : kWorkerSpread);
}

Prediction WithWaits(Prediction prediction, const JobShape& shape, const Fleet& fleet) {
  const Layout& layout = prediction.layout;
  const uint32_t workers = layout.most_workers() > 0 ? layout.most_workers() : fleet.workers();
  prediction.loading_seconds =
      std::lerp(prediction.store_seconds, prediction.loading_seconds, SlowestOf(workers, kWorkerSpread));
  prediction.scoring_seconds *= Straggling(layout, workers);
  prediction.committing_seconds +=
      kCommitSecondsPerPart * static_cast<double>(shape.queries) / static_cast<double>(layout.block_rows());
  return prediction;
}

Prediction Predict(const JobShape& shape, const Fleet& fleet, const Tuning& tuning, const Speeds& speeds) {
  Require(fleet.workers() > 0 && fleet.threads() > 0, "a worker with a thread");
  if (auto best = Best(shape, fleet, tuning, speeds)) return *best;
  Fleet larger = fleet;
  larger.set_scratch_bytes(uint64_t{1} << 60);
  if (const auto roomy = Best(shape, larger, tuning, speeds)) {
    // The quickest layout may want more than the least that will do.
    uint64_t enough = RoundUp(roomy->scratch_bytes, kMiB);
    for (uint64_t lacking = fleet.scratch_bytes(); enough > lacking + std::max(2 * kMiB, enough / 64);) {
      larger.set_scratch_bytes(RoundUp(std::midpoint(lacking, enough), kMiB));
      (Best(shape, larger, tuning, speeds) ? enough : lacking) = larger.scratch_bytes();
    }
    RefuseScratch(enough, fleet);
  }
  do {
    larger.set_memory_bytes(RoundUp(larger.memory_bytes() * 9 / 8 + 1, 8 * kMiB));
  } while (larger.memory_bytes() < uint64_t{1} << 50 && !Best(shape, larger, tuning, speeds));
  RefuseToFit(larger.memory_bytes(), fleet);
}

std::optional<Prediction> PredictIfFits(const JobShape& shape, const Fleet& fleet, const Tuning& tuning,
                                        const Speeds& speeds, bool is_warm) {
  return Best(shape, fleet, tuning, speeds, is_warm);
}

uint64_t MemoryThatMatters(const JobShape& shape, Fleet fleet, const Tuning& tuning, const Speeds& speeds,
                           const Layout& layout) {
  for (;;) {
    const uint64_t enough = fleet.memory_bytes();
    fleet.set_memory_bytes(enough / 4 * 3);
    const auto smaller = Best(shape, fleet, tuning, speeds);
    if (!smaller || !google::protobuf::util::MessageDifferencer::Equals(smaller->layout, layout))
      return enough;
  }
}

}  // namespace nearjoin
