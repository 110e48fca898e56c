#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <numeric>
#include <sstream>
#include <thread>

#include "base/choices.h"
#include "base/pool.h"
#include "cluster/timeouts.h"
#include "sim/endings.h"
#include "sim/forced_work.h"
#include "sim/scale.h"
#include "sim/scenario.h"

namespace nearjoin::sim {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::Key;

struct Simulator : testing::Test {
  Simulator() { spdlog::set_level(spdlog::level::off); }
};

TEST_F(Simulator, NoSeedBreaksAPromise) {
  const Tally tally = RunSeeds(0, 6000, 5);
  EXPECT_THAT(tally.failures, IsEmpty()) << "To see what happened: build/bin/simulate replay SEED";
  for (const char* ending :
       {"COMMITTED", "FAILED", "CANCELLED", "RULE_FROM_A_QUARTER", "AMENDED", "early blocks",
        "rerouted blocks", "inbox on scratch", "joined tiles", "no floors", "raised floors", "returned tiles",
        "taking over", "deposited answers", "lots of chunks", "full inbox", "dropped codes",
        "discarded segment"}) {
    EXPECT_THAT(tally.endings, Contains(Key(ending)));
  }
}

TEST_F(Simulator, NoRestoreMoveOrLostMountBreaksAPromise) {
  constexpr uint64_t kSeeds = 1500;
  Tally tally = RunSeeds(0, kSeeds, 5, [](uint64_t seed) { return RunEndingsSeed(seed); });
  ASSERT_THAT(tally.failures, IsEmpty()) << "To see what happened: build/bin/simulate replay SEED --endings";
  for (const char* situation :
       {"COMMITTED", "CANCELLED", "FAILED", "SUPERSEDED", "UNKNOWN", "ENDED_BY_A_WITNESS",
        "DRAFTED_ON_A_BARE_MOUNT", "HIDDEN_DURING_A_COMMIT", "CANCEL_WHILE_HIDDEN", "CLEANED_WHILE_HIDDEN",
        "RESTORED_TO_BEFORE_COMMITTED", "RESTORED_TO_BEFORE_CANCELLED", "CANCEL_AFTER_A_RESTORE_WHILE_HIDDEN",
        "CLEANED_AFTER_A_RESTORE", "PUBLISHED_AFTER_A_RESTORE"}) {
    EXPECT_GE(tally.endings[situation], kSeeds / 150) << "too few seeds reach " << situation;
  }
}

TEST_F(Simulator, RevisionsInheritFinishedWorkAndBreakNoPromise) {
  for (const Hazard hazard : {Hazard::kFleetHalves, Hazard::kRivalPlanner}) {
    const Tally tally = RunSeeds(0, 700, 5, hazard);
    EXPECT_THAT(tally.failures, IsEmpty()) << HazardNames().at(hazard);
    for (const char* kept : {"KEPT_PARTS", "KEPT_ANSWERS", "KEPT_APPROX_ANSWERS"}) {
      EXPECT_THAT(tally.endings, Contains(Key(kept))) << HazardNames().at(hazard);
    }
  }
}

TEST_F(Simulator, BlocksGoOnFromWaypointsAndBreakNoPromise) {
  const Tally tally = RunSeeds(0, 100, 5, Hazard::kOwnerLost);
  EXPECT_THAT(tally.failures, IsEmpty());
  EXPECT_THAT(tally.endings, Contains(Key("KEPT_WAYPOINT")));
}

TEST_F(Simulator, LostDepositsAreFoundAgainAndBreakNoPromise) {
  for (const Hazard hazard : {Hazard::kWorkingFileDeleted, Hazard::kWorkingFileDamaged}) {
    const Tally tally = RunSeeds(0, 300, 5, hazard);
    EXPECT_THAT(tally.failures, IsEmpty()) << HazardNames().at(hazard);
    EXPECT_THAT(tally.endings, Contains(Key("lost deposit"))) << HazardNames().at(hazard);
  }
}

TEST_F(Simulator, AThresholdIsHeldToTheListsOfItsOwnRuleAndNotToTheNearestCentroids) {
  EXPECT_EQ(RunPinnedSeed(78593, 0xc97486bbca3371e8, /*draws_aside=*/true).failure, "");
}

TEST_F(Simulator, ASeedReplaysExactly) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::ostringstream first, second;
    const uint64_t digest = RunSeed(seed, &first).digest;
    std::thread([&] { EXPECT_EQ(RunSeed(seed, &second).digest, digest) << seed; }).join();
    EXPECT_TRUE(first.view() == second.view()) << seed;
    EXPECT_EQ(RunSeed(seed).digest, digest) << "tracing changes seed " << seed;
    EXPECT_NE(RunSeed(seed + 1).digest, digest);
    EXPECT_EQ(RunEndingsSeed(seed, &first).digest, RunEndingsSeed(seed).digest) << seed;
  }
}

