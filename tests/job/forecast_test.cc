#include "job/forecast.h"

#include <gtest/gtest.h>

namespace nearjoin {
namespace {

using Steps = std::vector<uint32_t>;

// On four workers: 5 s of reading, and two passes, each with 10 s of loading and 20 s of scoring.
class ForecastTest : public testing::Test {
 protected:
  ForecastTest() {
    plan.mutable_fleet()->set_workers(4);
    plan.mutable_queries()->set_rows(800);
    plan.mutable_base()->set_rows(200);
    plan.mutable_layout()->set_passes(2);
    plan.mutable_layout()->set_stripes_per_worker(1);
    plan.mutable_layout()->set_stripe_seconds(10);
    for (uint32_t number = 0; number < 3; ++number) {
      Step& step = *plan.add_steps();
      step.set_kind(number == 0 ? Step::READ_QUERIES : Step::SCORE);
      step.set_tasks(8);
      step.set_tasks_per_worker(2);
      step.set_task_seconds(number == 0 ? 2.5 : 10);
      if (number == 0) continue;
      step.add_after(number - 1);
      step.set_pass(number - 1);
    }
  }

  static void Finish(Forecast& forecast, uint32_t step, bool resumed = false) {
    Receipt receipt;
    receipt.mutable_task()->set_step(step);
    for (int task = 0; task < 8; ++task) forecast.CountFinished(receipt, resumed);
  }

  // The first pass takes 30 s to load, and half of its pairs then take 40 s.
  Forecast HalfwayThroughASlowPass() const {
    Forecast forecast(plan);
    Finish(forecast, 0, true);
    forecast.Observe(Steps{1}, true, 4, 0);
    forecast.Observe(Steps{1}, false, 4, 30);
    for (int second = 31; second <= 70; ++second) {
      forecast.CountPairs(1000);
      forecast.Observe(Steps{1}, false, 4, second);
    }
    return forecast;
  }

