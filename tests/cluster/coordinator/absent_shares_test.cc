// Workers that find a job's share missing when they begin.
#include "cluster/coordinator/small_cluster.h"

namespace nearjoin::sim {
namespace {

class AbsentShareTest : public CoordinatorTest, public testing::WithParamInterface<std::string> {
 protected:
  // It goes just as the first orders arrive.
  void LoseShareFor(double seconds) {
    world.on_delivery = [=, this](const Machine& /*to*/, const Message& message) {
      if (message.orders().job_id() != job.id || std::exchange(is_lost, true)) return;
      Unmount(GetParam());
      world.timeline.After(seconds, [this] { Unmount(""); });
    };
    Submit();
  }

  void Unmount(const std::string& share) {
    for (const Address& worker : workers) world.at(worker).defects.unmounted = share;
  }

  bool is_lost = false;
};

TEST_P(AbsentShareTest, AFewSecondsOnlyDelayTheJob) {
  LoseShareFor(6);
  EXPECT_TRUE(CommitsWithin(20));
}

TEST_P(AbsentShareTest, TheJobFailsIfItStaysAway) {
  auditor.AllowFailures({[](const Plan& /*plan*/, bool /*is_revision*/) { return true; },
                         [](const JobStatus& ended) {
                           return std::cmp_equal(ended.failure().kind(), static_cast<int>(ErrorKind::kInput));
                         }});
  LoseShareFor(100);
  world.timeline.RunFor(30);
  EXPECT_THAT(auditor.Endings(), testing::ElementsAre("FAILED"));
}

INSTANTIATE_TEST_SUITE_P(Shares, AbsentShareTest, testing::Values("/out", kStateUrl));

}  // namespace
}  // namespace nearjoin::sim
