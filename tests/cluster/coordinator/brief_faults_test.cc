// Lasting faults of the leader that end between two of its calls.
#include "cluster/coordinator/small_cluster.h"

namespace nearjoin::sim {
namespace {

struct BriefFaultsTest : CoordinatorTest {
  ~BriefFaultsTest() override { world.CrashAll(); }  // The nodes point to the members.

  int calls = 0;
};

TEST_F(BriefFaultsTest, OneDeniedListingOfThePartsFailsNoJob) {
  world.weather.compute_seconds = 1;
  Submit();
  RunUntilAccepted();
  world.at("first").defects.on_store = [this](Process& /*process*/, const std::string& url) {
    if (url.starts_with("/out/data/") && ++calls == 1) throw Error(ErrorKind::kInput, "access denied");
  };
  EXPECT_TRUE(CommitsWithin(60));
  EXPECT_GT(calls, 1);
}

TEST_F(BriefFaultsTest, ARefusalByRecordsThatTakeWritesAgainIsNotStoredAsAFailure) {
  world.Crash("second");
  world.timeline.RunFor(5);
  world.around_write = [this](const Address& /*writer*/, const std::string& url) {
    if (url != JobFile(kStateUrl, job.id, "plan.json") || ++calls > 5) return;
    // The first draft has four tries, and then stays, since its plan may yet land.
    throw Error(calls < 5 ? ErrorKind::kUnavailable : ErrorKind::kInput, "cannot write " + url);
  };
  Submit();
  EXPECT_TRUE(CommitsWithin(60));
}

}  // namespace
}  // namespace nearjoin::sim