  Plan plan;
};

TEST_F(ForecastTest, BeginsWithThePlansTimesForEveryStepAndPass) {
  EXPECT_DOUBLE_EQ(Forecast(plan).SecondsLeft(), 65);
  EXPECT_EQ(Forecast(plan).progress(), 0);
}

TEST_F(ForecastTest, BlocksThatBeginEarlyStillWaitForTheirStripes) {
  plan.mutable_layout()->set_exchanges_base(true);
  plan.mutable_steps(0)->set_kind(Step::DEAL_BASE);
  plan.mutable_steps(1)->clear_after();
  EXPECT_DOUBLE_EQ(Forecast(plan).SecondsLeft(), 65);
}

TEST_F(ForecastTest, LearnsThePaceOfLaterPassesBeforeAnyBlockHasFinished) {
  const Forecast forecast = HalfwayThroughASlowPass();
  EXPECT_NEAR(forecast.SecondsLeft(), 40 + 30 + 80, 10);
  EXPECT_NEAR(forecast.progress(), 70.0 / 220, 0.03);
}

TEST_F(ForecastTest, ASecondSweepSharesThePredictionAndTakesOnThePaceOfTheFirst) {
  plan.mutable_layout()->set_stripes(14);
  plan.mutable_steps(2)->set_kind(Step::PROBE_FURTHER);
  plan.mutable_steps(2)->set_pass(0);
  Forecast forecast(plan);
  EXPECT_DOUBLE_EQ(forecast.SecondsLeft(), 5 + 10 + 20);
  Finish(forecast, 0, true);
  forecast.Observe(Steps{1}, false, 4, 0);
  Finish(forecast, 1);
  forecast.Observe(Steps{2}, false, 4, 10);
  forecast.Observe(Steps{2}, false, 4, 11);
  EXPECT_NEAR(forecast.SecondsLeft(), 3 * 10 - 1, 0.1);
}

TEST_F(ForecastTest, ALossLengthensTheScoringAtOnce) {
  Forecast forecast = HalfwayThroughASlowPass();
  const double scoring_left = forecast.SecondsLeft() - 30;
  forecast.Observe(Steps{1}, false, 3, 70);
  EXPECT_NEAR(forecast.SecondsLeft() - 30, scoring_left * 4 / 3, 1e-6);
}

TEST_F(ForecastTest, AStallAddsToTheTimeLeftButNotToTheProgress) {
  Forecast forecast = HalfwayThroughASlowPass();
  const double progress = forecast.progress();
  const double left = forecast.SecondsLeft();
  for (int second = 71; second <= 100; ++second) forecast.Observe(Steps{1}, false, 4, second);
  EXPECT_EQ(forecast.progress(), progress);
  EXPECT_GT(forecast.SecondsLeft(), 1.5 * left);
}

TEST_F(ForecastTest, TimeThatWasLostBeforeScoringIsNoProgress) {
  Forecast forecast(plan);
  forecast.Observe(Steps{0}, false, 4, 0);
  Finish(forecast, 0);
  forecast.Observe(Steps{1}, true, 4, 9000);
  EXPECT_DOUBLE_EQ(forecast.progress(), 5.0 / 65);
  forecast.Observe(Steps{1}, false, 4, 18000);
  forecast.CountPairs(1);
  forecast.Observe(Steps{1}, false, 4, 18000);
  EXPECT_NEAR(forecast.progress(), 15.0 / 65, 0.01);
}

TEST_F(ForecastTest, TasksThatAnEarlierLeaderSawSayNothingOfThePace) {
  Forecast forecast(plan);
  Finish(forecast, 0, true);
  Finish(forecast, 1, true);
  forecast.Observe(Steps{2}, false, 4, 500);
  forecast.Observe(Steps{2}, false, 4, 501);
  EXPECT_DOUBLE_EQ(forecast.SecondsLeft(), 19);
  EXPECT_GT(forecast.progress(), 0.4);
}

TEST_F(ForecastTest, ReadingTakesAsLongAsTheStoreIsKnownToNeed) {
  plan.mutable_fleet()->mutable_experience()->set_store_bytes(800);
  plan.mutable_queries()->set_dims(15);
  plan.add_query_ranges()->set_count(800);
  Forecast forecast(plan);
  EXPECT_DOUBLE_EQ(forecast.SecondsLeft(), 60 + 60);
  Finish(forecast, 0, true);
  forecast.Observe(Steps{1}, true, 4, 60);
  EXPECT_DOUBLE_EQ(forecast.progress(), 0.5);
}

TEST_F(ForecastTest, ScoringBesideARepairDoesNotSeemToTakeNoTime) {
  Forecast forecast = HalfwayThroughASlowPass();
  for (int second = 70; second < 100; ++second) {
    forecast.Observe(Steps{1}, true, 4, second);
    forecast.CountPairs(1000);
  }
  forecast.Observe(Steps{1}, false, 4, 100);
  EXPECT_NEAR(forecast.SecondsLeft(), 10 + 30 + 80, 10);
}

TEST_F(ForecastTest, AStepThatWaitsForTheReadingSaysNothingOfLaterOnesOfItsKind) {
  for (const bool overlaps : {true, false}) {
    Step& step = *plan.add_steps();
    step.set_kind(Step::ADD_COUNTS);
    step.set_tasks(8);
    step.set_task_seconds(0.05);
    overlaps ? step.set_overlaps(0) : step.add_after(2);
  }
  Forecast forecast(plan);
  Finish(forecast, 0, true);
  forecast.Observe(Steps{3}, false, 4, 0);
  forecast.Observe(Steps{3}, false, 4, 100);
  Finish(forecast, 3);
  EXPECT_NEAR(forecast.SecondsLeft(), 60, 1);
}

TEST_F(ForecastTest, BlocksThatOutlastThePredictedPairsEndAtTheirOwnRate) {
  plan.mutable_steps()->RemoveLast();
  plan.mutable_steps(1)->set_tasks(400);
  plan.mutable_steps(1)->set_tasks_per_worker(100);
  Forecast forecast(plan);
  Finish(forecast, 0, true);
  for (int second = 0; second <= 80; ++second) {
    forecast.Observe(Steps{1}, false, 4, second);
    forecast.CountPairs(1000);
  }
  for (int second = 81; second <= 105; ++second) {
    forecast.Observe(Steps{1}, false, 4, second);
    Finish(forecast, 1);
  }
  EXPECT_NEAR(forecast.SecondsLeft(), 25, 2);
}

// One pass of 100 s, whose 400 blocks are all open at once. It is predicted to have 160,000 pairs.
class SweepForecastTest : public ForecastTest {
 protected:
  SweepForecastTest() {
    plan.mutable_layout()->set_passes(1);
    plan.mutable_layout()->set_has_elevator(true);
    plan.mutable_steps()->RemoveLast();
    plan.mutable_steps(1)->set_tasks(400);
    plan.mutable_steps(1)->set_tasks_per_worker(100);
    plan.mutable_steps(1)->set_task_seconds(1);
  }
};

TEST_F(SweepForecastTest, MorePairsThanWerePredictedAndTheBlocksEndsAfterThemAreNoStall) {
  Forecast forecast(plan);
  Finish(forecast, 0, true);
  Receipt receipt;
  receipt.mutable_task()->set_step(1);
  receipt.mutable_counters()->set_pairs(450);
  double earlier = 0;
  for (int second = 0; second < 100; ++second) {
    if (second < 90) forecast.CountPairs(2000);
    for (int block = 0; second >= 90 && block < 40; ++block) forecast.CountFinished(receipt, false);
    forecast.Observe(Steps{1}, false, 4, second);
    if (second < 20 || second % 10 != 9) continue;
    EXPECT_NEAR(forecast.SecondsLeft(), 99 - second, 5) << second;
    EXPECT_GT(forecast.progress(), earlier + 0.05) << second;
    earlier = forecast.progress();
  }
}

TEST_F(SweepForecastTest, ANewLeaderCountsThePairsThatWorkersHaveCoveredButNotAsItsPace) {
  Forecast forecast(plan);
  Finish(forecast, 0, true);
  for (int worker = 0; worker < 4; ++worker) forecast.RecallPairs(30'000);
  forecast.Observe(Steps{1}, false, 4, 500);
  forecast.Observe(Steps{1}, false, 4, 501);
  EXPECT_NEAR(forecast.SecondsLeft(), 40, 1);
  EXPECT_GT(forecast.progress(), 0.5);
}

}  // namespace
}  // namespace nearjoin
