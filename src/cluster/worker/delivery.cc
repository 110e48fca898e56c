#include "cluster/worker/delivery.h"

#include <ranges>
#include <utility>

#include "base/choices.h"
#include "plan/spec.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

constexpr uint32_t kFirstOffers = 2;
constexpr double kSmallShare = 1.0 / 16;
constexpr size_t kSmallTilesPerPlace = 16;
// On a stripe that has its codes, fewer queries fetch their values at less cost than an offer and a claim
// have.
constexpr size_t kFewestRiders = 64;
// More queries that meet every row repay a stop, and would make large tile batches for all holders at once.
constexpr size_t kMostRidersToAllRows = 256;
constexpr double kOfferAgainSeconds = 1;
// A block with more tiles that wait for elevators looks at them less often.
constexpr size_t kTilesPerTick = 256;
constexpr double kMinLateSeconds = 0.5;
// Until a tile has come back, there is only the planner's guess.
constexpr double kGuessFactor = 10;
constexpr double kGuessSeconds = 5;

}  // namespace

double ShareOfFullTile(const Layout& layout, size_t queries) {
  return std::min(1.0, static_cast<double>(queries) / std::min(layout.block_rows(), layout.span_rows()));
}

double Delivery::UsualSeconds() const {
  return context_.tile_latency.Usual(context_.layout().tile_seconds() * context_.layout().tiles_per_worker());
}

bool Delivery::WouldSketch(const Visit& visit) const {
  return visit.may_sketch && odds_.are_good() && MaySketch(context_.plan());
}

bool Delivery::Rides(const Visit& visit, size_t queries) const {
  const Layout& layout = context_.layout();
  const bool keeps_codes = layout.coded_rows() >= layout.stripes_per_worker() * layout.piece_rows();
  const bool is_small = queries < kFewestRiders && ShareOfFullTile(layout, queries) <= kSmallShare;
  if (!layout.has_elevator() || (is_small && keeps_codes)) return false;
  return visit.subset->probes.size() > 0 || queries <= kMostRidersToAllRows ||
         StepAt(context_.plan(), task_.step).kind() == Step::ANSWER_SAMPLE;
}

size_t Delivery::OpenLast(std::vector<Visit>& visits) {
  if (open_.empty()) holders_version_ = context_.routes().holders_version();
  std::vector<Entry*> tiles;
  // Those that would take all the tiles unasked.
  std::vector<Address> willing;
  for (Address first; !visits.empty() && tiles.size() < kMostTilesInTileBatch; visits.pop_back()) {
    std::vector<Address> holders = PreferredHolders(context_, visits.back().stripe);
    if (!tiles.empty() &&
        (holders.empty() || holders.front() != first || first == context_.runtime.address()))
      break;
    holders.resize(std::min<size_t>(holders.size(), kFirstOffers));
    if (tiles.empty() && !holders.empty()) first = (willing = holders).front();
    const size_t queries = visits.back().subset->SizeAmong(span_->size());
    const bool rides = Rides(visits.back(), queries);
    const bool is_small = !rides && ShareOfFullTile(context_.layout(), queries) <= kSmallShare;
    std::erase_if(willing, [&](const Address& holder) {
      return !is_small || std::ranges::count(holders, holder) == 0 ||
             context_.peers.HasDeclinedLately(holder) || context_.peers.IsSilent(holder);
    });
    small_ones_ += is_small ? 1 : 0;
    riders_ += rides ? 1 : 0;
    OpenVisit open{.visit = std::move(visits.back()),
                   .queries = queries,
                   .is_small = is_small,
                   .rides = rides,
                   .opened_at = context_.runtime.Now()};
    tiles.push_back(&*open_.emplace(context_.runtime.Random(), std::move(open)).first);
  }
  for (Entry* tile : tiles) {
    tile->second.is_unasked = !willing.empty();
    if (willing.empty()) Offer(tile->first, tile->second);
  }
  willing.empty() ? Post() : Send(tiles, willing.front());
  return tiles.size();
}

void Delivery::Post() {
  for (const auto& [holder, tiles] : std::exchange(withdrawals_, {}))
    context_.peers.Send(holder, &PeerMessage::mutable_withdraw, tiles);
  for (const auto& [holder, tiles] : std::exchange(offers_, {}))
    context_.peers.Send(holder, &PeerMessage::mutable_offer, tiles);
}

