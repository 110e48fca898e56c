#include "cluster/worker/holder.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <utility>

#include "base/choices.h"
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
constexpr double kTidySeconds = 1;
constexpr size_t kTicketsPerTidy = 8192;  // With more, a holder tidies less often.
constexpr double kIdleTicks = 12;
// Long tiles hardly gain from sharing a tile batch. Those that another holder could take sooner even lose.
constexpr double kLongestTileBatchSeconds = 8;
constexpr double kLongestSharedTileBatchSeconds = 0.5;

// Rounded down, so that the shares add up exactly, and to no more.
double ShareOfRoom(double room, size_t tiles) { return std::floor(room / tiles * 0x1p20) * 0x1p-20; }

}  // namespace

Holder::~Holder() {
  if (account_.stops == 0) return;
  spdlog::info(
      "made {} stops in {:.1f} s, read {} parked tiles in {:.1f} s, and claimed {} tiles, of which {} came "
      "late; "
      "the longest wait of a tile was {:.1f} s",
      account_.stops, account_.stop_seconds, account_.parked_tiles, account_.inbox_seconds,
      account_.claimed_tiles, account_.late_tiles, account_.longest_wait);
}

void Holder::Follow(const Orders& orders) {
  if (!orders.stands_by()) Hold(orders.holdings());
  winds_down_ = orders.winds_down();
  if (winds_down_ || orders.stands_by()) TurnAway(&Ticket::is_parked);
  tidied_at_ = 0;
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
                           lap_start_ = idle_since_ = account_.ready_at = context_.runtime.Now();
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
  if (question.has_to_park()) inbox_.OnPiece(caller, question.to_park(), !winds_down_);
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
  if (message.has_floors()) inbox_.OnFloors(std::move(*message.mutable_floors()));
  if (message.has_tile_batch()) OnTileBatch(from, std::move(*message.mutable_tile_batch()));
}

void Holder::OnOffer(const Address& owner, const TileKeys& tiles) {
  for (const TileKey& key : tiles.keys()) {
    Ticket ticket(owner, tiles.task(), key);
    const Ticket* waiting = elevator_.Find(ticket);
    ticket.is_parked =
        waiting != nullptr ? waiting->is_parked : key.is_parked() && owner == context_.runtime.address();
    Queue(std::move(ticket));
  }
  ClaimMore();
}

// A ticket that comes again keeps its place, unless its standing has risen.
void Holder::Queue(Ticket ticket) {
  if (running_.contains(ticket) || claimed_.contains(ticket)) return inbox_.Drop(ticket);
  if (const Ticket* waiting = elevator_.Find(ticket);
      waiting != nullptr && waiting->is_parked == ticket.is_parked) {
    const auto is_last = [](const Ticket& one) { return one.standing >= TileKey::FLOORLESS; };
    if (is_last(ticket) || !is_last(*waiting)) return;
  }
  ticket.is_shared = context_.routes().HoldersOf(ticket.stripe).size() > 1;
  ticket.rides = ticket.is_parked || ticket.standing == TileKey::SPARE || context_.layout().has_elevator();
  ticket.offered_at = context_.runtime.Now();
  if (ticket.rides) offers_.erase(ticket);
  ticket.rides ? elevator_.Add(ticket) : void(offers_.insert(ticket));
  if (!ticket.rides) elevator_.Remove(ticket);
}

void Holder::Forget(const Ticket& ticket) {
  offers_.erase(ticket);
  claimed_.erase(ticket);
  elevator_.Remove(ticket);
  inbox_.Drop(ticket);
}

void Holder::TurnAway(const std::function<bool(const Ticket&)>& passes) {
  std::erase_if(offers_, passes);
  std::vector<Ticket> tickets;
  for (const Elevator::Line& line : elevator_.lines() | std::views::values)
    std::ranges::copy_if(line.tickets, std::back_inserter(tickets), passes);
  for (const Ticket& ticket : tickets) Forget(ticket);
  std::erase_if(tickets, [&](const Ticket& ticket) {
    return !ticket.is_parked || !context_.routes().TakesPart(ticket.owner);
  });
  Decline(tickets);
}

