#include "cluster/worker/holder.h"

#include <ranges>
#include <utility>

#include "cluster/worker/loading/borrowing.h"
#include "cluster/worker/spread_order.h"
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
constexpr double kRememberedPace = 0.8;  // After each tile. Visitors cost far less than queries at home.
constexpr double kTrustedWaits = 3;      // A queue's forecast counts up to so many times its age.
constexpr double kIdleTicks = 12;
constexpr double kUnderusedShare = 0.25;
// Long tiles hardly gain from sharing a parcel. Those that another holder could take sooner even lose.
constexpr double kLongestParcelSeconds = 8;
constexpr double kLongestSharedParcelSeconds = 0.5;

}  // namespace

void Holder::Follow(const Orders& orders) {
  if (!orders.stands_by()) Hold(orders.holdings());
  winds_down_ = orders.winds_down();
}

void Holder::Hold(const google::protobuf::RepeatedPtrField<Holding>& holdings) {
  std::erase_if(loaders_, [&](const auto& held) {
    return std::ranges::none_of(holdings,
                                [&](const Holding& holding) { return holding.stripe() == held.first; });
  });
  StripesByNumber kept = std::exchange(kept_, {});
  // They are visited as they become ready.
  std::vector<std::reference_wrapper<const Holding>> spread(holdings.begin(), holdings.end());
  if (!context_.layout().exchanges_base())
    std::ranges::sort(spread, {},
                      [](const Holding& holding) { return PlaceInSpreadOrder(holding.stripe()); });
  for (const Holding& holding : spread) {
    loaders_.try_emplace(holding.stripe(), loading_, intake_, holding, std::move(kept[holding.stripe()]),
                         [this] {
                           // Tiles that waited for the stripe to be built were not running meanwhile.
                           lap_start_ = idle_since_ = built_at_ = context_.runtime.Now();
                           context_.report_now();
                           ClaimMore();
                         });
  }
}

std::shared_ptr<const StripeLog> Holder::StripeAt(uint32_t number) const {
  const auto held = loaders_.find(number);
  return held == loaders_.end() ? nullptr : held->second.stripe();
}

StripesByNumber Holder::BuiltStripes() const {
  StripesByNumber built;
  for (const auto& [number, loader] : loaders_) {
    if (loader.built()) built[number] = loader.built();
  }
  return built;
}

void Holder::OnQuestion(const Caller& caller, const Question& question) {
  if (question.has_cached_object()) Lend(context_, caller, question);
  if (const auto held = loaders_.find(question.slot().stripe());
      question.has_slot() && held != loaders_.end())
    held->second.OnQuestion(caller, question.slot().slot());
  if (const auto stripe = question.has_columns() ? StripeAt(question.columns().stripe()) : nullptr) {
    context_.calls.Give(
        caller, [stripe, question] { return Reply{stripe->CarriedColumns(question.columns().positions())}; });
  }
}

void Holder::Receive(const Address& from, PeerMessage& message) {
  if (message.has_offer()) OnOffer(from, message.offer());
  if (message.has_withdraw()) OnWithdraw(from, message.withdraw());
  if (message.has_parcel()) OnParcel(from, std::move(*message.mutable_parcel()));
}

void Holder::OnOffer(const Address& owner, const TileKeys& tiles) {
  for (const TileKey& key : tiles.keys()) {
    Ticket ticket(owner, tiles.task(), key);
    if (running_.contains(ticket) || claimed_at_.contains(ticket)) continue;
    ticket.is_shared = context_.routes().HoldersOf(ticket.stripe).size() > 1;
    const auto stripe = StripeAt(ticket.stripe);
    ticket.rides = (MayRide(context_, ticket.task) && loading_.relay.findings().router) ||
                   (context_.layout().has_elevator() && !(stripe && stripe->is_coded()));
    ticket.offered_at = context_.runtime.Now();
    offers_.insert(ticket);
  }
  ClaimMore();
}

