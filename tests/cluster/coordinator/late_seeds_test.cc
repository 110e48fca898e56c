// Seeds of the simulator in which one worker, the links or an admission are very slow.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "sim/scenario.h"

namespace nearjoin::sim {
namespace {

struct LateSeeds : testing::Test {
  LateSeeds() { spdlog::set_level(spdlog::level::off); }
};

TEST_F(LateSeeds, ASlowWorkerWithTheFirstAddressDoesNotHoldUpEveryStep) {
  EXPECT_EQ(RunPinnedSeed(17935, 0x7407ed38538a16db).failure, "");
}

TEST_F(LateSeeds, ASlowWorkerKeepsNoStripeToItselfAmongFullOnes) {
  EXPECT_EQ(RunPinnedSeed(48568, 0x5e07a404379cf70c).failure, "");
}

TEST_F(LateSeeds, AHungMountIsNoticedAlthoughOthersFinishTheWorkersTasks) {
  EXPECT_EQ(RunSeed(264, nullptr, Hazard::kStoreHangs).failure, "");
}

TEST_F(LateSeeds, ATaskThatDepositsOnASlowStoreKeepsItsWorkers) {
  const Verdict verdict = RunSeed(11737);
  EXPECT_EQ(verdict.failure, "");
  EXPECT_THAT(verdict.endings, testing::Contains("deposited answers"));
}

// Expected to fail: see the README. A fix makes this test fail until it asks for no failure.
TEST_F(LateSeeds, KnownIssueALargeBroadcastLeavesItsMakerSevenTimesOnASlowLink) {
  EXPECT_THAT(RunPinnedSeed(29256, 0x25e41ecd16a98cea).failure,
              testing::HasSubstr("a healthy core does not finish"));
}

TEST_F(LateSeeds, AFastClockSwapsNoJobsAcrossATakeover) {
  EXPECT_EQ(RunPinnedSeed(96888, 0x55ae56c423e043a6).failure, "");
}

}  // namespace
}  // namespace nearjoin::sim
