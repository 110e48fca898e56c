#include "cluster/worker/loader.h"

#include "base/arithmetic.h"
#include "base/hash.h"

namespace nearjoin {
namespace {

constexpr size_t kFetchesAtOnce = 4;
constexpr size_t kPeersToTry = 3;
constexpr double kAskAgainSeconds = 1;
constexpr double kSilenceSeconds = 4;
// A peer that keeps promising a chunk may be cut off from the store.
constexpr double kPatienceSeconds = 30;
constexpr double kChunkCost = 0.02;

}  // namespace

Loader::Loader(Site& site, const Holding& holding, std::function<void()> on_ready)
    : site_(site),
      number_(holding.stripe()),
      on_ready_(std::move(on_ready)),
      slots_(site.engine->ChunksOf(number_).size()),
      missing_(slots_.size()),
      scope_(site.runtime) {
  const Address& self = site.runtime.address();
  const bool shared = holding.sources().empty();
  const auto peers = shared ? site.directory.HoldersOf(number_)
                            : std::vector<Address>(holding.sources().begin(), holding.sources().end());
  const bool use_peers = !peers.empty() && !site.engine->plan().spec().tuning().no_peer_loading();
  const uint64_t rotation = Hash(number_) >> 1;
  for (size_t slot = 0; use_peers && slot < slots_.size(); ++slot) {
    for (size_t next = 0; next < (shared ? 1 : std::min(kPeersToTry, peers.size())); ++next) {
      const Address& peer = peers[(rotation + slot + next) % peers.size()];
      if (peer != self) slots_[slot].peers.push_back(peer);
    }
  }
  StartMore();
}

ChunkKey Loader::KeyOf(uint32_t slot) const {
  ChunkKey key;
  key.set_stripe(number_);
  key.set_slot(slot);
  return key;
}

void Loader::StartMore() {
  const size_t reads = DivideUp(site_.layout().reads_per_worker(), site_.layout().stripes_per_worker());
  const size_t fetches = std::min<size_t>(kFetchesAtOnce, 2 * reads);
  for (uint32_t slot = 0; slot < slots_.size(); ++slot) {
    if (slots_[slot].started) continue;
    if (slots_[slot].peers.empty()) {
      if (reading_ < reads) Read(slot);
    } else if (fetching_.size() < fetches) {
      slots_[slot].started = true;
      slots_[slot].started_at = slots_[slot].heard_at = site_.runtime.Now();
      fetching_.insert(slot);
      Ask(slot);
    }
  }
}

void Loader::Read(uint32_t slot) {
  slots_[slot].started = true;
  ++reading_;
  scope_.Persist(
      kChunkCost,
      [engine = site_.engine, chunk = site_.engine->ChunksOf(number_)[slot]] {
        return engine->ReadChunk(chunk);
      },
      [this, slot](Rows rows) {
        --reading_;
        reads_fail_ = false;
        site_.counters.set_bytes_read(site_.counters.bytes_read() + BytesOf(rows.batch));
        Arrive(slot, std::move(rows));
      },
      [this](const Error& error) {
        reads_fail_ = true;
        site_.on_error(error);
      });
}

void Loader::Ask(uint32_t slot) {
  slots_[slot].asked_at = site_.runtime.Now();
  PeerMessage message;
  *message.mutable_fetch() = KeyOf(slot);
  site_.Send(slots_[slot].peers.back(), std::move(message));
}

void Loader::Tick() {
  if (fetching_.empty()) return;
  const double now = site_.runtime.Now();
  const double allowance = 2 * site_.layout().stripe_seconds();
  for (const uint32_t index : std::set(fetching_)) {
    Slot& slot = slots_[index];
    const Address peer = slot.peers.back();
    if (slot.decoding) continue;
    if (site_.directory.IsAlive(peer) && now - slot.heard_at < kSilenceSeconds &&
        now - slot.started_at < kPatienceSeconds + allowance) {
      if (now - slot.asked_at >= kAskAgainSeconds) Ask(index);
      continue;
    }
    for (uint32_t other = 0; other < slots_.size(); ++other) {
      if (other == index || !slots_[other].started) std::erase(slots_[other].peers, peer);
    }
    slot.started = false;
    fetching_.erase(index);
  }
  StartMore();
}

void Loader::OnChunk(const Address& from, Chunk chunk) {
  const uint32_t index = chunk.key().slot();
  if (index >= slots_.size()) return;
  for (const uint32_t fetched : fetching_) {
    // Chunks from one peer queue up behind each other.
    const bool vouched = fetched == index || !chunk.rows().empty();
    if (vouched && slots_[fetched].peers.back() == from) slots_[fetched].heard_at = site_.runtime.Now();
  }
  Slot& slot = slots_[index];
  if (chunk.rows().empty() || slot.rows || slot.decoding) return;
  slot.decoding = true;
  scope_.Try(
      Scope::Lane::kStore, 0,
      [bytes = std::move(*chunk.mutable_rows()), identity = site_.engine->identity()]() mutable {
        return Rows{UnsealBatch(std::move(bytes), identity)};
      },
      [this, index](Rows rows) { Arrive(index, std::move(rows)); },
      [this, index](const Error& /*damaged*/) { slots_[index].decoding = false; });
}

void Loader::Arrive(uint32_t index, Rows rows) {
  Slot& slot = slots_[index];
  if (!slot.rows) {
    slot.rows = std::move(rows);
    slot.started = true;
    fetching_.erase(index);
    for (const Address& peer : std::exchange(slot.waiting, {})) Serve(peer, index);
    if (--missing_ == 0) {
      std::vector<Rows> chunks;
      chunks.reserve(slots_.size());
      for (const Slot& each : slots_) chunks.push_back(*each.rows);
      scope_.Persist(
          site_.Cost(site_.layout().stripe_seconds()),
          [engine = site_.engine, chunks = std::move(chunks)]() mutable {
            return engine->BuildStripe(std::move(chunks));
          },
          [this](std::shared_ptr<const Stripe> stripe) {
            stripe_ = std::move(stripe);
            on_ready_();
          },
          site_.on_error, Scope::Lane::kCompute);
    }
  }
  StartMore();
}

void Loader::OnFetch(const Address& from, uint32_t index) {
  if (index >= slots_.size()) return;
  Slot& slot = slots_[index];
  const auto sent = slot.sent_at.find(from);
  // A repeated request has most likely crossed the chunk on its way.
  if (sent != slot.sent_at.end() && site_.runtime.Now() - sent->second < kSilenceSeconds / 2) return;
  if (slot.rows) return Serve(from, index);
  slot.waiting.insert(from);
  if (!slot.peers.empty() || reads_fail_) return;
  PeerMessage promise;
  *promise.mutable_chunk()->mutable_key() = KeyOf(index);
  site_.Send(from, std::move(promise));
}

void Loader::Serve(const Address& to, uint32_t slot) {
  to_serve_.emplace(slot, to);
  ServeMore();
}

// One at a time, since each is a copy in memory.
void Loader::ServeMore() {
  if (serving_ || to_serve_.empty()) return;
  serving_ = true;
  const auto [slot, to] = *to_serve_.begin();
  scope_.Persist(
      0,
      [batch = slots_[slot].rows->batch, identity = site_.engine->identity()] {
        return SealBatch(batch, identity);
      },
      [this, slot, to](std::string bytes) {
        serving_ = false;
        to_serve_.erase({slot, to});
        slots_[slot].sent_at[to] = site_.runtime.Now();
        PeerMessage message;
        *message.mutable_chunk()->mutable_key() = KeyOf(slot);
        message.mutable_chunk()->set_rows(std::move(bytes));
        site_.Send(to, std::move(message));
        ServeMore();
      },
      site_.on_error);
}

}  // namespace nearjoin
