#include "cluster/worker/assignment.h"

#include <utility>

#include "base/choices.h"
#include "job/opening.h"
#include "plan/heritage.h"
#include "plan/steps.h"
#include "work/steps/scan.h"

namespace nearjoin {
namespace {

constexpr int64_t kSetsOfCrowded = 4;

Detached Forward(Future<Yield> yield, Future<std::optional<Yield>>::Promise done) { done(co_await yield); }

}  // namespace

Detached Assignment::Run(JobContext& context, FindingsRelay& relay, Shelf& shelf, TaskId id) {
  const Task task = id.ToProto();
  const Step& step = StepAt(context.plan(), id.step);
  co_await scope_.Expect(
      [&](const auto& go_on) { relay.When(context.work->needs().FindingToRun(id.step), scope_, go_on); });
  if (ScansBase(context.plan(), step)) co_await TakeQueries(context);
  std::vector<Batch> inputs;
  for (auto needs = context.work->needs().Of(task, relay.FindingsFor(step.kind())); !needs.empty();) {
    const auto gathered = co_await Collect(context, std::exchange(needs, {}));
    inputs.insert(inputs.end(), gathered.begin(), gathered.end());
    if (KindAt(context.plan(), id.step).further_needs == nullptr) break;
    const auto further = [work = context.work, task, findings = relay.findings(), inputs] {
      return work->needs().After(task, findings, inputs);
    };
    needs = co_await scope_.Persist(further, context.OnError(id));
  }

  Yield yield;
  if (!IsBlock(step)) {
    yield = co_await Perform(context, relay, id, std::move(inputs));
  } else if (ReadsOwnQueries(context.plan(), step)) {
    const TaskId reading{*FindStep(context.plan(), Step::READ_QUERIES), id.index};
    Yield read = co_await Perform(context, relay, reading, {});
    inputs.insert(inputs.begin(), std::move(read.rows));
    yield = co_await Own(context, relay, id, std::move(inputs));
    StandIn(context, shelf, reading, std::move(read));
  } else if (!inputs.empty()) {
    yield = co_await Own(context, relay, id, std::move(inputs));
  }

  if (yield.make_product) shelf.Put(id, std::move(yield.make_product));
  FinishedTask& finished = finished_.emplace_back();
  *finished.mutable_receipt() = std::move(yield.receipt);
  *finished.mutable_receipt()->mutable_task() = task;
  if (owner_)
    finished.mutable_tile_seconds()->Assign(owner_->tile_seconds().begin(), owner_->tile_seconds().end());
  context.report_now();
}

Future<std::vector<Batch>> Assignment::Collect(JobContext& context, std::vector<Need> needs) {
  return scope_.Expect<std::vector<Batch>>(
      [&](const auto& done) { gather_.emplace(context, std::move(needs), done); });
}

Future<Yield> Assignment::Perform(JobContext& context, const FindingsRelay& relay, TaskId id,
                                  std::vector<Batch> inputs) {
  const Step& step = StepAt(context.plan(), id.step);
  const auto run = [work = context.work, task = id.ToProto(), findings = relay.FindingsFor(step.kind()),
                    inputs = std::move(inputs), attempt = context.runtime.Random(), store = context.store,
                    is_at_risk = context.loses_blocks, &pool = context.runtime.store_pool()] {
    if (work->plan().has_opening()) return RunOpeningTask(work->plan(), task, inputs, *store, pool);
    return work->Run(task, findings, inputs, attempt, is_at_risk);
  };
  return scope_.Expect<Yield>([&](const auto& done) {
    if (step.reads_input())
      return context.store_gate.Persist(scope_, step.task_seconds(), run, done, context.OnError(id));
    step.writes_result()
        ? context.store_gate.Write(scope_, step.task_seconds(), run, done, context.OnError(id))
        : scope_.Persist(step.task_seconds(), run, done, context.OnError(id));
  });
}

bool Assignment::Split() {
  if (on_crowded_) scope_.After(0, on_crowded_);
  return on_crowded_ != nullptr;
}

// Each set of queries has an owner of its own, which writes nothing if they turn out to be crowded.
Future<Yield> Assignment::Own(JobContext& context, FindingsRelay& relay, TaskId id,
                              std::vector<Batch> inputs) {
  const Layout& layout = context.layout();
  const Batch queries = inputs.front();
  if (layout.usual_matches() == 0 || layout.passes() > 1 || !StepAt(context.plan(), id.step).writes_result())
    co_return co_await owner_.emplace(context, relay, id).Run(std::move(inputs));
  Yield all;
  for (int64_t first = 0, count = queries->num_rows();;) {
    inputs.front() = queries->Slice(first, count);
    count = inputs.front()->num_rows();
    const auto some = co_await scope_.Expect<std::optional<Yield>>([&](const auto& done) {
      on_crowded_ = [done] { done(std::nullopt); };
      Forward(owner_.emplace(context, relay, id).Run(inputs), done);
    });
    on_crowded_ = nullptr;
    NoteShortcut("crowded block", !some);
    if (!some) {
      owner_->Abandon();
      count = DivideUp(count, kSetsOfCrowded);
      continue;
    }
    // Each has the keys of the whole block.
    AddAnswers(all.receipt, some->receipt);
    *all.receipt.mutable_keys() = some->receipt.keys();
    first += count;
    if (first == queries->num_rows() || all.receipt.has_refusal()) co_return all;
    uint64_t rows = 0;
    for (const Part& part : some->receipt.parts()) rows += part.rows();
    if (kSetsOfCrowded * rows < context.plan().bounds().span_candidates()) count *= 2;
    co_await scope_.Sleep(0);  // The owner that has just ended is still on the stack.
  }
}

Future<> Assignment::TakeQueries(JobContext& context) {
  const auto turn = co_await scope_.Expect<Turnstile::Turn>(
      [&](const auto& begin) { context.taking_queries.Enter(scope_, begin); });
  const uint32_t blocks = context.plan().steps().rbegin()->tasks();
  for (uint32_t block = context.work->running_answers().blocks(); block < blocks; ++block) {
    const auto inputs = co_await Collect(context, NeedsOfKeptBlock(*context.work, block));
    co_await scope_.Persist([work = context.work, block, inputs] { KeepBlock(*work, block, inputs); },
                            context.OnError());
  }
  co_return {};
}

// A product for which there is no room is made again by a worker that has some.
void Assignment::StandIn(const JobContext& context, Shelf& shelf, TaskId reading, Yield read) {
  const Step& step = StepAt(context.plan(), reading.step);
  if (step.urgency() != Step::UNLESS_REPORTED) return;
  if (context.layout().id_partitions() > 0 && shelf.TasksOf(reading.step).size() < step.products_per_worker())
    shelf.Put(reading, std::move(read.make_product));
  Receipt& receipt = *finished_.emplace_back().mutable_receipt() = std::move(read.receipt);
  *receipt.mutable_task() = reading.ToProto();
}

}  // namespace nearjoin
