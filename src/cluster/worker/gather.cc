#include "cluster/worker/gather.h"

#include <utility>

namespace nearjoin {
namespace {

constexpr size_t kMergedAtOnce = 4;

}  // namespace

Gather::Gather(JobContext& context, std::vector<Need> needs, std::function<void(std::vector<Batch>)> on_done,
               std::optional<TaskId> task)
    : context_(context), task_(task), on_done_(std::move(on_done)), scope_(context.runtime) {
  for (Need& need : needs) {
    const size_t products = need.tasks.size();
    missing_ += products;
    const auto combine = [work = context.work,
                          table = need.selection.table()](const std::vector<Batch>& pieces) {
      return Combine(pieces, table, work->pool());
    };
    collections_.push_back({need.merge ? need.merge : combine});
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
  // Each keeper's piece of these is as large as what all of them come to.
  if ((need.merge || AreTallies(need.selection.table())) && collection.pieces.size() == kMergedAtOnce)
    collection.pieces = {collection.combine(collection.pieces)};
  missing_ -= products;
  if (missing_ == 0) Finish();
}

void Gather::Finish() {
  scope_.Persist(
      0,
      [collections = std::exchange(collections_, {})] {
        std::vector<Batch> batches;
        batches.reserve(collections.size());
        for (const Collection& each : collections) batches.push_back(each.combine(each.pieces));
        return batches;
      },
      [on_done = on_done_](std::vector<Batch> batches) { on_done(std::move(batches)); }, context_.OnError());
}

}  // namespace nearjoin
