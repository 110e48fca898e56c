#include "cluster/worker/holder.h"

#include <ranges>
#include <utility>

#include "plan/steps.h"

namespace nearjoin {
namespace {

// A claim whose tile has not come by this time stops taking room in the queue, as its owner may be dead. The
// time is longer if claims have been slow lately.
constexpr double kClaimSeconds = 0.3;
// A holder pauses this long after an error. Otherwise one that fails quickly would claim every tile.
constexpr double kRestSeconds = 0.5;
constexpr double kLeastRoom = 1.0 / 64;
// Claims keep the queue full, so small tiles that come unasked get this much room besides.
constexpr double kUnaskedRoom = 2;
constexpr double kIdleTicks = 12;
constexpr double kUnderusedShare = 0.25;

// Empty if it is damaged.
std::optional<TileInput> Unpack(Tile tile, ShippedQueries& shipped, uint64_t identity) {
  TileInput input{.queries = {shipped.Unseal(identity + tile.queries_name())},
                  .floors = std::move(*tile.mutable_floors())};
  if (!input.queries.batch) return std::nullopt;
  if (!tile.members().empty())
    input.queries = {
        Take(input.queries.batch, ToArray(std::vector(tile.members().begin(), tile.members().end())))};
  if (!tile.probe_offsets().empty())
    input.probes.offsets.assign(tile.probe_offsets().begin(), tile.probe_offsets().end());
  input.probes.values.assign(tile.probe_lists().begin(), tile.probe_lists().end());
  return input;
}

}  // namespace

void Holder::Hold(const google::protobuf::RepeatedPtrField<Holding>& holdings) {
  std::erase_if(loaders_, [&](const auto& held) {
    return std::ranges::none_of(holdings,
                                [&](const Holding& holding) { return holding.stripe() == held.first; });
  });
  StripesByNumber kept = std::exchange(kept_, {});
  for (const Holding& holding : holdings) {
    loaders_.try_emplace(holding.stripe(), loading_, intake_, holding, std::move(kept[holding.stripe()]),
                         [this] {
                           // Tiles that waited for the stripe to be built were not running meanwhile.
                           lap_start_ = idle_since_ = built_at_ = context_.runtime.Now();
                           context_.report_now();
                           ClaimMore();
                         });
  }
}

std::shared_ptr<const Stripe> Holder::StripeAt(uint32_t number) const {
  const auto held = loaders_.find(number);
  return held == loaders_.end() ? nullptr : held->second.stripe();
}

StripesByNumber Holder::ReadyStripes() const {
  StripesByNumber ready;
  for (const auto& [number, loader] : loaders_) {
    if (loader.stripe()) ready[number] = loader.stripe();
  }
  return ready;
}

void Holder::OnQuestion(const Caller& caller, const Question::Slot& question) {
  if (const auto held = loaders_.find(question.stripe()); held != loaders_.end())
    held->second.OnQuestion(caller, question.slot());
}

void Holder::OnQuestion(const Caller& caller, const Question::Columns& question) {
  if (const auto stripe = StripeAt(question.stripe())) {
    context_.calls.Give(caller,
                        [stripe, question] { return Reply{stripe->CarriedColumns(question.positions())}; });
  }
}

void Holder::OnOffer(const Address& owner, const TileKey& key) {
  Ticket ticket(owner, key);
  if (running_.contains(ticket) || claimed_at_.contains(ticket)) return;
  ticket.is_shared = context_.routes().HoldersOf(ticket.stripe).size() > 1;
  ticket.offered_at = context_.runtime.Now();
  offers_.insert(ticket);
  ClaimMore();
}

void Holder::OnWithdraw(const Address& owner, const TileKey& key) {
  const Ticket ticket(owner, key);
  offers_.erase(ticket);
  if (const auto running = running_.find(ticket); running != running_.end()) *running->second = false;
  if (claimed_at_.erase(ticket) > 0) ClaimMore();
}

// Small tiles are scored sooner than a claim is answered, so many must be under way to keep the core busy.
double Holder::RoomFor(const Ticket& ticket) const {
  if (ticket.queries == 0) return 1;
  return std::max(kLeastRoom, ShareOfFullTile(context_.layout(), ticket.queries));
}

double Holder::RoomLeft() const {
  double room = context_.layout().tiles_per_worker();
  for (const auto& [ticket, claimed_at] : claimed_at_) room -= RoomFor(ticket);
  for (const auto& [ticket, wanted] : running_) room -= RoomFor(ticket);
  return room;
}

// A tile would wait behind a stripe that is being built, and seem late.
bool Holder::TakesTiles() const {
  return !winds_down_ && context_.runtime.Now() >= resting_until_ &&
         std::ranges::none_of(loaders_ | std::views::values, &Loader::is_building);
}

void Holder::ClaimMore() {
  if (offers_.empty() || !TakesTiles()) return;
  double room = RoomLeft();
  // Tiles that no other worker could score go first.
  for (const bool shared : {false, true}) {
    for (auto offer = offers_.begin(); offer != offers_.end() && room > 0;) {
      if (offer->is_shared != shared || !StripeAt(offer->stripe)) {
        ++offer;
        continue;
      }
      room -= RoomFor(*offer);
      if (room < 0) return;
      context_.peers.Send(offer->owner, &PeerMessage::mutable_claim, offer->key());
      claimed_at_[*offer] = context_.runtime.Now();
      offer = offers_.erase(offer);
    }
  }
}

void Holder::OnTile(const Address& owner, Tile tile) {
  Ticket ticket(owner, tile.key());
  const double now = context_.runtime.Now();
  const bool is_unasked = ticket.queries > 0;
  const auto claim = claimed_at_.extract(ticket);
  // A tile that comes after its claim has lapsed took at least that long.
  if (!is_unasked) claim_latency_.Add(claim ? now - claim.mapped() : kClaimSeconds + claim_latency_.Usual(0));
  if (claim) ticket.queries = claim.key().queries;
  offers_.erase(ticket);
  const auto shipped = recent_queries_.Of(tile, context_.layout().tiles_per_worker());
  if (running_.contains(ticket)) return ClaimMore();
  const auto stripe = StripeAt(ticket.stripe);
  if (is_unasked && !(stripe && TakesTiles() && RoomLeft() > -kUnaskedRoom))
    return context_.peers.Send(owner, &PeerMessage::mutable_decline, ticket.key());
  if (!stripe) return ClaimMore();

  std::function<TileInput()> own_input;
  if (!shipped) return context_.peers.Send(owner, &PeerMessage::mutable_decline, ticket.key());
  if (owner == context_.runtime.address()) {
    const Owner* own = owner_of_(tile.key());
    if (own != nullptr) own_input = own->InputOf(ticket.visit);
    if (!own_input) return ClaimMore();
  }

  if (running_.empty()) lap_start_ = now;
  const auto wanted = running_[ticket] = std::make_shared<std::atomic<bool>>(true);
  const Step& step = StepAt(context_.plan(), ticket.task.step);
  scope_.Try(
      Scope::Lane::kCompute, context_.Cost(step.task_seconds() / context_.layout().stripes()),
      [work = context_.work, kind = step.kind(), stripe, tile = std::move(tile), shipped, own_input,
       wanted]() mutable -> std::optional<Outcome> {
        if (!*wanted) return std::nullopt;
        const auto input = own_input ? own_input() : Unpack(std::move(tile), *shipped, work->identity());
        if (!input) return std::nullopt;
        Scored scored = stripe->Score(work->plan(), kind, *input, work->pool());
        Outcome outcome;
        outcome.result.set_pairs(scored.pairs);
        if (own_input) {
          outcome.candidates = std::move(scored.candidates);
        } else {
          *outcome.result.mutable_candidates() = SealCandidates(scored.candidates, work->identity());
        }
        return outcome;
      },
      [this, ticket, wanted](std::optional<Outcome> outcome) {
        if (*wanted) context_.peers.NoteRows(ticket.owner, outcome.has_value());
        Answer(ticket, std::move(outcome));
      },
      [this, ticket](const Error& error) {
        context_.troubles.Note(error);
        resting_until_ = context_.runtime.Now() + kRestSeconds;
        Answer(ticket, {});
      });
}

void Holder::Answer(const Ticket& ticket, std::optional<Outcome> outcome) {
  const double now = context_.runtime.Now();
  const double seconds = now - std::exchange(lap_start_, now);
  busy_seconds_ += seconds;
  idle_since_ = now;
  const bool is_wanted = *running_.extract(ticket).mapped();
  if (outcome) {
    context_.counters.set_pairs(context_.counters.pairs() + outcome->result.pairs());
    *outcome->result.mutable_key() = ticket.key();
    outcome->result.set_seconds(static_cast<float>(seconds));
    if (ticket.owner != context_.runtime.address()) {
      PeerMessage reply;
      *reply.mutable_result() = std::move(outcome->result);
      context_.peers.Send(ticket.owner, std::move(reply));
    } else if (Owner* owner = owner_of_(outcome->result.key())) {
      owner->OnCandidates(ticket.owner, outcome->result, std::move(outcome->candidates));
    }
  } else if (is_wanted) {
    context_.peers.Send(ticket.owner, &PeerMessage::mutable_decline, ticket.key());
  }
  ClaimMore();
}

void Holder::Tick() {
  for (auto& [stripe, loader] : loaders_) loader.Tick();
  idle_share_ += ((IdleSeconds() > 0 ? 1 : 0) - idle_share_) / kIdleTicks;
  const double lapsed_before = context_.runtime.Now() - std::max(kClaimSeconds, claim_latency_.Late(0));
  std::erase_if(claimed_at_, [&](const auto& claim) { return claim.second < lapsed_before; });
  // Stale offers can be dropped, because owners repeat any offer that is still open.
  std::erase_if(offers_, [&](const Ticket& offer) {
    return !context_.routes().TakesPart(offer.owner) || !loaders_.contains(offer.stripe);
  });
  ClaimMore();
}

double Holder::IdleSeconds() const {
  const bool loading = std::ranges::any_of(loaders_, [](const auto& held) { return !held.second.stripe(); });
  return loading || !running_.empty() ? 0 : context_.runtime.Now() - idle_since_;
}

void Holder::Describe(Heartbeat& heartbeat) const {
  for (const auto& [stripe, loader] : loaders_) loader.Describe(heartbeat);
  heartbeat.set_wound_down(winds_down_ && claimed_at_.empty() && running_.empty());
  heartbeat.set_busy_seconds(busy_seconds_);
  heartbeat.set_run_seconds(context_.runtime.Now() - started_at_);
  heartbeat.set_idle_for_seconds(IdleSeconds());
  double oldest = context_.runtime.Now();
  for (const Ticket& offer : offers_) {
    if (!offer.is_shared && StripeAt(offer.stripe))
      oldest = std::min(oldest, std::max(offer.offered_at, built_at_));
  }
  heartbeat.set_backlog_seconds(static_cast<float>(context_.runtime.Now() - oldest));
  heartbeat.set_underused(idle_share_ > kUnderusedShare);
}

}  // namespace nearjoin