TEST_F(Simulator, OnlyWorkThatNoSchedulerCouldDoInTimeIsSpedUp) {
  const Weather slow{.compute_seconds = 0.6, .link_bytes_per_second = 3e6, .store_bytes_per_second = 5e4};
  const auto weather_for = [&](const Job& job) {
    Weather weather = slow;
    KeepTilesFeasible(weather, {job, job, job}, 8);
    KeepTransfersFeasible(weather, {job, job, job}, 8);
    return std::tuple(weather.compute_seconds<slow.compute_seconds, weather.link_bytes_per_second> slow
                          .link_bytes_per_second,
                      weather.store_bytes_per_second > slow.store_bytes_per_second);
  };
  Job plain;
  plain.base =
      plain.queries = {.row_group_rows = 1000, .files = {std::vector<Row>(120, {.vector = {1, 2, 3}})}};
  EXPECT_EQ(weather_for(plain), std::tuple(false, false, false));
  Job forced = plain;
  forced.spec.mutable_tuning()->set_copies(1);
  forced.spec.mutable_tuning()->set_passes(3);
  forced.spec.mutable_tuning()->set_block_rows(12);
  EXPECT_EQ(weather_for(forced), std::tuple(true, true, false));
  Job wide = plain;
  for (Row& row : wide.base.files.front()) row.vector.resize(128);
  EXPECT_EQ(weather_for(wide), std::tuple(false, false, false));
}

TEST_F(Simulator, ALaterJobsLargerPredictionsDoNotPassTheCapOnTiles) {
  // Each order makes it compute something a thousand times dearer.
  struct Computer : Node {
    explicit Computer(Runtime& own) : runtime(own) {}
    void Start() override {}
    void Receive(const Address& /*from*/, Message /*message*/) override {
      runtime.Spawn(Runtime::Lane::kCompute, cost *= 1000, [] {}, [](const auto& /*error*/) {});
    }
    Runtime& runtime;
    double cost = 1;
  };
  World world(0, nullptr);
  world.weather.compute_seconds = world.weather.most_compute_seconds = 1;
  world.Add({"w", [](Runtime& runtime) { return std::make_unique<Computer>(runtime); }}, 0);
  world.timeline.RunFor(1);
  for (int job = 0; job < 8; ++job) {
    Message message;
    message.mutable_orders()->set_plan_id(std::to_string(job));
    world.Send(world.at("w"), "w", message);
    world.timeline.RunFor(20);
  }
  EXPECT_NEAR(world.at("w").busy_seconds, 8, 4);
}