void Holder::OnWithdraw(const Address& owner, const TileKeys& tiles) {
  for (const TileKey& key : tiles.keys()) {
    const Ticket ticket(owner, tiles.task(), key);
    Forget(ticket);
    if (const auto running = running_.find(ticket); running != running_.end()) *running->second = false;
  }
  ClaimMore();
}

// Small tiles are scored sooner than a claim is answered, so many must be under way to keep the core busy.
double Holder::ShareOutRoom(std::span<Ticket> tile_batch) const {
  size_t queries = 0;
  for (const Ticket& ticket : tile_batch) queries += ticket.queries;
  const double room = queries == 0 ? 1 : std::max(kLeastRoom, ShareOfFullTile(context_.layout(), queries));
  for (Ticket& ticket : tile_batch) ticket.room = ShareOfRoom(room, tile_batch.size());
  return room;
}

double Holder::RoomLeft() const {
  double room = context_.layout().tiles_per_worker();
  for (const auto& [ticket, claim] : claimed_) room -= ticket.room;
  for (const auto& [ticket, wanted] : running_) room -= ticket.room;
  return room;
}

// A tile would wait behind a stripe that is being built, and seem late.
bool Holder::TakesTiles() const {
  return !winds_down_ && context_.runtime.Now() >= resting_until_ &&
         std::ranges::none_of(loaders_ | std::views::values, &Loader::is_building);
}

void Holder::DescribeWaits(Heartbeat& heartbeat) const {
  std::map<uint32_t, StripeWait*> waits;
  const auto add = [&](const Ticket& first, uint64_t queries) {
    if (first.standing >= TileKey::FLOORLESS || !StripeAt(first.stripe)) return;
    const auto [wait, is_new] = waits.try_emplace(first.stripe);
    if (is_new) (wait->second = heartbeat.add_waits())->set_oldest_block(first.task.index);
    wait->second->set_stripe(first.stripe);
    wait->second->set_oldest_block(std::min(wait->second->oldest_block(), first.task.index));
    wait->second->set_queries(wait->second->queries() + queries);
  };
  for (const Ticket& offer : offers_) add(offer, offer.queries);
  for (const auto& [key, line] : elevator_.lines()) add(*line.tickets.begin(), line.queries);
}

void Holder::ClaimMore() {
  // Tiles that no other worker could score go first.
  if (!TakesTiles() || !ClaimOffers(/*shared=*/false) || !ClaimOffers(/*shared=*/true)) return;
  for (const Elevator::Line* line = nullptr; line == nullptr || (Serve(*line) && RoomLeft() > 0);) {
    const bool is_idle = running_.empty() && claimed_.empty();
    line = elevator_.Steer(is_idle ? std::optional(context_.runtime.Now() - idle_since_) : std::nullopt);
    if (line == nullptr) return;
  }
}

bool Holder::ClaimOffers(bool shared) {
  const double most = std::min<double>((shared ? kLongestSharedTileBatchSeconds : kLongestTileBatchSeconds) /
                                           laps_.Usual(context_.layout().tile_seconds()),
                                       kMostTilesInTileBatch);
  bool has_room = RoomLeft() > 0;
  for (auto offer = offers_.begin(); offer != offers_.end() && has_room;) {
    std::vector<Ticket> tile_batch;
    // This worker's own tiles cost no message, and each gets the latest floors.
    const auto may_join = [&](const Ticket& first) {
      return offer->task == first.task && offer->owner == first.owner && tile_batch.size() + 1 <= most &&
             first.owner != context_.runtime.address();
    };
    for (; offer != offers_.end() && (tile_batch.empty() || may_join(tile_batch.front())); ++offer) {
      if (offer->is_shared == shared && StripeAt(offer->stripe)) tile_batch.push_back(*offer);
    }
    has_room = tile_batch.empty() || (Claim(std::move(tile_batch)) && RoomLeft() > 0);
  }
  return has_room;
}

