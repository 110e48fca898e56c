#include "cluster/worker/holder.h"

namespace nearjoin {
namespace {

// After this, a claim no longer keeps a place: its owner may be dead.
constexpr double kClaimSeconds = 0.3;
constexpr double kIdleTicks = 12;
constexpr double kUnderusedShare = 0.25;

}  // namespace

void Holder::Hold(const google::protobuf::RepeatedPtrField<Holding>& holdings) {
  std::erase_if(loaders_, [&](const auto& held) {
    return std::ranges::none_of(holdings,
                                [&](const Holding& holding) { return holding.stripe() == held.first; });
  });
  for (const Holding& holding : holdings) {
    loaders_.try_emplace(holding.stripe(), site_, holding, [this] {
      // Tiles that waited for the stripe to be built were not running meanwhile.
      lap_start_ = idle_since_ = site_.runtime.Now();
      site_.report_now();
      ClaimMore();
    });
  }
}

Loader* Holder::LoaderOf(uint32_t stripe) {
  const auto held = loaders_.find(stripe);
  return held == loaders_.end() ? nullptr : &held->second;
}

void Holder::OnOffer(const Address& owner, const TileKey& key) {
  const Ticket ticket{TaskId::Of(key.task()), key.stripe(), owner};
  if (running_.contains(ticket) || claimed_at_.contains(ticket)) return;
  offers_.insert(ticket);
  ClaimMore();
}

void Holder::OnWithdraw(const Address& owner, const TileKey& key) {
  const Ticket ticket{TaskId::Of(key.task()), key.stripe(), owner};
  offers_.erase(ticket);
  if (const auto running = running_.find(ticket); running != running_.end()) *running->second = false;
  if (claimed_at_.erase(ticket) > 0) ClaimMore();
}

void Holder::ClaimMore() {
  auto offer = offers_.begin();
  while (offer != offers_.end() && claimed_at_.size() + running_.size() < site_.layout().tiles_per_worker()) {
    const Loader* loader = LoaderOf(offer->stripe);
    if (loader == nullptr || !loader->stripe()) {
      ++offer;
      continue;
    }
    site_.Send(offer->owner, &PeerMessage::mutable_claim, KeyOf(offer->task, offer->stripe));
    claimed_at_[*offer] = site_.runtime.Now();
    offer = offers_.erase(offer);
  }
}

void Holder::OnTile(const Address& owner, Tile tile) {
  const Ticket ticket{TaskId::Of(tile.key().task()), tile.key().stripe(), owner};
  claimed_at_.erase(ticket);
  offers_.erase(ticket);
  const Loader* loader = LoaderOf(ticket.stripe);
  if (loader == nullptr || !loader->stripe() || running_.contains(ticket)) return ClaimMore();

  std::optional<Rows> shared;
  if (owner == site_.runtime.address()) {
    const Owner* own = owner_of_(tile.key());
    if (own == nullptr || own->rows() == nullptr) return ClaimMore();
    shared = site_.engine->TileRows(*own->rows());
  }

  if (running_.empty()) lap_start_ = site_.runtime.Now();
  const auto wanted = running_[ticket] = std::make_shared<std::atomic<bool>>(true);
  scope_.Try(
      Scope::Lane::kCompute, site_.Cost(site_.layout().tile_seconds()),
      [engine = site_.engine, stripe = loader->stripe(), tile = std::move(tile), shared,
       wanted]() mutable -> std::optional<Answer> {
        if (!*wanted) return std::nullopt;
        std::string& sealed = *tile.mutable_queries()->mutable_rows();
        const Rows rows = shared ? *shared : Rows{UnsealBatch(std::move(sealed), engine->identity())};
        Scored scored = engine->ScoreTile(*stripe, rows, tile.queries(), tile.floors());
        Answer answer;
        *answer.result.mutable_key() = tile.key();
        answer.result.set_pairs(scored.pairs);
        if (shared) {
          answer.candidates = std::move(scored.candidates);
        } else {
          *answer.result.mutable_candidates() = SealCandidates(scored.candidates, engine->identity());
        }
        return answer;
      },
      [this, ticket](std::optional<Answer> answer) { Reply(ticket, std::move(answer)); },
      [this, ticket](const Error& error) {
        site_.on_error(error);
        Reply(ticket, {});
      });
}

void Holder::Reply(const Ticket& ticket, std::optional<Answer> answer) {
  const double now = site_.runtime.Now();
  const double seconds = now - std::exchange(lap_start_, now);
  busy_seconds_ += seconds;
  idle_since_ = now;
  running_.erase(ticket);
  if (answer) {
    site_.counters.set_pairs(site_.counters.pairs() + answer->result.pairs());
    answer->result.set_seconds(static_cast<float>(seconds));
    if (ticket.owner != site_.runtime.address()) {
      PeerMessage reply;
      *reply.mutable_result() = std::move(answer->result);
      site_.Send(ticket.owner, std::move(reply));
    } else if (Owner* owner = owner_of_(answer->result.key())) {
      owner->OnCandidates(ticket.owner, answer->result, std::move(answer->candidates));
    }
  }
  ClaimMore();
}

void Holder::Tick() {
  for (auto& [stripe, loader] : loaders_) loader.Tick();
  idle_share_ += ((IdleSeconds() > 0 ? 1 : 0) - idle_share_) / kIdleTicks;
  const double now = site_.runtime.Now();
  std::erase_if(claimed_at_, [&](const auto& claim) { return now - claim.second > kClaimSeconds; });
  // Owners repeat the offers that they still mean.
  std::erase_if(offers_, [&](const Ticket& offer) {
    return !site_.directory.IsAlive(offer.owner) || !loaders_.contains(offer.stripe);
  });
  ClaimMore();
}

double Holder::IdleSeconds() const {
  const bool loading = std::ranges::any_of(loaders_, [](const auto& held) { return !held.second.stripe(); });
  return loading || !running_.empty() ? 0 : site_.runtime.Now() - idle_since_;
}

bool Holder::underused() const { return idle_share_ > kUnderusedShare; }

void Holder::Describe(Heartbeat& heartbeat) const {
  for (const auto& [stripe, loader] : loaders_) {
    (loader.stripe() ? heartbeat.mutable_ready_stripes() : heartbeat.mutable_loading_stripes())->Add(stripe);
  }
  heartbeat.set_busy_seconds(busy_seconds_);
  heartbeat.set_run_seconds(site_.runtime.Now() - started_at_);
  heartbeat.set_idle_for_seconds(IdleSeconds());
}

}  // namespace nearjoin