void Holder::OnWithdraw(const Address& owner, const TileKeys& tiles) {
  for (const TileKey& key : tiles.keys()) {
    const Ticket ticket(owner, tiles.task(), key);
    offers_.erase(ticket);
    claimed_at_.erase(ticket);
    if (const auto running = running_.find(ticket); running != running_.end()) *running->second = false;
  }
  ClaimMore();
}

// Small tiles are scored sooner than a claim is answered, so many must be under way to keep the core busy.
double Holder::ShareOutRoom(std::span<Ticket> parcel) const {
  size_t queries = 0;
  for (const Ticket& ticket : parcel) queries += ticket.queries;
  const double room = queries == 0 ? 1 : std::max(kLeastRoom, ShareOfFullTile(context_.layout(), queries));
  // Rounded down, so that the shares add up exactly, and to no more.
  for (Ticket& ticket : parcel) ticket.room = std::floor(room / parcel.size() * 0x1p20) * 0x1p-20;
  return room;
}

double Holder::RoomLeft() const {
  double room = context_.layout().tiles_per_worker();
  for (const auto& [ticket, claimed_at] : claimed_at_) room -= ticket.room;
  for (const auto& [ticket, wanted] : running_) room -= ticket.room;
  return room;
}

// A tile would wait behind a stripe that is being built, and seem late.
bool Holder::TakesTiles() const {
  return !winds_down_ && context_.runtime.Now() >= resting_until_ &&
         std::ranges::none_of(loaders_ | std::views::values, &Loader::is_building);
}

bool Holder::HasTilesOf(uint32_t stripe) const {
  return std::ranges::count(claimed_at_ | std::views::keys, stripe, &Ticket::stripe) +
             std::ranges::count(running_ | std::views::keys, stripe, &Ticket::stripe) >
         0;
}

std::map<uint32_t, Elevator::Queue> Holder::Queues() const {
  std::map<uint32_t, Elevator::Queue> queues;
  for (const Ticket& offer : offers_) {
    if (!offer.rides) continue;
    Elevator::Queue& queue = queues[offer.stripe];
    queue.queries += offer.queries;
    queue.since = std::min(queue.since, offer.offered_at);
  }
  for (auto& [number, queue] : queues) {
    queue.stripe = StripeAt(number);
    queue.is_shared = context_.routes().HoldersOf(number).size() > 1;
  }
  std::erase_if(queues, [](const auto& queue) { return !queue.second.stripe; });
  return queues;
}

double Holder::SecondsOfQueues() const {
  if (ridden_queries_ == 0) return 0;
  double queries = 0;
  for (const auto& [number, queue] : Queues()) queries += static_cast<double>(queue.queries);
  return queries * ridden_seconds_ / ridden_queries_;
}

void Holder::ClaimMore() {
  if (offers_.empty() || !TakesTiles()) return;
  // Tiles that no other worker could score go first.
  for (const bool shared : {false, true}) {
    if (!Claim(shared, [&](const Ticket& offer) { return !offer.rides && offer.is_shared == shared; }))
      return;
  }
  for (auto queues = Queues(); const auto stripe = elevator_.Steer(queues); queues.erase(*stripe)) {
    if (!Claim(false, [&](const Ticket& offer) { return offer.rides && offer.stripe == stripe; })) return;
  }
}

bool Holder::Claim(bool shared, const std::function<bool(const Ticket&)>& passes) {
  double room = RoomLeft();
  const double most = std::min<double>((shared ? kLongestSharedParcelSeconds : kLongestParcelSeconds) /
                                           laps_.Usual(context_.layout().tile_seconds()),
                                       kMostTilesInParcel);
  for (auto offer = offers_.begin(); offer != offers_.end() && room > 0;) {
    std::vector<Ticket> parcel;
    // This worker's own tiles cost no message, and each gets the latest floors.
    const auto may_join = [&](const Ticket& first) {
      return offer->task == first.task && offer->owner == first.owner && parcel.size() + 1 <= most &&
             first.owner != context_.runtime.address();
    };
    for (; offer != offers_.end() && (parcel.empty() || may_join(parcel.front())); ++offer) {
      if (passes(*offer) && StripeAt(offer->stripe)) parcel.push_back(*offer);
    }
    if (parcel.empty()) break;
    room -= ShareOutRoom(parcel);
    if (room < 0) break;
    Tell(&PeerMessage::mutable_claim, parcel);
    for (const Ticket& ticket : parcel) {
      claimed_at_[ticket] = context_.runtime.Now();
      offers_.erase(ticket);
    }
  }
  return room > 0;
}