bool Holder::Claim(std::vector<Ticket> tile_batch) {
  if (ShareOutRoom(tile_batch) > RoomLeft()) return false;
  TellOwners(context_.peers, &PeerMessage::mutable_claim, tile_batch);
  account_.claimed_tiles += tile_batch.size();
  for (const Ticket& ticket : tile_batch) {
    Forget(ticket);
    claimed_[ticket] = {context_.runtime.Now(), StripeAt(ticket.stripe)};
  }
  return true;
}

bool Holder::Serve(const Elevator::Line& line) {
  const Ticket& first = *line.tickets.begin();
  // Their own holder begins at the other end.
  if (first.standing == TileKey::SPARE) return Claim({*line.tickets.rbegin()});
  account_.longest_wait =
      std::max(account_.longest_wait, context_.runtime.Now() - std::max(first.offered_at, account_.ready_at));
  if (!first.is_parked) return Claim({first});
  // The plan has room for the queries of one span, and joining copies them.
  const auto& probing = loading_.relay.broadcasts().probing;
  const double probes = probing ? std::max(1.0, probing->mean_probes()) : INFINITY;
  const double most =
      std::min<double>(context_.layout().span_rows(), MostProbes(context_.plan()) / probes) / 2;
  std::vector<Ticket> joined;
  uint64_t excluded_bytes = 0;
  for (double queries = 0; const Ticket& ticket : line.tickets) {
    if (!ticket.is_parked) continue;
    queries += ticket.queries;
    excluded_bytes += ticket.excluded_bytes;
    const bool is_full =
        queries > most || 2 * excluded_bytes > context_.plan().bounds().block_exclusion_bytes();
    if (!joined.empty() && Pays("ending a join", is_full)) break;
    joined.push_back(ticket);
  }
  if (ShareOutRoom(joined) > RoomLeft()) return false;
  ScoreParked(std::move(joined));
  return true;
}

void Holder::Rest(const Error& error) {
  context_.troubles.Note(error);
  resting_until_ = context_.runtime.Now() + kRestSeconds;
}

std::function<TileInput()> Holder::OwnInputOf(const Ticket& ticket) const {
  const Owner* owner = owner_of_(ticket.task.ToProto());
  return owner != nullptr ? owner->InputOf(ticket.visit) : nullptr;
}

void Holder::Run(const Ticket& ticket) {
  if (running_.empty()) lap_start_ = context_.runtime.Now();
  running_[ticket] = std::make_shared<std::atomic<bool>>(true);
}

void Holder::ScoreParked(std::vector<Ticket> tickets) {
  std::vector<TileToJoin> inputs;
  std::erase_if(tickets, [&](const Ticket& ticket) {
    const size_t before = inputs.size();
    if (ticket.owner != context_.runtime.address()) {
      inputs.emplace_back(inbox_.Take(ticket));
    } else if (auto own = OwnInputOf(ticket)) {
      inputs.emplace_back(std::move(own));
    }
    elevator_.Remove(ticket);
    return inputs.size() == before;
  });
  if (tickets.empty()) return;
  account_.parked_tiles += tickets.size();
  for (Ticket& ticket : tickets) {
    // However small it is, so that the tiles that come meanwhile are joined.
    ticket.room = ShareOfRoom(1, tickets.size());
    Run(ticket);
  }
  const auto join = [inputs = std::make_shared<const std::vector<TileToJoin>>(std::move(inputs)),
                     &readers = context_.runtime.store_pool(), work = context_.work] {
    return JoinTiles(*inputs, readers, work->plan().fleet().memory_bytes());
  };
  const auto score = [this, stripe = StripeAt(tickets.front().stripe), tickets](auto input) {
    ScoreAll({{tickets, stripe, std::move(input)}});
  };
  if (!context_.layout().inbox_on_scratch()) return score(join);
  scope_.Try(
      Scope::Lane::kStore, 0, join,
      [this, score, began = context_.runtime.Now()](TileInput read) {
        account_.inbox_seconds += context_.runtime.Now() - began;
        score([input = std::make_shared<TileInput>(std::move(read))] { return std::move(*input); });
      },
      [this, score](const Error& error) {
        inbox_.NoteFailure(error);
        score([] { return std::nullopt; });
      });
}

