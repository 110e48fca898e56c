#include "cluster/worker/assignment.h"

#include <utility>

#include "job/opening.h"
#include "plan/steps.h"
#include "work/steps/scan.h"

namespace nearjoin {
namespace {

template <typename T>
Detached Forward(Future<T> result, typename Future<std::optional<T>>::Promise done) {
  done(co_await result);
}

std::optional<Need> TakeOutPairs(const Plan& plan, std::vector<Need>& needs) {
  const auto pairs = std::ranges::find(needs, FindStep(plan, Step::ROUTE_EXCLUSIONS), &Need::step);
  if (pairs == needs.end()) return std::nullopt;
  Need taken = std::move(*pairs);
  needs.erase(pairs);
  return taken;
}

}  // namespace

Detached Assignment::Run(JobContext& context, BroadcastRelay& relay, ProductStore& product_store, TaskId id) {
  const Task task = id.ToProto();
  const Step& step = StepAt(context.plan(), id.step);
  co_await scope_.Expect(
      [&](const auto& go_on) { relay.When(context.work->needs().BroadcastToRun(id.step), scope_, go_on); });
  if (ScansBase(context.plan(), step)) co_await TakeQueries(context, id);
  std::vector<Batch> inputs;
  std::vector<Need> needs = context.work->needs().Of(task, relay.BroadcastsFor(step.kind()));
  const std::optional<Need> pairs = IsBlock(step) ? TakeOutPairs(context.plan(), needs) : std::nullopt;
  while (!needs.empty()) {
    const auto gathered = co_await Collect(context, id, std::exchange(needs, {}));
    inputs.insert(inputs.end(), gathered.begin(), gathered.end());
    if (KindAt(context.plan(), id.step).further_needs == nullptr) break;
    const auto further = [work = context.work, task, broadcasts = relay.broadcasts(), inputs] {
      return work->needs().After(task, broadcasts, inputs);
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
    yield = co_await Own(context, relay, id, std::move(inputs), pairs);
    StandIn(context, product_store, reading, std::move(read));
  } else if (!inputs.empty()) {
    yield = co_await Own(context, relay, id, std::move(inputs), pairs);
  }

  if (yield.make_product) product_store.Put(id, std::move(yield.make_product));
  FinishedTask& finished = finished_.emplace_back();
  *finished.mutable_receipt() = std::move(yield.receipt);
  *finished.mutable_receipt()->mutable_task() = task;
  if (owner_)
    finished.mutable_tile_seconds()->Assign(owner_->tile_seconds().begin(), owner_->tile_seconds().end());
  context.report_now();
}

Future<std::vector<Batch>> Assignment::Collect(JobContext& context, TaskId id, std::vector<Need> needs) {
  return scope_.Expect<std::vector<Batch>>(
      [&](const auto& done) { gather_.emplace(context, std::move(needs), done, id); });
}

Future<Yield> Assignment::Perform(JobContext& context, const BroadcastRelay& relay, TaskId id,
                                  std::vector<Batch> inputs) {
  const Step& step = StepAt(context.plan(), id.step);
  const auto run = [work = context.work, task = id.ToProto(), broadcasts = relay.BroadcastsFor(step.kind()),
                    inputs = std::move(inputs), attempt = context.runtime.Random(), store = context.store,
                    is_at_risk = context.loses_blocks, &pool = context.runtime.store_pool()] {
    if (work->plan().has_opening()) return RunOpeningTask(work->plan(), task, inputs, *store, pool);
    return work->Run(task, broadcasts, inputs, attempt, is_at_risk);
  };
  return scope_.Expect<Yield>([&](const auto& done) {
    if (step.reads_input())
      return context.store_gate.Persist(scope_, step.task_seconds(), run, done, context.OnError(id));
    step.writes_result()
        ? context.store_gate.Write(scope_, step.task_seconds(), run, done, context.OnError(id))
        : scope_.Persist(step.task_seconds(), run, done, context.OnError(id));
  });
}

bool Assignment::OnCrowded(JobContext& context, TaskId id, const Error& error) {
  if (try_fewer_) {
    scope_.After(0, try_fewer_);
    return true;
  }
  std::optional<Amendment> amendment = SmallerBlocks(context.plan(), StepAt(context.plan(), id.step), error);
  if (amendment && finished_.empty()) {
    Receipt& receipt = *finished_.emplace_back().mutable_receipt();
    *receipt.mutable_task() = id.ToProto();
    *receipt.mutable_amendment() = *amendment;
    context.report_now();
  }
  return amendment.has_value();
}

// Each set of queries has an owner of its own, which writes nothing if they turn out to be crowded.
Future<Yield> Assignment::Own(JobContext& context, BroadcastRelay& relay, TaskId id,
                              std::vector<Batch> inputs, std::optional<Need> pairs) {
  using Outcome = std::pair<Yield, double>;
  Batch queries = inputs.front();
  std::vector<Yield> yields;
  for (QuerySets sets(context.plan(), queries->num_rows()); yields.empty() || !sets.are_done();) {
    std::optional<Need> own_pairs = pairs;
    if (!sets.is_whole()) inputs.front() = sets.NextOf(queries);
    if (pairs) sets.Narrow(*inputs.front(), own_pairs->selection);
    Turnstile::Permit permit;
    if (sets.is_lone())
      permit = co_await scope_.Expect<Turnstile::Permit>(
          [&](const auto& begin) { context.lone_queries.Enter(scope_, begin); });
    auto outcome = co_await scope_.Expect<std::optional<Outcome>>([&](const auto& done) {
      if (sets.may_shrink()) try_fewer_ = [done] { done(std::nullopt); };
      Forward(OwnSet(context, relay, id, inputs, std::move(own_pairs)), done);
    });
    try_fewer_ = nullptr;
    if (outcome) {
      sets.Advance(outcome->second);
      if (yields.emplace_back(std::move(outcome->first)).receipt.has_refusal()) break;
      if (!sets.are_done()) co_await scope_.Sleep(0);  // The owner that has just ended is still on the stack.
      continue;
    }
    if (owner_) owner_->Abandon();
    owner_.reset();
    gather_.reset();
    const bool was_whole = sets.is_whole();
    sets.Shrink();
    if (was_whole && !sets.is_whole())
      queries = co_await scope_.Persist([queries] { return InKeyOrder(queries); }, context.OnError(id));
  }
  const auto join = [work = context.work, task = id.ToProto(), yields, broadcasts = relay.broadcasts()] {
    return JoinSets(*work, task, yields, broadcasts);
  };
  const Step::Keeping keeping = StepAt(context.plan(), id.step).keeping();
  if (keeping == Step::NOTHING) co_return join();
  co_return co_await scope_.Expect<Yield>([&](const auto& done) {
    keeping == Step::IN_STORE ? context.store_gate.Write(scope_, kWriteCost, join, done, context.OnError(id))
                              : scope_.Persist(0, join, done, context.OnError(id));
  });
}

Future<std::pair<Yield, double>> Assignment::OwnSet(JobContext& context, BroadcastRelay& relay, TaskId id,
                                                    std::vector<Batch> inputs, std::optional<Need> pairs) {
  double fullness = 0;
  if (pairs) {
    std::vector<Need> needs{*pairs};
    const std::vector<Batch> gathered = co_await Collect(context, id, std::move(needs));
    inputs.insert(inputs.begin() + 1, gathered.front());
    fullness = static_cast<double>(BytesToCopy(gathered.front())) /
               static_cast<double>(context.plan().bounds().block_exclusion_bytes());
  }
  Yield yield = co_await owner_.emplace(context, relay, id).Run(std::move(inputs));
  co_return {std::move(yield), std::max(fullness, owner_->fullness())};
}

Future<> Assignment::TakeQueries(JobContext& context, TaskId id) {
  const auto permit = co_await scope_.Expect<Turnstile::Permit>(
      [&](const auto& begin) { context.taking_queries.Enter(scope_, begin); });
  const uint32_t blocks = context.plan().steps().rbegin()->tasks();
  for (uint32_t block = context.work->running_answers().blocks(); block < blocks; ++block) {
    const auto inputs =
        co_await Collect(context, id, NeedsOfKeptBlock(context.work->needs(), context.plan(), block));
    co_await scope_.Persist([work = context.work, block, inputs] { KeepBlock(*work, block, inputs); },
                            context.OnError());
  }
  co_return {};
}

// A product for which there is no room is made again by a worker that has some.
void Assignment::StandIn(const JobContext& context, ProductStore& product_store, TaskId reading, Yield read) {
  const Step& step = StepAt(context.plan(), reading.step);
  if (step.urgency() != Step::UNLESS_REPORTED) return;
  if (context.layout().id_partitions() > 0 &&
      product_store.TasksOf(reading.step).size() < step.products_per_worker())
    product_store.Put(reading, std::move(read.make_product));
  Receipt& receipt = *finished_.emplace_back().mutable_receipt() = std::move(read.receipt);
  *receipt.mutable_task() = reading.ToProto();
}

}  // namespace nearjoin
