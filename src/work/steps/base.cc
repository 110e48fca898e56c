// Reads the base of a join, and sorts it into lists.
#include "exchange/tallies.h"
#include "partition/base_deal.h"
#include "partition/quarter.h"
#include "work/steps/counting.h"

namespace nearjoin {
namespace {

void AddBaseReading(Plan& plan) {
  const bool exchanges = StripesAreGathered(plan);
  Step& step = AddReading(plan, Step::READ_BASE, plan.chunks_size(),
                          exchanges ? KeepingOf(plan.layout().base_on_scratch()) : Step::NOTHING);
  const bool lists_skipped_rows = plan.base().spec().skip_invalid() && IndexOf(plan) == nullptr;
  if (!exchanges) {
    // Holders read their own chunks. These tasks run after an error, to tell a bad chunk from a bad holder.
    step.set_urgency(lists_skipped_rows ? Step::UNLESS_REPORTED : Step::ON_DEMAND);
  } else if (!lists_skipped_rows) {
    step.set_urgency(Step::UNLESS_WARM);
  }
}

Yield ReadBase(const RunningTask& task) {
  Receipt receipt;
  const Rows rows = task.work.RowsOfChunk(task.index, task.room, receipt);
  return {std::move(receipt), [&work = task.work, rows](const Broadcasts& broadcasts) {
            Product product = WithCounts(work.Listed(rows, broadcasts));
            // Made now, they spare the keeper a read of its disk once the last chunk has come.
            if (broadcasts.early_deal) {
              const Selection runs = broadcasts.early_deal->SelectRuns(Selection::EARLY_TALLIES);
              product.emplace(runs.table(), TallyRanges({&product, 1}, runs));
            }
            return product;
          }};
}

uint32_t AwaitedChunks(const Plan& plan) {
  if (plan.layout().deals_early() && !plan.layout().deals_by_sample()) return EarlyChunks(plan);
  return plan.layout().answers_at_readers() ? ChunksOfQuarter(plan) : 0;
}

}  // namespace

Family BaseSteps() {
  return {AddBaseReading,
          {{.kind = Step::READ_BASE,
            .activity = "reading the base",
            .run = ReadBase,
            .is_swept = true,
            .sorts_into_lists = [](const Plan& /*plan*/) { return true; },
            .early_tasks = AwaitedChunks}}};
}

}  // namespace nearjoin
