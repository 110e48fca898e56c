#include "cluster/coordinator/small_cluster.h"
#include "sim/edited_plan.h"

namespace nearjoin::sim {
namespace {

TEST_F(CoordinatorTest, WorkersThatWereNotWorthANewPlanAreWeighedAgainAfterAnAmendment) {
  // One block cannot keep so many busy.
  while (workers.size() < 64) AddWorker(std::format("w{}", workers.size()));
  world.timeline.RunFor(10);
  Table rows{.url = "/in/many", .files = {{}}};
  for (int row = 0; row < 2000; ++row) rows.files[0].push_back({.id = row, .vector = {1, 1.0 + row}});
  rows.Write(world.store);
  Prepare(job, "/out", rows.url);
  world.weather.compute_seconds = 10;
  auditor.NoteSubmit(job.id);
  // This plan is for one worker, and promises to be quick. Any later one is priced for slow cores.
  AcceptEdited(world, job, 1, [](Plan& plan) {
    plan.mutable_fleet()->set_memory_bytes(uint64_t{1} << 30);
    plan.set_worker_bytes(plan.fleet().memory_bytes());
    Experience& known = *plan.mutable_fleet()->mutable_experience();
    known.set_base_url(plan.spec().base().url());
    known.set_exact_core_ops(1000);
  });
  Request request;
  request.mutable_watch()->set_job_id(job.id);
  Ask("first", request, 5);
  const Ledger ledger(world.store, kStateUrl);
  const Plan first = ledger.ReadPlan(job.id).value();
  ASSERT_FALSE(ledger.ReadRevised(first).has_value());

  const auto ask_for_amendment = [plan_id = first.run_id()](Message& message) {
    if (message.heartbeat().plan_id() != plan_id) return;
    for (FinishedTask& finished : *message.mutable_heartbeat()->mutable_finished())
      finished.mutable_receipt()->mutable_amendment()->set_cause("its blocks are crowded");
  };
  for (const Address& worker : workers) world.at(worker).defects.tamper = ask_for_amendment;
  Plan latest = first;
  for (int seconds = 0; seconds < 600 && latest.fleet().workers() == 1; ++seconds) {
    world.timeline.RunFor(1);
    latest = ledger.ReadRevised(first).value_or(first);
  }
  EXPECT_TRUE(latest.has_amendment());
  EXPECT_EQ(latest.fleet().workers(), workers.size());
}

}  // namespace
}  // namespace nearjoin::sim
