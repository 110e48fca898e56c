#include "join/meetings.h"

#include <gtest/gtest.h>

#include "partition/task_io.h"

namespace nearjoin {
namespace {

// Three queries, and two stripes of one chunk each.
class MeetingsTest : public testing::Test {
 protected:
  MeetingsTest() {
    plan.mutable_layout()->set_stripes(2);
    plan.mutable_base()->set_rows(20);
    plan.mutable_base()->set_dims(2);
    plan.mutable_base()->add_files()->set_rows(20);
    for (const uint64_t first : {0, 10}) {
      RowRange& chunk = *plan.add_chunks();
      chunk.set_first(first);
      chunk.set_count(10);
    }
    home.set_kind(Step::SCORE);
    further.set_kind(Step::PROBE_FURTHER);
  }

  uint64_t Sum(uint32_t stripe, const std::vector<uint64_t>& positions) const {
    return MakePartition(plan, {})->fingerprints().at(stripe) * SumOfPositions(positions);
  }
  Meetings AtHome() const { return Meetings().After(home, {{0, Sum(0, {1, 2})}, {1, Sum(1, {3})}}); }
  MeetingsByStripe Elsewhere() const { return {{0, Sum(0, {3})}, {1, Sum(1, {1, 2})}}; }
  void Check(const Meetings& meetings) const { meetings.RequireAll(plan, *MakePartition(plan, {}), queries); }

  Plan plan;
  Step home;
  Step further;
  const Rows queries{ToBatch(arrow::ArrayVector(4, ToArray(std::vector<uint64_t>{1, 2, 3})))};
};

TEST_F(MeetingsTest, TheyAddUpThroughACarryEvenIfAPassIsRepeated) {
  const Meetings carried(*AtHome().AddTo(queries.batch));
  EXPECT_NO_THROW(Check(carried.After(further, Elsewhere()).After(further, Elsewhere())));
}

TEST_F(MeetingsTest, NoneMayBeLostOrStandForAnother) {
  EXPECT_THROW(Check(AtHome()), Error);
  EXPECT_THROW(Check(Meetings().After(further, Elsewhere())), Error);
  for (const uint64_t wrong : {Sum(1, {1}), Sum(1, {1, 1}), Sum(1, {1, 3}), Sum(0, {1, 2})})
    EXPECT_THROW(Check(AtHome().After(further, {{0, Sum(0, {3})}, {1, wrong}})), Error);
}

TEST_F(MeetingsTest, AllStripesAreNotEnoughIfTheyLackARow) {
  plan.mutable_chunks(1)->set_count(9);
  EXPECT_THROW(Check(AtHome().After(further, Elsewhere())), Error);
}

}  // namespace
}  // namespace nearjoin
