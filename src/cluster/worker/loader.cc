#include "cluster/worker/loader.h"

#include <utility>

#include "base/arithmetic.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

constexpr size_t kPeersToTry = 3;
// A peer may get its orders a little later than this worker.
constexpr uint32_t kMostRefusals = 4;
constexpr double kPatienceSeconds = 3;  // Besides what a slot takes here.
constexpr double kChunkCost = 0.02;

}  // namespace

Loader::Loader(RunContext& context, FindingsRelay& relay, LoadingTurns& turns, const Holding& holding,
               std::shared_ptr<const Stripe> kept, std::function<void()> on_ready)
    : context_(context),
      relay_(relay),
      turns_(turns),
      number_(holding.stripe()),
      ready_peers_(holding.sources().begin(), holding.sources().end()),
      on_ready_(std::move(on_ready)),
      stripe_(std::move(kept)),
      scope_(context.runtime) {
  if (stripe_) return;
  relay.When(FindingToLoad(context.plan()), scope_, [this] { Begin(); });
  relay.When(FindingForStripes(context.plan()), scope_, [this] {
    has_final_cuts_ = true;
    Begin();
    BuildIfComplete();
  });
}

void Loader::Begin() {
  const auto& partition = relay_.partition();
  if (!partition) return;
  const uint64_t cuts = partition->deal() != nullptr ? partition->deal()->NameOfCuts() : 0;
  if (!slots_.empty() && cuts == cuts_) return StartMore();
  cuts_ = cuts;
  slots_scope_.emplace(context_.runtime);
  slots_.clear();
  rows_ = sourcing_ = asking_ = 0;
  const std::vector<Address> peers =
      ready_peers_.empty() ? context_.routes().HoldersOf(number_) : ready_peers_;
  const size_t tries = std::min(ready_peers_.empty() ? 1 : kPeersToTry, peers.size());
  for (SlotSource& source : partition->SlotsOf(number_)) {
    const uint64_t turn = (Hash(number_) >> 1) + slots_.size();
    Slot& slot = slots_.emplace_back(std::move(source));
    for (size_t next = 0; next < tries; ++next) {
      const Address& peer = peers[(turn + next) % peers.size()];
      if (peer != context_.runtime.address()) slot.peers.push_back(peer);
    }
  }
  missing_ = slots_.size();
  progress_at_ = context_.runtime.Now();
  for (const auto& [caller, question] : std::exchange(early_, {})) OnQuestion(caller, question);
  StartMore();
}

// Each stripe takes its share of the turns, so that all of them fill while the base is still being read.
void Loader::StartMore() {
  const Layout& layout = context_.layout();
  if (!has_final_cuts_ && rows_ > layout.most_stripe_rows()) return;
  const size_t most = std::max<size_t>(2, DivideUp(layout.loads_per_worker(), layout.stripes_per_worker()));
  for (uint32_t index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    if (slot.rows || slot.sourcing) continue;
    if (slot.peers.empty() && sourcing_ < most) {
      slot.sourcing = true;
      ++sourcing_;
      turns_.sources.Enter(*slots_scope_, [this, index](Turnstile::Turn turn) {
        slots_[index].source_turn = std::move(turn);
        GoToSource(index);
      });
    } else if (!slot.peers.empty() && !slot.asking && asking_ < most) {
      slot.asking = true;
      ++asking_;
      turns_.questions.Enter(*slots_scope_, [this, index](Turnstile::Turn turn) {
        slots_[index].question_turn = std::move(turn);
        Ask(index);
      });
    }
  }
}

void Loader::StopAsking(Slot& slot) {
  if (std::exchange(slot.asking, false)) --asking_;
  slot.question_turn.reset();
}

void Loader::Ask(uint32_t index) {
  if (slots_[index].peers.empty()) {
    StopAsking(slots_[index]);
    return StartMore();
  }
  Question question;
  question.mutable_slot()->set_stripe(number_);
  question.mutable_slot()->set_slot(index);
  question.mutable_slot()->set_cuts(cuts_);
  const Address peer = slots_[index].peers.back();
  context_.calls.Ask(*slots_scope_, peer, std::move(question),
                     [this, index, peer](std::optional<Reply> reply) {
                       Slot& slot = slots_[index];
                       if (reply) return Arrive(index, std::move(reply->rows));
                       StopAsking(slot);
                       if (++slot.refusals >= kMostRefusals || !context_.routes().Holds(peer, number_)) {
                         slot.refusals = 0;
                         for (Slot& each : slots_) std::erase(each.peers, peer);
                       }
                       StartMore();
                     });
}

