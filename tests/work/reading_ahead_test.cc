#include <gtest/gtest.h>

#include <algorithm>

#include "base/arithmetic.h"
#include "table/snapshot.h"
#include "work/steps/counting.h"

namespace nearjoin {
namespace {

// Whether queries of 1 KiB, on 100 workers of 1 GiB, are read only once the lists are known.
bool AwaitTraining(uint64_t queries) {
  Plan plan;
  for (const auto& [table, rows] :
       {std::pair{plan.mutable_queries(), queries}, {plan.mutable_base(), 1'000'000}}) {
    table->set_dims(256);
    DataFile file;
    file.set_rows(rows);
    AppendFile(*table, file);
  }
  plan.mutable_approx()->set_lists(100);
  plan.mutable_fleet()->set_workers(100);
  plan.mutable_fleet()->set_threads(1);
  plan.mutable_layout()->set_fewest_workers(100);
  plan.set_worker_bytes(1024 * kMiB);
  AddBroadcast(plan, Step::TRAIN);
  AddReading(plan, Step::READ_QUERIES, 100, Step::ON_SCRATCH);
  AddDeal(plan, Step::DEAL_QUERIES, 1, queries);
  return std::ranges::count(plan.steps(1).after(), 0) > 0;
}

TEST(ReadingAhead, QueriesForScratchAwaitTheTrainingOnlyIfTheyWouldCrowdIt) {
  EXPECT_FALSE(AwaitTraining(10'000'000));
  EXPECT_TRUE(AwaitTraining(20'000'000));
}

}  // namespace
}  // namespace nearjoin
