#include "cluster/worker/broadcast_relay.h"

#include <algorithm>
#include <utility>

#include "plan/steps.h"

namespace nearjoin {

BroadcastRelay::BroadcastRelay(JobContext& context, Broadcasts kept)
    : context_(context), kept_(std::move(kept)), scope_(context.runtime) {
  for (uint32_t step = 0; std::cmp_less(step, context.plan().steps_size()); ++step) {
    const Step& each = StepAt(context.plan(), step);
    if (each.keeping() != Step::FINDING) continue;
    Question question;
    question.set_broadcast(step);
    const auto go_to_source = [this, step] {
      gather_.emplace(
          context_, std::vector{Need{step, {0}, SelectRange(Selection::ROWS)}},
          [this, step](const std::vector<Batch>& found) { relays_.at(step).Have(found.front()); });
    };
    relays_.try_emplace(step, context, question,
                        Relay::Hooks{go_to_source, [this](const Batch& found) { on_arrival_(found); }});
  }
  Follow();
}

Detached BroadcastRelay::Follow() {
  for (auto& [step, relay] : relays_) {
    const Step::Kind kind = StepAt(context_.plan(), step).kind();
    const Batch found = co_await scope_.Expect<Batch>([&](const auto& done) {
      on_arrival_ = done;
      Await(step);
    });
    if (kept_.rows.contains(kind) && kept_.hashes.at(kind) != relay.hash()) kept_ = {};
    if (kept_.rows.contains(kind)) kept_.rows[kind] = found;  // One copy is enough.
    const auto add = [work = context_.work, broadcasts = broadcasts_, kept = kept_, kind, found] {
      return kept.rows.contains(kind) ? broadcasts.With(kind, kept)
                                      : broadcasts.With(work->plan(), kind, found, work->pool());
    };
    Broadcasts more = co_await scope_.Persist(add, context_.OnError());
    gather_.reset();
    if (more.base_deal != broadcasts_.base_deal || kind == Step::TRAIN) partition_.reset();
    broadcasts_ = std::move(more);
  }
  Await(std::nullopt);
}

Broadcasts BroadcastRelay::BroadcastsFor(Step::Kind kind) const {
  return kept_.rows.contains(kind) && !broadcasts_.rows.contains(kind) ? broadcasts_.With(kind, kept_)
                                                                       : broadcasts_;
}

Broadcasts BroadcastRelay::ToKeep() const {
  Broadcasts own;
  for (const auto& [kind, found] : broadcasts_.rows) {
    if (StripesAreListed(context_.plan()) && KindOf(context_.plan(), kind).stays_with_stripes)
      own = own.With(kind, broadcasts_);
  }
  return own.rows.size() < kept_.rows.size() ? kept_ : own;
}

void BroadcastRelay::Await(std::optional<uint32_t> step) {
  next_ = step;
  while (!waiters_.empty() && Has(waiters_.begin()->first)) waiters_.extract(waiters_.begin()).mapped()();
  Tick();
}

void BroadcastRelay::When(std::optional<uint32_t> step, const Scope& scope, std::function<void()> callback) {
  Has(step) ? callback() : void(waiters_.emplace(*step, scope.WhileOpen(std::move(callback))));
}

const std::shared_ptr<const Partition>& BroadcastRelay::partition() {
  if (!partition_) partition_ = MakePartition(context_.plan(), broadcasts_);
  return partition_;
}

void BroadcastRelay::NoteMade(const google::protobuf::RepeatedField<uint32_t>& made) {
  made_.assign(made.begin(), made.end());
  Tick();
}

void BroadcastRelay::Tick() {
  if (next_) relays_.at(*next_).Tick(std::ranges::count(made_, *next_) > 0);
}

}  // namespace nearjoin
