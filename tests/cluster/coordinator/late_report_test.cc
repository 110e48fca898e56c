// What happens to the workers while the leader checks a job's parts.
#include "cluster/coordinator/small_cluster.h"

namespace nearjoin::sim {
namespace {

TEST_F(CoordinatorTest, TheReportNamesAWorkerThatSitsOutWhileThePartsAreChecked) {
  world.at("first").defects.on_store = [this](Process& process, const std::string& url) {
    if (!url.ends_with(".pq") || workers.contains("small")) return;
    AddWorker("small", /*memory_bytes=*/1 << 20);
    process.Sleep(2);
  };
  Submit();
  ASSERT_TRUE(CommitsWithin(20));
  world.timeline.RunFor(2);
  EXPECT_THAT(Ledger(world.store, kStateUrl).ReadEnding(job.id).value().report().sat_out(),
              testing::ElementsAre(testing::Property(&SatOut::worker, "small")));
}

}  // namespace
}  // namespace nearjoin::sim
