#include "cluster/worker/loading/loader.h"

#include <utility>

#include "cluster/worker/loading/peer_copy.h"
#include "cluster/worker/loading/shared_reading.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

constexpr int kPeersToTry = 3;
constexpr double kTilePollSeconds = 0.002;

}  // namespace

Loader::Loader(Loading& loading, Intake& intake, const Holding& holding,
               std::shared_ptr<const StripeLog> kept, std::function<void()> on_ready)
    : loading_(loading),
      intake_(intake),
      number_(holding.stripe()),
      ready_peers_(holding.sources().begin(),
                   holding.sources().begin() + std::min(kPeersToTry, holding.sources_size())),
      on_ready_(std::move(on_ready)),
      kept_(std::move(kept)) {
  if (kept_) context_.work->AdoptStripe(*kept_);
  if (KeptOneFits()) {
    stripe_ = std::move(kept_);
    return;
  }
  const Plan& plan = context_.plan();
  const auto advance_at = [&](auto broadcast) {
    loading.relay.When(broadcast, scope_, [this] { Advance(); });
  };
  advance_at(BroadcastToLoad(plan));
  advance_at(BroadcastForStripes(plan));
}

bool Loader::has_final_cuts() const { return loading_.relay.Has(BroadcastForStripes(context_.plan())); }

bool Loader::KeptOneFits() const {
  return kept_ && has_final_cuts() &&
         kept_->fingerprint() == loading_.relay.partition()->fingerprints().at(number_);
}

// A build keeps its rows until it ends, so no others are brought meanwhile.
void Loader::Advance() {
  if (KeptOneFits()) return Finish(std::exchange(kept_, nullptr));
  if (stripe_ || (kept_ && !has_final_cuts())) return;
  kept_.reset();
  const auto& partition = loading_.relay.partition();
  if (!partition || build_permit_) return;
  const uint64_t cuts =
      partition->deal() != nullptr ? Hash(partition->deal()->SelectPart(number_).SerializeAsString()) : 0;
  if (!supply_ || cuts != cuts_) {
    cuts_ = cuts;
    cuts_scope_.emplace(context_.runtime);
    unbuilt_.clear();
    unchecked_.reset();
    BeginSupply();
  } else if (!unbuilt_.empty() && (has_final_cuts() || FitsItsRoom())) {
    loading_.builds.Enter(*cuts_scope_, std::bind_front(&Loader::Build, this, std::exchange(unbuilt_, {})));
  } else if (unchecked_ && has_final_cuts()) {
    Check(*std::exchange(unchecked_, {}));
  }
}

void Loader::BeginSupply() {
  const auto on_complete = [this](std::vector<HeldRows> slots) {
    unbuilt_ = std::move(slots);
    Advance();
  };
  supply_.reset();
  if (!StripesAreGathered(context_.plan())) {
    supply_ = std::make_unique<SharedReading>(loading_, number_, ready_peers_, on_complete);
  } else if (ready_peers_.empty()) {
    supply_ = intake_.Begin(number_, on_complete);
  } else {
    supply_ = std::make_unique<PeerCopy>(loading_, number_, ready_peers_.back(), on_complete, [this] {
      if (!loading_.MayAskAgain(ready_peers_.back(), number_, ++refusals_)) {
        ready_peers_.pop_back();
        refusals_ = 0;
      }
      BeginSupply();
    });
  }
  for (const auto& [caller, slot] : std::exchange(early_, {})) supply_->OnQuestion(caller, slot);
}

// A stripe that does not is likely to be cut anew.
bool Loader::FitsItsRoom() const {
  uint64_t rows = 0;
  uint64_t bytes = 0;
  for (const HeldRows& slot : unbuilt_) {
    rows += slot.size();
    bytes += slot.bytes();
  }
  return StripesAreGathered(context_.plan()) && rows <= context_.layout().most_stripe_rows() &&
         bytes <= context_.layout().most_stripe_bytes();
}

Detached Loader::Build(std::vector<HeldRows> slots, Turnstile::Permit permit) {
  build_permit_ = std::move(permit);
  // Tiles that are on their way go first. Behind the build they would seem late, and be scored twice.
  const double deadline = context_.runtime.Now() + kTickSeconds;
  const bool codes = !context_.layout().has_elevator();
  while (codes && loading_.awaits_tiles() && context_.runtime.Now() < deadline)
    co_await scope_.Sleep(kTilePollSeconds);
  const auto final_partition = has_final_cuts() ? loading_.relay.partition() : nullptr;
  scope_.Persist(
      codes ? context_.Cost(context_.layout().stripe_seconds()) : 0,
      [work = context_.work, final_partition, broadcasts = loading_.relay.broadcasts(), number = number_,
       slots] { return work->BuildStripe(final_partition.get(), broadcasts, number, slots); },
      [this, final_partition](BuiltStripe built) {
        build_permit_.reset();
        if (final_partition) return Finish(std::move(built.stripe));
        unchecked_ = std::move(built);
        Advance();
      },
      [this, report = context_.OnError()](const Error& error) {
        build_fails_ = true;  // The worker's other stripes must not wait for a build that keeps failing.
        report(error);
      },
      codes ? Scope::Lane::kCompute : Scope::Lane::kStore);
}

void Loader::Check(const BuiltStripe& built) {
  scope_.Persist(
      0,
      [work = context_.work, partition = loading_.relay.partition(), number = number_, built] {
        partition->RequireComplete(number, built.counts);
        return built.stripe;
      },
      std::bind_front(&Loader::Finish, this), context_.OnError());
}

void Loader::Finish(std::shared_ptr<const StripeLog> stripe) {
  stripe_ = std::move(stripe);
  for (const auto& [caller, slot] : std::exchange(early_, {})) OnQuestion(caller, slot);
  on_ready_();
}

void Loader::OnQuestion(const Caller& caller, uint32_t slot) {
  if (!stripe_) return supply_ ? supply_->OnQuestion(caller, slot) : void(early_.emplace_back(caller, slot));
  const auto slots = static_cast<uint32_t>(stripe_->slots().size());
  if (slot >= slots) return;
  context_.calls.Give(caller, [rows = stripe_->slots()[slot], slots, edition = edition_] {
    return Reply{.rows = rows.Load(), .slots = slots, .edition = edition};
  });
}

void Loader::Tick() {
  if (supply_) supply_->Tick();
}

void Loader::Describe(Heartbeat& heartbeat) const {
  (built() ? heartbeat.mutable_ready_stripes() : heartbeat.mutable_loading_stripes())->Add(number_);
  if (supply_) supply_->Describe(heartbeat);
}

}  // namespace nearjoin
