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
  const Batch others = on_scratch_->ReadWithoutVectors(CountUpTo(size()));
  const uint64_t bytes = size() * on_scratch_->vector_bytes();
  SpareCopy::View first = FirstVectors();
  if (first && first->size() == bytes)
    return on_scratch_->WithVectors(others, std::make_shared<ViewBuffer>(std::move(first)));
  const auto vectors = table::AllocateLarge(bytes);
  const std::span<char> room = vectors->mutable_span_as<char>();
  const size_t copied = first ? std::exchange(first, nullptr)->copy(room.data(), bytes) : 0;
  on_scratch_->ReadBytesOfVectors(copied, room.subspan(copied));
  return on_scratch_->WithVectors(others, vectors);
}

Batch HeldRows::TakeWithoutVectors(std::vector<uint32_t> rows) const {
  return rows_ ? Take(DropColumns(rows_, 0, 1), ToArray(std::move(rows)))
               : on_scratch_->ReadWithoutVectors(rows);
}

}  // namespace nearjoin
