#include "cluster/coordinator/crew.h"

#include <ranges>

#include "cluster/coordinator/small_job.h"

namespace nearjoin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

class CrewTest : public FourWorkers {
 protected:
  CrewTest() { MembersAt(0); }

  std::set<Address> MembersAt(double now, bool others_reach_the_store = true) {
    HearAll();
    crew.Review(now, others_reach_the_store);
    return crew.members();
  }

  std::string CauseOf(const Address& worker) const {
    Report report;
    crew.Describe(report);
    const auto entry = std::ranges::find(report.sat_out(), worker, &SatOut::worker);
    return entry == report.sat_out().end() ? "" : entry->cause();
  }

  Address withheld;
  Crew crew{plan, roster, [](const std::string& /*event*/) {},
            [this](const Address& worker) { return worker != withheld; }};
};

TEST_F(CrewTest, AWorkerThatFailsSitsOutUntilItRestarts) {
  crew.NoteFailure("a", FailureOf("no mount"));
  EXPECT_THAT(MembersAt(1), ElementsAre("b", "c", "d"));
  EXPECT_EQ(CauseOf("a"), "no mount");
  EXPECT_FALSE(crew.Verdict(1));
  says["a"].set_incarnation(2);
  EXPECT_THAT(MembersAt(2), SizeIs(4));
}

TEST_F(CrewTest, ASmallWorkerOfAnotherJobIsNamedIfItHasBeenIdle) {
  withheld = "a";
  says["a"].set_memory_bytes(1);
  says["a"].set_plan_id("another");
  MembersAt(1);
  EXPECT_EQ(CauseOf("a"), "");
  says["a"].clear_plan_id();
  MembersAt(2);
  says["a"].set_plan_id("another");
  MembersAt(3);
  EXPECT_THAT(CauseOf("a"), HasSubstr("of memory"));
}

TEST_F(CrewTest, AWorkerThatRestartsAgainIsNotSoundBeforeItsReview) {
  for (const int incarnation : {2, 3, 4}) {
    says["a"].set_incarnation(incarnation);
    MembersAt(incarnation);
  }
  ASSERT_THAT(crew.SoundMachines(), SizeIs(3));
  withheld = "a";  // A review misses it, as while it is down.
  MembersAt(5);
  withheld.clear();
  says["a"].set_incarnation(5);
  HearAll();
  EXPECT_THAT(crew.SoundMachines(), SizeIs(3));
}

TEST_F(CrewTest, AFailedWorkerIsCalledBackIfOneOfThoseThatAreNeededIsHeldUp) {
  plan.mutable_layout()->set_fewest_workers(3);
  crew.NoteFailure("a", FailureOf("a repeated id"), kScoring);
  says["a"].clear_plan_id();
  EXPECT_THAT(MembersAt(1), ElementsAre("b", "c", "d"));
  says["d"].set_trouble_seconds(10);
  MembersAt(2);
  EXPECT_THAT(MembersAt(3), ElementsAre("a", "b", "c"));
  EXPECT_FALSE(crew.MayWorkAt("a", kScoring));
}

TEST_F(CrewTest, AnErrorThatOverAThirdMeetIsTheJobs) {
  crew.NoteFailure("a", FailureOf("no mount"));
  crew.NoteFailure("b", FailureOf("a bad row"), kScoring);
  MembersAt(1);
  EXPECT_FALSE(crew.Verdict(1));
  crew.NoteFailure("c", FailureOf("a bad row"), kScoring);
  MembersAt(2);
  EXPECT_EQ(crew.Verdict(2).value().message(), "a bad row");
}

TEST_F(CrewTest, TwoBadWorkersOfEightFailNoJobThatHasBorrowedJustThose) {
  plan.mutable_fleet()->set_workers(1);
  for (const char* worker : {"e", "f", "g", "h"}) says[worker] = says["a"];
  HearAll();
  ASSERT_EQ(roster.alive(), 8);
  Crew borrowed(
      plan, roster, [](const std::string& /*event*/) {}, [](const Address& worker) { return worker < "c"; });
  borrowed.Review(0, true);
  for (const char* worker : {"a", "b"}) borrowed.NoteFailure(worker, FailureOf("read-only"));
  borrowed.Review(1, true);
  EXPECT_FALSE(borrowed.Verdict(1));
}

