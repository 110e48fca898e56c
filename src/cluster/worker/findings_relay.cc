#include "cluster/worker/findings_relay.h"

#include <algorithm>
#include <utility>

#include "plan/steps.h"

namespace nearjoin {

FindingsRelay::FindingsRelay(JobContext& context, Findings kept)
    : context_(context), kept_(std::move(kept)), scope_(context.runtime) {
  for (uint32_t step = 0; std::cmp_less(step, context.plan().steps_size()); ++step) {
    const Step& each = StepAt(context.plan(), step);
    if (each.keeping() != Step::FINDING) continue;
    Question question;
    question.set_finding(step);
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

Detached FindingsRelay::Follow() {
  for (auto& [step, relay] : relays_) {
    const Step::Kind kind = StepAt(context_.plan(), step).kind();
    const Batch found = co_await scope_.Expect<Batch>([&](const auto& done) {
      on_arrival_ = done;
      Await(step);
    });
    if (kept_.rows.contains(kind) && kept_.hashes.at(kind) != relay.hash()) kept_ = {};
    if (kept_.rows.contains(kind)) kept_.rows[kind] = found;  // One copy is enough.
    const auto add = [work = context_.work, findings = findings_, kept = kept_, kind, found] {
      return kept.rows.contains(kind) ? findings.With(kind, kept)
                                      : findings.With(work->plan(), kind, found, work->pool());
    };
    Findings more = co_await scope_.Persist(add, context_.OnError());
    gather_.reset();
    if (more.base_deal != findings_.base_deal || kind == Step::TRAIN) partition_.reset();
    findings_ = std::move(more);
  }
  Await(std::nullopt);
}

Findings FindingsRelay::FindingsFor(Step::Kind kind) const {
  return kept_.rows.contains(kind) && !findings_.rows.contains(kind) ? findings_.With(kind, kept_)
                                                                     : findings_;
}

Findings FindingsRelay::ToKeep() const {
  Findings own;
  for (const auto& [kind, found] : findings_.rows) {
    if (StripesAreListed(context_.plan()) && KindOf(context_.plan(), kind).stays_with_stripes)
      own = own.With(kind, findings_);
  }
  return own.rows.size() < kept_.rows.size() ? kept_ : own;
}

void FindingsRelay::Await(std::optional<uint32_t> step) {
  next_ = step;
  while (!waiters_.empty() && Has(waiters_.begin()->first)) waiters_.extract(waiters_.begin()).mapped()();
  Tick();
}

void FindingsRelay::When(std::optional<uint32_t> step, const Scope& scope, std::function<void()> callback) {
  Has(step) ? callback() : void(waiters_.emplace(*step, scope.WhileOpen(std::move(callback))));
}

const std::shared_ptr<const Partition>& FindingsRelay::partition() {
  if (!partition_) partition_ = MakePartition(context_.plan(), findings_);
  return partition_;
}

void FindingsRelay::NoteMade(const google::protobuf::RepeatedField<uint32_t>& made) {
  made_.assign(made.begin(), made.end());
  Tick();
}

void FindingsRelay::Tick() {
  if (next_) relays_.at(*next_).Tick(std::ranges::count(made_, *next_) > 0);
}

}  // namespace nearjoin
