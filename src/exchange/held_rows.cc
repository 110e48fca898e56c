#include "exchange/held_rows.h"

#include <utility>

#include "base/count_up.h"
#include "base/huge_pages.h"
#include "table/file/file_bytes.h"

namespace nearjoin {
namespace {

class ViewBuffer final : public arrow::Buffer {
 public:
  explicit ViewBuffer(SpareCopy::View view) : Buffer(*view), view_(std::move(view)) {}

 private:
  SpareCopy::View view_;
};

}  // namespace

HeldRows::HeldRows(Scratch& scratch, std::span<const RowSlice> slices) {
  size_t rows = 0;
  for (const RowSlice& slice : slices) rows += slice.count;
  on_scratch_ = std::make_shared<const ScratchRows>(scratch, slices, CountUpTo(rows));
}

HeldRows::HeldRows(Scratch& scratch, std::span<const RowSlice> slices, std::span<const uint32_t> order) {
  const auto write = [&](char* copy, uint64_t /*first*/, uint64_t end) {
    on_scratch_ =
        std::make_shared<const ScratchRows>(scratch, slices, order, Caching::kCached, std::span(copy, end));
  };
  const uint64_t bytes = order.size() * VectorBytesOf(*slices.front().batch);
  if (bytes >= kHugePageBytes) vectors_ = std::make_shared<SpareCopy>(bytes);
  if (vectors_) vectors_->Start(write);
  if (!on_scratch_) write(nullptr, 0, 0);
}

SpareCopy::View HeldRows::FirstVectors() const {
  if (!vectors_) return nullptr;
  return vectors_->Start([this](char* copy, uint64_t first, uint64_t end) {
    on_scratch_->ReadBytesOfVectors(first, {copy + first, copy + end});
  });
}

Batch HeldRows::Load() const {
  if (rows_) return rows_;
  const Batch others = LoadWithoutVectors();
  SpareCopy::View first = FirstVectors();
  if (first && first->size() == vector_bytes())
    return on_scratch_->WithVectors(others, std::make_shared<ViewBuffer>(std::move(first)));
  const auto vectors = table::AllocateLarge(vector_bytes());
  const auto out = vectors->mutable_span_as<char>();
  const size_t copied = first ? std::exchange(first, nullptr)->copy(out.data(), out.size()) : 0;
  on_scratch_->ReadBytesOfVectors(copied, out.subspan(copied));
  return on_scratch_->WithVectors(others, vectors);
}

Batch HeldRows::LoadWithoutVectors() const {
  return rows_ ? DropColumns(rows_, 0, 1) : on_scratch_->ReadWithoutVectors(CountUpTo(size()));
}

void HeldRows::PrefetchVectors() const {
  if (vector_bytes() > 0) ScratchRows::Found{on_scratch_.get(), CountUpTo(size())}.Prefetch();
}

Batch HeldRows::TakeWithoutVectors(std::vector<uint32_t> rows) const {
  return rows_ ? Take(DropColumns(rows_, 0, 1), ToArray(std::move(rows)))
               : on_scratch_->ReadWithoutVectors(rows);
}

void ForEachSlot(std::span<const HeldRows> slots, std::span<const uint32_t> rows,
                 const std::function<void(const HeldRows&, std::vector<uint32_t>)>& take) {
  auto next = rows.begin();
  uint32_t first_row = 0;
  for (size_t index = 0; next != rows.end(); ++index) {
    const HeldRows& slot = slots[index % slots.size()];
    std::vector<uint32_t> picks;
    for (; next != rows.end() && *next < first_row + slot.size(); ++next) picks.push_back(*next - first_row);
    first_row += slot.size();
    if (!picks.empty()) take(slot, std::move(picks));
  }
}

LoadedVectors::LoadedVectors(std::span<const HeldRows> slots, Pool& pool) : of_slots_(slots.size()) {
  for (const HeldRows& slot : slots)
    starts_.push_back(starts_.back() + static_cast<int64_t>(slot.vector_bytes()));
  bytes_ = table::AllocateLarge(starts_.back());
  pool.ParallelFor(slots.size(), [&](size_t slot) {
    const auto room = bytes_->mutable_span_as<char>().subspan(starts_[slot], slots[slot].vector_bytes());
    if (!room.empty()) slots[slot].on_scratch()->ReadBytesOfVectors(0, room);
    of_slots_[slot] = {room.data(), room.size()};
  });
}

std::vector<Batch> LoadedVectors::Rows(std::span<const HeldRows> slots, Pool& pool) const {
  std::vector<Batch> rows(slots.size());
  pool.ParallelFor(slots.size(), [&](size_t slot) {
    rows[slot] = slots[slot].on_scratch()->WithVectors(
        slots[slot].LoadWithoutVectors(), arrow::SliceBuffer(bytes_, starts_[slot], std::ssize(Of(slot))));
  });
  return rows;
}

}  // namespace nearjoin
