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
  if (SpareCopy::View first = FirstVectors(); first && first->size() == vector_bytes())
    return on_scratch_->WithVectors(others, std::make_shared<ViewBuffer>(std::move(first)));
  const auto vectors = table::AllocateLarge(vector_bytes());
  CopyVectors(vectors->mutable_span_as<char>());
  return on_scratch_->WithVectors(others, vectors);
}

void HeldRows::CopyVectors(std::span<char> out) const {
  SpareCopy::View first = FirstVectors();
  const size_t copied = first ? std::exchange(first, nullptr)->copy(out.data(), out.size()) : 0;
  on_scratch_->ReadBytesOfVectors(copied, out.subspan(copied));
}

void HeldRows::PrefetchVectors() const {
  if (vector_bytes() == 0) return;
  std::vector<uint32_t> rows = CountUpTo(size());
  if (const SpareCopy::View first = FirstVectors())
    rows.erase(rows.begin(),
               rows.begin() + static_cast<int64_t>(first->size() / on_scratch_->vector_bytes()));
  ScratchRows::Found{on_scratch_.get(), std::move(rows)}.Prefetch();
}

Batch HeldRows::TakeWithoutVectors(std::vector<uint32_t> rows) const {
  return rows_ ? Take(DropColumns(rows_, 0, 1), ToArray(std::move(rows)))
               : on_scratch_->ReadWithoutVectors(rows);
}

}  // namespace nearjoin
