#include "cluster/worker/assignment.h"

#include <utility>

#include "job/opening.h"
#include "plan/steps.h"

namespace nearjoin {

Detached Assignment::Run(JobContext& context, FindingsRelay& relay, Shelf& shelf, TaskId id) {
  const Task task = id.ToProto();
  const Step& step = StepAt(context.plan(), id.step);
  co_await scope_.Expect(
      [&](const auto& go_on) { relay.When(context.work->needs().FindingToRun(id.step), scope_, go_on); });
  std::vector<Batch> inputs;
  for (auto needs = context.work->needs().Of(task, relay.FindingsFor(step.kind())); !needs.empty();) {
    const auto gathered = co_await scope_.Expect<std::vector<Batch>>(
        [&](const auto& done) { gather_.emplace(context, std::exchange(needs, {}), done); });
    inputs.insert(inputs.end(), gathered.begin(), gathered.end());
    if (KindAt(context.plan(), id.step).further_needs == nullptr) break;
    const auto further = [work = context.work, task, findings = relay.findings(), inputs] {
      return work->needs().After(task, findings, inputs);
    };
    needs = co_await scope_.Persist(further, context.OnError(id));
  }

  Yield yield;
  if (!IsBlock(step)) {
    yield = co_await scope_.Expect<Yield>([&](const auto& done) {
      const auto run = [work = context.work, task, findings = relay.FindingsFor(step.kind()),
                        inputs = std::move(inputs), attempt = context.runtime.Random(), store = context.store,
                        is_at_risk = context.loses_blocks, &pool = context.runtime.store_pool()] {
        if (work->plan().has_opening()) return RunOpeningTask(work->plan(), task, inputs, *store, pool);
        return work->Run(task, findings, inputs, attempt, is_at_risk);
      };
      step.reads_input()
          ? context.store_gate.Persist(scope_, step.task_seconds(), run, done, context.OnError(id))
          : scope_.Persist(step.task_seconds(), run, done, context.OnError(id));
    });
  } else if (!inputs.empty()) {
    yield = co_await owner_.emplace(context, relay, id).Run(std::move(inputs));
  }

  if (yield.make_product) shelf.Put(id, std::move(yield.make_product));
  *finished_.emplace().mutable_receipt() = std::move(yield.receipt);
  *finished_->mutable_receipt()->mutable_task() = task;
  if (owner_)
    finished_->mutable_tile_seconds()->Assign(owner_->tile_seconds().begin(), owner_->tile_seconds().end());
  context.report_now();
}

}  // namespace nearjoin
