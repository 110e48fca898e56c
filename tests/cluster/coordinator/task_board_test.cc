#include "cluster/coordinator/task_board.h"

#include "cluster/coordinator/small_job.h"

namespace nearjoin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Receipt ReceiptFor(TaskId task) {
  Receipt receipt;
  *receipt.mutable_task() = task.ToProto();
  return receipt;
}

// The worker finishes the task, and has its product and no other.
void Read(TaskBoard& board, const Address& worker, uint32_t range) {
  board.NoteProducts(worker, {{kReading, range}});
  board.Finish(worker, ReceiptFor({kReading, range}), 0);
}

Want WantOf(uint32_t range) {
  Want want;
  want.set_step(kReading);
  want.add_tasks(range);
  return want;
}

TEST(TaskBoard, AStepStartsWhenThoseBeforeItHaveFinished) {
  const Plan plan = SmallPlan(2);
  TaskBoard board(plan, false, {});
  Read(board, "a", 0);
  EXPECT_THAT(board.active(), ElementsAre(kReading));
  Read(board, "b", 1);
  EXPECT_THAT(board.active(), ElementsAre(kScoring));
  EXPECT_EQ(*board.KeeperOf({kReading, 1}), "b");
}

TEST(TaskBoard, AWorkerLagsOnlyWhileItHasFarMoreTasksBesideItsRowsThanTheOthers) {
  Plan plan = SmallPlan(4);
  for (Step& step : *plan.mutable_steps()) step.set_tasks(40);
  Step& answering = *plan.mutable_steps(kScoring);
  answering.clear_after();
  answering.set_beside(Step::READ_QUERIES);
  answering.set_overlaps(kReading);
  TaskBoard board(plan, false, {});
  const std::set<Address> crew{"a", "b", "c", "d"};
  for (uint32_t first = 0; const Address& worker : crew) {
    std::vector<TaskId> products(10);
    for (TaskId& product : products) product = {kReading, first++};
    board.NoteProducts(worker, products);
  }
  EXPECT_THAT(board.Laggards(crew), IsEmpty());
  for (uint32_t task = 10; task < 40; ++task) board.Finish("b", ReceiptFor({kScoring, task}), 0);
  EXPECT_THAT(board.Laggards(crew), ElementsAre("a"));
  for (uint32_t task = 0; task < 8; ++task) board.Finish("a", ReceiptFor({kScoring, task}), 0);
  EXPECT_THAT(board.Laggards(crew), IsEmpty());
}

TEST(TaskBoard, AnInheritedBlockCountsInAllItsStepsOrInNone) {
  Plan plan = SmallPlan(2);
  *plan.add_steps() = Step(plan.steps(kScoring));
  const TaskId last{kScoring + 1, 1};
  *plan.mutable_heritage()->add_finished() = ReceiptFor(last);
  Receipt own = ReceiptFor({kScoring, 1});
  own.add_parts();
  TaskBoard board(plan, false, {{{kScoring, 1}, own}});
  EXPECT_THAT(board.receipts().at({kScoring, 1}).parts(), IsEmpty());
  EXPECT_FALSE(board.LeasesOf(last.step).IsOpen(1));
  board.Revoke(last);
  EXPECT_THAT(board.receipts(), IsEmpty());
  EXPECT_TRUE(board.LeasesOf(kScoring).IsOpen(1) && board.LeasesOf(last.step).IsOpen(1));
}

TEST(TaskBoard, AProductThatIsLostBeforeItsUseIsMadeAgainAtOnce) {
  const Plan plan = SmallPlan(2);
  TaskBoard board(plan, false, {});
  Read(board, "a", 0);
  board.Remove("a");
  EXPECT_TRUE(board.LeasesOf(kReading).IsOpen(0));
}

TEST(TaskBoard, AProductThatIsLostLaterIsMadeAgainOnlyIfWanted) {
  const Plan plan = SmallPlan(2);
  TaskBoard board(plan, false, {});
  Read(board, "a", 0);
  Read(board, "b", 1);
  board.Remove("a");
  board.NoteWant(WantOf(1), 0);
  EXPECT_THAT(board.active(), ElementsAre(kScoring));
  board.NoteWant(WantOf(0), 0);
  EXPECT_THAT(board.active(), ElementsAre(kReading, kScoring));
}

TEST(TaskBoard, ASpareTakesUpRoomUntilItIsDropped) {
  Plan plan = SmallPlan(2);
  plan.mutable_steps(kReading)->set_products_per_worker(1);
  TaskBoard board(plan, false, {});
  Read(board, "a", 0);
  Read(board, "b", 0);
  EXPECT_THAT(board.SparesOf("a"), IsEmpty());
  EXPECT_THAT(board.SparesOf("b"), ElementsAre(TaskId{kReading, 0}));
  EXPECT_FALSE(board.HasRoomForProduct("b", kReading));
  board.NoteProducts("b", {});
  EXPECT_TRUE(board.HasRoomForProduct("b", kReading));

  Read(board, "b", 0);
  board.Remove("a");
  EXPECT_THAT(board.SparesOf("b"), IsEmpty());
}

