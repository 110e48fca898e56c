#include "cluster/worker/loading/shared_reading.h"

#include <utility>

#include "plan/steps.h"

namespace nearjoin {
namespace {

constexpr double kChunkCost = 0.02;

}  // namespace

SharedReading::SharedReading(Loading& loading, uint32_t stripe, const std::vector<Address>& ready_peers,
                             OnComplete on_complete)
    : loading_(loading),
      stripe_(stripe),
      has_ready_peers_(!ready_peers.empty()),
      on_complete_(std::move(on_complete)) {
  // A stripe's cache owner has it in its cache, or is to get it there, so it leaves no share to the others.
  const bool shares =
      !has_ready_peers_ && CacheOwnerOf(context_.layout(), stripe) != context_.runtime.address();
  const std::vector<Address> peers = shares ? context_.routes().HoldersOf(stripe) : ready_peers;
  const size_t tries = has_ready_peers_ ? peers.size() : std::min<size_t>(1, peers.size());
  for (const uint32_t chunk : loading.relay.partition()->ChunksOf(stripe)) {
    const uint64_t turn = (Hash(stripe) >> 1) + slots_.size();
    Slot& slot = slots_.emplace_back(chunk);
    for (size_t next = 0; next < tries; ++next) {
      const Address& peer = peers[(turn + next) % peers.size()];
      if (peer != context_.runtime.address()) slot.peers.push_back(peer);
    }
  }
  missing_ = slots_.size();
  StartMore();
}

void SharedReading::StartMore() {
  if (!borrowing_.is_done()) return;
  const size_t most = loading_.turns_per_stripe();
  for (uint32_t index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    if (slot.rows || slot.reading) continue;
    if (slot.peers.empty() && reading_ < most) {
      slot.reading = true;
      ++reading_;
      loading_.sources.Enter(scope_, [this, index](Turnstile::Permit permit) {
        slots_[index].read_permit = std::move(permit);
        Read(index);
      });
    } else if (!slot.peers.empty() && !slot.asking && asking_ < most) {
      slot.asking = true;
      ++asking_;
      loading_.questions.Enter(scope_, [this, index](Turnstile::Permit permit) {
        slots_[index].question_permit = std::move(permit);
        Ask(index);
      });
    }
  }
}

void SharedReading::StopAsking(Slot& slot) {
  if (std::exchange(slot.asking, false)) --asking_;
  slot.question_permit.reset();
}

void SharedReading::Ask(uint32_t index) {
  if (slots_[index].peers.empty()) {
    StopAsking(slots_[index]);
    return StartMore();
  }
  Question question;
  question.mutable_slot()->set_stripe(stripe_);
  question.mutable_slot()->set_slot(index);
  const Address peer = slots_[index].peers.back();
  context_.calls.Ask(scope_, peer, std::move(question), [this, index, peer](std::optional<Reply> reply) {
    Slot& slot = slots_[index];
    if (reply) return Arrive(index, std::move(reply->rows));
    StopAsking(slot);
    if (!loading_.MayAskAgain(peer, stripe_, ++slot.refusals)) {
      slot.refusals = 0;
      for (Slot& each : slots_) std::erase(each.peers, peer);
    }
    StartMore();
  });
}

void SharedReading::Read(uint32_t index) {
  const TaskId task{*FindStep(context_.plan(), Step::READ_BASE), slots_[index].chunk};
  slots_[index].needs_store = !context_.work->IsCached(task.index);
  context_.store_gate.Persist(
      scope_, kChunkCost,
      [work = context_.work, broadcasts = loading_.relay.broadcasts(), task] {
        return work->ReadChunk(task.ToProto(), broadcasts);
      },
      [this, index, task, began = context_.runtime.Now()](std::pair<Batch, Receipt> read) {
        context_.CountReads(read.second.counters());
        read.second.clear_counters();
        if (StepAt(context_.plan(), task.step).urgency() == Step::UNLESS_REPORTED) {
          receipts_.push_back(std::move(read.second));
          scope_.After(kReportedSeconds, [this] { receipts_.pop_front(); });
        }
        slots_[index].has_read = true;
        read_latency_.Add(context_.runtime.Now() - began);
        Arrive(index, std::move(read.first));
      },
      context_.OnError(task), /*is_cached=*/!slots_[index].needs_store);
}

void SharedReading::Describe(Heartbeat& heartbeat) const {
  for (const Receipt& receipt : receipts_) *heartbeat.add_finished()->mutable_receipt() = receipt;
  if (std::ranges::any_of(slots_, [](const Slot& slot) { return slot.needs_store && !slot.rows; }))
    heartbeat.set_loads_from_store(true);
}

void SharedReading::Arrive(uint32_t index, Batch rows) {
  loading_.Hold(scope_, std::move(rows), std::bind_front(&SharedReading::Keep, this, index));
}

void SharedReading::Keep(uint32_t index, HeldRows rows) {
  Slot& slot = slots_[index];
  StopAsking(slot);
  if (std::exchange(slot.has_read, false)) {
    --reading_;
    slot.read_permit.reset();
  }
  if (slot.rows) return StartMore();
  progress_at_ = context_.runtime.Now();
  slot.rows = std::move(rows);
  for (const Caller& caller : std::exchange(slot.waiting, {})) Give(caller, slot.rows);
  if (--missing_ > 0) return StartMore();
  std::vector<HeldRows> all(slots_.size());
  std::ranges::transform(slots_, all.begin(), &Slot::rows);
  on_complete_(std::move(all));
}

void SharedReading::Give(const Caller& caller, HeldRows rows) {
  context_.calls.Give(caller, [rows = std::move(rows)] { return Reply{rows.Load()}; });
}

void SharedReading::OnQuestion(const Caller& caller, uint32_t index) {
  Slot& slot = slots_.at(index);
  if (slot.rows) return Give(caller, slot.rows);
  slot.waiting.push_back(caller);
  // The caller and this worker each think that the slot is the other's to read. One must go to the store, or
  // they would wait for each other.
  if (!slot.peers.empty() && (!slot.asking || slot.peers.back() == caller->first)) {
    slot.peers.clear();
    StartMore();
  }
}

// A holder that has done its share takes over the slots of a peer that is much slower.
void SharedReading::Tick() {
  if (missing_ == 0 || reading_ > 0 || has_ready_peers_ || context_.store_is_busy) return;
  const double patience = kLoadPatienceSeconds +
                          read_latency_.Late(kLoadPatienceSeconds + 3 * context_.layout().stripe_seconds());
  if (context_.runtime.Now() - progress_at_ < patience) return;
  const auto late =
      std::ranges::find_if(slots_, [](const Slot& slot) { return !slot.rows && !slot.peers.empty(); });
  if (late == slots_.end()) return;
  const Address peer = late->peers.back();
  for (Slot& slot : slots_) std::erase(slot.peers, peer);
  StartMore();
}

}  // namespace nearjoin
