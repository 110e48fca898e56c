#include "cluster/coordinator/roster.h"

#include <gmock/gmock.h>

#include "cluster/scripted_runtime.h"
#include "plan/build.h"
#include "support/memory_store.h"

namespace nearjoin {
namespace {

using News = Roster::News;
using testing::ElementsAre;
using testing::IsEmpty;

class RosterTest : public testing::Test {
 protected:
  News Hear(const Address& worker, uint64_t incarnation, uint64_t sequence,
            uint32_t generation = kBuildGeneration) {
    Heartbeat heartbeat;
    heartbeat.set_build_generation(generation);
    heartbeat.set_incarnation(incarnation);
    heartbeat.set_sequence(sequence);
    runtime.Hear(worker);
    return roster.Hear(worker, heartbeat);
  }

  MemoryStore store;
  ScriptedRuntime runtime{"leader", store};
  Roster roster{runtime};
};

TEST_F(RosterTest, TellsRepeatsFromRestarts) {
  EXPECT_EQ(Hear("w", 1, 5), News::kJoined);
  EXPECT_EQ(Hear("w", 1, 5), News::kStale);
  EXPECT_EQ(Hear("w", 1, 6), News::kSame);
  EXPECT_EQ(Hear("w", 2, 1), News::kRestarted);
  EXPECT_EQ(roster.alive(), 1);
}

TEST_F(RosterTest, PassesOnNoCountThatItWasOnlyTold) {
  roster.BeTold(600);
  Hear("a", 1, 1);
  while (!roster.complete()) roster.Expire();
  EXPECT_EQ(roster.expected(), 1);
}

TEST_F(RosterTest, PassesOnAnEarlierLeadersCountWhateverItIsTold) {
  roster.Inherit(600);
  Hear("a", 1, 1);
  while (!roster.complete()) roster.Expire();
  roster.BeTold(1);
  EXPECT_EQ(roster.expected(), 600);
}

TEST_F(RosterTest, PassesOnNoFewerWorkersThanItHasHeard) {
  Hear("a", 1, 1);
  EXPECT_EQ(roster.expected(), 0);
  roster.Inherit(1);
  Hear("b", 1, 1);
  EXPECT_EQ(roster.expected(), 2);
}

TEST_F(RosterTest, NeverCountsAWorkerOfAnotherGeneration) {
  for (const uint32_t generation : {0U, kBuildGeneration + 1}) {
    const Address worker = std::to_string(generation);
    EXPECT_EQ(Hear(worker, 1, 1, generation), News::kOutsider);
    EXPECT_THAT(roster.outsiders().at(worker).cause, testing::HasSubstr("another version"));
  }
  EXPECT_EQ(roster.alive(), 0);
  EXPECT_THAT(roster.members(), IsEmpty());
  EXPECT_EQ(Hear("0", 2, 1), News::kJoined);
  EXPECT_FALSE(roster.outsiders().contains("0"));
}

TEST_F(RosterTest, AClosedConnectionIsALossAtOnce) {
  for (const char* worker : {"killed", "sound"}) Hear(worker, 1, 1);
  runtime.Close("killed");
  EXPECT_THAT(roster.Expire(), ElementsAre("killed"));
}

TEST_F(RosterTest, WorkersThatComeAndGoDoNotSlowTheNoticeOfALoss) {
  const double limit = roster.SilenceLimit();
  for (int tick = 0; tick < 5000; ++tick) {
    runtime.Advance(kTickSeconds);
    Hear(std::to_string(tick), 1, 1);
    roster.Expire();
  }
  EXPECT_EQ(roster.SilenceLimit(), limit);
}

TEST_F(RosterTest, ALoopThatIsHeldUpLosesTheSilentAndNotThoseWhoseHeartbeatsWait) {
  for (const char* worker : {"silent", "sound"}) Hear(worker, 1, 1);
  runtime.Advance(60);
  runtime.Hear("sound");
  EXPECT_THAT(roster.Expire(), ElementsAre("silent"));
  for (int beat = 2; beat < 240; ++beat) EXPECT_EQ(Hear("sound", 1, beat), News::kSame);
  EXPECT_THAT(roster.Expire(), IsEmpty());
}

TEST_F(RosterTest, ASilentWorkerIsOnlySuspectedIfSuchSilencesHaveLatelyEnded) {
  Hear("w", 1, 1);
  runtime.Advance(1.9);
  roster.Expire();
  Hear("w", 1, 2);
  runtime.Advance(4);
  EXPECT_THAT(roster.Expire(), IsEmpty());
  EXPECT_TRUE(roster.IsSuspected("w"));
  runtime.Advance(2);
  EXPECT_THAT(roster.Expire(), ElementsAre("w"));
}

TEST_F(RosterTest, ASilentWorkerIsAwaitedForItsGraceUpToFiveLimitsAndAKilledOneIsNot) {
  const std::map<Address, double> graces{{"cheap", 0}, {"dear", 5}, {"dearest", 1000}, {"killed", 1000}};
  const auto expire_after = [&](double seconds) {
    runtime.Advance(seconds);
    return roster.Expire([&](const Address& worker) { return graces.at(worker); });
  };
  for (const auto& [worker, grace] : graces) Hear(worker, 1, 1);
  runtime.Close("killed");
  EXPECT_THAT(expire_after(0), ElementsAre("killed"));
  EXPECT_THAT(expire_after(2.1), ElementsAre("cheap"));
  EXPECT_THAT(expire_after(4.8), IsEmpty());
  EXPECT_THAT(expire_after(0.2), ElementsAre("dear"));
  EXPECT_THAT(expire_after(3), ElementsAre("dearest"));
}

TEST_F(RosterTest, NoLinkIsBlamedForASilenceThatTheLeaderHeardToo) {
  for (const char* worker : {"paused", "peer"}) Hear(worker, 1, 1);
  Heartbeat complaint = roster.members().at("peer").latest;
  complaint.add_unreachable("paused");
  const auto complaints_after = [&](double seconds) {
    runtime.Advance(seconds);
    runtime.Hear("peer");
    roster.Expire([](const Address&) { return 8; });
    complaint.set_sequence(complaint.sequence() + 1);
    roster.Hear("peer", complaint);
    return roster.members().at("peer").latest.unreachable_size();
  };
  EXPECT_EQ(complaints_after(6), 0);
  Hear("paused", 1, 2);
  EXPECT_EQ(complaints_after(1), 0);
  EXPECT_EQ(complaints_after(0.9), 1);
}

TEST_F(RosterTest, AWorkerThatComesBackFromALossDoesNotSlowTheNoticeOfTheNext) {
  Hear("paused", 1, 1);
  runtime.Advance(5);
  ASSERT_THAT(roster.Expire(), ElementsAre("paused"));
  ASSERT_EQ(Hear("paused", 1, 2), News::kJoined);
  Hear("next", 1, 1);
  runtime.Advance(roster.SilenceLimit() + kTickSeconds);
  runtime.Hear("paused");
  EXPECT_THAT(roster.Expire(), ElementsAre("next"));
}

TEST_F(RosterTest, AWorkerOnCrowdedCoresMayBeSilentForLonger) {
  Hear("free", 1, 1);
  Heartbeat crowded = roster.members().at("free").latest;
  crowded.mutable_cores()->set_measure(32);
  runtime.Hear("crowded");
  roster.Hear("crowded", crowded);
  runtime.Advance(9);
  EXPECT_THAT(roster.Expire(), ElementsAre("free"));
  runtime.Advance(2);
  EXPECT_THAT(roster.Expire(), ElementsAre("crowded"));
}

TEST_F(RosterTest, AWorkerThatAnswersNoPingIsLostUntilItDoes) {
  for (int beat = 1; beat <= 40; ++beat) {
    runtime.Advance(kBeatSeconds);
    for (const char* worker : {"deaf", "sound"}) Hear(worker, 1, beat);
    for (const auto& [to, ping] : runtime.TakeSent()) {
      if (to == "sound") roster.HearPong(to);
    }
    roster.Expire();
  }
  EXPECT_FALSE(roster.members().at("deaf").alive);
  EXPECT_TRUE(roster.members().at("sound").alive);
  roster.HearPong("deaf");
  EXPECT_EQ(Hear("deaf", 1, 41), News::kJoined);
}

}  // namespace
}  // namespace nearjoin
