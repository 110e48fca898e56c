#include "cluster/worker/inflow.h"

#include <algorithm>
#include <tuple>
#include <unordered_map>
#include <utility>

#include "base/arithmetic.h"
#include "base/choices.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

constexpr size_t kQuestionsAtOnce = 128;
// More answers at once overflow the link's queue, and peers whose packets are dropped then seem unreachable.
constexpr uint64_t kBytesAtOnce = 4 * kMiB;
constexpr double kFirstPauseSeconds = 0.001;
constexpr double kPausePerTask = 1e-5;  // Looking for their keepers then takes under a hundredth of the time.

}  // namespace

Inflow::Inflow(JobContext& context, Need need, OnPiece on_piece, size_t products_per_question,
               std::function<void()> on_short)
    : context_(context),
      need_(std::move(need)),
      on_piece_(std::move(on_piece)),
      products_per_question_(products_per_question),
      on_short_(std::move(on_short)),
      unasked_(need_.tasks.begin(), need_.tasks.end()),
      scope_(context.runtime) {
  const size_t keepers = std::min(need_.tasks.size(), context.routes().workers().size());
  most_asking_ =
      std::min(kQuestionsAtOnce, 1 + kBytesAtOnce * std::max<size_t>(keepers, 1) / (need_.likely_bytes + 1));
}

void Inflow::Allow(size_t products) {
  allowed_ += products;
  AskMore();
}

void Inflow::AskMore() {
  // Grouping the tasks by their keepers takes a pass over all of them, so questions go out in batches.
  if (unasked_.empty() || asking_.size() > most_asking_ / 2) return;
  if (allowed_ == 0) return on_short_();
  if (StaysOnItsWorker(StepAt(context_.plan(), need_.step))) return AskKeepers();
  for (; allowed_ > 0 && !unasked_.empty(); --allowed_) Read(unasked_.extract(unasked_.begin()).value());
}

void Inflow::AskAgainSoon(double seconds) {
  if (std::exchange(pausing_, true)) return;
  scope_.After(seconds, [this] {
    pausing_ = false;
    AskMore();
  });
}

void Inflow::AskKeepers() {
  std::unordered_map<const Address*, std::vector<uint32_t>> tasks_of;
  for (const uint32_t task : unasked_) tasks_of[context_.routes().KeeperOf(need_.step, task)].push_back(task);
  if (const auto unmade = tasks_of.extract(nullptr)) {
    // If several of a step's products are needed, the other lost ones will be too, so all are made again at
    // once.
    const bool needs_one = need_.tasks.size() == 1 && need_.selection.table() == Selection::ROWS &&
                           !context_.layout().exchanges_base();
    context_.troubles.Want(need_.step, needs_one ? std::optional(need_.tasks.front()) : std::nullopt);
    // A block may be leased while its queries are still being read.
    const double longest =
        std::max(kTickSeconds, kPausePerTask * static_cast<double>(unmade.mapped().size()));
    AskAgainSoon(std::min(longest, kFirstPauseSeconds * ++pauses_));
    // Each worker waits for other products, so that a keeper's askers do not all come at once.
    const size_t workers = std::max<size_t>(context_.routes().workers().size(), 1);
    const size_t lot = std::min(lot_, 1 + unmade.mapped().size() / workers);
    const auto is_awaited = [lot, seed = Hash(context_.runtime.address())](uint32_t task) {
      return Hash(task, seed) % lot == 0;
    };
    const size_t put_off = std::erase_if(
        tasks_of, [&](const auto& kept) { return std::ranges::none_of(kept.second, is_awaited); });
    NoteShortcut("lots of chunks", put_off > 0);
  }
  // Keepers that owe the fewest answers go first. Each worker has its own order, so none is asked by all at
  // once.
  const uint64_t seed = Hash(context_.runtime.address(), unasked_.size());
  std::vector<std::tuple<size_t, uint64_t, const Address*>> keepers;
  keepers.reserve(tasks_of.size());
  // NOLINTNEXTLINE(bugprone-nondeterministic-pointer-iteration-order): they are sorted by their hashes next.
  for (const auto& [keeper, tasks] : tasks_of)
    keepers.emplace_back(asking_.count(*keeper), Hash(*keeper, seed), keeper);
  std::ranges::sort(keepers);
  for (const auto& [owed, hash, keeper] : keepers) {
    if (asking_.size() >= most_asking_) return;
    std::vector<uint32_t>& tasks = tasks_of[keeper];
    tasks.resize(std::min({tasks.size(), products_per_question_, allowed_}));
    Ask(*keeper, tasks);
    if (allowed_ == 0) return unasked_.empty() ? void() : on_short_();
  }
}

void Inflow::Ask(const Address& keeper, const std::vector<uint32_t>& tasks) {
  Question question;
  Question::Products& products = *question.mutable_products();
  products.set_step(need_.step);
  products.mutable_tasks()->Assign(tasks.begin(), tasks.end());
  *products.mutable_selection() = need_.selection;
  for (const uint32_t task : tasks) unasked_.erase(task);
  allowed_ -= tasks.size();
  const auto on_reply = [this, tasks, asked = asking_.insert(keeper)](std::optional<Reply> reply) {
    asking_.erase(asked);
    unasked_.insert(tasks.begin(), tasks.end());
    allowed_ += tasks.size();
    if (!reply) return AskAgainSoon(kTickSeconds);
    for (const uint32_t task : reply->tasks) unasked_.erase(task);
    allowed_ -= reply->tasks.size();
    if (!pausing_) AskMore();
    const OnPiece on_piece = on_piece_;
    on_piece(std::move(reply->rows), reply->tasks.size());
  };
  const auto still_keeps = [this, keeper, tasks] {
    return std::ranges::any_of(tasks, [&](uint32_t task) {
      const Address* now = context_.routes().KeeperOf(need_.step, task);
      return now != nullptr && *now == keeper;
    });
  };
  context_.calls.Ask(
      scope_, keeper, std::move(question), on_reply,
      {.waits = still_keeps, .detours = AreSmall(context_.plan(), need_.step, need_.selection.table())});
}

void Inflow::Read(uint32_t index) {
  const TaskId task{need_.step, index};
  const auto read = [work = context_.work, task, selection = need_.selection, deals = need_.deals] {
    return work->SelectStored(task.ToProto(), selection, deals);
  };
  const auto done = [this, task, on_piece = on_piece_](std::optional<Batch> rows) {
    if (rows) return on_piece(std::move(*rows), 1);
    unasked_.insert(task.index);
    ++allowed_;
    context_.troubles.Want(task.step, task.index, scope_.life());
    AskAgainSoon(kStuckRetrySeconds);
  };
  // Blocks' answers are read as they were written, with no slot.
  if (KindAt(context_.plan(), need_.step).is_block) {
    context_.store_gate.Write(scope_, 0, read, done, context_.OnError());
  } else {
    context_.store_gate.Persist(scope_, 0, read, done, context_.OnError());
  }
}

}  // namespace nearjoin
