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
  EXPECT_EQ(RunSeed(17935).failure, "");
}

TEST_F(LateSeeds, ASlowWorkerKeepsNoStripeToItselfAmongFullOnes) { EXPECT_EQ(RunSeed(48568).failure, ""); }

// Expected to fail: see docs/known-issues.md. A fix makes this test fail until it asks for no failure.
TEST_F(LateSeeds, KnownIssueALargeFindingLeavesItsMakerSevenTimesOnASlowLink) {
  EXPECT_THAT(RunSeed(29256).failure, testing::HasSubstr("a healthy core does not finish"));
}

TEST_F(LateSeeds, AFastClockSwapsNoJobsAcrossATakeover) { EXPECT_EQ(RunSeed(96888).failure, ""); }

}  // namespace
}  // namespace nearjoin::sim
