#include "cluster/worker/product_store.h"

#include <algorithm>
#include <utility>

#include "base/arithmetic.h"
#include "exchange/tallies.h"
#include "plan/steps.h"
#include "work/step_kind.h"

namespace nearjoin {
namespace {

// An answer takes no further product once it has this much.
constexpr uint64_t kAnswerBytes = 4 * kMiB;

}  // namespace

void ProductStore::Put(TaskId task, std::function<Product(const Broadcasts&)> make_product) {
  if (!products_.try_emplace(task).second) return;
  relay_.When(context_.work->needs().BroadcastToKeep(task.step), scope_,
              [this, task, make_product = std::move(make_product)] {
                scope_.Persist(
                    0,
                    [work = context_.work, broadcasts = relay_.broadcasts(), make_product] {
                      return make_product(broadcasts);
                    },
                    [this, task](Product product) {
                      if (products_.contains(task)) products_[task] = std::move(product);
                      AnswerWaiting();
                    },
                    context_.OnError(task));
              });
}

void ProductStore::AnswerWaiting() {
  for (const auto& [caller, question] : std::exchange(waiting_, {})) OnQuestion(caller, question);
}

void ProductStore::Drop(TaskId task) {
  if (products_.erase(task) == 0) return;
  AnswerWaiting();
  context_.report_now();
}

void ProductStore::DropStep(uint32_t step) {
  products_.erase(products_.lower_bound({step, 0}), products_.lower_bound({step + 1, 0}));
}

std::set<uint32_t> ProductStore::TasksOf(uint32_t step) const {
  std::set<uint32_t> tasks;
  for (auto kept = products_.lower_bound({step, 0}); kept != products_.end() && kept->first.step == step;
       ++kept)
    tasks.insert(kept->first.index);
  return tasks;
}

void ProductStore::OnQuestion(const Caller& caller, const Question::Products& question) {
  std::vector<uint32_t> tasks;
  std::vector<KeyedRows> tables;
  std::vector<Product> tallied;
  const Selection::Table table = question.selection().table();
  for (const uint32_t task : question.tasks()) {
    const auto product = products_.find({question.step(), task});
    if (product == products_.end()) continue;
    if (!product->second) return void(waiting_.emplace_back(caller, question));
    tasks.push_back(task);
    if (table == Selection::ANSWERS) continue;
    AreTallies(table) ? tallied.push_back(*product->second) : tables.push_back(product->second->at(table));
  }
  if (tasks.empty()) return;
  if (table == Selection::ANSWERS) {
    return context_.calls.Give(
        caller,
        [work = context_.work, tasks, step = question.step(), selection = question.selection()] {
          const Plan& plan = work->plan();
          return Reply{.rows = KindAt(plan, step).select_answers(*work, StepAt(plan, step), selection),
                       .tasks = tasks};
        },
        AreSmall(context_.plan(), question.step(), table));
  }
  if (AreTallies(table)) {
    return context_.calls.Give(
        caller,
        [tasks, tallied, ranges = question.selection()] {
          return Reply{.rows = TallyRanges(tallied, ranges), .tasks = tasks};
        },
        /*is_small=*/true);
  }
  // An answer that crosses no network is best given whole, since pieces would be copied once more.
  const bool is_own = caller->first == context_.runtime.address();
  uint64_t most_bytes = is_own ? UINT64_MAX : kAnswerBytes;
  if (question.selection().has_most_bytes())
    most_bytes = std::min(most_bytes, question.selection().most_bytes() + 1);
  context_.calls.Give(
      caller,
      [work = context_.work, is_own, most_bytes, tasks = std::move(tasks), tables = std::move(tables),
       selection = question.selection()] {
        Reply reply;
        if (!is_own) reply.picks = KeyedRows::PickFrom(tables, selection, most_bytes);
        size_t taken = reply.picks.size();
        if (taken == 0)
          std::tie(reply.rows, taken) = KeyedRows::SelectFrom(tables, selection, most_bytes, work->pool());
        reply.tasks.assign(tasks.begin(), tasks.begin() + static_cast<ptrdiff_t>(taken));
        return reply;
      },
      AreSmall(context_.plan(), question.step(), table));
}

void ProductStore::Describe(Heartbeat& heartbeat) const {
  for (const auto& [task, product] : products_) heartbeat.add_products(task.Packed());
}

}  // namespace nearjoin