bool Delivery::HasRoom() const {
  return open_.size() - riders_ - small_ones_ + small_ones_ / kSmallTilesPerPlace <
         context_.layout().tiles_per_block();
}

bool Delivery::HasUnsent() const {
  return std::ranges::any_of(open_ | std::views::values,
                             [](const OpenVisit& open) { return !open.is_small && open.sent_at.empty(); });
}

const Visit* Delivery::Find(uint64_t number) const {
  if (const auto open = open_.find(number); open != open_.end()) return &open->second.visit;
  const auto parked = parking_.tiles().find(number);
  return parked == parking_.tiles().end() ? nullptr : &parked->second.visit;
}

bool Delivery::IsWithSilentOnes(const OpenVisit& open) const {
  return std::ranges::all_of(open.sent_at | std::views::keys,
                             [&](const Address& holder) { return context_.peers.IsSilent(holder); });
}

bool Delivery::MayHedge(const OpenVisit& open) const {
  return context_.runtime.Now() >= open.late_at &&
         (open.is_hedged || std::ranges::none_of(open_ | std::views::values, &OpenVisit::is_hedged));
}

// Each round reaches one more holder, and repeats the earlier offers in case they were lost.
void Delivery::Offer(uint64_t number, OpenVisit& open) {
  // Any other holder would need the sketches for this tile alone, and they cost about as much as its search.
  const bool gives_head_start = open.rounds == 0 && open.sends == 0 && WouldSketch(open.visit);
  std::vector<Address> holders;
  if (IsWithSilentOnes(open) || MayHedge(open)) {
    holders = PreferredHolders(context_, open.visit.stripe);
    std::erase_if(holders, [&](const Address& holder) { return open.sent_at.contains(holder); });
    holders.resize(std::min<size_t>(holders.size(), gives_head_start ? 1 : kFirstOffers + open.rounds));
    open.is_hedged = !open.sent_at.empty() && !holders.empty();
  }
  for (const Address& holder : open.sent_at | std::views::keys) holders.push_back(holder);
  const double now = context_.runtime.Now();
  for (const Address& holder : holders) {
    open.offered_at.try_emplace(holder, now);
    TileKey& key = AddKey(offers_[holder], task_, open.visit.stripe, number);
    key.set_queries(open.queries);
    if (open.visit.place == Visit::kHome) key.set_standing(TileKey::HOME);
  }
  const double patience = std::max(gives_head_start ? 0 : kOfferAgainSeconds, UsualSeconds());
  open.offer_again_at = now + patience * std::min(++open.rounds, 3U);
  // Thousands wait for a whole round of an elevator, so their offers are repeated ever more seldom.
  if (open.rides && open.sends == 0)
    open.offer_again_at += std::max(context_.layout().stripe_seconds(), (now - open.opened_at) / 2);
}

void Delivery::Withdraw(uint64_t number, OpenVisit& open, const Address& except) {
  for (const auto& [holder, offered_at] : std::exchange(open.offered_at, {})) {
    if (holder != except && !open.sent_at.contains(holder))
      AddKey(withdrawals_[holder], task_, open.visit.stripe, number);
  }
}

void Delivery::Adopt(uint64_t number, Parking::Tile tile) {
  const double now = context_.runtime.Now();
  if (open_.empty()) holders_version_ = context_.routes().holders_version();
  const size_t queries = tile.visit.subset->SizeAmong(span_->size());
  OpenVisit& open =
      open_[number] = {.visit = std::move(tile.visit), .queries = queries, .rides = true, .opened_at = now};
  ++riders_;
  tile.spares.insert(tile.holder);
  for (const Address& holder : tile.spares) open.offered_at[holder] = now;
  // It keeps the tile, in case the one that takes over is the slower.
  if (tile.is_parked) open.sent_at[tile.holder] = now;
}

