#include "cluster/worker/findings_relay.h"

#include <algorithm>
#include <utility>

#include "plan/steps.h"

namespace nearjoin {
namespace {

constexpr ptrdiff_t kChildren = 16;
// A parent that takes longer may be cut off from the store. A busy store gets more time.
constexpr double kParentSeconds = 4;
constexpr double kBusyParentSeconds = 20;
constexpr double kMissingPauseSeconds = 1;

}  // namespace

FindingsRelay::FindingsRelay(RunContext& context, Findings kept)
    : context_(context), findings_(std::move(kept)), scope_(context.runtime) {
  MoveOn(0);
}

void FindingsRelay::MoveOn(uint32_t first_step) {
  next_.reset();
  awaited_since_ = context_.runtime.Now();
  for (uint32_t step = first_step; !next_ && std::cmp_less(step, context_.plan().steps_size()); ++step) {
    const Step& each = StepAt(context_.plan(), step);
    if (each.keeping() == Step::FINDING && !findings_.rows.contains(each.kind())) next_ = step;
  }
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    if (!*waiter.life) continue;
    if (Has(waiter.step)) {
      waiter.callback();
    } else {
      waiters_.push_back(std::move(waiter));
    }
  }
}

void FindingsRelay::When(std::optional<uint32_t> step, const Scope& scope, std::function<void()> callback) {
  if (Has(step)) return callback();
  waiters_.push_back({*step, scope.life(), std::move(callback)});
}

const std::shared_ptr<const Partition>& FindingsRelay::partition() {
  if (!partition_) partition_ = MakePartition(context_.plan(), findings_);
  return partition_;
}

void FindingsRelay::NoteStored(const google::protobuf::RepeatedField<uint32_t>& steps) {
  for (const uint32_t step : steps) stored_at_.try_emplace(step, context_.runtime.Now());
  Tick();
}

void FindingsRelay::OnQuestion(const Caller& caller, uint32_t step) {
  When(step, scope_, [this, caller, step] {
    context_.calls.Give(
        caller, [rows = findings_.rows.at(StepAt(context_.plan(), step).kind())] { return Reply{rows}; });
  });
}

std::optional<Address> FindingsRelay::Parent() const {
  const auto& workers = context_.routes().workers();
  const ptrdiff_t place = std::ranges::find(workers, context_.runtime.address()) - workers.begin();
  if (place < kChildren || place == workers.size()) return std::nullopt;
  return workers[static_cast<int>(place / kChildren - 1)];
}

// The parent is asked before there is a finding, so that it passes it on without delay.
void FindingsRelay::Tick() {
  if (!next_ || adopting_) return;
  const std::optional<Address> parent = Parent();
  if (parent && asked_for_ != next_) {
    asked_for_ = next_;
    Question question;
    question.set_finding(*next_);
    context_.calls.Ask(scope_, *parent, std::move(question),
                       [this, step = *next_](const std::optional<Reply>& reply) {
                         if (asked_for_ == step) asked_for_.reset();
                         if (reply) Adopt(step, reply->rows);
                       });
  }
  const auto stored = stored_at_.find(*next_);
  if (stored == stored_at_.end() || reading_) return;
  const double waited = context_.runtime.Now() - std::max(stored->second, awaited_since_);
  if (!parent || waited > (context_.store_is_busy ? kBusyParentSeconds : kParentSeconds)) Read();
}

void FindingsRelay::Read() {
  reading_ = true;
  const TaskId task{*next_, 0};
  const auto pause = [this] {
    scope_.After(scope_.Jittered(kMissingPauseSeconds), [this] { reading_ = false; });
  };
  scope_.Try(
      Scope::Lane::kStore, 0,
      [work = context_.work, task] {
        return work->SelectStored(task.ToProto(), SelectRange(Selection::ROWS));
      },
      [this, task, pause](const std::optional<Batch>& found) {
        if (found) {
          reading_ = false;
          return Adopt(task.step, *found);
        }
        context_.troubles.Want(task.step, task.index);
        pause();
      },
      [this, pause](const Error& error) {
        context_.troubles.Note(error);
        pause();
      });
}

void FindingsRelay::Adopt(uint32_t step, const Batch& found) {
  if (next_ != step || std::exchange(adopting_, true)) return;
  scope_.Persist(
      0,
      [work = context_.work, findings = findings_, step, found] {
        return findings.With(work->plan(), StepAt(work->plan(), step).kind(), found, work->pool());
      },
      [this, step](Findings more) {
        adopting_ = false;
        if (more.base_deal != findings_.base_deal) partition_.reset();
        findings_ = std::move(more);
        MoveOn(step + 1);
        Tick();
      },
      context_.OnError());
}

}  // namespace nearjoin
