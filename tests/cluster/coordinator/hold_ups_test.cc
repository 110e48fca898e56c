#include "cluster/coordinator/hold_ups.h"

#include <gmock/gmock.h>

#include <ranges>

#include "cluster/timeouts.h"

namespace nearjoin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// One of four holders has lines at three stripes, and the others idle. Blocks up to 3 are the oldest.
class HoldUpsTest : public testing::Test {
 protected:
  HoldUpsTest() {
    for (const char* worker : {"a", "b", "c"}) says[worker].set_idle_share(0.8);
    for (uint32_t stripe = 0; const uint64_t queries : {1000, 5000, 4000}) {
      StripeWait& wait = *says["slow"].add_waits();
      wait.set_stripe(stripe++);
      wait.set_queries(queries);
    }
  }

  // At the first look that finds any. Each line shrinks by so many queries a beat.
  std::vector<HoldUps::Case> CasesWithin(double seconds, uint64_t served = 0) {
    std::map<Address, const Heartbeat*> holders;
    for (const auto& [worker, heartbeat] : says) holders[worker] = &heartbeat;
    for (const double end = now + seconds; now < end;) {
      for (StripeWait& wait : *says["slow"].mutable_waits())
        wait.set_queries(wait.queries() - std::min(served, wait.queries()));
      if (auto cases = hold_ups.Look(holders, 3, copy_seconds, now += kBeatSeconds); !cases.empty())
        return cases;
    }
    return {};
  }

  std::map<Address, Heartbeat> says;
  HoldUps hold_ups;
  double copy_seconds = 5;
  double now = 0;
};

TEST_F(HoldUpsTest, AHolderIsFoundOnceTheOthersHaveIdledForLongerThanACopyTakes) {
  EXPECT_THAT(CasesWithin(copy_seconds / 0.6), IsEmpty());
  const std::vector<HoldUps::Case> cases = CasesWithin(20);
  ASSERT_THAT(cases, SizeIs(1));
  EXPECT_EQ(cases[0].holder, "slow");
  EXPECT_NEAR(cases[0].share, 0.6, 0.01);
  EXPECT_THAT(cases[0].stripes, ElementsAre(1, 2, 0));
  EXPECT_EQ(cases[0].most_copies, 2);
}

TEST_F(HoldUpsTest, NoQueueIsTooLongInAFleetThatIsBusyOrIdlesEvenly) {
  for (const float share : {0.0F, 0.7F}) {
    for (Heartbeat& heartbeat : says | std::views::values) heartbeat.set_idle_share(share);
    EXPECT_THAT(CasesWithin(600), IsEmpty());
  }
}

TEST_F(HoldUpsTest, OnlyWhatTheOldestBlocksWaitForCounts) {
  for (StripeWait& wait : *says["slow"].mutable_waits()) wait.set_oldest_block(4);
  EXPECT_THAT(CasesWithin(600), IsEmpty());
  says["slow"].mutable_waits(0)->set_oldest_block(3);
  EXPECT_THAT(CasesWithin(30).at(0).stripes, ElementsAre(0));
}

TEST_F(HoldUpsTest, AQueueThatIsGoneBeforeACopyWouldHelpGetsNone) {
  EXPECT_THAT(CasesWithin(17, /*served=*/70), IsEmpty());
}

TEST_F(HoldUpsTest, OneThatShrinksSlowlyDoes) { EXPECT_THAT(CasesWithin(30, /*served=*/10), SizeIs(1)); }

TEST_F(HoldUpsTest, AnOldestBlockThatStandsStillIsNamedOnceWithItsHolder) {
  for (StripeWait& wait : *says["slow"].mutable_waits()) wait.set_oldest_block(9 - wait.stripe());
  const auto named_at = [&](double time) { return hold_ups.NameStandstill({{"slow", &says["slow"]}}, time); };
  EXPECT_EQ(named_at(0), std::nullopt);
  says["slow"].mutable_waits()->RemoveLast();
  EXPECT_EQ(named_at(50), std::nullopt);
  EXPECT_EQ(named_at(100), std::nullopt);
  EXPECT_EQ(named_at(110), "the oldest block, 8, has waited 60 s for stripe 1 on slow");
  EXPECT_EQ(named_at(500), std::nullopt);
}

TEST_F(HoldUpsTest, HoldersThatAreLastInTurnAreNotFound) {
  for (int turn = 0; turn < 100; ++turn) {
    EXPECT_THAT(CasesWithin(4), IsEmpty());
    std::swap(says["slow"], says["a"]);
  }
}

}  // namespace
}  // namespace nearjoin
