#include "base/reading_room.h"

#include <arrow/memory_pool.h>

#include <algorithm>
#include <format>
#include <utility>

#include "base/arithmetic.h"
#include "base/free_memory.h"

namespace nearjoin {
namespace {

thread_local Reading* current = nullptr;

}  // namespace

ReadingRoom& ReadingRoom::ForPlanning() {
  static auto* const room = new ReadingRoom(256 * kMiB, UINT64_MAX);  // Threads may outlive main.
  return *room;
}

void ReadingRoom::SizeForPlanning(uint64_t memory_bytes) {
  // With less, the planner refuses the job, and can say what it needs.
  constexpr uint64_t kLeastBytes = 32 * kMiB;
  const uint64_t usable = std::max(memory_bytes, kProcessBytes + kLeastBytes) - kProcessBytes;
  ForPlanning().shared_bytes_ = usable / 8;
  ForPlanning().most_bytes_ = usable - usable / 8;
}

Reading::Reading(ReadingRoom& room, std::string subject, uint64_t planned_bytes)
    : room_(room), subject_(std::move(subject)), planned_bytes_(planned_bytes) {
  Require(current == nullptr, "one reading at a time on a thread");
  current = this;
}

Reading::~Reading() {
  Hold(0);
  current = nullptr;
}

Reading* Reading::Exchange(Reading* other) { return std::exchange(current, other); }

void Reading::Take(uint64_t bytes) {
  if (current == nullptr) return;
  const uint64_t wanted = current->held_bytes_ + bytes;
  uint64_t lacking = wanted - std::min(wanted, current->planned_bytes_);
  lacking -= std::min(lacking, current->room_.most_bytes_);
  // Looking at the process costs a system call, so small allocations do it only now and then.
  const bool looks = wanted / kMiB > current->held_bytes_ / kMiB;
  if (looks && current->room_.is_of_free_memory()) lacking = MemoryClaim(bytes).lacking_bytes().value_or(0);
  if (lacking > 0) {
    throw NoRoom(
        ErrorKind::kUsage,
        std::format("the job does not fit: it needs {} MiB or more to read {}, and has {} MiB for that",
                    DivideUp(wanted, kMiB), current->subject_, (wanted - std::min(wanted, lacking)) / kMiB),
        "raise --memory, or write the table with smaller pages or batches, and its long values spread out");
  }
  current->Hold(wanted);
  // No count has the holes between blocks, and a large read makes them faster than they are trimmed.
  if (looks && wanted > current->planned_bytes_) TrimIfGrown();
}

void Reading::Give(uint64_t bytes) {
  if (current != nullptr) current->Hold(current->held_bytes_ - std::min(current->held_bytes_, bytes));
}

void Reading::Hold(uint64_t bytes) {
  const uint64_t before = std::max(std::exchange(held_bytes_, bytes), planned_bytes_) - planned_bytes_;
  const uint64_t after = std::max(bytes, planned_bytes_) - planned_bytes_;
  if (before == after) return;
  std::unique_lock lock(room_.mutex_);
  const uint64_t shared = has_turn_ ? 0 : before;
  const auto fits = [&] { return room_.taken_bytes_ - shared + after <= room_.shared_bytes_; };
  room_.freed_.wait(lock, [&] { return has_turn_ || fits() || !room_.is_turn_taken_; });
  const bool needs_turn = !fits();
  room_.taken_bytes_ += (needs_turn ? 0 : after) - shared;
  const bool frees = has_turn_ != needs_turn || after < shared;
  if (std::exchange(has_turn_, needs_turn) != needs_turn) room_.is_turn_taken_ = needs_turn;
  if (frees) room_.freed_.notify_all();
}

// Its small blocks come from the small heap.
class CountingPool : public arrow::ProxyMemoryPool {
 public:
  CountingPool() : ProxyMemoryPool(arrow::default_memory_pool()) {}

  arrow::Status Allocate(int64_t size, int64_t alignment, uint8_t** out) override {
    Reading::Take(size);
    *out = static_cast<uint8_t*>(operator new(size, std::align_val_t(alignment), std::nothrow));
    return *out != nullptr ? arrow::Status::OK()
                           : arrow::Status::OutOfMemory("malloc of size ", size, " failed");
  }

  // Both blocks are held while one is copied to the other.
  arrow::Status Reallocate(int64_t old_size, int64_t new_size, int64_t alignment, uint8_t** block) override {
    uint8_t* moved = nullptr;
    ARROW_RETURN_NOT_OK(Allocate(new_size, alignment, &moved));
    std::copy_n(*block, std::min(old_size, new_size), moved);
    Free(std::exchange(*block, moved), old_size, alignment);
    return arrow::Status::OK();
  }

  void Free(uint8_t* block, int64_t size, int64_t alignment) override {
    operator delete(block, std::align_val_t(alignment));
    Reading::Give(size);
  }
};

arrow::MemoryPool* CountedPool() {
  static auto* const pool = new CountingPool();
  return pool;
}

}  // namespace nearjoin