void Delivery::OnClaim(const Address& holder, const TileKeys& tiles) {
  std::vector<Entry*> granted;
  for (const TileKey& key : tiles.keys()) {
    if (auto parked = parking_.OnClaim(holder, key.visit())) {
      NoteShortcut("taking over", parked->holder != holder);
      tiles_redone_ += parked->holder == holder ? 1 : 0;
      Adopt(key.visit(), *std::move(parked));
    }
    const auto found = open_.find(key.visit());
    if (found != open_.end() && !found->second.packing && found->second.offered_at.contains(holder)) {
      Withdraw(key.visit(), found->second, holder);
      found->second.is_unasked = false;
      granted.push_back(&*found);
    } else if (found == open_.end() || !found->second.sent_at.contains(holder)) {
      // Otherwise this would cancel a tile that the holder has, or is about to get.
      AddKey(withdrawals_[holder], task_, key.stripe(), key.visit());
    }
  }
  Post();
  if (!granted.empty()) Send(granted, holder);
}

void Delivery::Send(const std::vector<Entry*>& tiles, const Address& holder) {
  const double now = context_.runtime.Now();
  // The latest tiles may have met idle holders, while these wait behind a full queue, and small tiles
  // besides.
  const double full_queue = context_.tile_scoring.Late(0) * (context_.layout().tiles_per_worker() + 1);
  const double late = std::max({kMinLateSeconds, full_queue,
                                context_.tile_latency.Late(kGuessSeconds + kGuessFactor * UsualSeconds())});
  const bool is_own = holder == context_.runtime.address();
  const bool sketches =
      !is_own && std::ranges::all_of(tiles, [&](Entry* tile) { return WouldSketch(tile->second.visit); });
  PeerMessage message;
  std::vector<std::shared_ptr<const QuerySubset>> subsets;
  for (Entry* tile : tiles) {
    OpenVisit& open = tile->second;
    tiles_redone_ += open.sends > 0 ? 1 : 0;
    open.sent_at[holder] = now;
    open.rounds = 0;
    open.late_at = now + late * (1 << std::min(open.sends++, 4U));
    open.offer_again_at = std::min(open.late_at, now + kOfferAgainSeconds + 2 * UsualSeconds());
    open.packing = !is_own;
    open.was_sketched = sketches;
    AddKey(*message.mutable_tile_batch()->mutable_tiles(), task_, open.visit.stripe, tile->first)
        .set_queries(open.is_unasked ? open.queries : 0);
    subsets.push_back(open.visit.subset);
  }
  if (is_own) return context_.peers.Send(holder, std::move(message));

  if (std::exchange(packed_queries_, span_->queries().batch).lock() != span_->queries().batch || !packer_)
    packer_ = std::make_shared<Packer>(context_.work->identity(), MetricOf(context_.plan().spec()));
  scope_.Persist(
      0, [=, span = span_, packer = packer_] { return packer->Pack(*span, subsets, sketches); },
      [this, holder, named = std::move(message)](PackedTiles packed) {
        bool is_wanted = false;
        for (const TileKey& key : named.tile_batch().tiles().keys()) {
          if (const auto open = open_.find(key.visit()); open != open_.end())
            is_wanted |= std::exchange(open->second.packing, false);
        }
        PeerMessage full = named;
        *full.mutable_tile_batch()->mutable_packed() = std::move(packed);
        if (is_wanted) context_.peers.Send(holder, std::move(full));
      },
      context_.OnError(task_));
  // Other joins seldom send all their queries twice, and have no room to keep them packed.
  if (!MaySketch(context_.plan())) packer_ = nullptr;
}

void Delivery::OnDecline(const Address& holder, const TileKeys& tiles) {
  parking_.OnDecline(holder, tiles);
  for (const TileKey& key : tiles.keys()) {
    const auto open = open_.find(key.visit());
    if (open == open_.end() || open->second.sent_at.erase(holder) == 0) continue;
    context_.peers.NoteDeclined(holder);
    if (open->second.is_unasked) open->second.sends = 0;
    Offer(key.visit(), open->second);
  }
  Post();
}

Delivery::OpenVisit Delivery::Remove(uint64_t number, const Address& except) {
  OpenVisit open = std::move(open_.extract(number).mapped());
  if (open.is_small) --small_ones_;
  if (open.rides) --riders_;
  open.offered_at.merge(open.sent_at);
  open.sent_at.clear();
  Withdraw(number, open, except);
  return open;
}

void Delivery::KeepOnly(const std::set<uint64_t>& names) {
  parking_.Recall([&](const Visit& visit) { return !names.contains(visit.name); });
  parking_.TakeReturned();
  for (auto next = open_.begin(); next != open_.end();) {
    if (const auto& [number, open] = *next++; !names.contains(open.visit.name)) Remove(number, {});
  }
  Post();
}

