#include "cluster/coordinator/roster.h"

#include <gmock/gmock.h>

namespace nearjoin {
namespace {

using News = Roster::News;

Heartbeat Beat(uint64_t incarnation, uint64_t sequence) {
  Heartbeat heartbeat;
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
