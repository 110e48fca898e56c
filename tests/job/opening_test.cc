// The plan in which workers open the files of a job.
#include <format>

#include "base/reading_room.h"
#include "job/admission.h"
#include "job/replanning.h"
#include "support/tables.h"

namespace nearjoin {
namespace {

TEST(OpeningTest, AWorkerWithRoomForOneTaskAtOnceGetsTasksForBothTables) {
  MemoryStore store;
  Pool pool;
  const std::string file = ParquetOf({{"id", Ids("[1]")}, {"vector", Floats("[[1, 2]]")}});
  for (int number = 0; number < 64; ++number) store.Put(std::format("/t/{:02}", number), file);
  Submission submission{.state_url = "/state",
                        .machines = {{.threads = 1, .memory_bytes = uint64_t{1} << 30}}};
  submission.spec.mutable_queries()->set_url("/t/00");
  submission.spec.mutable_base()->set_url("/t");
  submission.spec.set_out("/out");
  submission.spec.set_k(1);
  Plan plan = Draft(store, submission, pool)->plan;
  ASSERT_TRUE(plan.has_opening());

  const Machine small{.threads = 1, .memory_bytes = 100'000};
  LayOutFor(plan, {.machines = {small}});

  EXPECT_EQ(plan.layout().reads_per_worker(), 1);
  EXPECT_EQ(plan.steps(0).tasks(), 3);

  // The process's own memory is no room for tasks.
  LayOutFor(plan, {.machines = {{.threads = 1, .memory_bytes = kProcessBytes + small.memory_bytes}}});
  EXPECT_EQ(plan.layout().reads_per_worker(), 1);
}

}  // namespace
}  // namespace nearjoin
