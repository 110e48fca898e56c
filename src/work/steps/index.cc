// Builds an index, or brings one up to date. See index/row_matching.h for the digests.
#include "index/index_planner.h"
#include "index/index_writer.h"
#include "index/row_matching.h"
#include "index/row_sums.h"
#include "index/run_writer.h"
#include "table/snapshot.h"
#include "work/steps/counting.h"

namespace nearjoin {
namespace {

// Core-seconds for each byte of memory that the task needs.
constexpr double kRunSecondsPerByte = 3e-9;

void AddBuild(Plan& plan) {
  const uint32_t training = *FindStep(plan, Step::TRAIN);
  if (plan.index().keeps_lists()) AddStep(plan, Step::COPY_LISTS, 1, {training});
  const Step::Keeping keeping = KeepingOf(plan.layout().base_on_scratch());
  if (MatchPartitions(plan) > 0) {
    AddReading(plan, Step::DIGEST_BASE, plan.chunks_size(), keeping);
    AddReading(plan, Step::DIGEST_RUN, RunsOf(plan), keeping);
    Step& matching = AddStep(plan, Step::MATCH_ROWS, MatchPartitions(plan),
                             {FindStep(plan, Step::DIGEST_BASE), FindStep(plan, Step::DIGEST_RUN)});
    matching.set_tasks_per_worker(plan.layout().blocks_per_worker());
    KeepProducts(plan, matching, keeping);
  }
  Step& reading =
      AddReading(plan, Step::READ_BASE, plan.chunks_size(), keeping, FindStep(plan, Step::MATCH_ROWS));
  if (MatchPartitions(plan) > 0) reading.set_beside(Step::DIGEST_BASE);
  // Only training tells whether a refresh needs the files that it knows.
  if (plan.index().has_earlier() && !plan.index().keeps_lists()) reading.add_after(training);
  AddDeal(plan, Step::DEAL_BASE, NewestStep(plan), RowsToRead(plan.base()));
  Step& writing =
      AddStep(plan, Step::WRITE_RUN, RunsOf(plan) + WritersForNewRows(plan) + WritersForLongRows(plan),
              {NewestStep(plan)});
  writing.set_tasks_per_worker(plan.layout().blocks_per_worker());
  writing.set_task_seconds(kReadSeconds +
                           BytesToWriteRun(plan) * kRunSecondsPerByte / plan.fleet().threads());
}

Yield CopyTheLists(const RunningTask& task) {
  Yield yield;
  CopyLists(task.plan, task.broadcasts.trained->stored(), task.work.store(), yield.receipt);
  return yield;
}

Yield DigestBase(const RunningTask& task) {
  if (!IsNewChunk(task.plan, task.index)) return YieldOf(Product());
  Receipt receipt;
  const Rows rows = task.work.RowsOfChunk(task.index, task.room, receipt);
  Product product{{Selection::DIGESTS, KeyedRows(DigestsOfChunk(task.plan, task.index, rows))}};
  product.emplace(Selection::ROWS, WithKeys(rows.batch, std::vector<uint64_t>(rows.size())));
  return YieldOf(std::move(product), std::move(receipt));
}

Yield DigestRun(const RunningTask& task) {
  Receipt receipt;
  const Batch digests = DigestsOfRun(task.plan, task.index, task.work.built_files(), task.work.store(),
                                     *receipt.mutable_counters());
  return YieldOf(Product{{Selection::DIGESTS, KeyedRows(digests)}}, std::move(receipt));
}

std::vector<Need> Digests(const TaskInPlan& task) {
  const Selection partition = SelectRange(Selection::DIGESTS, task.index, task.index);
  Need of_base = AllOf(task.plan, Step::DIGEST_BASE, partition);
  std::erase_if(of_base.tasks, [&](uint32_t chunk) { return !IsNewChunk(task.plan, chunk); });
  return ThoseWithTasks({AllOf(task.plan, Step::DIGEST_RUN, partition), std::move(of_base)});
}

Yield MatchRows(const RunningTask& task) {
  const Verdicts verdicts = MatchDigests(task.plan, task.input(0), task.input(1));
  return YieldOf(Product{{Selection::NEW_ROWS, KeyedRows(verdicts.new_rows)},
                         {Selection::MOVED_ROWS, KeyedRows(verdicts.moved_rows)}});
}

Need VerdictsFor(const TaskInPlan& task, Selection::Table table) {
  return AllOf(task.plan, Step::MATCH_ROWS, SelectRange(table, task.index, task.index));
}

std::vector<Need> DigestedChunk(const TaskInPlan& task) {
  if (!MatchesRows(task.plan, task.broadcasts) || !IsNewChunk(task.plan, task.index)) return {};
  return {VerdictsFor(task, Selection::NEW_ROWS),
          {*FindStep(task.plan, Step::DIGEST_BASE), {task.index}, SelectRange(Selection::ROWS)}};
}

Yield ReadNewRows(const RunningTask& task) {
  const Plan& plan = task.plan;
  // A refresh that keeps the earlier index's runs does not read the files that they already cover.
  if (!IndexNeedsChunk(plan, task.broadcasts, task.index)) return YieldOf(Product());
  Receipt receipt;
  const Batch digested = task.input(1);
  Rows rows = digested ? Rows{DropColumns(digested, digested->num_columns() - 1, 1)}
                       : task.work.RowsOfChunk(task.index, task.room, receipt);
  // DigestBase has counted them.
  if (MatchPartitions(plan) > 0 && IsNewChunk(plan, task.index)) {
    receipt.clear_balance();
    receipt.clear_skipped();
    receipt.clear_skipped_rows();
  }
  const Batch sums = SumsByFile(plan, rows.positions());
  if (task.input()) rows = NewRows(rows, *task.input());
  return {std::move(receipt), [&plan, &work = task.work, rows, sums](const Broadcasts& broadcasts) {
            const Batch listed = work.Listed(rows, broadcasts);
            Product product = WithCounts(listed);
            product.emplace(Selection::FILE_SUMS, sums);
            if (plan.index().keeps_lists()) product.emplace(Selection::SAMPLE, SampleOfNewRows(plan, listed));
            return product;
          }};
}

std::vector<Need> CountsAndSums(const TaskInPlan& task) {
  std::vector<Need> needs = CountsFor(task);
  needs.push_back(BaseRows(task, SelectRange(Selection::FILE_SUMS)));
  if (task.plan.index().keeps_lists()) needs.push_back(BaseRows(task, SelectRange(Selection::SAMPLE)));
  return ThoseWithTasks(std::move(needs));
}

Yield DealRuns(const RunningTask& task) {
  Receipt receipt;
  const StoredDeal runs = CutRuns(task.plan, task.broadcasts, task.inputs, task.work.resources(), receipt);
  return YieldOf(runs, std::move(receipt));
}

std::vector<Need> RowsOfRun(const TaskInPlan& task) {
  const Selection keys = task.broadcasts.base_deal->SelectPart(task.index);
  std::vector<Need> needs = ThoseWithTasks({BaseRows(task, keys)});
  if (task.index >= RunsOf(task.plan)) return keys.ranges().empty() ? std::vector<Need>() : needs;
  if (MatchesRows(task.plan, task.broadcasts))
    needs.insert(needs.begin(), VerdictsFor(task, Selection::MOVED_ROWS));
  return needs;
}

Yield WriteTheRun(const RunningTask& task) {
  Yield yield;
  WriteRun(task.plan, task.index, task.broadcasts, task.inputs, task.attempt, task.work.built_files(),
           task.work.store(), yield.receipt, task.room.is_of_free_memory());
  return yield;
}

}  // namespace

// A build holds no stripe, so a chunk or a run of long rows can have the memory of the other tasks too.
Family IndexSteps() {
  return {AddBuild,
          {{Step::COPY_LISTS, "copying the index's lists", nullptr, CopyTheLists},
           {.kind = Step::DIGEST_BASE,
            .activity = "reading the new files",
            .run = DigestBase,
            .may_run_alone = true},
           {Step::DIGEST_RUN, "reading the index", nullptr, DigestRun},
           {Step::MATCH_ROWS, "finding the changed rows", Digests, MatchRows},
           {.kind = Step::READ_BASE,
            .activity = "reading the base",
            .needs = DigestedChunk,
            .run = ReadNewRows,
            .may_run_alone = true,
            .sorts_into_lists = [](const Plan& /*plan*/) { return true; }},
           {.kind = Step::DEAL_BASE,
            .activity = "cutting the lists into runs",
            .needs = CountsAndSums,
            .run = DealRuns,
            .stays_with_stripes = true},
           {.kind = Step::WRITE_RUN,
            .activity = "writing the index",
            .needs = RowsOfRun,
            .run = WriteTheRun,
            .may_run_alone = true}}};
}

}  // namespace nearjoin
