#include "cluster/worker/delivery.h"

#include <ranges>
#include <utility>

namespace nearjoin {
namespace {

constexpr uint32_t kFirstOffers = 2;
constexpr double kSmallShare = 1.0 / 16;
constexpr size_t kSmallTilesPerPlace = 16;
constexpr double kOfferAgainSeconds = 1;
constexpr double kMinLateSeconds = 0.5;
// Until a tile has come back, there is only the planner's guess.
constexpr double kGuessFactor = 10;
constexpr double kGuessSeconds = 5;

// A tile with this share of its span's queries brings them all, for the holder's other stripes.
constexpr double kWholeShare = 7.0 / 8;

bool IsNearlyAll(const Party& party, const Span& span) {
  return static_cast<double>(party.SizeAmong(span.size())) >= kWholeShare * static_cast<double>(span.size());
}

// Of the queries that are shipped for the party. 0 if no other stripe needs the same.
uint64_t NameOfQueries(const Party& party, const Span& span, uint64_t span_name) {
  if (IsNearlyAll(party, span)) return span_name;
  if (!party.goes_everywhere) return 0;
  const std::vector<uint32_t> members = party.Members(span.size());
  return Hash({reinterpret_cast<const char*>(members.data()), std::span(members).size_bytes()}, span_name) |
         1;
}

PeerMessage Pack(Tile named, const Span& span, const Party& party, bool holder_has_queries,
                 uint64_t identity) {
  PeerMessage message;
  Tile& tile = *message.mutable_tile() = std::move(named);
  const bool is_whole = IsNearlyAll(party, span);
  TileInput input = is_whole || holder_has_queries ? span.UntakenTileFor(party) : span.TileFor(party);
  if (is_whole && party.SizeAmong(span.size()) < span.size()) {
    const std::vector<uint32_t> members = party.Members(span.size());
    tile.mutable_members()->Assign(members.begin(), members.end());
  }
  if (!holder_has_queries) tile.set_queries(SealBatch(input.queries.batch, identity + tile.queries_name()));
  if (input.probes.size() > 0)
    tile.mutable_probe_offsets()->Assign(input.probes.offsets.begin(), input.probes.offsets.end());
  tile.mutable_probe_lists()->Assign(input.probes.values.begin(), input.probes.values.end());
  *tile.mutable_floors() = std::move(input.floors);
  return message;
}

}  // namespace

std::vector<Address> PreferredHolders(const RunContext& context, uint32_t stripe) {
  const Address& self = context.runtime.address();
  std::vector<Address> holders = context.routes().HoldersOf(stripe);
  const uint64_t seed = Hash(self);
  std::ranges::sort(holders, {}, [&](const Address& holder) {
    return std::tuple(context.peers.IsSilent(holder), holder != self, Hash(holder, seed));
  });
  return holders;
}

double ShareOfFullTile(const Layout& layout, size_t queries) {
  return std::min(1.0, static_cast<double>(queries) / std::min(layout.block_rows(), layout.span_rows()));
}

double Delivery::UsualSeconds() const {
  return context_.tile_latency.Usual(context_.layout().tile_seconds() * context_.layout().tiles_per_worker());
}

void Delivery::Open(Visit visit, const std::shared_ptr<const Span>& span) {
  const uint64_t number = context_.runtime.Random();
  if (open_.empty()) {
    holders_version_ = context_.routes().holders_version();
    span_name_ = number | 1;
  }
  const size_t queries = visit.party->SizeAmong(span->size());
  const uint64_t name = NameOfQueries(*visit.party, *span, span_name_);
  OpenVisit& open = open_[number] = {.visit = std::move(visit),
                                     .queries = queries,
                                     .queries_name = name,
                                     .is_small = ShareOfFullTile(context_.layout(), queries) <= kSmallShare};
  if (!open.is_small) return Offer(number, open);
  ++small_ones_;
  for (const Address& holder :
       PreferredHolders(context_, open.visit.stripe) | std::views::take(kFirstOffers)) {
    if (context_.peers.HasDeclinedLately(holder) || context_.peers.IsSilent(holder)) continue;
    open.is_unasked = true;
    return Send(number, open, holder, span);
  }
  Offer(number, open);
}

bool Delivery::HasRoom() const {
  return open_.size() - small_ones_ + small_ones_ / kSmallTilesPerPlace < context_.layout().tiles_per_block();
}

bool Delivery::HasUnsent() const {
  return std::ranges::any_of(open_ | std::views::values,
                             [](const OpenVisit& open) { return !open.is_small && open.sent_at.empty(); });
}

std::shared_ptr<const Party> Delivery::PartyOf(uint64_t visit) const {
  const auto open = open_.find(visit);
  return open == open_.end() ? nullptr : open->second.visit.party;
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
  std::vector<Address> holders;
  if (IsWithSilentOnes(open) || MayHedge(open)) {
    holders = PreferredHolders(context_, open.visit.stripe);
    std::erase_if(holders, [&](const Address& holder) { return open.sent_at.contains(holder); });
    holders.resize(std::min<size_t>(holders.size(), kFirstOffers + open.rounds));
    open.is_hedged = !open.sent_at.empty() && !holders.empty();
  }
  for (const Address& holder : open.sent_at | std::views::keys) holders.push_back(holder);
  const double now = context_.runtime.Now();
  TileKey key = KeyOf(task_, open.visit.stripe, number);
  key.set_queries(open.queries);
  for (const Address& holder : holders) {
    open.offered_at.try_emplace(holder, now);
    context_.peers.Send(holder, &PeerMessage::mutable_offer, key);
  }
  open.offer_again_at = now + std::max(kOfferAgainSeconds, UsualSeconds()) * std::min(++open.rounds, 3U);
}

void Delivery::Withdraw(uint64_t number, OpenVisit& open, const Address& except) {
  for (const auto& [holder, offered_at] : std::exchange(open.offered_at, {})) {
    if (holder != except && !open.sent_at.contains(holder)) {
      context_.peers.Send(holder, &PeerMessage::mutable_withdraw, KeyOf(task_, open.visit.stripe, number));
    }
  }
}

bool Delivery::OnClaim(const Address& holder, uint64_t number, const std::shared_ptr<const Span>& span) {
  const auto found = open_.find(number);
  if (found == open_.end()) return false;
  OpenVisit& open = found->second;
  // A withdrawal would cancel the tile that this holder has, or is about to get.
  if (open.packing || !open.offered_at.contains(holder)) return open.sent_at.contains(holder);
  Withdraw(number, open, holder);
  open.is_unasked = false;
  Send(number, open, holder, span);
  return true;
}

void Delivery::Send(uint64_t number, OpenVisit& open, const Address& holder,
                    const std::shared_ptr<const Span>& span) {
  tiles_redone_ += open.sends > 0 ? 1 : 0;
  const double now = context_.runtime.Now();
  // The latest tiles may have met idle holders, while this one waits behind a full queue, and small tiles
  // besides.
  const double full_queue = context_.tile_scoring.Late(0) * (context_.layout().tiles_per_worker() + 1);
  const double late = std::max({kMinLateSeconds, full_queue,
                                context_.tile_latency.Late(kGuessSeconds + kGuessFactor * UsualSeconds())});
  open.sent_at[holder] = now;
  open.rounds = 0;
  open.late_at = now + late * (1 << std::min(open.sends++, 4U));
  open.offer_again_at = std::min(open.late_at, now + kOfferAgainSeconds + 2 * UsualSeconds());

  PeerMessage message;
  Tile& tile = *message.mutable_tile();
  *tile.mutable_key() = KeyOf(task_, open.visit.stripe, number);
  if (open.is_unasked) tile.mutable_key()->set_queries(open.queries);
  if (holder == context_.runtime.address()) return context_.peers.Send(holder, std::move(message));
  open.packing = true;
  tile.set_queries_name(open.queries_name);
  const auto brings_the_same = [&](const OpenVisit& other) {
    return &other != &open && other.queries_name == open.queries_name && other.sent_at.contains(holder);
  };
  // A tile that is sent again may have found its queries gone.
  const bool holder_has_queries = open.queries_name != 0 && !std::exchange(open.was_packed, true) &&
                                  std::ranges::any_of(open_ | std::views::values, brings_the_same);
  const auto place = outgoing_.emplace(outgoing_.end(), holder, number);
  scope_.Persist(
      0,
      [work = context_.work, span, party = open.visit.party, tile, holder_has_queries] {
        return Pack(tile, *span, *party, holder_has_queries, work->identity());
      },
      [this, place](PeerMessage packed) {
        place->message = std::move(packed);
        SendPacked();
      },
      context_.OnError(task_));
}

void Delivery::SendPacked() {
  for (; !outgoing_.empty() && outgoing_.front().message; outgoing_.pop_front()) {
    auto& [holder, visit, message] = outgoing_.front();
    if (!open_.contains(visit)) continue;
    open_[visit].packing = false;
    context_.peers.Send(holder, *std::move(message));
  }
}

void Delivery::OnDecline(const Address& holder, uint64_t number) {
  const auto open = open_.find(number);
  if (open == open_.end() || open->second.sent_at.erase(holder) == 0) return;
  context_.peers.NoteDeclined(holder);
  if (open->second.is_unasked) open->second.sends = 0;
  Offer(number, open->second);
}

void Delivery::Close(const Address& holder, uint64_t number) {
  OpenVisit open = std::move(open_.extract(number).mapped());
  if (open.is_small) --small_ones_;
  if (const auto sent = open.sent_at.find(holder); sent != open.sent_at.end())
    context_.tile_latency.Add(context_.runtime.Now() - sent->second);
  open.offered_at.merge(open.sent_at);
  open.sent_at.clear();
  Withdraw(number, open, holder);
}

void Delivery::Tick() {
  const double now = context_.runtime.Now();
  const bool rerouted = std::exchange(holders_version_, context_.routes().holders_version()) !=
                        context_.routes().holders_version();
  for (auto& [number, open] : open_) {
    if (open.packing) continue;
    const auto is_lost = [&, stripe = open.visit.stripe](const auto& entry) {
      return context_.peers.IsLost(entry.first, entry.second) ||
             (rerouted && !context_.routes().Holds(entry.first, stripe));
    };
    const bool abandoned = std::erase_if(open.sent_at, is_lost) > 0 && open.sent_at.empty();
    // Calling IsLost also pings a holder that never claims, and gets it reported if it stays silent.
    const bool some_are_lost = std::ranges::count_if(open.offered_at, is_lost) > 0;
    const bool has_new_holders = rerouted && open.sent_at.empty() &&
                                 (some_are_lost || open.rounds > 1 || open.offered_at.size() < kFirstOffers);
    const bool fails_over = !open.sent_at.empty() && open.rounds == 0 && IsWithSilentOnes(open);
    if (now >= open.offer_again_at || abandoned || fails_over || has_new_holders) Offer(number, open);
  }
}

}  // namespace nearjoin