TEST_F(CrewTest, TwoBadWorkersOfEightFailNoJobThatBeginsWhileHalfAreAway) {
  const std::vector<Address> away{"e", "f", "g", "h"};
  for (const Address& worker : away) says[worker] = says["a"];
  HearAll();
  for (const Address& worker : away) says[worker].set_build_generation(0);
  HearAll();
  ASSERT_THAT(roster.Expire(), SizeIs(4));
  Crew later(
      plan, roster, [](const std::string& /*event*/) {}, [](const Address& /*worker*/) { return true; });
  later.Review(0, true);
  for (const char* worker : {"a", "b"}) later.NoteFailure(worker, FailureOf("read-only"));
  later.Review(1, true);
  EXPECT_FALSE(later.Verdict(1));
}

TEST_F(CrewTest, TwoBadWorkersOfEightFailNoJobHoweverLongHalfHaveBeenAway) {
  const std::vector<Address> away{"e", "f", "g", "h"};
  for (const Address& worker : away) says[worker] = says["a"];
  HearAll();
  for (const Address& worker : away) says.erase(worker);
  runtime.Advance(5);
  HearAll();
  while (roster.lately_alive() > 4) roster.Expire();
  for (const char* worker : {"a", "b"}) crew.NoteFailure(worker, FailureOf("read-only"));
  MembersAt(1000);
  EXPECT_FALSE(crew.Verdict(1000));
  crew.NoteFailure("c", FailureOf("read-only"));
  EXPECT_TRUE(crew.Verdict(1000));
}

TEST_F(CrewTest, TheOnlyLargeWorkersErrorFailsNoJobThatCanBePlannedForTheOthers) {
  plan.mutable_fleet()->set_workers(1);
  plan.set_worker_bytes(uint64_t{4} << 30);
  plan.mutable_spec()->set_k(1);
  for (auto& [worker, heartbeat] : says) {
    heartbeat.set_threads(1);
    heartbeat.set_memory_bytes(plan.worker_bytes() / (worker == "a" ? 1 : 4));
  }
  MembersAt(1);
  crew.NoteFailure("a", FailureOf("access denied"));
  MembersAt(1000);
  EXPECT_TRUE(crew.IsShort());
  EXPECT_FALSE(crew.Verdict(1000));
}

TEST_F(CrewTest, TwoBadWorkersOfEightFailNoJobThatWasPlannedForSeven) {
  plan.mutable_fleet()->set_workers(7);
  for (const char* worker : {"a", "b"}) crew.NoteFailure(worker, FailureOf("no mount"));
  MembersAt(1);
  EXPECT_FALSE(crew.Verdict(1));
  // If the others cannot hold it, the eighth has some time to come back.
  plan.mutable_layout()->set_fewest_workers(6);
  EXPECT_FALSE(crew.Verdict(1));
  EXPECT_EQ(crew.Verdict(20).value().message(), "no mount");
}

TEST_F(CrewTest, BadWorkersDoNotBecomeTheMajorityAsSoundOnesAreLost) {
  for (const char* worker : {"e", "f", "g", "h"}) says[worker] = says["a"];
  MembersAt(1);
  for (const char* worker : {"a", "b"}) crew.NoteFailure(worker, FailureOf("no mount"));
  for (const char* worker : {"f", "g", "h"}) says.erase(worker);
  runtime.Advance(5);
  HearAll();
  for (const Address& worker : roster.Expire()) crew.NoteLost(worker);
  ASSERT_THAT(MembersAt(6), SizeIs(3));
  EXPECT_FALSE(crew.Verdict(6));
}

TEST_F(CrewTest, TheOnlyLargeWorkersErrorIsNotAtOnceTheJobs) {
  plan.mutable_fleet()->set_workers(1);
  for (const char* worker : {"b", "c", "d"}) says[worker].set_memory_bytes(plan.worker_bytes() / 2);
  MembersAt(100);
  crew.NoteFailure("a", FailureOf("a full scratch"));
  MembersAt(101);
  EXPECT_TRUE(crew.IsShort());
  EXPECT_FALSE(crew.Verdict(101));
  for (const char* worker : {"b", "c", "d"}) says.erase(worker);
  runtime.Advance(5);
  HearAll();
  ASSERT_THAT(roster.Expire(), SizeIs(3));
  MembersAt(106);
  EXPECT_FALSE(crew.Verdict(106));
  EXPECT_TRUE(crew.Verdict(101 + kLongTroubleSeconds));
}