void Delivery::Close(const Address& holder, const TileResult& result, const Candidates& found) {
  if (!open_.contains(result.visit())) return parking_.OnAnswer(holder, result.visit());
  const std::map<Address, double>& sent_at = open_.at(result.visit()).sent_at;
  if (const auto sent = sent_at.find(holder); sent != sent_at.end()) closed_sent_at_ = sent->second;
  closed_seconds_ += result.seconds();
  const OpenVisit open = Remove(result.visit(), holder);
  if (!open.visit.may_sketch) return;
  size_t finders = result.doubted().size();
  for (size_t query = 0; query < found.queries(); ++query)
    finders += found.offsets[query + 1] > found.offsets[query] ? 1 : 0;
  odds_.Note({open.queries, context_.plan().base().dims(), finders, context_.Cost(result.seconds()),
              open.was_sketched});
  if (result.doubted().empty()) return;
  const QuerySubset& subset = *open.visit.subset;
  const std::vector<uint32_t> members = subset.Members(open.queries + subset.queries.size());
  QuerySubset doubted;
  for (const uint32_t place : result.doubted()) doubted.queries.push_back(members.at(place));
  doubted_.push_back({.stripe = open.visit.stripe,
                      .subset = std::make_shared<const QuerySubset>(std::move(doubted)),
                      .name = open.visit.name});
}

void Delivery::FollowUp() {
  const double seconds = std::exchange(closed_seconds_, 0);
  if (const std::optional<double> sent_at = std::exchange(closed_sent_at_, {})) {
    context_.tile_latency.Add(context_.runtime.Now() - *sent_at);
    context_.tile_scoring.Add(seconds);
  }
  while (!doubted_.empty()) OpenLast(doubted_);
  parking_.Post();
  Post();
}

bool Delivery::AwaitsHome() const {
  const auto is_home = [](const auto& open) { return open.second.visit.place == Visit::kHome; };
  return std::ranges::any_of(open_, is_home) || std::ranges::any_of(parking_.tiles(), is_home);
}

std::set<uint64_t> Delivery::OpenNames() const {
  std::set<uint64_t> names;
  for (const auto& [number, open] : open_) names.insert(open.visit.name);
  for (const auto& [number, tile] : parking_.tiles()) names.insert(tile.visit.name);
  return names;
}

void Delivery::Tick() {
  if (++ticks_ * kTilesPerTick < riders_ + parking_.tiles().size()) return;
  ticks_ = 0;
  parking_.Tick();
  const double now = context_.runtime.Now();
  const uint64_t version = std::exchange(holders_version_, context_.routes().holders_version());
  for (auto& [number, open] : open_) {
    // Riders are too many to offer again for a change to some other stripe.
    const bool rerouted =
        open.rides ? context_.routes().IsRerouted(open.visit.stripe, version) : version != holders_version_;
    const bool is_due = now >= open.offer_again_at;
    // A holder owes no word before its elevator comes, so it is tested only when the offer is repeated.
    const bool only_waits = open.rides && open.sent_at.empty() && !rerouted && !is_due;
    if (open.packing || only_waits) continue;
    const auto is_lost = [&, stripe = open.visit.stripe](bool needs_stripe, const auto& entry) {
      return context_.peers.IsLost(entry.first, entry.second) ||
             (needs_stripe && !context_.routes().Holds(entry.first, stripe));
    };
    // A holder that gives up a stripe still answers the tiles that it has taken.
    const bool abandoned =
        std::erase_if(open.sent_at, std::bind_front(is_lost, is_due)) > 0 && open.sent_at.empty();
    // Calling IsLost also pings a holder that never claims, and gets it reported if it stays silent.
    const bool some_are_lost = std::ranges::count_if(open.offered_at, std::bind_front(is_lost, rerouted)) > 0;
    const bool has_new_holders = rerouted && open.sent_at.empty() &&
                                 (some_are_lost || open.rounds > 1 || open.offered_at.size() < kFirstOffers);
    const bool fails_over = !open.sent_at.empty() && open.rounds == 0 && IsWithSilentOnes(open);
    if (is_due || abandoned || fails_over || has_new_holders) Offer(number, open);
  }
  Post();
}

}  // namespace nearjoin
