// A small job beside one that is predicted to take hours.
#include "cluster/coordinator/small_cluster.h"
#include "sim/edited_plan.h"

namespace nearjoin::sim {
namespace {

class LongJobTest : public CoordinatorTest {
 protected:
  LongJobTest() { world.weather.compute_seconds = 1; }

  // Each block is one tile.
  void AcceptNight(int blocks, double predicted_seconds) {
    Prepare(night, "/night", "/in/rows");
    night.queries = {.url = "/in/many", .files = {{}}};
    for (int id = 0; id < blocks; ++id) night.queries.files.front().push_back({.id = id, .vector = {1, 2}});
    night.queries.Write(world.store);
    night.spec.mutable_queries()->set_url(night.queries.url);
    night.spec.mutable_tuning()->set_block_rows(1);
    auditor.ExpectAnything(night);
    auditor.NoteSubmit(night.id);
    AcceptEdited(world, night, kWorkers, [&](Plan& plan) {
      plan.mutable_layout()->set_most_workers(0);
      plan.set_worker_bytes(uint64_t{1} << 30);
      plan.mutable_steps()->rbegin()->set_task_seconds(predicted_seconds);
    });
  }

  Job night{.id = "night"};
};

TEST_F(LongJobTest, AShortJobPassesOneThatOnlyItsPaceShowsToBeLong) {
  AcceptNight(/*blocks=*/2000, /*predicted_seconds=*/1e-3);
  world.timeline.RunFor(20);
  Submit();
  EXPECT_TRUE(CommitsWithin(15));
  world.timeline.RunFor(120);
  EXPECT_FALSE(auditor.Published(night.id));
}

class SideBySideTest : public LongJobTest {
 protected:
  SideBySideTest() {
    world.around_write = [this](const Address& writer, const std::string& url) {
      while (workers.contains(writer) && url.ends_with(".pq") &&
             held.contains(url.substr(0, url.find('/', 1))))
        world.at(writer).process->Sleep(1);
    };
    // A job that only waited for its parts would give way.
    for (const Address& worker : workers) {
      world.at(worker).defects.tamper = [](Message& message) {
        if (!message.heartbeat().plan_id().starts_with("night")) return;
        Clocks& clocks = *message.mutable_heartbeat()->mutable_clocks();
        clocks.set_computing(clocks.seconds());
      };
    }
    // Most of its blocks are not scored until the first ones have written their parts.
    AcceptNight(/*blocks=*/120, /*predicted_seconds=*/1e6);
    world.timeline.RunFor(3);
  }
  ~SideBySideTest() override { world.CrashAll(); }  // The nodes point to the members.

  std::set<Address> CrewOf(const Job& each) {
    std::set<Address> crew;
    const ClusterStatus status = Survey(Lease().address());
    for (const WorkerStatus& worker : status.workers()) {
      if (worker.job_id() == each.id) crew.insert(worker.address());
    }
    return crew;
  }

  std::set<Address> StartHeldJob() {
    held.insert("/out");
    Submit();
    world.timeline.RunFor(5);
    return CrewOf(job);
  }

  void SubmitWith(int priority) {
    Prepare(job, "/out", "/in-job");
    auditor.NoteSubmit(job.id);
    Request request;
    request.mutable_submit()->set_job_id(job.id);
    *request.mutable_submit()->mutable_spec() = job.spec;
    request.mutable_submit()->set_min_workers(min_workers);
    request.mutable_submit()->mutable_schedule()->set_priority(priority);
    ASSERT_TRUE(Ask("first", request).has_job());
  }

  // The first so many workers to read the job's input never can.
  void SpoilReaders(size_t count, ErrorKind kind) {
    for (const Address& worker : workers) {
      world.at(worker).defects.on_store = [=, this](Process& /*process*/, const std::string& url) {
        if (!url.starts_with("/in-job")) return;
        if (spoiled.size() < count) spoiled.insert(worker);
        if (count > 0 && spoiled.contains(worker)) throw Error(kind, "no way to the input");
      };
    }
  }

  void LeaveFourWorkers() {
    for (const char* worker : {"w0", "w1", "w2", "w3"}) world.Crash(worker);
    world.timeline.RunFor(60);
  }