void Holder::OnTileBatch(const Address& owner, TileBatch tile_batch) {
  std::vector<Ticket> tickets;
  StripesByNumber stripes;
  bool is_unasked = false;
  bool needs_stop = elevator_.is_opening();
  // A tile batch that comes after its claim has lapsed took at least that long.
  double waited = kClaimSeconds + claim_latency_.Usual(0);
  for (const TileKey& key : tile_batch.tiles().keys()) {
    Ticket& ticket = tickets.emplace_back(owner, tile_batch.tiles().task(), key);
    is_unasked = key.queries() > 0;
    auto& stripe = stripes.try_emplace(ticket.stripe, StripeAt(ticket.stripe)).first->second;
    needs_stop |= stripe && !stripe->is_coded();
    if (const auto claim = claimed_.find(ticket); claim != claimed_.end()) {
      waited = context_.runtime.Now() - claim->second.at;
      if (!stripe) stripe = claim->second.stripe;
      ticket = claim->first;
    } else if (!is_unasked) {
      ++account_.late_tiles;
    }
    Forget(ticket);
  }
  if (!is_unasked) claim_latency_.Add(waited);
  if (is_unasked && (needs_stop || !TakesTiles() || RoomLeft() <= -kUnaskedRoom)) return Decline(tickets);
  ShareOutRoom(tickets);

  const auto unpacker =
      std::make_shared<Unpacker>(std::move(*tile_batch.mutable_packed()), context_.work->identity());
  std::vector<TileSearch> searches;
  std::vector<Ticket> declined;
  for (int next = 0; const Ticket& ticket : tickets) {
    TileSearch search{
        {ticket}, stripes.at(ticket.stripe), [unpacker, place = next++] { return unpacker->At(place); }};
    if (!search.stripe && !running_.contains(ticket)) declined.push_back(ticket);
    if (!search.stripe || running_.contains(ticket)) continue;
    if (owner == context_.runtime.address()) {
      const auto input = OwnInputOf(ticket);
      if (!input) continue;
      search.input = input;
    }
    Run(ticket);
    searches.push_back(std::move(search));
  }
  Decline(declined);
  searches.empty() ? ClaimMore() : void(ScoreAll(std::move(searches), unpacker));
}

Future<std::optional<Holder::Outcome>> Holder::Score(const TileSearch& search) {
  const Step& step = StepAt(context_.plan(), search.tickets.front().task.step);
  std::vector<Life> wanted;
  wanted.reserve(search.tickets.size());
  for (const Ticket& ticket : search.tickets) wanted.push_back(running_.at(ticket));
  const auto score = [work = context_.work, broadcasts = loading_.relay.broadcasts(),
                      partition = loading_.relay.partition(), search, wanted,
                      self = context_.runtime.address(), life = scope_.life()] {
    const bool is_wanted = std::ranges::any_of(wanted, [](const Life& one) { return one->load(); });
    return is_wanted ? search.Run(*work, broadcasts, *partition, self, *life) : std::nullopt;
  };
  const double cost =
      context_.Cost(step.task_seconds() / context_.layout().stripes() * search.tickets.size());
  return scope_.Expect<std::optional<Outcome>>([&](const auto& done) {
    scope_.Try(Scope::Lane::kCompute, cost, score, done, [this, done](const Error& error) {
      Rest(error);
      done(std::nullopt);
    });
  });
}

void Holder::CountSeconds(const TileSearch& search, Outcome& outcome, double seconds) {
  uint64_t queries = 0;
  for (const Ticket& ticket : search.tickets) queries += ticket.queries;
  if (ShareOfFullTile(context_.layout(), queries) > 0.5) laps_.Add(seconds);
  context_.CountReads(outcome.fetched);
  for (auto ticket = search.tickets.begin(); TileResult& result : outcome.results) {
    context_.counters.set_pairs(context_.counters.pairs() + result.pairs());
    result.set_seconds(static_cast<float>(queries == 0 ? seconds : seconds * ticket++->queries / queries));
  }
}