void Holder::Rest(const Error& error) {
  context_.troubles.Note(error);
  resting_until_ = context_.runtime.Now() + kRestSeconds;
}

void Holder::Tell(TileKeys* (PeerMessage::*kind)(), std::span<const Ticket> parcel) {
  TileKeys tiles;
  for (const Ticket& ticket : parcel) AddKey(tiles, ticket.task, ticket.stripe, ticket.visit);
  if (!parcel.empty()) context_.peers.Send(parcel.front().owner, kind, tiles);
}

void Holder::OnParcel(const Address& owner, Parcel parcel) {
  const double now = context_.runtime.Now();
  std::vector<Ticket> tickets;
  bool is_unasked = false;
  // A parcel that comes after its claim has lapsed took at least that long.
  double waited = kClaimSeconds + claim_latency_.Usual(0);
  for (const TileKey& key : parcel.tiles().keys()) {
    Ticket& ticket = tickets.emplace_back(owner, parcel.tiles().task(), key);
    is_unasked = key.queries() > 0;
    offers_.erase(ticket);
    if (const auto claim = claimed_at_.extract(ticket)) {
      waited = now - claim.mapped();
      ticket.queries = claim.key().queries;
      ticket.rides = claim.key().rides;
    }
  }
  if (!is_unasked) claim_latency_.Add(waited);
  const auto is_coded = [&](const Ticket& ticket) {
    return !StripeAt(ticket.stripe) || StripeAt(ticket.stripe)->is_coded();
  };
  if (is_unasked && !(TakesTiles() && RoomLeft() > -kUnaskedRoom && std::ranges::all_of(tickets, is_coded)))
    return Tell(&PeerMessage::mutable_decline, tickets);
  ShareOutRoom(tickets);

  if (running_.empty()) lap_start_ = now;
  const auto unpacker =
      std::make_shared<Unpacker>(std::move(*parcel.mutable_packed()), context_.work->identity());
  std::vector<Tile> tiles;
  std::vector<Ticket> declined;
  for (int next = 0; const Ticket& ticket : tickets) {
    Tile tile{ticket, StripeAt(ticket.stripe), [unpacker, place = next++] { return unpacker->At(place); }};
    if (!tile.stripe && is_unasked) declined.push_back(ticket);
    if (!tile.stripe || running_.contains(ticket)) continue;
    if (owner == context_.runtime.address()) {
      const Owner* own = owner_of_(parcel.tiles().task());
      const auto input = own != nullptr ? own->InputOf(ticket.visit) : nullptr;
      if (!input) continue;
      tile.input = input;
    }
    running_[ticket] = std::make_shared<std::atomic<bool>>(true);
    tiles.push_back(std::move(tile));
  }
  Tell(&PeerMessage::mutable_decline, declined);
  tiles.empty() ? ClaimMore() : void(ScoreAll(std::move(tiles), unpacker));
}

Future<std::optional<Holder::Outcome>> Holder::Score(const Tile& tile) {
  const Step& step = StepAt(context_.plan(), tile.ticket.task.step);
  const auto wanted = running_.at(tile.ticket);
  const bool is_own = tile.ticket.owner == context_.runtime.address();
  return scope_.Expect<std::optional<Outcome>>([&](const auto& done) {
    scope_.Try(
        Scope::Lane::kCompute, context_.Cost(step.task_seconds() / context_.layout().stripes()),
        [work = context_.work, findings = loading_.relay.findings(), kind = step.kind(), tile, wanted, is_own,
         life = scope_.life()]() -> std::optional<Outcome> {
          std::optional<TileInput> input = *wanted ? tile.input() : std::nullopt;
          if (!input) return std::nullopt;
          input->is_wanted = life.get();
          Scored scored = work->Score(*tile.stripe, findings, kind, *input);
          Outcome outcome{.fetched = std::move(scored.fetched)};
          outcome.result.set_visit(tile.ticket.visit);
          outcome.result.set_stripe_fingerprint(tile.stripe->fingerprint());
          outcome.result.set_pairs(scored.pairs);
          outcome.result.mutable_doubted()->Assign(scored.doubted.begin(), scored.doubted.end());
          if (is_own) {
            outcome.candidates = std::move(scored.candidates);
          } else if (scored.candidates.size() > 0) {
            *outcome.result.mutable_candidates() = SealCandidates(scored.candidates, work->identity());
          }
          return outcome;
        },
        done,
        [this, done](const Error& error) {
          Rest(error);
          done(std::nullopt);
        });
  });
}