TEST(TaskBoard, NothingIsMadeAgainForAStepThatHasNoMoreUseForIt) {
  Plan plan = SmallPlan(2);
  plan.mutable_steps(kReading)->set_needed_until(kScoring);
  TaskBoard board(plan, false, {});
  Read(board, "a", 0);
  Read(board, "a", 1);
  board.NoteWant(WantOf(0), 0);
  ASSERT_TRUE(board.IsStalled(kScoring));
  for (const uint32_t block : {0, 1}) board.Finish("b", ReceiptFor({kScoring, block}), 0);
  board.NoteWant(WantOf(0), 0);
  EXPECT_THAT(board.active(), IsEmpty());
}

TEST(TaskBoard, AMissingWorkingFileIsWrittenAgainOnceForAllWhoWantIt) {
  Plan plan = SmallPlan(2);
  plan.mutable_steps(kReading)->set_keeping(Step::IN_STORE);
  TaskBoard board(plan, false, {});
  for (const uint32_t range : {0, 1}) board.Finish("a", ReceiptFor({kReading, range}), 0);
  EXPECT_TRUE(board.NoteWant(WantOf(0), 10));
  EXPECT_FALSE(board.NoteWant(WantOf(0), 10));
  // The first attempt's receipt, heard again, does not end the second.
  board.LeasesOf(kReading).Grant("b", 10);
  EXPECT_THAT(board.Finish("a", ReceiptFor({kReading, 0}), 11), IsEmpty());
  EXPECT_THAT(board.Finish("b", ReceiptFor({kReading, 0}), 11), ElementsAre("b"));
  EXPECT_FALSE(board.NoteWant(WantOf(0), 12));
}

// Six passes of 50 blocks, of which the first `lost` lose all their working files before the last pass.
int LoadsAfterLosing(uint32_t lost) {
  constexpr uint32_t kPasses = 6;
  Plan plan = SmallPlan(1);
  plan.clear_steps();
  for (uint32_t pass = 0; pass < kPasses; ++pass) {
    Step& step = *plan.add_steps();
    step.set_kind(Step::SCORE);
    step.set_tasks(50);
    step.set_tasks_per_worker(1);
    step.set_keeping(Step::IN_STORE);
    step.set_pass(pass);
    step.set_resumes(pass > 0);
    if (pass > 0) step.add_after(pass - 1);
  }
  TaskBoard board(plan, false, {});
  std::set<TaskId> files;
  int loads = 1;
  for (double now = 0; !board.done(); now += 10) {
    const uint32_t pass = board.pass().value();
    if (pass == kPasses - 1)
      std::erase_if(files, [count = std::exchange(lost, 0)](TaskId file) { return file.index < count; });
    board.LeasesOf(pass).Grant("a", now);
    const TaskId task = board.TasksOf("a").at(0);
    if (pass == 0 || files.contains({pass - 1, task.index})) {
      files.insert(task);
      board.Finish("a", ReceiptFor(task), now);
    } else {
      Want want = WantOf(task.index);
      want.set_step(pass - 1);
      EXPECT_EQ(board.NoteWant(want, now), 1);
      EXPECT_EQ(board.NoteWant(want, now), 0);
    }
    loads += board.pass() != pass ? 1 : 0;
  }
  EXPECT_EQ(board.receipts().size(), 50 * kPasses);
  return loads;
}

TEST(TaskBoard, BlocksThatLoseTheirWorkingFilesGoBackTogether) {
  EXPECT_EQ(LoadsAfterLosing(0), 6);
  EXPECT_EQ(LoadsAfterLosing(20), 13);
  EXPECT_EQ(LoadsAfterLosing(50), 13);
}

TEST(TaskBoard, ItGoesOnFromStoredReceiptsUnlessOneIsRevoked) {
  const Plan plan = SmallPlan(2);
  std::map<TaskId, Receipt> receipts;
  for (const TaskId task : {TaskId{kReading, 0}, {kReading, 1}, {kScoring, 0}, {kScoring, 1}})
    receipts[task] = ReceiptFor(task);
  TaskBoard board(plan, false, receipts);
  EXPECT_TRUE(board.done());
  board.Revoke({kScoring, 1});
  EXPECT_FALSE(board.done());
  board.LeasesOf(kScoring).Grant("a", 0);
  EXPECT_THAT(board.TasksOf("a"), ElementsAre(TaskId{kScoring, 1}));
}

TEST(TaskBoard, WarmStripesSpareTheReadsThatOnlyTheyNeed) {
  Plan plan = SmallPlan(2);
  plan.mutable_steps(kReading)->set_urgency(Step::UNLESS_WARM);
  EXPECT_THAT(TaskBoard(plan, false, {}).active(), ElementsAre(kReading));
  EXPECT_THAT(TaskBoard(plan, true, {}).active(), ElementsAre(kScoring));
}

}  // namespace
}  // namespace nearjoin
