#include "cluster/worker/owner.h"

#include <cmath>
#include <ranges>

#include "base/hash.h"
#include "plan/spec.h"

namespace nearjoin {
namespace {

constexpr uint32_t kFirstOffers = 2;
constexpr double kOfferAgainSeconds = 1;
constexpr double kLateFactor = 3;  // Of the usual time for a tile.
constexpr double kMinLateSeconds = 0.25;
constexpr double kMergeGrowth = 0.15;  // New floors once this share of the answers is new.
constexpr double kBlockIoCost = 0.01;

}  // namespace

Owner::Owner(Site& site, TaskId task, std::function<void(FinishedTask)> on_done)
    : site_(site), task_(task), on_done_(std::move(on_done)), scope_(site.runtime) {
  scope_.Persist(
      kBlockIoCost, [engine = site.engine, task] { return engine->OpenBlock(task.ToProto()); },
      [this](Block block) { Begin(std::move(block)); }, site.on_error);
}

void Owner::Begin(Block block) {
  block_ = std::move(block);
  routes_version_ = site_.directory.version();
  MergeResults();
  const uint32_t stripes = block_->rows.size() > 0 ? site_.layout().stripes() : 0;
  const uint32_t first = site_.engine->plan().steps(static_cast<int>(task_.step)).pass() * stripes;
  // In random order, the stripes seen so far are a fair sample for the floors. The first is one held here.
  const uint64_t seed = site_.runtime.Random();
  for (uint32_t stripe = first; stripe < first + stripes; ++stripe) unopened_.push_back(stripe);
  std::ranges::sort(unopened_, {}, [&](uint32_t stripe) { return Hash(stripe, seed); });
  const auto own = std::ranges::find_if(
      unopened_, [&](uint32_t stripe) { return site_.directory.Holds(site_.runtime.address(), stripe); });
  if (own != unopened_.end()) std::swap(*own, unopened_.back());
  Advance();
}

void Owner::Advance() {
  if (unopened_.empty() && open_.empty()) return Finish();
  const auto answered = static_cast<double>(answered_);
  const double allowed = std::max(answered + 1, std::ceil(site_.layout().round_growth() * answered));
  while (!unopened_.empty() && static_cast<double>(answered_ + open_.size()) < allowed) {
    const uint32_t stripe = unopened_.back();
    unopened_.pop_back();
    OpenTile& tile = open_[stripe];
    tile.opened_at = site_.runtime.Now();
    Offer(stripe, tile);
  }
}

// Each round reaches one more holder, and repeats the earlier offers in case they were lost.
void Owner::Offer(uint32_t stripe, OpenTile& tile) {
  const Address& self = site_.runtime.address();
  auto holders = site_.directory.HoldersOf(stripe);
  // The same holders for every block keep the set of peers small, and their connections warm.
  const uint64_t seed = Hash(self, stripe);
  std::ranges::sort(holders, {}, [&](const Address& holder) {
    return std::tuple(tile.sent_at.contains(holder), holder != self, Hash(holder, seed));
  });
  holders.resize(std::min<size_t>(holders.size(), kFirstOffers + tile.rounds));
  for (const Address& holder : holders) {
    tile.offered.insert(holder);
    site_.Send(holder, &PeerMessage::mutable_offer, KeyOf(task_, stripe));
  }
  tile.due_at =
      site_.runtime.Now() + std::max(kOfferAgainSeconds, site_.tile_latency) * std::min(++tile.rounds, 4U);
}

void Owner::Withdraw(uint32_t stripe, OpenTile& tile, const Address& except) {
  for (const Address& holder : std::exchange(tile.offered, {})) {
    if (holder != except && !tile.sent_at.contains(holder)) {
      site_.Send(holder, &PeerMessage::mutable_withdraw, KeyOf(task_, stripe));
    }
  }
}

bool Owner::OnClaim(const Address& holder, uint32_t stripe) {
  const auto open = open_.find(stripe);
  if (open == open_.end() || !open->second.offered.contains(holder)) return false;
  OpenTile& tile = open->second;
  Withdraw(stripe, tile, holder);

  Counters& counters = *finished_.mutable_receipt()->mutable_counters();
  counters.set_tiles_redone(counters.tiles_redone() + (tile.sent_at.empty() ? 0 : 1));
  const double now = site_.runtime.Now();
  tile.sent_at[holder] = now;
  tile.rounds = 0;
  tile.due_at =
      now + std::max(kMinLateSeconds, kLateFactor * site_.tile_latency) * (1 << std::min(tile.sends++, 4U));

  PeerMessage message;
  *message.mutable_tile()->mutable_key() = KeyOf(task_, stripe);
  Queries& queries = *message.mutable_tile()->mutable_queries() = block_->queries;
  if (holder != site_.runtime.address()) {
    if (sealed_rows_.empty())
      sealed_rows_ = SealBatch(site_.engine->TileRows(block_->rows).batch, site_.engine->identity());
    queries.set_rows(sealed_rows_);
  }
  *message.mutable_tile()->mutable_floors() = floors_;
  site_.Send(holder, std::move(message));
  return true;
}

void Owner::OnResult(const Address& holder, TileResult result) {
  Candidates candidates;
  try {
    candidates = UnsealCandidates(std::move(*result.mutable_candidates()), site_.engine->identity());
  } catch (const Error&) {
    return;  // Damaged: as if it was lost.
  }
  OnCandidates(holder, result, std::move(candidates));
}

void Owner::OnCandidates(const Address& holder, const TileResult& result, Candidates candidates) {
  const uint32_t stripe = result.key().stripe();
  const auto open = open_.find(stripe);
  if (open == open_.end()) return;
  unmerged_.push_back(std::move(candidates));
  OpenTile& tile = open->second;
  if (const auto sent = tile.sent_at.find(holder); sent != tile.sent_at.end()) {
    site_.tile_latency += (site_.runtime.Now() - sent->second - site_.tile_latency) / 8;
  }
  for (const auto& [other, sent_at] : std::exchange(tile.sent_at, {})) tile.offered.insert(other);
  Withdraw(stripe, tile, holder);
  open_.erase(open);
  ++answered_;

  Counters& counters = *finished_.mutable_receipt()->mutable_counters();
  counters.set_tiles(counters.tiles() + 1);
  counters.set_pairs(counters.pairs() + result.pairs());
  counters.set_shuffled_candidates(counters.shuffled_candidates() + unmerged_.back().size());
  finished_.add_tile_seconds(result.seconds());

  unmerged_rows_ += unmerged_.back().size();
  const bool last = open_.empty() && unopened_.empty();
  if (!last && (static_cast<double>(unmerged_.size()) >= kMergeGrowth * static_cast<double>(answered_) ||
                unmerged_rows_ >= block_->rows.size() * site_.engine->plan().spec().k())) {
    MergeResults();
  }
  Advance();
}

void Owner::MergeResults() {
  const JobSpec& spec = site_.engine->plan().spec();
  unmerged_.push_back(std::move(block_->best));
  block_->best = Merge(std::exchange(unmerged_, {}), spec.k());
  unmerged_rows_ = 0;
  floors_ = FloorsOf(block_->best, spec.k(), ThresholdOf(spec));
}

void Owner::Finish() {
  unmerged_.push_back(std::move(block_->best));
  scope_.Persist(
      kBlockIoCost,
      [engine = site_.engine, task = task_, rows = block_->rows, attempt = site_.runtime.Random(),
       all = std::make_shared<const std::vector<Candidates>>(std::exchange(unmerged_, {}))] {
        return engine->CloseBlock(task.ToProto(), rows, Merge(*all, engine->plan().spec().k()), attempt);
      },
      [this](const Receipt& receipt) {
        finished_.mutable_receipt()->MergeFrom(receipt);
        on_done_(finished_);
      },
      site_.on_error);
  block_.reset();
  std::string().swap(sealed_rows_);
}

void Owner::Tick() {
  const double now = site_.runtime.Now();
  const auto alive = [&](const Address& holder) { return site_.directory.IsAlive(holder); };
  for (auto& [stripe, tile] : open_) {
    const bool abandoned = std::ranges::none_of(tile.offered, alive) &&
                           std::ranges::none_of(tile.sent_at | std::views::keys, alive);
    const bool rerouted = !tile.offered.empty() && routes_version_ != site_.directory.version();
    if (now >= tile.due_at || abandoned || rerouted) Offer(stripe, tile);
  }
  routes_version_ = site_.directory.version();
}

std::optional<uint32_t> Owner::AwaitedStripe(double seconds) const {
  const auto oldest =
      std::ranges::min_element(open_, {}, [](const auto& open) { return open.second.opened_at; });
  if (oldest == open_.end() || site_.runtime.Now() - oldest->second.opened_at <= seconds) return std::nullopt;
  return oldest->first;
}

}  // namespace nearjoin