TEST_F(CrewTest, SuspendedWorkersAlsoGetToTellWhichErrorIsTheJobs) {
  for (int life = 2; life <= 3; ++life) {
    says["c"].set_incarnation(life);
    MembersAt(life);
  }
  says["d"].set_draining(true);
  crew.Dismiss("d");
  crew.NoteFailure("a", FailureOf("a full scratch"), kReading);
  crew.NoteFailure("b", FailureOf("a changed file"), kReading);
  MembersAt(4);
  ASSERT_THAT(CauseOf("c"), HasSubstr("restarts"));
  EXPECT_FALSE(crew.Verdict(4));
}

TEST_F(CrewTest, TheOthersTellWhichOfTwoErrorsIsTheJobs) {
  plan.mutable_layout()->set_fewest_workers(3);
  MembersAt(100);
  crew.NoteFailure("a", FailureOf("a full scratch"), kReading);
  crew.NoteFailure("b", FailureOf("a changed file"), kReading);
  MembersAt(101);
  EXPECT_FALSE(crew.Verdict(101));
  EXPECT_TRUE(crew.Verdict(101 + kLongTroubleSeconds));
  crew.NoteFailure("c", FailureOf("a changed file"), kReading);
  MembersAt(102);
  EXPECT_EQ(crew.Verdict(102).value().message(), "a changed file");
}

// The plan needs all of the three workers that are large enough for it.
class UnevenCrewTest : public CrewTest {
 protected:
  UnevenCrewTest() {
    plan.mutable_layout()->set_fewest_workers(3);
    says["d"].set_memory_bytes(plan.worker_bytes() / 2);
    EXPECT_THAT(MembersAt(1), ElementsAre("a", "b", "c"));
    EXPECT_FALSE(crew.IsShort());
  }
};

TEST_F(UnevenCrewTest, IsShortIfOneLosesTheStoreButNotIfAllDo) {
  says["a"].set_trouble_seconds(60);
  MembersAt(2, false);
  EXPECT_TRUE(crew.IsShort());
  EXPECT_THAT(crew.SoundMachines(), SizeIs(3));
  for (const char* worker : {"b", "c"}) says[worker].set_trouble_seconds(60);
  MembersAt(3, false);
  EXPECT_FALSE(crew.IsShort());
}

TEST_F(UnevenCrewTest, IsNotShortInAnOutageOfTheStoreHoweverManyAreLeftOut) {
  plan.mutable_layout()->set_fewest_workers(2);
  says["c"].set_memory_bytes(plan.worker_bytes() / 2);
  for (const char* worker : {"a", "b"}) says[worker].set_trouble_seconds(60);
  EXPECT_THAT(MembersAt(2, false), ElementsAre("a", "b"));
  EXPECT_FALSE(crew.IsShort());
}

TEST_F(UnevenCrewTest, IsShortIfItsOnlyLargeWorkerIsStarvedOfCpu) {
  plan.mutable_layout()->set_fewest_workers(1);
  for (const char* worker : {"b", "c"}) says[worker].set_memory_bytes(plan.worker_bytes() / 2);
  says["a"].mutable_cores()->set_measure(10);
  says["a"].mutable_cores()->set_complaint("slow");
  MembersAt(2);
  EXPECT_TRUE(crew.IsShort());
}

TEST_F(UnevenCrewTest, IsShortIfOneIsCutOffFromItsPeers) {
  for (const char* worker : {"a", "c"}) says[worker].add_unreachable("b");
  MembersAt(2);
  EXPECT_FALSE(crew.IsShort());
  MembersAt(2 + kBrokenLinkSeconds);
  EXPECT_TRUE(crew.IsShort());
  EXPECT_THAT(crew.SoundMachines(), SizeIs(3));
}

TEST_F(CrewTest, DifferentErrorsFailTheJobOnceNobodyIsLeftToTry) {
  crew.NoteFailure("a", FailureOf("no mount"));
  crew.NoteFailure("b", FailureOf("row 1 is bad"), kScoring);
  crew.NoteFailure("c", FailureOf("row 2 is bad"), kScoring);
  says["d"].set_trouble_seconds(10);
  MembersAt(1, false);
  EXPECT_THAT(crew.Verdict(1).value().message(), HasSubstr("is bad"));
}

