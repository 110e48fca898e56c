#include <gtest/gtest.h>

#include "exchange/tallies.h"
#include "plan/steps.h"
#include "support/memory_disk.h"
#include "support/memory_store.h"
#include "work/steps/blocks.h"

namespace nearjoin {
namespace {

// One block, which writes a part of its rows in each of two passes.
class SavedWork : public testing::Test {
 protected:
  SavedWork() {
    plan_.set_state_url("/state");
    plan_.set_job_id("job");
    plan_.mutable_layout()->set_block_rows(3);
    plan_.add_query_ranges()->set_count(3);
    for (const Step::Kind kind : {Step::READ_QUERIES, Step::SCORE, Step::FETCH_COLUMNS}) {
      Step& step = *plan_.add_steps();
      step.set_kind(kind);
      if (kind != Step::READ_QUERIES) step.set_pass(0);
      if (kind == Step::SCORE) step.set_keeping(Step::IN_STORE);
      step.set_writes_result(step.has_pass());
      step.set_resumes(kind == Step::FETCH_COLUMNS);
    }
  }

  static Broadcasts Dealt(uint64_t hash) { return {.hashes = {{Step::DEAL_BASE, hash}}}; }
  Work work() { return {plan_, {store_, pool_, scratch_}}; }
  Task TaskOf(Step::Kind kind) const {
    Task task;
    task.set_step(*FindStep(plan_, kind));
    return task;
  }
  uint64_t Close(Step::Kind kind, uint64_t deal) {
    const Yield closed = CloseBlock(work(), TaskOf(kind), {queries_, Candidates::None(3)}, Dealt(deal));
    return JoinSets(work(), TaskOf(kind), {closed}, Dealt(deal)).receipt.balance();
  }
  bool FindsAnswers(uint64_t deal) {
    return work()
        .SelectStored(TaskOf(Step::SCORE), SelectRange(Selection::ROWS), Dealt(deal).Deals())
        .has_value();
  }

  Plan plan_;
  MemoryStore store_;
  Pool pool_;
  Scratch scratch_{std::make_unique<MemoryDisk>(), uint64_t{1} << 36};
  const Rows queries_{ToBatch(arrow::ArrayVector(4, ToArray(std::vector<uint64_t>{0, 1, 2})))};
};

TEST_F(SavedWork, AnswersOfAnotherDealOrPlanCountAsMissing) {
  Close(Step::SCORE, 1);
  EXPECT_TRUE(FindsAnswers(1));
  EXPECT_FALSE(FindsAnswers(2));
  plan_.set_fingerprint(7);
  EXPECT_FALSE(FindsAnswers(1));
}

TEST_F(SavedWork, PartsOfTwoDealsDoNotBalance) {
  const uint64_t so_far = SumOfPositions(queries_.positions()) + Close(Step::SCORE, 1);
  EXPECT_EQ(so_far + Close(Step::FETCH_COLUMNS, 1), 0);
  EXPECT_NE(so_far + Close(Step::FETCH_COLUMNS, 2), 0);
}

TEST_F(SavedWork, AWaypointIsFoundOnlyWithTheSameRowsInEachStripe) {
  plan_.mutable_layout()->set_exchanges_base(true);
  const auto url_with = [&](uint32_t runs) {
    const ListCounts counts{{5, 5, 5, 5}, {1, 2, 3, 4}};
    const Deal deal(Deal::Make(counts, 2, runs));
    const Product chunk{{Selection::COUNTS, KeyedRows(counts.ToBatch())}};
    const auto tallies = ListCounts::In(TallyRanges({&chunk, 1}, deal.SelectRuns(Selection::TALLIES)));
    const Broadcasts broadcasts{.base_deal = std::make_shared<Deal>(deal.Tallied(tallies))};
    return WaypointUrl(plan_, plan_.steps(1), *MakePartition(plan_, broadcasts), queries_);
  };
  EXPECT_EQ(url_with(1), url_with(1));
  EXPECT_NE(url_with(1), url_with(2));
}

}  // namespace
}  // namespace nearjoin
