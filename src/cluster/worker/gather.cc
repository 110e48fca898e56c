#include "cluster/worker/gather.h"

#include <utility>

namespace nearjoin {
namespace {

constexpr size_t kTalliesAtOnce = 4;

}  // namespace

Gather::Gather(JobContext& context, std::vector<Need> needs, std::function<void(std::vector<Batch>)> on_done,
               std::optional<TaskId> task)
    : context_(context), task_(task), on_done_(std::move(on_done)), scope_(context.runtime) {
  for (Need& need : needs) {
    const size_t products = need.tasks.size();
    missing_ += products;
    collections_.push_back({need.selection.table()});
    inflows_.emplace_back(context, std::move(need), std::bind_front(&Gather::Add, this, inflows_.size()))
        .Allow(products);
  }
  if (missing_ == 0) Finish();
}

void Gather::Add(size_t number, Batch piece, size_t products) {
  const Need& need = inflows_[number].need();
  Collection& collection = collections_[number];
  if (need.selection.has_most_bytes()) collection.bytes += BytesToCopy(piece);
  if (collection.bytes > need.selection.most_bytes()) {
    context_.OnError(task_)(DoesNotFit(need.description, need.selection.most_bytes()));
    return inflows_.clear();
  }
  collection.pieces.push_back(std::move(piece));
  // Each keeper's tallies are as large as the sum of all.
  if (AreTallies(collection.table) && collection.pieces.size() == kTalliesAtOnce)
    collection.pieces = {Combine(collection.pieces, collection.table, context_.work->pool())};
  missing_ -= products;
  if (missing_ == 0) Finish();
}

void Gather::Finish() {
  scope_.Persist(
      0,
      [work = context_.work, collections = std::exchange(collections_, {})] {
        std::vector<Batch> batches;
        batches.reserve(collections.size());
        for (const Collection& each : collections)
          batches.push_back(Combine(each.pieces, each.table, work->pool()));
        return batches;
      },
      [on_done = on_done_](std::vector<Batch> batches) { on_done(std::move(batches)); }, context_.OnError());
}

}  // namespace nearjoin