TEST_F(CrewTest, ErrorsThatDifferWaitForTheWorkersThatAreAway) {
  for (const char* worker : {"c", "d"}) runtime.Close(worker);
  for (const Address& worker : roster.Expire()) crew.NoteLost(worker);
  crew.NoteFailure("a", FailureOf("no space"), kScoring);
  crew.NoteFailure("b", FailureOf("a bad row"), kScoring);
  EXPECT_FALSE(crew.Verdict(1));
  MembersAt(2);
  crew.NoteFailure("c", FailureOf("a bad row"), kScoring);
  EXPECT_EQ(crew.Verdict(3).value().message(), "a bad row");
}

TEST_F(CrewTest, ASmallWorkerSitsOut) {
  says["b"].set_memory_bytes(plan.worker_bytes() / 2);
  EXPECT_THAT(MembersAt(1), ElementsAre("a", "c", "d"));
  EXPECT_THAT(CauseOf("b"), HasSubstr("memory"));
}

TEST_F(CrewTest, AWorkerThatKeepsRestartingSitsOutForAWhile) {
  says["c"].set_incarnation(2);
  EXPECT_THAT(MembersAt(1), SizeIs(4));
  says["c"].set_incarnation(3);
  EXPECT_THAT(MembersAt(2), ElementsAre("a", "b", "d"));
  EXPECT_THAT(MembersAt(30), SizeIs(4));
}

TEST_F(CrewTest, TroubleIsAWorkersOwnOnlyIfOthersReachTheStore) {
  says["d"].set_trouble("no answer");
  says["d"].set_trouble_seconds(10);
  EXPECT_THAT(MembersAt(1, false), SizeIs(4));
  EXPECT_THAT(MembersAt(2, true), ElementsAre("a", "b", "c"));
}

TEST_F(CrewTest, LongTroubleIsAWorkersOwnUnlessManyShareIt) {
  for (const char* worker : {"c", "d"}) says[worker].set_trouble_seconds(20);
  EXPECT_THAT(MembersAt(1, false), SizeIs(4));
  says["c"].clear_trouble_seconds();
  EXPECT_THAT(MembersAt(2, false), ElementsAre("a", "b", "c"));
}

TEST_F(CrewTest, AWorkerThatCannotReadThePlanSitsOutUntilItHas) {
  says["d"].clear_store();
  says["d"].set_trouble_seconds(10);
  EXPECT_THAT(MembersAt(1, false), ElementsAre("a", "b", "c"));
  EXPECT_THAT(MembersAt(100, false), ElementsAre("a", "b", "c"));
  EXPECT_TRUE(crew.StandsBy("d"));
  says["d"].mutable_store();
  says["d"].clear_trouble_seconds();
  EXPECT_THAT(MembersAt(101), SizeIs(4));
}

TEST_F(CrewTest, TheWorkerThatBrokenLinksShareSitsOut) {
  says["a"].add_unreachable("b");
  says["c"].add_unreachable("b");
  EXPECT_THAT(MembersAt(1), SizeIs(4));
  EXPECT_THAT(MembersAt(1 + kBrokenLinkSeconds), ElementsAre("a", "c", "d"));
}

TEST_F(CrewTest, NobodySitsOutForANetworkThatIsBrokenAllOver) {
  says["a"].add_unreachable("b");
  says["c"].add_unreachable("d");
  EXPECT_THAT(MembersAt(1), SizeIs(4));
  EXPECT_THAT(MembersAt(100), SizeIs(4));
}

TEST_F(CrewTest, AWorkerThatBlamesOnePeerAfterAnotherSitsOutItself) {
  says["a"].add_unreachable("b");
  MembersAt(1);
  EXPECT_THAT(MembersAt(30), ElementsAre("a", "c", "d"));
  says["a"].set_unreachable(0, "c");
  MembersAt(40);
  EXPECT_THAT(MembersAt(70), ElementsAre("b", "c", "d"));
}

