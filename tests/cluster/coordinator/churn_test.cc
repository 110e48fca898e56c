#include "cluster/coordinator/churn.h"

#include "cluster/coordinator/small_job.h"

namespace nearjoin {
namespace {

TEST(Churn, IsHighFromManyReplacementsUntilManyBlocksHaveLasted) {
  Churn churn(SmallPlan(100));
  for (int worker = 0; worker < 100; ++worker) churn.NoteJoined();
  for (int worker = 0; worker < 75; ++worker) churn.NoteLostBlocks();
  for (int worker = 0; worker < 25; ++worker) churn.NoteJoined();
  EXPECT_FALSE(churn.is_high());
  for (int worker = 0; worker < 5; ++worker) churn.NoteJoined();
  for (int block = 0; block < 100; ++block) churn.NoteFinishedBlock();
  EXPECT_TRUE(churn.is_high());
  for (int block = 0; block < 100; ++block) churn.NoteFinishedBlock();
  EXPECT_FALSE(churn.is_high());
}

TEST(Churn, ALossOfAllWorkersIsNoneAndTheirReturnIsForgottenAfterFourBlocksEach) {
  Churn churn(SmallPlan(100));
  for (int worker = 0; worker < 100; ++worker) churn.NoteLostBlocks();
  EXPECT_FALSE(churn.is_high());
  for (int worker = 0; worker < 100; ++worker) churn.NoteJoined();
  for (int round = 1; round <= 4; ++round) {
    for (int block = 0; block < 100; ++block) churn.NoteFinishedBlock();
    EXPECT_EQ(churn.is_high(), round < 4);
  }
}

TEST(Churn, FadesWithTimeThoughNoBlockEnds) {
  Churn churn(SmallPlan(4));
  churn.Tick(1000);
  for (int worker = 0; worker < 2; ++worker) {
    churn.NoteLostBlocks();
    churn.NoteJoined();
  }
  churn.Tick(1020);
  EXPECT_TRUE(churn.is_high());
  churn.Tick(1200);
  EXPECT_FALSE(churn.is_high());
}

TEST(Churn, StaysLowWhileWorkersOutliveManyBlocks) {
  Churn churn(SmallPlan(100));
  for (int worker = 0; worker < 1000; ++worker) {
    churn.NoteLostBlocks();
    churn.NoteJoined();
    ASSERT_FALSE(churn.is_high());
    for (int block = 0; block < 10; ++block) churn.NoteFinishedBlock();
  }
}

}  // namespace
}  // namespace nearjoin
