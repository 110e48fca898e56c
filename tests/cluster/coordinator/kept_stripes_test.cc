#include "cluster/coordinator/small_cluster.h"
#include "plan/steps.h"

namespace nearjoin::sim {
namespace {

TEST_F(CoordinatorTest, ASlowHolderOfKeptStripesIsRelievedWithoutReadingTheBaseAgain) {
  Table rows{.url = "/in/many", .files = {{}}};
  for (int row = 0; row < 600; ++row) rows.files[0].push_back({.id = row, .vector = {1, 1.0 + row}});
  rows.Write(world.store);
  for (Job* each : {&job, &later}) {
    Tuning& tuning = *each->spec.mutable_tuning();
    tuning.set_stripe_by(Tuning::LISTS);
    tuning.set_stripes(2 * kWorkers);
    tuning.set_copies(1);
    tuning.set_block_rows(8);
  }
  Submit(job, "/out/first", rows.url);
  ASSERT_TRUE(CommitsWithin(60));

  std::set<std::pair<Address, uint32_t>> copies;
  std::set<std::pair<uint32_t, uint32_t>> tasks;
  world.on_delivery = [&](const Machine& to, const Message& message) {
    if (message.orders().job_id() != later.id) return;
    for (const Holding& holding : message.orders().holdings()) copies.emplace(to.address, holding.stripe());
    for (const Task& task : message.orders().tasks()) tasks.emplace(task.step(), task.index());
  };
  world.weather.compute_seconds = 0.5;
  world.at("w3").speed /= 3;
  Submit(later, "/out/later", rows.url);
  EXPECT_TRUE(world.timeline.RunUntil(world.timeline.now() + 3000,
                                      [&] { return auditor.Published(later.id).has_value(); }));
  world.on_delivery = [](const Machine& /*to*/, const Message& /*message*/) {};

  const Ledger ledger(world.store, kStateUrl);
  const Plan request = ledger.ReadPlan(later.id).value();
  const uint32_t reading = FindStep(ledger.ReadRevised(request).value_or(request), Step::READ_BASE).value();
  EXPECT_GT(copies.size(), 2 * kWorkers);
  EXPECT_THAT(tasks, testing::Not(testing::Contains(testing::Key(reading))));
}

}  // namespace
}  // namespace nearjoin::sim