TEST_F(CrewTest, TheEndThatReachesFewOthersSitsOutWhoeverComplains) {
  says["a"].add_unreachable("b");
  says["a"].add_unreachable("c");
  EXPECT_THAT(MembersAt(1), SizeIs(4));
  const Health& health = crew.health();
  EXPECT_TRUE(health.HasBrokenLink("a") && health.HasBrokenLink("b") && !health.HasBrokenLink("d"));
  EXPECT_THAT(MembersAt(6), SizeIs(4));
  for (const char* peer : {"a", "c", "d"}) says["b"].add_unreachable(peer);
  EXPECT_THAT(MembersAt(7), ElementsAre("a", "c", "d"));

  // On its return it needs no second check.
  says["b"].clear_unreachable();
  EXPECT_THAT(MembersAt(12), SizeIs(4));
  EXPECT_THAT(MembersAt(13), ElementsAre("a", "c", "d"));
}

TEST_F(CrewTest, LinksThatAreCutBetweenGroupsAreNotGivenTheTimeOfCongestedOnes) {
  says["a"].add_unreachable("b");
  says["a"].add_unreachable("c");
  EXPECT_THAT(MembersAt(1), SizeIs(4));
  says["a"].mutable_unreachable()->RemoveLast();
  says["b"].add_unreachable("a");
  EXPECT_THAT(MembersAt(2), SizeIs(4));
  says["a"].add_unreachable("c");
  EXPECT_THAT(MembersAt(3), ElementsAre("b", "c", "d"));
}

TEST_F(CrewTest, SeveralSilentLinksGetTheirTimeWhereOthersAnswerLate) {
  for (const char* peer : {"b", "c"}) {
    says["a"].add_unreachable(peer);
    says[peer].add_unreachable("a");
  }
  says["a"].set_late_peer_seconds(1);
  EXPECT_THAT(MembersAt(1), SizeIs(4));
  EXPECT_THAT(MembersAt(10), SizeIs(4));
  EXPECT_THAT(MembersAt(11), ElementsAre("b", "c", "d"));
}

TEST_F(CrewTest, ALinkBetweenTwoThatWereBothCutOffNeedsNoSecondWait) {
  for (const auto& [worker, now] : {std::pair("a", 1), std::pair("b", 2)}) {
    says["c"].add_unreachable(worker);
    for (const char* peer : {"c", "d"}) says[worker].add_unreachable(peer);
    EXPECT_FALSE(MembersAt(now).contains(worker));
    says["c"].clear_unreachable();
    says[worker].clear_unreachable();
  }
  ASSERT_THAT(MembersAt(10), SizeIs(4));
  says["a"].add_unreachable("b");
  EXPECT_THAT(MembersAt(11), SizeIs(3));
}

TEST_F(CrewTest, AnUnansweredCallIsAWorkersOwnOnlyIfTheOthersGetFarQuickerAnswers) {
  const auto waits = [&](const char* worker) {
    says[worker].set_trouble_seconds(12);
    says[worker].set_trouble("no answer");
  };
  waits("d");
  EXPECT_THAT(MembersAt(100, false), SizeIs(4));
  waits("c");
  EXPECT_THAT(MembersAt(101), SizeIs(4));
  says["c"].clear_trouble_seconds();
  says["c"].clear_trouble();
  says["c"].set_late_store_seconds(8);
  EXPECT_THAT(MembersAt(102), SizeIs(4));
  says["c"].clear_late_store_seconds();
  EXPECT_THAT(MembersAt(103), ElementsAre("a", "b", "c"));
}

TEST_F(CrewTest, AWorkerThatAloneFindsItsLinksBrokenSitsOutUntilTheyWork) {
  says["a"].add_unreachable("b");
  EXPECT_THAT(MembersAt(1), SizeIs(4));
  const Health& health = crew.health();
  EXPECT_TRUE(health.HasBrokenLink("a") && health.HasBrokenLink("b") && !health.HasBrokenLink("d"));
  for (const char* peer : {"c", "d"}) says["a"].add_unreachable(peer);
  EXPECT_THAT(MembersAt(2), SizeIs(4));
  EXPECT_THAT(MembersAt(9), ElementsAre("b", "c", "d"));
  EXPECT_THAT(MembersAt(100), ElementsAre("b", "c", "d"));
  says["a"].clear_unreachable();
  EXPECT_THAT(MembersAt(110), SizeIs(4));
}

