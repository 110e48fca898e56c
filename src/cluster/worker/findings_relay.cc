#include "cluster/worker/findings_relay.h"

#include <algorithm>
#include <utility>

#include "plan/steps.h"

namespace nearjoin {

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

void FindingsRelay::NoteMade(const google::protobuf::RepeatedField<uint32_t>& steps) {
  for (const uint32_t step : steps) made_at_.try_emplace(step, context_.runtime.Now());
  Tick();
}

void FindingsRelay::OnQuestion(const Caller& caller, uint32_t step) {
  When(step, scope_, [this, caller, step] {
    context_.calls.Give(
        caller, [rows = findings_.rows.at(StepAt(context_.plan(), step).kind())] { return Reply{rows}; });
  });
}

// The parent is asked before there is a finding, so that it passes it on without delay.
void FindingsRelay::Tick() {
  if (!next_ || adopting_) return;
  const Address* parent = context_.routes().ParentOf(context_.runtime.address());
  if (parent != nullptr && asked_for_ != next_) {
    asked_for_ = next_;
    Question question;
    question.set_finding(*next_);
    context_.calls.Ask(scope_, *parent, std::move(question),
                       [this, step = *next_](const std::optional<Reply>& reply) {
                         if (asked_for_ == step) asked_for_.reset();
                         if (reply) Adopt(step, reply->rows);
                       });
  }
  const auto made = made_at_.find(*next_);
  if (made == made_at_.end() || gather_) return;
  const double waited = context_.runtime.Now() - std::max(made->second, awaited_since_);
  if (parent != nullptr && waited < kRelayPatienceSeconds) return;
  gather_.emplace(context_, std::vector{Need{*next_, {0}, SelectRange(Selection::ROWS)}},
                  [this, step = *next_](const std::vector<Batch>& found) { Adopt(step, found.front()); });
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
        gather_.reset();
        if (more.base_deal != findings_.base_deal) partition_.reset();
        findings_ = std::move(more);
        MoveOn(step + 1);
        Tick();
      },
      context_.OnError());
}

}  // namespace nearjoin
