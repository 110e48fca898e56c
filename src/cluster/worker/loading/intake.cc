#include "cluster/worker/loading/intake.h"

#include <algorithm>
#include <deque>
#include <ranges>
#include <utility>

#include "base/count_up.h"
#include "partition/base_sample.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

// The chunks of one slot are asked of so many readers at least, so that a slow one ties up little room.
constexpr size_t kReadersPerSlot = 8;
// A question costs about as much as shipping a sixth of this. Chunks that wait longer leave the page cache.
constexpr uint64_t kWorthAQuestionBytes = 384 << 10;
constexpr uint64_t kLargestLot = 6;

}  // namespace

class Intake::Cohort {
 public:
  explicit Cohort(Loading& loading) : loading_(loading), partition_(loading.relay.partition()) {
    scope_.After(0, [this] { Start(); });
  }

  bool TakesMore() const {
    // A lone worker saves no message by a cohort, and would copy its rows once more.
    const size_t most = is_alone() ? 1 : context_.layout().loads_per_worker() / 2;
    return !inflow_ && stripes_.size() < most && partition_ == loading_.relay.partition();
  }
  void Add(uint32_t stripe, const Supply::OnComplete& on_complete) {
    stripes_.try_emplace(stripe, context_.runtime, on_complete, partition_->deal()->SelectPart(stripe));
  }
  void Remove(uint32_t stripe) { stripes_.erase(stripe); }

 private:
  // For one slot of each stripe.
  using Room = std::vector<Turnstile::Permit>;

  struct Filling {
    Filling(Runtime& runtime, Supply::OnComplete on_complete, Selection keys)
        : on_complete(std::move(on_complete)), keys(std::move(keys)), scope(runtime) {}

    Supply::OnComplete on_complete;
    Selection keys;
    std::vector<HeldRows> slots;
    size_t chunks = 0;
    uint64_t rows = 0;
    Scope scope;
  };

  bool is_alone() const { return context_.plan().fleet().workers() == 1; }

  void Start() {
    turns_per_room_ = stripes_.size();
    Need need{*FindStep(context_.plan(), Step::READ_BASE), CountUpTo(chunks_),
              partition_->deal()->SelectParts([&](uint32_t stripe) { return stripes_.contains(stripe); })};
    inflow_.emplace(context_, std::move(need), std::bind_front(&Cohort::Arrive, this),
                    DivideUp(chunks_per_slot_, is_alone() ? 1 : kReadersPerSlot), [this] { AskForRoom(); });
    const uint64_t share_of_chunk = context_.layout().chunk_rows() * SampledRowBytes(context_.plan().base()) /
                                    context_.plan().fleet().workers();
    if (!is_alone()) inflow_->set_lot(std::min(kLargestLot, 1 + kWorthAQuestionBytes / (share_of_chunk + 1)));
    // A stripe that seemed too large may keep its cuts after all.
    loading_.relay.When(BroadcastForStripes(context_.plan()), scope_, [this] { inflow_->Allow(0); });
    inflow_->Allow(0);
  }

  bool AwaitsNewCuts() const {
    const auto is_too_large = [&](const Filling& stripe) {
      return stripe.rows > context_.layout().most_stripe_rows();
    };
    return !loading_.relay.Has(BroadcastForStripes(context_.plan())) &&
           std::ranges::any_of(stripes_ | std::views::values, is_too_large);
  }

  // A room's turns are asked for together, so two cohorts never wait for each other.
  void AskForRoom() {
    if (next_room_ || AwaitsNewCuts()) return;
    next_room_.emplace();
    for (size_t each = 0; each < turns_per_room_; ++each) {
      loading_.sources.Enter(scope_, [this](Turnstile::Permit permit) {
        next_room_->push_back(std::move(permit));
        if (next_room_->size() == turns_per_room_) scope_.After(0, [this] { UseRoom(); });
      });
    }
  }

  void UseRoom() {
    if (arrived_ < chunks_) rooms_.push_back(*std::move(next_room_));
    next_room_.reset();
    inflow_->Allow(chunks_per_slot_);
  }

  void Arrive(Batch piece, size_t chunks) {
    pieces_.push_back(std::move(piece));
    arrived_ += chunks;
    // Rooms are counted from the first chunk, so that what is asked for and not yet held always fits in them.
    const size_t full =
        arrived_ == chunks_ ? rooms_.size() : arrived_ / chunks_per_slot_ - sorted_ / chunks_per_slot_;
    if (full == 0) return;
    const std::vector<Room> rooms(rooms_.begin(), rooms_.begin() + full);
    rooms_.erase(rooms_.begin(), rooms_.begin() + full);
    const auto pieces = std::make_shared<const std::vector<Batch>>(std::exchange(pieces_, {}));
    const size_t in_slot = arrived_ - std::exchange(sorted_, arrived_);
    for (Filling& stripe : stripes_ | std::views::values) {
      stripe.scope.Persist(
          0,
          [work = context_.work, broadcasts = loading_.relay.broadcasts(), pieces, keys = stripe.keys] {
            return work->Hold(*pieces, keys, broadcasts);
          },
          [this, &stripe, in_slot, rooms](HeldRows slot) { Keep(stripe, std::move(slot), in_slot); },
          context_.OnError());
    }
  }

  void Keep(Filling& stripe, HeldRows slot, size_t chunks) const {
    stripe.rows += slot.size();
    stripe.chunks += chunks;
    stripe.slots.push_back(std::move(slot));
    if (stripe.chunks == chunks_) stripe.on_complete(std::move(stripe.slots));
  }

  Loading& loading_;
  JobContext& context_ = loading_.context;
  std::shared_ptr<const Partition> partition_;
  const size_t chunks_ = context_.plan().chunks_size();
  const size_t chunks_per_slot_ = DivideUp(chunks_, context_.layout().slots_per_stripe());
  std::map<uint32_t, Filling> stripes_;
  std::optional<Inflow> inflow_;
  size_t turns_per_room_ = 0;
  std::optional<Room> next_room_;  // While its turns are awaited.
  std::deque<Room> rooms_;
  std::vector<Batch> pieces_;
  // Chunks.
  size_t arrived_ = 0;
  size_t sorted_ = 0;
  Scope scope_{context_.runtime};
};

class Intake::Member final : public Supply {
 public:
  Member(std::shared_ptr<Cohort> cohort, uint32_t stripe) : cohort_(std::move(cohort)), stripe_(stripe) {}
  ~Member() override { cohort_->Remove(stripe_); }

 private:
  std::shared_ptr<Cohort> cohort_;
  uint32_t stripe_;
};

std::unique_ptr<Supply> Intake::Begin(uint32_t stripe, const Supply::OnComplete& on_complete) {
  std::shared_ptr<Cohort> cohort = latest_.lock();
  if (!cohort || !cohort->TakesMore()) latest_ = cohort = std::make_shared<Cohort>(loading_);
  cohort->Add(stripe, on_complete);
  return std::make_unique<Member>(cohort, stripe);
}

}  // namespace nearjoin