TEST_F(CrewTest, AWorkerThatIsOutAlreadyDoesNotTakeTheBlameOfOneThatIsCutOff) {
  says["c"].add_garbled("a");
  ASSERT_THAT(MembersAt(1), ElementsAre("b", "c", "d"));
  says["c"].clear_garbled();
  for (const char* worker : {"a", "c", "d"}) says[worker].add_unreachable("b");
  MembersAt(2);
  EXPECT_THAT(MembersAt(30), ElementsAre("a", "c", "d"));
}

TEST_F(CrewTest, EachStrikeDoublesTheTimeOutUntilStrikesHaveFaded) {
  int now = 0;
  const auto seconds_out = [&] {
    says["a"].add_garbled("d");
    MembersAt(++now);
    says["a"].clear_garbled();
    const int since = now;
    while (!MembersAt(now).contains("d")) ++now;
    return now - since;
  };
  EXPECT_EQ(seconds_out(), 4);
  EXPECT_EQ(seconds_out(), 8);
  EXPECT_EQ(seconds_out(), 16);
  now += 3600;
  EXPECT_LE(seconds_out(), 5);
}

TEST_F(CrewTest, OnlyAFewSitOutAtOnceWhateverAilsThem) {
  says["a"].add_garbled("b");
  says["c"].set_trouble_seconds(10);
  EXPECT_THAT(MembersAt(1), SizeIs(3));
}

TEST_F(CrewTest, SlowCoresAreAWorkersOwnOnlyOnceOthersAreKnownToBeFarQuicker) {
  says["d"].mutable_cores()->set_measure(10);
  says["d"].mutable_cores()->set_complaint("slow");
  EXPECT_THAT(MembersAt(1), SizeIs(4));
  for (const char* worker : {"a", "b", "c"}) says[worker].mutable_cores()->set_measure(5);
  EXPECT_THAT(MembersAt(2), SizeIs(4));
  for (const char* worker : {"a", "b", "c"}) says[worker].mutable_cores()->set_measure(1);
  EXPECT_THAT(MembersAt(3), ElementsAre("a", "b", "c"));
}

TEST_F(CrewTest, TakesOnlyTheWorkersThatItIsGiven) {
  withheld = "b";
  EXPECT_THAT(MembersAt(1), ElementsAre("a", "c", "d"));
  EXPECT_THAT(crew.SoundMachines(), SizeIs(3));
  EXPECT_FALSE(crew.StandsBy("b"));
  EXPECT_EQ(CauseOf("b"), "");
}

TEST_F(CrewTest, NobodySitsOutForLinksThatAreCongestedNowAndThen) {
  for (int now = 1; now < 100; ++now) {
    if (now % 10 == 1) says["a"].add_unreachable("b");
    if (now % 10 == 0) says["a"].clear_unreachable();
    ASSERT_THAT(MembersAt(now), SizeIs(4));
  }
}

TEST_F(CrewTest, UnderCongestionOnlyALinkThatStaysBrokenCounts) {
  for (Heartbeat& heartbeat : says | std::views::values) heartbeat.set_late_peer_seconds(3);
  says["a"].clear_late_peer_seconds();
  for (const char* peer : {"b", "c", "d"}) {
    says["a"].add_unreachable(peer);
    says[peer].add_unreachable("a");
  }
  for (int now = 1; now < 20; ++now) ASSERT_THAT(MembersAt(now), SizeIs(4));
  EXPECT_THAT(MembersAt(21), ElementsAre("b", "c", "d"));
}

TEST_F(CrewTest, ASlowScratchIsAWorkersOwnOnlyIfTheOthersAreFarQuicker) {
  for (Heartbeat& heartbeat : says | std::views::values) {
    heartbeat.mutable_scratch()->set_measure(1);
    heartbeat.mutable_scratch()->set_complaint("slow");
  }
  EXPECT_THAT(MembersAt(1), SizeIs(4));
  says["b"].mutable_scratch()->set_measure(10);
  EXPECT_THAT(MembersAt(2), ElementsAre("a", "c", "d"));
  for (const char* worker : {"b", "c", "d"}) says[worker].clear_scratch();
  EXPECT_THAT(MembersAt(10), ElementsAre("b", "c", "d"));
}

TEST_F(CrewTest, TheSenderOfDamagedRowsSitsOut) {
  says["a"].add_garbled("d");
  EXPECT_THAT(MembersAt(1), ElementsAre("a", "b", "c"));
  EXPECT_THAT(CauseOf("d"), HasSubstr("damaged"));
}

}  // namespace
}  // namespace nearjoin
