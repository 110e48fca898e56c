#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "exchange/tallies.h"
#include "work/needs.h"
#include "work/steps/family.h"

namespace nearjoin {
namespace {

using testing::ElementsAre;

// Two stripes of one list each, with room for 60 rows.
class FinalDeal : public testing::Test {
 protected:
  FinalDeal() {
    Layout& layout = *plan_.mutable_layout();
    layout.set_exchanges_base(true);
    layout.set_stripes(2);
    layout.set_passes(1);
    layout.set_runs_per_stripe(1);
    layout.set_arranging_lists(2);
    layout.set_most_stripe_rows(60);
    AddStep(plan_, Step::READ_BASE, 1);
    AddBroadcast(plan_, Step::DEAL_BASE, 0);
    broadcasts.early_deal = std::make_shared<Deal>(Deal::Make({{5, 5}, {0, 0}}, 2, 1));
  }

  // What the task asks of the keepers, round by round, if the first list has so many of 100 rows.
  std::vector<Selection::Table> AskedWith(uint64_t rows) const {
    std::vector<uint64_t> keys(100);
    for (uint64_t row = 0; row < keys.size(); ++row) keys[row] = ListKey(row < rows ? 0 : 1, row);
    ListCounts counts;
    counts.AddKeys(keys);
    const Product chunk{{Selection::ROWS, KeyedRows(ToBatch({ToArray(keys)}))},
                        {Selection::COUNTS, KeyedRows(counts.ToBatch())}};
    Task task;
    task.set_step(1);
    const Needs needs(plan_);
    std::vector<Batch> inputs;
    std::vector<Selection::Table> asked;
    for (auto next = needs.Of(task, broadcasts); !next.empty();
         next = needs.After(task, broadcasts, inputs)) {
      const Selection& selection = next.at(0).selection;
      asked.push_back(selection.table());
      inputs.push_back(AreTallies(selection.table()) ? TallyRanges({&chunk, 1}, selection)
                                                     : counts.ToBatch());
    }
    return asked;
  }

  Broadcasts broadcasts;

 private:
  Plan plan_;
};

TEST_F(FinalDeal, CountsNoListIfTheEarlyStripesFit) {
  EXPECT_THAT(AskedWith(60), ElementsAre(Selection::EARLY_TALLIES));
}

TEST_F(FinalDeal, CountsTheListsAndTalliesAgainIfOneDoesNot) {
  EXPECT_THAT(AskedWith(61), ElementsAre(Selection::EARLY_TALLIES, Selection::COUNTS, Selection::TALLIES));
}

TEST_F(FinalDeal, BeginsWithTheListsIfThereIsNoEarlyOne) {
  broadcasts.early_deal = nullptr;
  EXPECT_THAT(AskedWith(50), ElementsAre(Selection::COUNTS, Selection::TALLIES));
}

}  // namespace
}  // namespace nearjoin