TEST_F(Simulator, FloorsKeepTheShuffleSmallOnASortedBase) {
  Scale scale{.workers = 20, .queries = 40'000, .sorted = true};
  scale.tuning.set_stripes(400);
  scale.tuning.set_block_rows(1000);
  for (const auto stripe_by : {Tuning::CHUNKS, Tuning::LISTS}) {
    scale.tuning.set_stripe_by(stripe_by);
    const Figures figures = RunAtScale(scale);
    EXPECT_EQ(figures.failure, "");
    EXPECT_LE(figures.shuffled_per_k, 12);
  }
}

TEST_F(Simulator, LossesCostLittleMoreThanTheirShare) {
  const Scale scale{.workers = 32, .queries = 200'000};
  const Figures calm = RunAtScale(scale);
  ASSERT_EQ(calm.failure, "");
  const auto seconds_after = [&](Blow blow, double share) {
    const Figures figures = RunAtScale(scale, blow, share);
    EXPECT_EQ(figures.failure, "");
    return figures.seconds;
  };
  const double without_one = calm.seconds * scale.workers / (scale.workers - 1);
  EXPECT_LE(seconds_after(Blow::kKillQuarter, 0.75), 1.2 * calm.seconds);
  EXPECT_LE(seconds_after(Blow::kKillLeader, 0.5), calm.seconds + 10);
  EXPECT_LE(seconds_after(Blow::kPauseWorker, 0.25), 1.1 * without_one);
  EXPECT_LE(seconds_after(Blow::kSlowWorker, 0.25), 1.1 * without_one);
}

TEST_F(Simulator, LossesCostLittleMoreThanTheirShareOnAverage) {
  const Scale scale{.workers = 32, .queries = 200'000};
  // One run's time depends by a tenth on which workers share a stripe, so this is the mean of several.
  const auto seconds_after = [&](Blow blow, double share) {
    std::vector<double> seconds(8);
    Pool(std::thread::hardware_concurrency()).ParallelFor(seconds.size(), [&](size_t seed) {
      Scale seeded = scale;
      seeded.seed = seed;
      const Figures figures = RunAtScale(seeded, blow, share);
      EXPECT_EQ(figures.failure, "");
      seconds[seed] = figures.seconds;
    });
    return std::reduce(seconds.begin(), seconds.end()) / static_cast<double>(seconds.size());
  };
  const double calm = seconds_after(Blow::kNone, 0);
  const double without_one = calm * scale.workers / (scale.workers - 1);
  EXPECT_LE(seconds_after(Blow::kKillQuarter, 0.75), 1.2 * calm);
  EXPECT_LE(seconds_after(Blow::kKillLeader, 0.5), calm + 10);
  EXPECT_LE(seconds_after(Blow::kPauseWorker, 0.25), 1.1 * without_one);
  EXPECT_LE(seconds_after(Blow::kSlowWorker, 0.25), 1.1 * without_one);
}

TEST_F(Simulator, ALateSilentQuarterOfAThousandCostsNeitherTheLeaderNorASoundWorker) {
  Scale scale{.workers = 1000,
              .queries = 30'000'000,
              .base_rows = 400'000,
              .may_group_queries = false,
              .message_core_seconds = 200e-6,
              .byte_core_seconds = 10e-9};
  scale.tuning.set_stripe_by(Tuning::CHUNKS);
  scale.tuning.set_stripes(4);
  scale.tuning.set_copies(1);
  scale.tuning.set_block_rows(20'000);
  const Figures figures = RunAtScale(scale, Blow::kSilenceQuarter, 0.75);
  EXPECT_EQ(CheckLostQuarter(scale, figures), "");
  EXPECT_EQ(figures.counters.workers_lost(), 250);
  // The loss is noticed in one silence limit, and the lost blocks are then scored again.
  EXPECT_LE(figures.scoring_seconds,
            2 * figures.ideal_seconds + 2 * SilenceLimitAt(HeartbeatSecondsAmong(1000)));
}

TEST_F(Simulator, ASlowStoreAndAGracefulStopCauseNoMoreScoring) {
  Pool(std::thread::hardware_concurrency()).ParallelFor(16, [](size_t run) {
    const Scale scale{.workers = 32,
                      .queries = 200'000,
                      .has_equal_workers = run % 2 == 0,
                      .seed = run / 2,
                      .link_bytes_per_second = 200e6,
                      .store_bytes_per_second = 450e6,
                      .store_requests = 4800};
    EXPECT_EQ(RunWithSlowStore(scale, scale.has_equal_workers).failure, "") << run;
    EXPECT_EQ(CheckGracefulStop(RunAtScale(scale, Blow::kStopQuarter, 0.5)), "") << run;
  });
}

TEST_F(Simulator, AGracefulStopCausesNoMoreScoringWhereTilesWaitForElevators) {
  Pool(std::thread::hardware_concurrency()).ParallelFor(8, [](size_t run) {
    const Scale scale{.workers = 8,
                      .queries = 1'600'000,
                      .base_rows = 40'000'000,
                      .dims = 256,
                      .probes = true,
                      .most_chunks = 48,
                      .has_equal_workers = run % 2 == 0,
                      .seed = run / 2};
    const Figures calm = RunAtScale(scale);
    ASSERT_TRUE(calm.layout.has_elevator());
    const Figures stopped =
        RunAtScale(scale, Blow::kStopQuarter, (calm.seconds - calm.scoring_seconds / 2) / calm.ideal_seconds);
    EXPECT_EQ(CheckGracefulStop(stopped), "") << run;
  });
}

// Half of this job's tiles are not parked, and wait with their owners.
TEST_F(Simulator, AGracefulStopLosesNoBlockAndNoTileOfTheTextJob) {
  Pool(std::thread::hardware_concurrency()).ParallelFor(8, [](size_t run) {
    const Scale scale = TextJobOn({.workers = 4, .has_equal_workers = run % 2 == 0, .seed = run / 2});
    const Figures stopped = RunAtScale(scale, Blow::kStopQuarter, 0.5);
    EXPECT_EQ(stopped.failure, "") << run;
    EXPECT_EQ(stopped.blocks_lost, 0) << run;
    EXPECT_EQ(stopped.tiles_lost, 0) << run;
  });
}

// Expected to fail: see the README. Such a block may grow so late that a second worker does it too.
TEST_F(Simulator, KnownIssueAnUndisturbedTextJobOrdersCopiesAndLeavesItsOldestBlockStanding) {
  const Figures figures = RunAtScale(TextJobOn({.workers = 4, .has_equal_workers = true}));
  ASSERT_EQ(figures.failure, "");
  EXPECT_GT(figures.effort.relief_copies, 0);
  EXPECT_GT(figures.effort.standstill_seconds, 10);
}

// The pauses take 12% of the four workers' time.
TEST_F(Simulator, ShortPausesCostTheTextJobLittleMoreThanTheirLength) {
  const Scale scale = TextJobOn({.workers = 4, .has_equal_workers = true});
  const Figures calm = RunAtScale(scale);
  const Figures paused = RunAtScale(scale, Blow::kPausesInTurn, 0.25);
  ASSERT_EQ(paused.failure, "");
  EXPECT_EQ(paused.counters.workers_lost(), 0);
  EXPECT_EQ(paused.sat_out, 0);
  EXPECT_EQ(paused.effort.chunks_read_again, 0);
  EXPECT_LT(paused.seconds, 1.2 * calm.seconds);
}

TEST_F(Simulator, AnUndisturbedTextJobOrdersAtMostOneCopyForTwoWorkers) {
  const Figures calm = RunAtScale(TextJobOn({.workers = 8, .has_equal_workers = true}));
  ASSERT_EQ(calm.failure, "");
  EXPECT_LE(calm.effort.relief_copies, 8 / 2);
}

TEST_F(Simulator, ASlowShardCostsLittleMoreThanItsOwnBytes) {
  Scale scale{.workers = 64, .queries = 1000, .base_rows = 20'000'000, .shards = 6};
  const Figures calm = RunAtScale(scale);
  scale.slow_shard_bytes_per_second = 10e6;
  const Figures slow = RunAtScale(scale);
  ASSERT_EQ(slow.failure, "");
  EXPECT_EQ(slow.sat_out, 0);
  EXPECT_LT(slow.seconds, calm.seconds + 1.1 * calm.slow_shard_bytes / scale.slow_shard_bytes_per_second);
}

TEST_F(Simulator, SplitRacksHoldUpAJobOnlyForSeconds) {
  Scale scale{.workers = 16, .queries = 20'000, .base_rows = 1'000'000};
  scale.tuning.set_stripe_by(Tuning::LISTS);
  scale.tuning.set_stripes(16);
  scale.tuning.set_copies(1);
  const Figures calm = RunAtScale(scale);
  ASSERT_LT(calm.seconds, 4.5);
  const Figures split = RunAtScale(scale, Blow::kSplitRacks);
  ASSERT_EQ(split.failure, "");
  EXPECT_LT(split.seconds, calm.seconds + 4.5);
}

TEST_F(Simulator, ThreeWorkersWithBrokenLinksHoldUpAJobOnlyForSeconds) {
  Scale scale{.workers = 64, .queries = 20'000, .base_rows = 1'000'000};
  scale.tuning.set_stripe_by(Tuning::LISTS);
  scale.tuning.set_stripes(64);
  scale.tuning.set_copies(1);
  for (scale.seed = 0; scale.seed < 4; ++scale.seed) {
    const Figures broken = RunAtScale(scale, Blow::kBreakLinks);
    ASSERT_EQ(broken.failure, "");
    EXPECT_EQ(broken.sat_out, 3);
    EXPECT_LT(broken.seconds, RunAtScale(scale).seconds + 5);
  }
}

TEST_F(Simulator, NothingIsReadAgainForAWorkerThatLosesTheStore) {
  Scale scale{.workers = 16,
              .queries = 100'000,
              .base_rows = 20'000'000,
              .has_equal_workers = true,
              .store_bytes_per_second = 60e6};
  scale.tuning.set_stripes(64);
  scale.tuning.set_copies(1);
  const Figures calm = RunAtScale(scale);
  const Figures cut =
      RunAtScale(scale, Blow::kCutStore, (calm.seconds - calm.ideal_seconds * 0.75) / calm.ideal_seconds);
  ASSERT_EQ(cut.failure, "");
  EXPECT_EQ(cut.sat_out, 1);
  EXPECT_LT(cut.store_bytes, 1.01 * calm.store_bytes);
}

TEST_F(Simulator, WholeStripesGoOnScoringWhileLostOnesAreRebuilt) {
  Scale scale{.workers = 16,
              .queries = 100'000,
              .base_rows = 20'000'000,
              .has_equal_workers = true,
              .spare_blocks = 6,
              .store_bytes_per_second = 60e6};
  scale.tuning.set_stripes(64);
  scale.tuning.set_copies(1);
  scale.tuning.set_block_rows(600);
  const Figures calm = RunAtScale(scale);
  const double left = calm.scoring_seconds / 2;
  const Figures rough = RunAtScale(scale, Blow::kKillQuarter, (calm.seconds - left) / calm.ideal_seconds);
  ASSERT_EQ(rough.failure, "");
  const double reading_again = (rough.store_bytes - calm.store_bytes) / scale.store_bytes_per_second;
  EXPECT_LT(rough.seconds, calm.seconds + left / 3 + reading_again);
}

TEST_F(Simulator, OnlyTheSearchFollowsTheLastReadOfAJoinThatProbes) {
  const Scale scale{.workers = 8,
                    .queries = 1'600'000,
                    .base_rows = 20'000'000,
                    .dims = 256,
                    .probes = true,
                    .most_chunks = 160,
                    .store_bytes_per_second = 100e6};
  const Figures figures = RunAtScale(scale);
  ASSERT_EQ(figures.failure, "");
  ASSERT_TRUE(figures.layout.deals_by_sample());
  const auto end_of = [&](const std::string& activity) {
    const auto phase = std::ranges::find(figures.timeline, activity, &Phase::activity);
    return phase != figures.timeline.end() ? phase->ended_seconds() : INFINITY;
  };
  EXPECT_LT(end_of("grouping the queries"), end_of("reading the queries") + 2);
  EXPECT_LT(end_of("choosing how far to probe"), end_of("reading the base") / 2);
  EXPECT_LT(end_of("loading the base"), end_of("reading the base") + 3);
}

// Counts the stops that lose a stripe's codes, until the first search of parked tiles.
class StopCounter final : ThreadChooser {
 public:
  void Note(std::string_view shortcut) override {
    has_scored_ |= shortcut == "joined tiles";
    stops += shortcut == "dropped codes" && !has_scored_ ? 1 : 0;
  }

  uint32_t stops = 0;

 private:
  bool has_scored_ = false;
};

TEST_F(Simulator, ElevatorsAnswerTheSampleInOneSweep) {
  Scale scale{.workers = 16,
              .queries = 800'000,
              .base_rows = 40'000'000,
              .dims = 256,
              .probes = true,
              .most_chunks = 48,
              .sweeps_sample = true};
  scale.tuning.set_stripes(192);
  const StopCounter counter;
  const Figures figures = RunAtScale(scale);
  ASSERT_EQ(figures.failure, "");
  ASSERT_TRUE(figures.layout.has_elevator());
  EXPECT_GT(counter.stops, 192 / 2);
  EXPECT_LE(counter.stops, 192 * 5 / 4);
}

TEST_F(Simulator, TheTextJobFillsInboxesAndDropsCodesButKeepsItsBounds) {
  const Figures figures = RunAtScale(TextJobOn({.workers = 8, .seed = 3}));
  EXPECT_EQ(CheckTextJob(figures), "");
  EXPECT_EQ(figures.layout.stripes_per_worker(), 11);
  EXPECT_GT(figures.effort.dropped_codes, figures.effort.done.stops * 9 / 10);
  EXPECT_GT(figures.effort.done.stops, figures.effort.planned.stops / 2);
  EXPECT_GT(figures.effort.full_inboxes, 0);
  EXPECT_GE(figures.effort.declined_tiles, figures.effort.full_inboxes);
}

TEST_F(Simulator, TheOldestBlockStandsStillWhileALoneHolderPauses) {
  Scale scale{.workers = 4, .queries = 100'000, .base_rows = 400'000, .has_equal_workers = true};
  scale.tuning.set_stripes(4);
  scale.tuning.set_copies(1);
  scale.tuning.set_block_rows(1000);
  const double calm = RunAtScale(scale).effort.standstill_seconds;
  const double paused = RunAtScale(scale, Blow::kPausesInTurn, 0.5).effort.standstill_seconds;
  EXPECT_LT(calm, 1);
  EXPECT_GT(paused, 1.5);
}

TEST_F(Simulator, WhatALostWorkerHeldIsCountedAsReadAgain) {
  Scale scale{.workers = 4, .queries = 20'000, .base_rows = 4'000'000, .has_equal_workers = true};
  scale.tuning.set_stripe_by(Tuning::LISTS);
  scale.tuning.set_stripes(4);
  scale.tuning.set_copies(1);
  const Figures calm = RunAtScale(scale);
  EXPECT_EQ(calm.effort.ExcessOver({.stops = 0, .copies = 1, .reads = 1}), "");
  const Figures rough =
      RunAtScale(scale, Blow::kKillQuarter, (calm.seconds - calm.scoring_seconds / 2) / calm.ideal_seconds);
  ASSERT_EQ(rough.failure, "");
  EXPECT_GT(rough.blocks_lost, 0);
  EXPECT_GT(rough.tiles_lost, 0);
  EXPECT_EQ(rough.effort.stripes_read_again, 1);
  EXPECT_EQ(rough.effort.done.copies, 4 + rough.counters.stripes_reloaded());
  EXPECT_GT(rough.effort.chunks_read_again, 0);
  EXPECT_EQ(rough.effort.done.reads, calm.effort.done.reads + rough.effort.chunks_read_again);
  EXPECT_NE(rough.effort.ExcessOver({.stops = 0, .copies = 1, .reads = 100}), "");
}

// Expected to fail: see the README. A fix makes this test fail until it asks for at most that share.
TEST_F(Simulator, KnownIssueEveryPassWaitsAnewForOneSlowWorker) {
  Scale scale{.workers = 6, .queries = 2000, .base_rows = 6'000'000, .has_equal_workers = true};
  scale.tuning.set_stripes(18);
  scale.tuning.set_copies(1);
  scale.tuning.set_passes(4);
  const Figures slow = RunAtScale(scale, Blow::kSlowWorker);
  ASSERT_EQ(slow.failure, "");
  --scale.workers;
  EXPECT_GT(slow.seconds, 1.5 * RunAtScale(scale).seconds);
}

// Its share of the cores is 9%.
TEST_F(Simulator, AHolderWithAThirdOfItsCoreCostsLittleMoreThanItsShareWhereBlocksComeInWaves) {
  Scale scale{.workers = 8, .queries = 60'000, .base_rows = 4'000'000};
  scale.tuning.set_stripes(24);
  scale.tuning.set_copies(1);
  scale.tuning.set_block_rows(256);
  double calm = 0;
  double throttled = 0;
  for (scale.seed = 1; scale.seed <= 3; ++scale.seed) {
    const Figures figures = RunAtScale(scale, Blow::kThrottleWorker);
    ASSERT_EQ(figures.failure, "");
    EXPECT_EQ(figures.sat_out, 0);
    throttled += figures.seconds;
    calm += RunAtScale(scale).seconds;
  }
  EXPECT_LT(throttled, 1.18 * calm);
}

TEST_F(Simulator, AThrottledQuarterCostsLittleMoreThanADeadOne) {
  Scale scale{.workers = 16, .queries = 200'000, .base_rows = 4'000'000};
  scale.tuning.set_stripe_by(Tuning::LISTS);
  scale.tuning.set_stripes(16);
  scale.tuning.set_copies(1);
  const Figures throttled = RunAtScale(scale, Blow::kThrottleQuarter);
  ASSERT_EQ(throttled.failure, "");
  EXPECT_EQ(throttled.sat_out, 4);
  EXPECT_LT(throttled.seconds, 1.3 * RunAtScale(scale, Blow::kKillQuarter).seconds);
}

}  // namespace
}  // namespace nearjoin::sim
