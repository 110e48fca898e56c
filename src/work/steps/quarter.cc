// Answers the sample on each chunk, on the worker that read it. The calibrating queries meet the quarter, so
// the rule waits for no stripe and not for the last read. The held-out ones meet every chunk. The merged
// answers are the very same that blocks would find on stripes. See calibration.cc.
//
// A worker's ChunkAnswers stand for the products of all its tasks, and a merge takes them in as they come. So
// the memory of neither grows with the chunks or the workers.
#include "partition/quarter.h"

#include "base/choices.h"
#include "join/query_sample.h"
#include "partition/base_sample.h"
#include "work/steps/family.h"

namespace nearjoin {
namespace {

constexpr uint32_t kKeepersPerMerge = 8;
constexpr uint64_t kMergedBytes = 2 * kMiB;  // Of one merge's queries and their answers.
constexpr double kOperationsPerSecond = 5e11;

uint32_t NeighboursIn(const Plan& plan, const Step& answering) {
  return NeighboursOfSampled(plan, answering.kind() == Step::ANSWER_HELD_OUT);
}

void AddAnswering(Plan& plan, Step::Kind kind, uint32_t chunks, uint64_t queries, StepNumber after) {
  const Fleet& fleet = plan.fleet();
  Step& answering = AddStep(plan, kind, chunks, {FindStep(plan, Step::SHARE_SAMPLE), after});
  answering.set_keeping(Step::IN_MEMORY);
  answering.set_tasks_per_worker(1);
  answering.set_beside(Step::READ_BASE);
  answering.set_overlaps(*FindStep(plan, Step::READ_BASE));
  answering.set_task_seconds(kReadSeconds + 2.0 * plan.base().dims() * static_cast<double>(queries) *
                                                static_cast<double>(plan.layout().chunk_rows()) /
                                                kOperationsPerSecond / fleet.threads());
  const uint64_t bytes =
      MostSampledQueries(plan, queries) *
      (BytesOfAnswers(plan, NeighboursIn(plan, answering)) + SampledRowBytes(plan.queries()));
  const uint32_t merges =
      std::max<uint64_t>(DivideUp(fleet.workers(), SizeOf("keepers of a merge", 1, kKeepersPerMerge)),
                         DivideUp(bytes, kMergedBytes));
  Step& merging = AddStep(plan, Step::MERGE_SAMPLE, merges, {NewestStep(plan)});
  merging.set_tasks_per_worker(1);
  merging.set_keeping(fleet.workers() > 1 ? Step::IN_STORE : Step::IN_MEMORY);
}

void AddQuarter(Plan& plan) {
  if (!plan.layout().answers_at_readers()) return;
  if (plan.heritage().has_calibration()) return void(AddBroadcast(plan, Step::CALIBRATE));
  const uint64_t sampled = ExpectedSampleSize(plan);
  const uint64_t held_out = HeldOutOnQuarter(plan);
  AddBroadcast(plan, Step::SHARE_SAMPLE, FindStep(plan, Step::READ_QUERIES));
  AddAnswering(plan, Step::ANSWER_QUARTER, ChunksOfQuarter(plan), sampled - held_out, std::nullopt);
  AddBroadcast(plan, Step::CALIBRATE, NewestStep(plan));
  const uint32_t on_quarter = *FindStep(plan, Step::ANSWER_QUARTER);
  plan.mutable_steps(static_cast<int>(on_quarter))->set_needed_until(NewestStep(plan));
  AddAnswering(plan, Step::ANSWER_HELD_OUT, plan.chunks_size(), held_out, on_quarter);
}

Yield ShareSample(const RunningTask& task) {
  const Batch sample = Take(task.input(), ToArray(OrderOf(KeysOf(*task.input()))));
  const Batch bare = DropColumns(sample, Rows::kOthers, sample->num_columns() - 1 - Rows::kOthers);
  return YieldOf(BytesProduct(SealBatch(bare, /*identity=*/0)));
}

// Those rows of the sample that a step answers.
std::vector<uint32_t> QueriesOf(const RunningTask& task, const Step& answering) {
  return WhichAre(answering.kind() == Step::ANSWER_HELD_OUT, task.plan, KeysOf(*task.broadcasts.sample));
}

std::vector<Need> RowsOfChunk(const TaskInPlan& task) {
  return {{*FindStep(task.plan, Step::READ_BASE), {task.index}, SelectRange(Selection::ROWS)}};
}

Yield AnswerOnChunk(const RunningTask& task) {
  NoteShortcut("quarter at the readers");
  const std::vector<uint32_t> queries = QueriesOf(task, task.step);
  task.work.chunk_answers(task.step.kind())
      .Meet(task.plan, task.broadcasts, queries, NeighboursIn(task.plan, task.step), task.input(),
            task.work.pool());
  Receipt receipt;
  receipt.mutable_counters()->set_pairs(queries.size() * task.input()->num_rows() /
                                        (task.broadcasts.spiller ? 2 : 1));
  return YieldOf(Product(), std::move(receipt));
}

Batch SelectAnswers(const Work& work, const Step& step, const Selection& keys) {
  return work.chunk_answers(step.kind()).Select(keys, work.pool());
}

Need AnswersOfChunks(const TaskInPlan& task) {
  const Plan& plan = task.plan;
  Need need = AllOf(plan, task.step.after(0),
                    SelectShare(Selection::ANSWERS, task.index, task.step.tasks(), LastSampleKey(plan)));
  const uint32_t k = NeighboursIn(plan, StepAt(plan, need.step));
  need.likely_bytes =
      plan.fleet().workers() * BytesOfAnswers(plan, k) * ExpectedSampleSize(plan) / task.step.tasks();
  need.merge = [k](const std::vector<Batch>& answers) { return MergeAnswers(answers, k); };
  return need;
}

Yield FinishAnswers(const RunningTask& task) {
  const Need need = AnswersOfChunks(task);
  std::vector<uint32_t> own = QueriesOf(task, StepAt(task.plan, need.step));
  std::erase_if(own, [&, keys = KeysOf(*task.broadcasts.sample)](uint32_t row) {
    return !RangeOf(need.selection, keys[row]);
  });
  const Rows queries{Pick(task.broadcasts.sample, std::move(own))};
  return YieldOf(AnswersOf(task.plan, {queries, CandidatesOf(task.input(), KeysOf(*queries.batch))}));
}

}  // namespace

Family QuarterSteps() {
  const auto answering = [](Step::Kind kind, const char* activity) {
    return StepKind{.kind = kind,
                    .activity = activity,
                    .needs = RowsOfChunk,
                    .run = AnswerOnChunk,
                    .select_answers = SelectAnswers,
                    .has_small_products = true};
  };
  return {AddQuarter,
          {{Step::SHARE_SAMPLE, "sharing a sample",
            [](const TaskInPlan& task) {
              return std::vector{AllOf(task.plan, Step::READ_QUERIES, SelectRange(Selection::SAMPLE))};
            },
            ShareSample},
           answering(Step::ANSWER_QUARTER, "answering a sample on a quarter"),
           answering(Step::ANSWER_HELD_OUT, "answering held-out queries"),
           {Step::MERGE_SAMPLE, "merging a sample's answers",
            [](const TaskInPlan& task) { return std::vector{AnswersOfChunks(task)}; }, FinishAnswers}}};
}

}  // namespace nearjoin
