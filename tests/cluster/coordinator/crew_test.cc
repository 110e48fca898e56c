#include "cluster/coordinator/crew.h"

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

  Crew crew{plan, roster, 0, [](const std::string& /*event*/) {}};
};

TEST_F(CrewTest, AWorkerThatFailsSitsOutUntilItRestarts) {
  crew.NoteFailure("a", FailureOf("no mount"));
  EXPECT_THAT(MembersAt(1), ElementsAre("b", "c", "d"));
  EXPECT_EQ(CauseOf("a"), "no mount");
  EXPECT_FALSE(crew.Verdict(1));
  says["a"].set_incarnation(2);
  EXPECT_THAT(MembersAt(2), SizeIs(4));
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
  EXPECT_THAT(MembersAt(1), ElementsAre("a", "c", "d"));
}

TEST_F(CrewTest, NobodySitsOutForANetworkThatIsBrokenAllOver) {
  says["a"].add_unreachable("b");
  says["c"].add_unreachable("d");
  EXPECT_THAT(MembersAt(1), SizeIs(4));
}

TEST_F(CrewTest, AWorkerThatBlamesOnePeerAfterAnotherSitsOutItself) {
  says["a"].add_unreachable("b");
  EXPECT_THAT(MembersAt(1), ElementsAre("a", "c", "d"));
  says["a"].set_unreachable(0, "c");
  EXPECT_THAT(MembersAt(10), ElementsAre("b", "c", "d"));
}

TEST_F(CrewTest, TheSenderOfDamagedRowsSitsOut) {
  says["a"].add_garbled("d");
  EXPECT_THAT(MembersAt(1), ElementsAre("a", "b", "c"));
  EXPECT_THAT(CauseOf("d"), HasSubstr("damaged"));
}

}  // namespace
}  // namespace nearjoin
