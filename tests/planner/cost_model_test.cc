#include "planner/cost_model.h"

#include <gmock/gmock.h>

#include <cmath>
#include <format>
#include <random>

#include "base/arithmetic.h"
#include "planner/block_sizing.h"
#include "planner/explain.h"
#include "planner/memory_budget.h"
#include "support/errors.h"

namespace nearjoin {
namespace {

Fleet FleetOf(uint32_t workers, uint32_t threads, uint64_t mebibytes) {
  Fleet fleet;
  fleet.set_workers(workers);
  fleet.set_threads(threads);
  fleet.set_memory_bytes(mebibytes * kMiB);
  fleet.set_scratch_bytes(1000 * fleet.memory_bytes());
  return fleet;
}

TEST(CostModel, EveryLayoutFitsItsMemoryAndItsCounters) {
  std::mt19937 random(0);
  const auto up_to = [&](double most) {
    return static_cast<uint64_t>(std::pow(most, std::uniform_real_distribution()(random)));
  };
  int fitting = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    const JobShape shape{.queries = up_to(1e10),
                         .base_rows = up_to(1e11),
                         .dims = static_cast<uint32_t>(up_to(8192)),
                         .k = static_cast<uint32_t>(up_to(10'000))};
    const Fleet fleet = FleetOf(up_to(1000), up_to(128), 128 * up_to(16'384));
    Tuning tuning;
    if (trial % 4 == 0) tuning.set_block_rows(up_to(4e9));
    SCOPED_TRACE(std::format("{} x {} x {}, k {}, on {} x {} threads and {} MiB", shape.queries,
                             shape.base_rows, shape.dims, shape.k, fleet.workers(), fleet.threads(),
                             fleet.memory_bytes() / kMiB));
    Prediction prediction;
    try {
      prediction = Predict(shape, fleet, tuning);
    } catch (const Error& error) {
      ASSERT_EQ(error.kind(), ErrorKind::kUsage) << error.what();
      continue;
    }
    ++fitting;
    const Layout& layout = prediction.layout;
    constexpr uint64_t kMaxOffset = uint64_t{1} << 31;
    ASSERT_GT(layout.block_rows(), 0);
    ASSERT_LT(layout.block_rows() * std::min<uint64_t>(shape.k, shape.base_rows), kMaxOffset);
    const uint64_t held_rows = layout.streamed() == BASE_TABLE ? layout.chunk_rows() : shape.base_rows;
    ASSERT_LE(DivideUp(held_rows, uint64_t{layout.stripes()} * layout.passes()), kMaxOffset);
    ASSERT_LT(layout.chunk_rows() * shape.dims * shape.value_bytes, kMaxOffset);
    ASSERT_LT(layout.range_rows() * shape.dims * shape.value_bytes, kMaxOffset);
    ASSERT_LE(prediction.memory_bytes, fleet.memory_bytes());
    ASSERT_LE(prediction.scratch_bytes, fleet.scratch_bytes());
    ASSERT_GE((fleet.workers() - fleet.workers() / 4) * layout.max_stripes_per_worker(), layout.stripes());
    ASSERT_TRUE(std::isfinite(prediction.seconds()));
  }
  EXPECT_GT(fitting, 1000);
}

JobShape ProbingShape(uint64_t queries, uint64_t base_rows, uint32_t dims, uint32_t k) {
  const auto lists = static_cast<uint32_t>(1 + base_rows / 28'000);
  return {.queries = queries,
          .base_rows = base_rows,
          .dims = dims,
          .k = k,
          .lists = lists,
          .probes = std::min(46.0, 1.0 * lists),
          .may_sieve = true};
}

TEST(CostModel, AnElevatorAndItsOpenBlocksFitTheMemory) {
  std::mt19937 random(0);
  const auto up_to = [&](double most) {
    return static_cast<uint32_t>(std::pow(most, std::uniform_real_distribution()(random)));
  };
  int elevators = 0;
  for (int trial = 0; trial < 600; ++trial) {
    SCOPED_TRACE(trial);
    const uint32_t workers = up_to(600);
    const Fleet fleet = FleetOf(workers, up_to(16), uint64_t{1024} * up_to(32));
    const uint32_t dims = 64 * up_to(16);
    const uint64_t rows = fleet.memory_bytes() * workers / dims / (3 + up_to(4));
    const auto prediction = PredictIfFits(ProbingShape(rows / up_to(100), rows, dims, up_to(200)), fleet, {},
                                          {}, /*is_warm=*/false);
    if (!prediction || !prediction->layout.has_elevator()) continue;
    ++elevators;
    const Layout& layout = prediction->layout;
    ASSERT_TRUE(layout.values_on_scratch());
    ASSERT_LE(prediction->memory_bytes, fleet.memory_bytes());
    ASSERT_GE(Survivors(workers) * layout.max_stripes_per_worker(), layout.stripes());
  }
  EXPECT_GT(elevators, 30);
}

TEST(CostModel, OnlyManyQueriesThatProbeGetAnElevator) {
  const Fleet fleet = FleetOf(600, 1, 4096);
  JobShape shape = ProbingShape(120'000'000, 1'500'000'000, 256, 20);
  const Layout layout = Predict(shape, fleet, {}).layout;
  EXPECT_TRUE(layout.has_elevator());
  // Busy stripes can still get copies once a quarter of the workers are lost.
  EXPECT_GT(Survivors(fleet.workers()) * layout.max_stripes_per_worker(), layout.stripes());

  EXPECT_GE(uint64_t{layout.blocks_per_worker()} * layout.block_rows() * fleet.workers(), shape.queries);
  EXPECT_GT(layout.inbox_bytes(), 0);
  EXPECT_FALSE(Predict(ProbingShape(1'000'000, shape.base_rows, 256, 20), fleet, {}).layout.has_elevator());
  shape.lists = 0;
  EXPECT_FALSE(Predict(shape, fleet, {}).layout.has_elevator());
}

TEST(CostModel, TheFullJobOfTextKeepsItsElevatorAndGetsALargeInbox) {
  for (const double probes : {200, 370, 700}) {
    for (const uint64_t mebibytes : {2900, 3050, 3200}) {
      SCOPED_TRACE(std::format("{} probes, {} MiB", probes, mebibytes));
      Fleet fleet = FleetOf(600, 1, mebibytes);
      fleet.set_scratch_bytes(25'000 * kMiB);
      JobShape shape = ProbingShape(120'000'000, 1'500'000'000, 256, 20);
      shape.lists = 127'808;
      shape.probes = probes;
      shape.seeks = true;
      const Layout layout = Predict(shape, fleet, {}).layout;
      ASSERT_TRUE(layout.has_elevator());
      EXPECT_GT(layout.inbox_bytes(), 6000 * kMiB);
    }
  }
}

Prediction TenthOfText(uint64_t scratch_mebibytes, uint32_t stripes = 0) {
  Fleet fleet = FleetOf(120, 1, 950);
  fleet.set_scratch_bytes(scratch_mebibytes * kMiB);
  JobShape text = ProbingShape(12'000'000, 150'000'000, 256, 20);
  text.lists = 40'000;
  text.probes = 200;
  text.seeks = true;
  Tuning tuning;
  tuning.set_stripes(stripes);
  return Predict(text, fleet, tuning);
}

TEST(CostModel, AVisitThatNoInboxTakesCostsAJourney) {
  const Prediction tight = TenthOfText(4600, /*stripes=*/1560);
  const Prediction roomy = TenthOfText(20'000, /*stripes=*/1560);
  ASSERT_TRUE(tight.layout.has_elevator());
  EXPECT_GT(tight.network_bytes, roomy.network_bytes / 10 * 11);
  EXPECT_LT(TenthOfText(6144).layout.stripes(), 1560);
}

TEST(CostModel, AnInboxBorrowsTheScratchThatRepairsWouldNeed) {
  const Prediction prediction = TenthOfText(6144);
  EXPECT_LE(prediction.scratch_bytes, 6144 * kMiB);
  EXPECT_GT(prediction.scratch_bytes + prediction.layout.inbox_bytes(), (6144 + 1024) * kMiB);
}

TEST(CostModel, AChunkJustShortOfHalfAFileGrowsAndCostsNoStripe) {
  Fleet fleet = FleetOf(400, 1, 3187);
  fleet.set_scratch_bytes(19'297 * kMiB);
  JobShape shape = ProbingShape(120'000'000, 1'500'000'000, 256, 20);
  const Layout usual = Predict(shape, fleet, {}).layout;
  const uint64_t half = usual.chunk_rows() * 101 / 100;
  shape.uncut_base_rows = 2.0 * half - 3;  // The last file is short.
  const Layout grown = Predict(shape, fleet, {}).layout;
  EXPECT_GE(grown.chunk_rows(), half);
  EXPECT_LT(grown.chunk_rows(), half * 101 / 100);
  EXPECT_EQ(grown.stripes(), usual.stripes());
}

TEST(CostModel, AnElevatorLeavesRoomForBlocksWithManyExcludedPairs) {
  const Fleet fleet = FleetOf(600, 1, 3200);
  JobShape shape = ProbingShape(120'000'000, 1'500'000'000, 256, 20);
  shape.excluded_pairs = shape.queries;
  const Layout layout = Predict(shape, fleet, {}).layout;
  ASSERT_TRUE(layout.has_elevator());
  EXPECT_GT(BoundsOf({shape, fleet, {}}, layout).block_exclusion_bytes(), 32 * kMiB);
}

TEST(CostModel, LongIdsGetAnElevatorToo) {
  const Fleet fleet = FleetOf(4, 1, 260);
  JobShape shape = ProbingShape(60'000, 900'000, 64, 3);
  shape.base_attribute_bytes = 32;
  Tuning tuning;
  tuning.set_force_scratch(true);
  ASSERT_TRUE(Predict(shape, fleet, tuning).layout.has_elevator());
  shape.base_id_bytes = 32;
  EXPECT_TRUE(Predict(shape, fleet, tuning).layout.has_elevator());
}

TEST(CostModel, NoJobThatFitsInMemoryGoesToScratchForAnElevator) {
  JobSpec spec;
  spec.set_k(20);
  spec.set_approx(true);
  spec.set_recall(0.95);
  const Explanation explained = ExplainSizes(spec, 350'000, 2'048'000, 384, FleetOf(4, 1, 3500), {});
  EXPECT_FALSE(explained.prediction.layout.values_on_scratch());
}

TEST(CostModel, ABaseLargerThanMemoryIsSweptInPasses) {
  const JobShape shape{.queries = 100'000, .base_rows = 20'000'000, .dims = 64, .k = 20};
  EXPECT_EQ(Predict(shape, FleetOf(1, 4, 64 << 10), {}).layout.passes(), 1);
  EXPECT_GE(Predict(shape, FleetOf(1, 4, 1 << 10), {}).layout.passes(), 3);
}

TEST(CostModel, AJobThatFitsInMemoryNeedsNoScratch) {
  const JobShape shape{.queries = 4'000'000, .base_rows = 50'000'000, .dims = 64, .k = 20};
  EXPECT_EQ(Predict(shape, FleetOf(1, 16, 64 << 10), {}).scratch_bytes, 0);
  EXPECT_EQ(Predict(shape, FleetOf(100, 1, 3 << 10), {}).scratch_bytes, 0);
}

TEST(CostModel, TheNightlyJobTakesOnePassOnSmallMachines) {
  const JobShape shape{.queries = 120'000'000,
                       .base_rows = 1'500'000'000,
                       .dims = 256,
                       .k = 20,
                       .lists = 65'536,
                       .probes = 68};
  Fleet fleet = FleetOf(820, 1, 3174);
  fleet.set_scratch_bytes(uint64_t{16} << 30);
  const Prediction prediction = Predict(shape, fleet, {});
  EXPECT_EQ(prediction.layout.passes(), 1);
  EXPECT_LE(prediction.store_bytes * 820.0, shape.all_base_bytes() + shape.all_query_bytes());

  fleet.set_scratch_bytes(uint64_t{1} << 30);
  EXPECT_THAT([&] { Predict(shape, fleet, {}); },
              Fails(ErrorKind::kUsage, "of scratch on each of 820 worker(s), and they have 1024 MiB"));
}

TEST(CostModel, TheNightlyJobTakesOnePassOn600MachinesOf4GiBEvenWithASieve) {
  // Clusters, and embeddings.
  for (const auto& [lists, probes] : {std::pair(53'027U, 62.0), {127'808U, 385.0}}) {
    const JobShape shape{.queries = 120'000'000,
                         .base_rows = 1'500'000'000,
                         .dims = 256,
                         .k = 20,
                         .lists = lists,
                         .probes = probes,
                         .may_sieve = true};
    EXPECT_EQ(Predict(shape, FleetOf(600, 1, 3050), {}).layout.passes(), 1);
  }
}

TEST(CostModel, ManySmallWorkersCanTrainTheListsOfAFewGigabytes) {
  for (uint64_t rows = 2'000'000; rows <= 8'000'000; rows += 500'000) {
    const JobShape shape{.queries = 320'000,
                         .base_rows = rows,
                         .dims = 256,
                         .k = 20,
                         .lists = static_cast<uint32_t>(1.32 * std::sqrt(rows)),
                         .probes = 18,
                         .may_sieve = true};
    EXPECT_LE(Predict(shape, FleetOf(64, 1, 400), {}).memory_bytes, 400 * kMiB) << rows;
  }
}

TEST(CostModel, TheNightlyJobCallsTheStoreOnlyToReadItsInputsAndWriteItsParts) {
  const JobShape shape{.queries = 120'000'000, .base_rows = 1'500'000'000, .dims = 256, .k = 20};
  const Layout layout = Predict(shape, FleetOf(600, 32, 56 << 10), {}).layout;
  EXPECT_EQ(layout.passes(), 1);
  const uint64_t tasks = shape.base_rows / layout.chunk_rows() + shape.queries / layout.range_rows() +
                         shape.queries / layout.block_rows();
  constexpr uint64_t kRequestsPerTask = 2;  // A footer, and the rows.
  EXPECT_LT(tasks * kRequestsPerTask, 300'000);
}

TEST(CostModel, ALoneWorkerHasRoomForTheRecordsOfItsBlocks) {
  const JobShape shape{.queries = 1'500'000, .base_rows = 2000, .dims = 64, .k = 20};
  constexpr uint64_t kMeasuredBytesPerBlock = 4000;
  for (uint32_t threads = 8; threads <= 16; ++threads) {
    int fitting = 0;
    for (uint64_t mebibytes = 110; fitting < 5; ++mebibytes) {
      try {
        const Layout layout = Predict(shape, FleetOf(1, threads, mebibytes), {}).layout;
        EXPECT_LE(kProcessBytes + shape.queries / layout.block_rows() * kMeasuredBytesPerBlock,
                  mebibytes * kMiB);
        ++fitting;
      } catch (const Error& error) {
        ASSERT_LT(mebibytes, 200) << error.what();
      }
    }
  }
}

TEST(CostModel, ChosenBlocksGrowOnlyIfTheirRecordsDoNotFit) {
  const JobShape shape{.queries = 60'000, .base_rows = 2000, .dims = 8, .k = 5};
  constexpr uint64_t kMeasuredBytesPerBlock = 4000;
  Tuning tuning;
  tuning.set_block_rows(1);
  EXPECT_EQ(Predict(shape, FleetOf(1, 2, 1000), tuning).layout.block_rows(), 1);
  const uint64_t rows = Predict(shape, FleetOf(1, 2, 130), tuning).layout.block_rows();
  EXPECT_LE(kProcessBytes + shape.queries / rows * kMeasuredBytesPerBlock, 130 * kMiB);
  EXPECT_LT(rows, 10);
}

TEST(CostModel, PartsAndSearchesLeaveSmallWorkersRoomForQueries) {
  for (const bool has_groups : {false, true}) {
    const JobShape shape{.queries = 4000,
                         .base_rows = 90'000,
                         .dims = 64,
                         .k = 12,
                         .base_attribute_bytes = 60,
                         .carries_base_columns = true,
                         .has_groups = has_groups,
                         .lists = 2100,
                         .probes = 20,
                         .may_sieve = true};
    for (uint64_t mebibytes = 130; mebibytes < 260; mebibytes += 2) {
      const auto fitted = PredictIfFits(shape, FleetOf(8, 2, mebibytes), {}, {}, /*is_warm=*/false);
      EXPECT_TRUE(fitted ? fitted->layout.block_rows() >= 64 : mebibytes < 160) << mebibytes;
    }
  }
}

TEST(CostModel, ASlowStoreIsNoReasonToShipTheBaseTwice) {
  const JobShape shape{.queries = 6'400'000,
                       .base_rows = 80'000'000,
                       .dims = 256,
                       .k = 20,
                       .lists = 12'224,
                       .probes = 32,
                       .may_sieve = true};
  for (const double core_ops : {200e9, 400e9}) {
    EXPECT_EQ(Predict(shape, FleetOf(285, 1, 3200), {}, {.core_ops = core_ops, .store_bytes = 500e6})
                  .layout.copies(),
              1);
  }
}

// The runs of journal/pricing.md. The store's speed has no say in their scoring.
TEST(CostModel, ExplainIsWithinAThirdOfTheScoringOnRealMachines) {
  JobSpec spec;
  spec.set_k(20);
  spec.set_approx(true);
  spec.set_recall(0.95);
  for (const auto& [queries, workers, seconds] : {std::tuple(6'400'000ULL, 285, 12.0),
                                                  {6'400'000, 100, 29},
                                                  {12'000'000, 60, 75},
                                                  {120'000'000, 356, 380}}) {
    const Explanation explained =
        ExplainSizes(spec, queries, queries * 25 / 2, 256, FleetOf(workers, 1, 3188), {.store_bytes = 1e9});
    EXPECT_NEAR(explained.prediction.scoring_seconds, seconds, seconds / 3);
  }
}

TEST(CostModel, ExplainIsWithinAQuarterOfTheFullJobWithAndWithoutItsStoresSpeed) {
  JobSpec spec;
  spec.set_k(20);
  spec.set_approx(true);
  spec.set_recall(0.95);
  Fleet fleet = FleetOf(356, 1, 3185);
  fleet.set_scratch_bytes(uint64_t{19} << 30);
  for (const Speeds& speeds : {Speeds(), Speeds{.store_bytes = 7.5e9}}) {
    EXPECT_NEAR(ExplainSizes(spec, 120'000'000, 1'500'000'000, 256, fleet, speeds).prediction.seconds(), 662,
                662.0 / 4);
  }
}

TEST(CostModel, ARefusalSaysWhatThereIs) {
  const JobShape shape{.queries = 1'000'000, .base_rows = 1'500'000'000, .dims = 256, .k = 20};
  EXPECT_THAT([&] { Predict(shape, FleetOf(2, 1, 256), {}); }, Fails(ErrorKind::kUsage, "they have 256 MiB"));
}

}  // namespace
}  // namespace nearjoin
