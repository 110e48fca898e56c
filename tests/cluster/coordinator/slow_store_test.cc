// Small jobs on a store with little bandwidth, which takes few requests at once.
#include "cluster/coordinator/small_cluster.h"
#include "job/admission.h"

namespace nearjoin::sim {
namespace {

struct SlowStoreTest : CoordinatorTest {
  SlowStoreTest() { world.weather.store_bytes_per_second = 1e5; }
};

TEST_F(SlowStoreTest, ManyReadersDoNotEachReadTheOnlyRowGroup) {
  Table table{.url = "/in/rows", .row_group_rows = 1000, .files = {{}}};
  for (int64_t id = 0; id < 150; ++id) table.files[0].push_back({id, {1, static_cast<double>(id)}});
  job.spec.mutable_tuning()->set_stripes(48);
  job.spec.mutable_tuning()->set_copies(1);
  job.spec.mutable_tuning()->set_stripe_by(Tuning::LISTS);
  Prepare(job, "/out", table.url);
  Pool pool;
  const std::vector fleet(12, nearjoin::Machine{4, uint64_t{4} << 30});
  MemoryStore store;
  table.Write(store);
  EXPECT_THAT(Admit(store, {job.id, job.spec, kStateUrl, fleet}, pool)->plan.chunks_size(),
              testing::AnyOf(8, 9));
}

TEST_F(SlowStoreTest, ARefusedRequestDoesNotBeginItsAdmissionAnew) {
  Submit();
  for (int turn = 0; turn < 500 && !CommitsWithin(0.15); ++turn) {
    world.weather.store_requests = 0;
    world.timeline.RunFor(0.05);
    world.weather.store_requests = kUnlimited;
  }
  EXPECT_TRUE(auditor.Published(job.id));
}

}  // namespace
}  // namespace nearjoin::sim