Detached Holder::ScoreAll(std::vector<TileSearch> searches, std::shared_ptr<const Unpacker> unpacker) {
  std::map<std::pair<TaskId, Address>, std::pair<TileBatchResult, std::vector<Candidates>>> answers;
  std::vector<Ticket> declined;
  for (TileSearch& search : searches) {
    std::optional<Outcome> outcome = declined.empty() ? co_await Score(search) : std::nullopt;
    search.input = nullptr;
    idle_since_ = context_.runtime.Now();
    const double seconds = idle_since_ - std::exchange(lap_start_, idle_since_);
    busy_seconds_ += seconds;
    if (outcome) CountSeconds(search, *outcome, seconds);
    for (size_t place = 0; const Ticket& ticket : search.tickets) {
      if (!outcome && *running_.at(ticket)) declined.push_back(ticket);
      if (!outcome) continue;
      auto& [result, candidates] = answers[{ticket.task, ticket.owner}];
      *result.add_tiles() = std::move(outcome->results[place]);
      candidates.push_back(std::move(outcome->candidates[place++]));
    }
  }
  for (const TileSearch& search : searches) {
    for (const Ticket& ticket : search.tickets) running_.erase(ticket);
  }
  if (const std::optional<bool> intact = unpacker ? unpacker->is_intact() : std::nullopt)
    context_.peers.NoteRows(searches.front().tickets.front().owner, *intact);
  Decline(declined);
  for (auto& [block, answer] : answers) {
    auto& [result, candidates] = answer;
    *result.mutable_task() = block.first.ToProto();
    if (block.second != context_.runtime.address()) {
      PeerMessage reply;
      *reply.mutable_result() = std::move(result);
      context_.peers.Send(block.second, std::move(reply));
    } else if (Owner* owner = owner_of_(result.task())) {
      owner->OnCandidates(block.second, result, std::move(candidates));
    }
  }
  ClaimMore();
}

void Holder::Tick() {
  const double now = context_.runtime.Now();
  for (auto& [stripe, loader] : loaders_) loader.Tick();
  idle_share_ += ((IdleSeconds() > 0 || (elevator_.is_opening() && running_.empty()) ? 1 : 0) - idle_share_) /
                 kIdleTicks;
  const double lapsed_before = now - std::max(kClaimSeconds, claim_latency_.Late(0));
  std::erase_if(claimed_, [&](const auto& claim) { return claim.second.at < lapsed_before; });
  // Stale tickets can go, because owners repeat any offer that is still open. Routes may come before orders.
  const auto is_stale = [&](const Ticket& ticket) {
    return !context_.routes().TakesPart(ticket.owner) ||
           !(loaders_.contains(ticket.stripe) ||
             (ticket.is_parked && context_.routes().Holds(context_.runtime.address(), ticket.stripe)));
  };
  std::erase_if(offers_, is_stale);
  size_t waiting = 0;
  for (const Elevator::Line& line : elevator_.lines() | std::views::values) waiting += line.tickets.size();
  const size_t periods = 1 + waiting / kTicketsPerTidy;
  if (tidied_at_ == 0 || now - tidied_at_ >= kTidySeconds * static_cast<double>(periods)) {
    tidied_at_ = now;
    TurnAway(is_stale);
    inbox_.Tidy();
  }
  ClaimMore();
}

double Holder::IdleSeconds() const {
  const bool loading = std::ranges::any_of(loaders_, [](const auto& held) { return !held.second.stripe(); });
  return loading || elevator_.is_opening() || !running_.empty() ? 0 : context_.runtime.Now() - idle_since_;
}

void Holder::Describe(Heartbeat& heartbeat) const {
  for (const auto& [stripe, loader] : loaders_) loader.Describe(heartbeat);
  heartbeat.set_wound_down(winds_down_ && claimed_.empty() && running_.empty());
  heartbeat.set_busy_seconds(busy_seconds_);
  heartbeat.set_run_seconds(context_.runtime.Now() - started_at_);
  heartbeat.set_idle_for_seconds(IdleSeconds());
  heartbeat.set_idle_share(static_cast<float>(idle_share_));
  DescribeWaits(heartbeat);
}

}  // namespace nearjoin
