// A job that is planned for one worker, which turns out to be slow.
#include "cluster/coordinator/small_cluster.h"
#include "sim/edited_plan.h"

namespace nearjoin::sim {
namespace {

class SlowCrewTest : public CoordinatorTest {
 protected:
  bool CommitsIfItsWorkerIsSlower(double factor) {
    world.weather.compute_seconds = 1;
    world.on_delivery = [this, factor](const Machine& to, const Message& message) mutable {
      if (!message.orders().tasks().empty()) world.at(to.address).speed /= std::exchange(factor, 1);
    };
    Prepare(job, "/out", "/in/rows");
    auditor.NoteSubmit(job.id);
    AcceptEdited(world, job, kWorkers, [](Plan& plan) {
      plan.mutable_layout()->set_most_workers(1);
      plan.set_worker_bytes(uint64_t{1} << 30);
    });
    return CommitsWithin(300);
  }
};

TEST_F(SlowCrewTest, ASoundWorkerIsEnough) { EXPECT_TRUE(CommitsIfItsWorkerIsSlower(1)); }

TEST_F(SlowCrewTest, IdleWorkersRelieveIt) { EXPECT_TRUE(CommitsIfItsWorkerIsSlower(10'000)); }

}  // namespace
}  // namespace nearjoin::sim
