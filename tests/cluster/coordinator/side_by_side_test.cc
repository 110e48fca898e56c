// A small job beside one that is predicted to take hours.
#include "cluster/coordinator/small_cluster.h"
#include "sim/edited_plan.h"

namespace nearjoin::sim {
namespace {

class SideBySideTest : public CoordinatorTest {
 protected:
  SideBySideTest() {
    world.weather.compute_seconds = 1;
    world.around_write = [this](const Address& writer, const std::string& url) {
      while (workers.contains(writer) && url.ends_with(".pq") &&
             held.contains(url.substr(0, url.find('/', 1))))
        world.at(writer).process->Sleep(1);
    };
    Prepare(night, "/night", "/in/rows");
    auditor.NoteSubmit(night.id);
    AcceptEdited(world, night, kWorkers, [](Plan& plan) {
      plan.mutable_layout()->set_most_workers(0);
      plan.set_worker_bytes(uint64_t{1} << 30);
      plan.mutable_steps()->rbegin()->set_task_seconds(1e6);
    });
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

  Job night{.id = "night"};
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

}  // namespace
}  // namespace nearjoin::sim