void Loader::GoToSource(uint32_t index) {
  Slot& slot = slots_[index];
  const auto arrive = [this, index, began = context_.runtime.Now()](Batch rows) {
    slots_[index].has_sourced = true;
    source_latency_.Add(context_.runtime.Now() - std::max(began, read_at_));
    Arrive(index, std::move(rows));
  };
  if (const Need* need = std::get_if<Need>(&slot.source)) {
    slot.gather = std::make_unique<Gather>(
        context_, std::vector{*need}, [arrive](std::vector<Batch> rows) { arrive(std::move(rows.front())); });
    return;
  }
  const TaskId task{*FindStep(context_.plan(), Step::READ_BASE), std::get<ChunkNumber>(slot.source).chunk};
  context_.store_gate.Persist(
      scope_, kChunkCost,
      [work = context_.work, findings = relay_.findings(), task] {
        return work->ReadChunk(task.ToProto(), findings);
      },
      [this, arrive, task](std::pair<Batch, Receipt> read) {
        context_.counters.set_bytes_read(context_.counters.bytes_read() + BytesOf(read.first));
        if (StepAt(context_.plan(), task.step).urgency() == Step::UNLESS_REPORTED) {
          receipts_.push_back(std::move(read.second));
          scope_.After(kReportedSeconds, [this] { receipts_.pop_front(); });
        }
        arrive(std::move(read.first));
      },
      context_.OnError(task));
}

void Loader::Describe(Heartbeat& heartbeat) const {
  (stripe_ ? heartbeat.mutable_ready_stripes() : heartbeat.mutable_loading_stripes())->Add(number_);
  for (const Receipt& receipt : receipts_) *heartbeat.add_finished()->mutable_receipt() = receipt;
}

void Loader::Arrive(uint32_t index, Batch rows) {
  if (!context_.layout().values_on_scratch()) return Keep(index, HeldRows(std::move(rows)));
  slots_scope_->Persist(
      0, [work = context_.work, rows = std::move(rows)] { return work->PutOnScratch(rows); },
      [this, index](HeldRows held) { Keep(index, std::move(held)); }, context_.OnError());
}

void Loader::Keep(uint32_t index, HeldRows rows) {
  Slot& slot = slots_[index];
  StopAsking(slot);
  if (std::exchange(slot.has_sourced, false)) {
    --sourcing_;
    slot.source_turn.reset();
  }
  if (!slot.rows) {
    progress_at_ = context_.runtime.Now();
    slot.rows = std::move(rows);
    rows_ += slot.rows.size();
    for (const Caller& caller : std::exchange(slot.waiting, {})) Give(caller, slot.rows);
    --missing_;
    BuildIfComplete();
  }
  StartMore();
}

void Loader::BuildIfComplete() {
  if (has_final_cuts_ && missing_ == 0) turns_.builds.Enter(scope_, std::bind_front(&Loader::Build, this));
}

void Loader::Build(Turnstile::Turn turn) {
  build_turn_ = std::move(turn);
  std::vector<HeldRows> slots;
  slots.reserve(slots_.size());
  for (const Slot& slot : slots_) slots.push_back(slot.rows);
  scope_.Persist(
      context_.Cost(context_.layout().stripe_seconds()),
      [work = context_.work, partition = relay_.partition(), findings = relay_.findings(), number = number_,
       slots = std::move(slots)] { return work->BuildStripe(*partition, findings, number, slots); },
      [this](std::shared_ptr<const Stripe> stripe) {
        build_turn_.reset();
        stripe_ = std::move(stripe);
        on_ready_();
      },
      [this, report = context_.OnError()](const Error& error) {
        build_fails_ = true;  // The worker's other stripes must not wait for a build that keeps failing.
        report(error);
      },
      Scope::Lane::kCompute);
}

void Loader::Give(const Caller& caller, HeldRows rows) {
  context_.calls.Give(caller, [rows = std::move(rows)] { return Reply{rows.Load()}; });
}

// A caller whose cuts are not the final ones will drop whatever it gets.
void Loader::OnQuestion(const Caller& caller, const Question::Slot& question) {
  if (stripe_) return Give(caller, stripe_->slots().at(question.slot()));
  if (slots_.empty()) return void(early_.emplace_back(caller, question));
  if (question.cuts() != cuts_) return;
  Slot& slot = slots_.at(question.slot());
  if (slot.rows) return Give(caller, slot.rows);
  slot.waiting.push_back(caller);
  // The caller and this worker each think that the slot is the other's to fetch. One must go to the source,
  // or they would wait for each other.
  if (!slot.peers.empty() && (!slot.asking || slot.peers.back() == caller->first)) {
    slot.peers.clear();
    StartMore();
  }
}

// A holder that has done its share takes over the slots of a peer that is much slower.
void Loader::Tick() {
  // Until the whole base is read, a peer may be waiting for its chunks.
  if (!relay_.Has(FindingForStripes(context_.plan()))) progress_at_ = read_at_ = context_.runtime.Now();
  if (missing_ == 0 || sourcing_ > 0 || !ready_peers_.empty()) return;
  if (context_.store_is_busy && !StripesAreGathered(context_.plan())) return;
  const double patience =
      kPatienceSeconds + source_latency_.Late(kPatienceSeconds + 3 * context_.layout().stripe_seconds());
  if (context_.runtime.Now() - progress_at_ < patience) return;
  const auto late =
      std::ranges::find_if(slots_, [](const Slot& slot) { return !slot.rows && !slot.peers.empty(); });
  if (late == slots_.end()) return;
  const Address peer = late->peers.back();
  for (Slot& slot : slots_) std::erase(slot.peers, peer);
  StartMore();
}

}  // namespace nearjoin