Detached Holder::ScoreAll(std::vector<Tile> tiles, std::shared_ptr<const Unpacker> unpacker) {
  const Ticket& first = tiles.front().ticket;
  PeerMessage reply;
  ParcelResult& result = *reply.mutable_result();
  *result.mutable_task() = first.task.ToProto();
  std::vector<Candidates> candidates;
  std::vector<Ticket> declined;
  for (const Tile& tile : tiles) {
    std::optional<Outcome> outcome = declined.empty() ? co_await Score(tile) : std::nullopt;
    idle_since_ = context_.runtime.Now();
    const double seconds = idle_since_ - std::exchange(lap_start_, idle_since_);
    busy_seconds_ += seconds;
    if (!outcome && *running_.at(tile.ticket)) declined.push_back(tile.ticket);
    if (!outcome) continue;
    if (ShareOfFullTile(context_.layout(), tile.ticket.queries) > 0.5) laps_.Add(seconds);
    if (tile.ticket.rides) {
      ridden_seconds_ = kRememberedPace * ridden_seconds_ + seconds;
      ridden_queries_ = kRememberedPace * ridden_queries_ + tile.ticket.queries;
    }
    context_.counters.set_pairs(context_.counters.pairs() + outcome->result.pairs());
    context_.CountReads(outcome->fetched);
    outcome->result.set_seconds(static_cast<float>(seconds));
    *result.add_tiles() = std::move(outcome->result);
    candidates.push_back(std::move(outcome->candidates));
  }
  for (const Tile& tile : tiles) running_.erase(tile.ticket);
  if (const std::optional<bool> intact = unpacker->is_intact()) context_.peers.NoteRows(first.owner, *intact);
  Tell(&PeerMessage::mutable_decline, declined);
  if (first.owner != context_.runtime.address()) {
    if (!candidates.empty()) context_.peers.Send(first.owner, std::move(reply));
  } else if (Owner* owner = owner_of_(result.task())) {
    owner->OnCandidates(first.owner, result, std::move(candidates));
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
  return loading || elevator_.is_loading() || !running_.empty() ? 0 : context_.runtime.Now() - idle_since_;
}

void Holder::Describe(Heartbeat& heartbeat) const {
  for (const auto& [stripe, loader] : loaders_) loader.Describe(heartbeat);
  heartbeat.set_wound_down(winds_down_ && claimed_at_.empty() && running_.empty());
  heartbeat.set_busy_seconds(busy_seconds_);
  heartbeat.set_run_seconds(context_.runtime.Now() - started_at_);
  heartbeat.set_idle_for_seconds(IdleSeconds());
  // Tiles wait long for a sound elevator too. What tells a slow one is the work that it has left.
  const double left = SecondsOfQueues() + context_.runtime.Now() - idle_since_;
  for (const Ticket& offer : offers_) {
    const double waited = context_.runtime.Now() - std::max(offer.offered_at, built_at_);
    const auto seconds = static_cast<float>(offer.rides ? std::min(kTrustedWaits * waited, left) : waited);
    if (seconds <= 1 || !StripeAt(offer.stripe)) continue;
    float& longest = (*heartbeat.mutable_waits())[offer.stripe];
    longest = std::max(longest, seconds);
  }
  heartbeat.set_underused(idle_share_ > kUnderusedShare);
}

}  // namespace nearjoin
