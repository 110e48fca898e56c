#include "cluster/coordinator/store_budget.h"

#include <gmock/gmock.h>

namespace nearjoin {
namespace {

using testing::ElementsAre;

StoreBudget BudgetFor(const std::vector<Address>& workers, uint32_t first_bound, uint64_t read_bytes = 0) {
  Layout layout;
  layout.set_reads_per_worker(100);
  layout.set_reads_per_fleet(first_bound);
  StoreBudget budget(layout, 0, read_bytes);
  for (const Address& worker : workers) budget.Add(worker, {});
  return budget;
}

// One worker that always wants more permits.
class BusyWorker : public testing::Test {
 protected:
  // Returns the bound after a hundred more calls.
  uint32_t BoundAfter(double seconds_each, uint64_t overloads = 0) {
    now += 60;
    use.set_calls(use.calls() + 100);
    use.set_seconds(use.seconds() + 100 * seconds_each);
    use.set_overloads(use.overloads() + overloads);
    budget.SetDemand("a", 100);
    budget.NoteUse("a", use, now);
    budget.Adjust(now);
    return budget.bound();
  }

  StoreBudget budget = BudgetFor({"a"}, 20);
  StoreUse use;
  double now = 0;
};

TEST(StoreBudget, WorkersHaveEqualShares) {
  StoreBudget budget = BudgetFor({"a", "b"}, 8);
  EXPECT_EQ(budget.PermitsOf("a"), 4);
  EXPECT_FALSE(budget.CanHave("a", 5));
  budget.Remove("b");
  EXPECT_EQ(budget.PermitsOf("a"), 8);
}

TEST(StoreBudget, TooFewPermitsForAllGoRoundInTurn) {
  StoreBudget budget = BudgetFor({"a", "b", "c"}, 1);
  for (const char* worker : {"a", "c", "b"}) budget.SetDemand(worker, 1);
  EXPECT_EQ(budget.PermitsOf("a"), 1);
  EXPECT_EQ(budget.PermitsOf("c"), 0);
  EXPECT_TRUE(budget.IsCrowded());
  budget.SetDemand("a", 0);
  EXPECT_FALSE(budget.CanHave("a", 1));
  EXPECT_THAT(budget.HandOut(), ElementsAre("c"));
}

TEST(StoreBudget, AStoreIsBusyOnlyIfManyWorkersFindItSo) {
  std::vector<Address> workers(48);
  for (int number = 0; Address& worker : workers) worker = std::to_string(number++);
  StoreUse use;
  use.set_overloads(10);
  for (const int troubled : {5, 6}) {
    StoreBudget budget = BudgetFor(workers, 48);
    for (int number = 0; number < troubled; ++number) budget.NoteUse(workers[number], use, 60);
    budget.Adjust(60);
    EXPECT_EQ(budget.IsBusy(60), troubled == 6);
  }
}

TEST_F(BusyWorker, TheBoundGrowsWhileTheStoreKeepsUpAndFallsBackWhenItIsSlow) {
  const uint32_t grown = BoundAfter(0.1);
  EXPECT_GT(grown, 20);
  EXPECT_LT(BoundAfter(10), grown);
  EXPECT_FALSE(budget.IsBusy(now));
}

TEST_F(BusyWorker, LargeReadsAreNotTakenForASlowStore) {
  budget = BudgetFor({"a"}, 20, 80'000'000);
  const uint32_t after_sample = BoundAfter(0.1);
  EXPECT_GT(BoundAfter(5), after_sample);
}

TEST_F(BusyWorker, OneRefusalIsBorneButManyShrinkTheBound) {
  const uint32_t grown = BoundAfter(0.1, 1);
  EXPECT_FALSE(budget.IsBusy(now));
  EXPECT_LT(BoundAfter(0.1, 30), grown);
  EXPECT_TRUE(budget.IsBusy(now));
  EXPECT_FALSE(budget.IsBusy(now + 60));
}

TEST_F(BusyWorker, TheBoundIsSoonBackAfterABurstOfRefusals) {
  for (int period = 0; period < 6; ++period) BoundAfter(0.1, 30);
  ASSERT_EQ(budget.bound(), 4);
  EXPECT_EQ(BoundAfter(0.1), 5);
  for (int period = 0; period < 11; ++period) BoundAfter(0.1);
  EXPECT_GT(budget.bound(), 80);
}

}  // namespace
}  // namespace nearjoin
