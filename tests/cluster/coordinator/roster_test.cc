#include "cluster/coordinator/roster.h"

#include <gmock/gmock.h>

#include "plan/build.h"

namespace nearjoin {
namespace {

using News = Roster::News;

Heartbeat Beat(uint64_t incarnation, uint64_t sequence) {
  Heartbeat heartbeat;
  heartbeat.set_build_generation(kBuildGeneration);
  heartbeat.set_incarnation(incarnation);
  heartbeat.set_sequence(sequence);
  return heartbeat;
}

TEST(Roster, TellsRepeatsFromRestarts) {
  Roster roster;
  EXPECT_EQ(roster.Hear("w", Beat(1, 5), 0), News::kJoined);
  EXPECT_EQ(roster.Hear("w", Beat(1, 5), 0), News::kStale);
  EXPECT_EQ(roster.Hear("w", Beat(1, 6), 0), News::kSame);
  EXPECT_EQ(roster.Hear("w", Beat(2, 1), 0), News::kRestarted);
  EXPECT_EQ(roster.alive(), 1);
}

TEST(Roster, NeverCountsAWorkerOfAnotherGeneration) {
  Roster roster;
  for (const uint32_t generation : {0U, kBuildGeneration + 1}) {
    Heartbeat heartbeat = Beat(1, 1);
    heartbeat.set_build_generation(generation);
    const Address worker = std::to_string(generation);
    EXPECT_EQ(roster.Hear(worker, heartbeat, 0), News::kOutsider);
    EXPECT_THAT(roster.outsiders().at(worker).cause, testing::HasSubstr("another version"));
  }
  EXPECT_EQ(roster.alive(), 0);
  EXPECT_THAT(roster.members(), testing::IsEmpty());
  EXPECT_EQ(roster.Hear("0", Beat(2, 1), 1), News::kJoined);
  EXPECT_FALSE(roster.outsiders().contains("0"));
}

TEST(Roster, WorkersThatDieTogetherAreLostTogether) {
  Roster roster;
  roster.Hear("early", Beat(1, 1), 0);
  roster.Hear("late", Beat(1, 1), 0.9 * roster.HeartbeatSeconds());
  std::vector<Address> lost;
  for (int tick = 1; lost.empty(); ++tick) {
    roster.Hear("sound", Beat(1, tick), tick / 100.0);
    lost = roster.Expire(tick / 100.0);
  }
  EXPECT_THAT(lost, testing::ElementsAre("early", "late"));
}

TEST(Roster, WorkersThatComeAndGoDoNotSlowTheNoticeOfALoss) {
  Roster roster;
  const double limit = roster.SilenceLimit();
  for (int tick = 0; tick < 5000; ++tick) {
    roster.Hear(std::to_string(tick), Beat(1, 1), tick / 10.0);
    roster.Expire(tick / 10.0);
  }
  EXPECT_EQ(roster.SilenceLimit(), limit);
}

TEST(Roster, ItsOwnPauseLosesNoWorker) {
  Roster roster;
  roster.Hear("w", Beat(1, 1), 0);
  EXPECT_THAT(roster.Expire(60), testing::IsEmpty());
  EXPECT_EQ(roster.Hear("w", Beat(1, 2), 60), News::kSame);
}

TEST(Roster, AWorkerThatAnswersNoPingIsLostUntilItDoes) {
  Roster roster;
  for (int beat = 1; beat <= 40; ++beat) {
    for (const char* worker : {"deaf", "sound"}) roster.Hear(worker, Beat(1, beat), beat / 4.0);
    if (roster.NeedsPing("sound", beat / 4.0)) roster.HearPong("sound", beat / 4.0);
    roster.Expire(beat / 4.0);
  }
  EXPECT_FALSE(roster.members().at("deaf").alive);
  EXPECT_TRUE(roster.members().at("sound").alive);
  roster.HearPong("deaf", 10);
  EXPECT_EQ(roster.Hear("deaf", Beat(1, 41), 10), News::kJoined);
}

}  // namespace
}  // namespace nearjoin
