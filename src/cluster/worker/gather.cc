#include "cluster/worker/gather.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/arithmetic.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

constexpr size_t kQuestionsAtOnce = 128;
// More answers at once overflow the link's queue, and peers whose packets are dropped then seem unreachable.
constexpr uint64_t kBytesAtOnce = 4 * kMiB;
constexpr double kFirstPauseSeconds = 0.001;
constexpr double kPeerPauseSeconds = 0.1;
constexpr double kStorePauseSeconds = 1;

}  // namespace

Gather::Gather(RunContext& context, std::vector<Need> needs, std::function<void(std::vector<Batch>)> on_done)
    : context_(context),
      on_done_(std::move(on_done)),
      most_asking_(kQuestionsAtOnce),
      scope_(context.runtime) {
  for (Need& need : needs) {
    missing_ += need.tasks.size();
    const size_t keepers = std::min(need.tasks.size(), context.routes().workers().size());
    most_asking_ =
        std::min(most_asking_, 1 + kBytesAtOnce * std::max<size_t>(keepers, 1) / (need.likely_bytes + 1));
    std::set<uint32_t> tasks(need.tasks.begin(), need.tasks.end());
    collections_.push_back({std::move(need), std::move(tasks)});
  }
  AskMore();
}

void Gather::AskMore() {
  if (missing_ == 0) return Finish();
  // Grouping the tasks by the worker that keeps them takes a pass over all of them, so questions go out in
  // batches.
  if (pausing_ || asking_ > most_asking_ / 2) return;
  for (Collection& collection : collections_) {
    if (StaysOnItsWorker(StepAt(context_.plan(), collection.need.step))) {
      AskKeepers(collection);
    } else {
      for (const uint32_t task : std::exchange(collection.unasked, {})) Read(collection, task);
    }
  }
}

void Gather::AskAgainSoon(double seconds) {
  if (std::exchange(pausing_, true)) return;
  scope_.After(seconds, [this] {
    pausing_ = false;
    if (missing_ > 0) AskMore();
  });
}

void Gather::AskKeepers(Collection& collection) {
  const Need& need = collection.need;
  // Each worker goes round the keepers in an order of its own, so that none is asked by all at once.
  const uint64_t seed = Hash(context_.runtime.address());
  std::map<std::pair<uint64_t, Address>, std::vector<uint32_t>> tasks_by_keeper;
  bool some_are_lost = false;
  for (const uint32_t task : collection.unasked) {
    const Address* keeper = context_.routes().KeeperOf(need.step, task);
    if (keeper != nullptr) tasks_by_keeper[{Hash(*keeper, seed), *keeper}].push_back(task);
    some_are_lost |= keeper == nullptr;
  }
  for (const auto& [keeper, tasks] : tasks_by_keeper) {
    if (asking_ < most_asking_) Ask(collection, keeper.second, tasks);
  }
  if (!some_are_lost) return;
  // If several of a step's products are needed, the other lost ones will be too, so all are made again at
  // once.
  const bool needs_one = need.tasks.size() == 1 && need.selection.table() == Selection::ROWS &&
                         !context_.layout().exchanges_base();
  context_.troubles.Want(need.step, needs_one ? std::optional(need.tasks.front()) : std::nullopt);
  // A block may be leased while its queries are still being read.
  AskAgainSoon(std::min(kPeerPauseSeconds, kFirstPauseSeconds * ++pauses_));
}

void Gather::Ask(Collection& collection, const Address& keeper, const std::vector<uint32_t>& tasks) {
  Question question;
  Question::Products& products = *question.mutable_products();
  products.set_step(collection.need.step);
  products.mutable_tasks()->Assign(tasks.begin(), tasks.end());
  *products.mutable_selection() = collection.need.selection;
  for (const uint32_t task : tasks) collection.unasked.erase(task);
  ++asking_;
  context_.calls.Ask(scope_, keeper, std::move(question),
                     [this, &collection, tasks](std::optional<Reply> reply) {
                       --asking_;
                       collection.unasked.insert(tasks.begin(), tasks.end());
                       if (!reply) return AskAgainSoon(kPeerPauseSeconds);
                       for (const uint32_t task : reply->tasks) collection.unasked.erase(task);
                       if (Overflows(collection, reply->rows)) return;
                       missing_ -= reply->tasks.size();
                       collection.pieces.push_back(std::move(reply->rows));
                       AskMore();
                     });
}

bool Gather::Overflows(Collection& collection, const Batch& piece) {
  const Need& need = collection.need;
  if (!need.selection.has_most_bytes()) return false;
  collection.bytes += BytesToCopy(piece);
  if (collection.bytes <= need.selection.most_bytes()) return false;
  pausing_ = true;
  context_.OnError()(DoesNotFit(need.description, need.selection.most_bytes()));
  return true;
}

void Gather::Read(Collection& collection, uint32_t index) {
  const TaskId task{collection.need.step, index};
  const auto read = [work = context_.work, task, selection = collection.need.selection] {
    return work->SelectStored(task.ToProto(), selection);
  };
  const auto done = [this, &collection, task](std::optional<Batch> rows) {
    if (!rows) {
      collection.unasked.insert(task.index);
      context_.troubles.Want(task.step, task.index);
      return AskAgainSoon(kStorePauseSeconds);
    }
    --missing_;
    collection.pieces.push_back(std::move(*rows));
    AskMore();
  };
  // A block reads its own carry as it wrote it, with no slot.
  if (collection.need.tasks.size() == 1) {
    context_.store_gate.Write(scope_, 0, read, done, context_.OnError());
  } else {
    context_.store_gate.Persist(scope_, 0, read, done, context_.OnError());
  }
}

void Gather::Finish() {
  scope_.Persist(
      0,
      [work = context_.work, collections = std::exchange(collections_, {})] {
        std::vector<Batch> batches;
        batches.reserve(collections.size());
        for (const Collection& each : collections)
          batches.push_back(Combine(each.pieces, each.need.selection.table(), work->pool()));
        return batches;
      },
      [on_done = on_done_](std::vector<Batch> batches) { on_done(std::move(batches)); }, context_.OnError());
}

}  // namespace nearjoin
