#include "exchange/held_rows.h"

#include <utility>

#include "base/count_up.h"
#include "base/huge_pages.h"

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
  const auto write = [&](char* copy, uint64_t /*first*/, uint64_t /*end*/) {
    on_scratch_ = std::make_shared<const ScratchRows>(scratch, slices, order, Caching::kCached, copy);
  };
  const uint64_t bytes = order.size() * VectorBytesOf(*slices.front().batch);
  if (bytes >= kHugePageBytes) vectors_ = std::make_shared<SpareCopy>(bytes);
  if (!vectors_ || !vectors_->Whole(write)) write(nullptr, 0, 0);
}

SpareCopy::Fill HeldRows::FromScratch() const {
  return [this](char* copy, uint64_t first, uint64_t end) {
    on_scratch_->ReadBytesOfVectors(first, {copy + first, copy + end});
  };
}

SpareCopy::View HeldRows::FirstVectors() const { return vectors_ ? vectors_->Start(FromScratch()) : nullptr; }

Batch HeldRows::Load() const {
  if (rows_) return rows_;
  const std::vector<uint32_t> all = CountUpTo(size());
  SpareCopy::View whole = vectors_ ? vectors_->Whole(FromScratch()) : nullptr;
  if (!whole) return on_scratch_->Read(all);
  return on_scratch_->WithVectors(on_scratch_->ReadWithoutVectors(all),
                                  std::make_shared<ViewBuffer>(std::move(whole)));
}

Batch HeldRows::TakeWithoutVectors(std::vector<uint32_t> rows) const {
  return rows_ ? Take(DropColumns(rows_, 0, 1), ToArray(std::move(rows)))
               : on_scratch_->ReadWithoutVectors(rows);
}

}  // namespace nearjoin
