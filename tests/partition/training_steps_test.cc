#include "partition/training_steps.h"

#include <arrow/record_batch.h>
#include <arrow/type.h>
#include <gmock/gmock.h>

#include "base/arrow_status.h"
#include "exchange/message_rows.h"
#include "partition/training.pb.h"

namespace nearjoin {
namespace {

TEST(TrainingSteps, TheTreeOfABaseWithNoValidRowFitsTheQueries) {
  Plan plan;
  plan.mutable_queries()->set_dims(8);
  plan.mutable_layout()->set_arranging_lists(4);
  plan.add_steps()->set_kind(Step::TRAIN_TOP);
  Step& growing = *plan.add_steps();
  growing.set_kind(Step::GROW_BRANCHES);
  growing.set_tasks(3);
  const Batch sample = Unwrap(arrow::RecordBatch::MakeEmpty(
      arrow::schema({arrow::field("vector", arrow::fixed_size_list(arrow::float32(), 0)),
                     arrow::field("id_hash", arrow::uint64()), arrow::field("key", arrow::uint64())})));
  Pool pool;
  const Product top = RunBranchStep(plan, Task(), std::vector{sample}, {}, pool);
  const Batch rows = top.at(Selection::ROWS).Select(SelectRange(Selection::ROWS));
  EXPECT_EQ(MessagesIn<TrainingTop>(rows)[0].top().tree().dims(), 8);
}

}  // namespace
}  // namespace nearjoin