  int min_workers = 0;
  std::set<Address> spoiled;
  std::set<std::string> held{"/night"};  // The outputs whose parts cannot be finished.
};

TEST_F(SideBySideTest, TheNextLeaderKeepsTheCrews) {
  const std::set<Address> crew = StartHeldJob();
  ASSERT_EQ(crew.size(), 1);
  world.Crash("first");
  world.timeline.RunFor(10);
  EXPECT_EQ(CrewOf(job), crew);
  EXPECT_EQ(CrewOf(night).size(), kWorkers - 1);
}

TEST_F(SideBySideTest, AJobThatLosesItsWholeCrewGetsAnother) {
  for (const Address& worker : StartHeldJob()) world.Crash(worker);
  held.erase("/out");
  EXPECT_TRUE(CommitsWithin(30));
  held.clear();
  world.timeline.RunFor(30);
  EXPECT_TRUE(auditor.Published(night.id));
}

TEST_F(SideBySideTest, AJobWhoseOnlyWorkerIsBadGetsAnother) {
  Address bad;
  for (const Address& worker : workers) {
    world.at(worker).defects.on_store = [&bad, worker](Process& /*process*/, const std::string& url) {
      if (!url.starts_with("/out/data")) return;
      if (bad.empty()) bad = worker;
      if (bad == worker) throw Error(ErrorKind::kInput, "access denied");
    };
  }
  Submit();
  EXPECT_TRUE(CommitsWithin(30));
  EXPECT_NE(bad, "");
  world.CrashAll();  // They point to `bad`.
}

// The job's priority, and the kind of its workers' fault.
class BadCrewTest : public SideBySideTest, public testing::WithParamInterface<std::tuple<int, ErrorKind>> {};

TEST_P(BadCrewTest, TwoBadWorkersOfEightAreReplaced) {
  SpoilReaders(2, std::get<ErrorKind>(GetParam()));
  SubmitWith(std::get<int>(GetParam()));
  EXPECT_TRUE(CommitsWithin(60));
  EXPECT_EQ(spoiled.size(), 2);
}

TEST_P(BadCrewTest, OneBadWorkerOfFourIsReplaced) {
  LeaveFourWorkers();
  SpoilReaders(1, std::get<ErrorKind>(GetParam()));
  SubmitWith(std::get<int>(GetParam()));
  EXPECT_TRUE(CommitsWithin(35));
  EXPECT_EQ(spoiled.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Any, BadCrewTest,
                         testing::Combine(testing::Values(0, 9),
                                          testing::Values(ErrorKind::kUnavailable, ErrorKind::kInput)));

TEST_F(SideBySideTest, ABorrowerThatIsItselfAtFaultFails) {
  SpoilReaders(kWorkers, ErrorKind::kInput);
  SubmitWith(0);
  world.timeline.RunFor(20);
  const auto ending = Ledger(world.store, kStateUrl).ReadEnding(job.id);
  ASSERT_TRUE(ending);
  EXPECT_THAT(ending->failure().message(), testing::HasSubstr("no way to the input"));
}

TEST_F(SideBySideTest, KnownIssueInALargerFleetSuchABorrowerWaitsForItsOwnTurn) {
  AddWorker("ninth");
  world.timeline.RunFor(1);
  SpoilReaders(workers.size(), ErrorKind::kInput);
  SubmitWith(0);
  world.timeline.RunFor(200);
  const Ledger ledger(world.store, kStateUrl);
  EXPECT_FALSE(ledger.ReadEnding(job.id));
  held.clear();
  world.timeline.RunFor(30);
  EXPECT_TRUE(ledger.ReadEnding(job.id));
}

TEST_F(SideBySideTest, AnUrgentJobGoesOnOnceItsOutputIsBack) {
  world.Crash("second");
  min_workers = kWorkers + 1;
  SubmitWith(9);
  world.at("first").defects.unmounted = "/out";
  AddWorker("late");
  world.timeline.RunFor(2);
  world.at("first").defects.unmounted.clear();
  // Three workers have none to lend.
  for (const char* worker : {"w0", "w1", "w2", "w3", "w4", "w5"}) world.Crash(worker);
  min_workers = 0;
  SubmitWith(9);
  EXPECT_TRUE(CommitsWithin(80));
}

TEST_F(SideBySideTest, AnUrgentJobThatIsStuckTriesEverMoreSeldomAndGoesOnOnceItCan) {
  for (const char* worker : {"w0", "w1", "w2", "w3", "w4"}) world.Crash(worker);
  world.timeline.RunFor(5);
  SpoilReaders(kWorkers, ErrorKind::kUnavailable);
  SubmitWith(9);
  int seconds_with_workers = 0;
  for (int second = 0; second < 1000; ++second) seconds_with_workers += CrewOf(job).empty() ? 0 : 1;
  EXPECT_LT(seconds_with_workers, 250);
  SpoilReaders(0, ErrorKind::kUnavailable);
  EXPECT_TRUE(CommitsWithin(1000));
}

}  // namespace
}  // namespace nearjoin::sim
