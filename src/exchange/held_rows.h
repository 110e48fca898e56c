// Rows of the base that are part of a stripe, in memory or on scratch. They are immutable, and cheap to copy.
//
// On scratch, as many of the first vectors as the process can spare may stay in memory too.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/spare_copy.h"
#include "exchange/scratch_rows.h"

namespace nearjoin {

class HeldRows {
 public:
  HeldRows() = default;
  explicit HeldRows(Batch rows) : rows_(std::move(rows)) {}
  // On scratch alone, in the order in which they are.
  HeldRows(Scratch& scratch, std::span<const RowSlice> slices);
  // As in ScratchRows, with a spare copy.
  HeldRows(Scratch& scratch, std::span<const RowSlice> slices, std::span<const uint32_t> order);

  explicit operator bool() const { return rows_ || on_scratch_; }
  // Null if the rows are in memory.
  const ScratchRows* on_scratch() const { return on_scratch_.get(); }
  uint32_t size() const { return rows_ ? rows_->num_rows() : on_scratch_->size(); }
  uint64_t bytes() const { return rows_ ? BytesToCopy(rows_) : on_scratch_->bytes(); }

  Batch Load() const;
  Batch LoadWithoutVectors() const;
  // The rows must rise.
  Batch TakeWithoutVectors(std::vector<uint32_t> rows) const;

  // These are for rows on scratch.
  uint64_t vector_bytes() const { return on_scratch_ ? size() * on_scratch_->vector_bytes() : 0; }
  SpareCopy::View FirstVectors() const;  // It may be null.
  void PrefetchVectors() const;

 private:
  Batch rows_;
  std::shared_ptr<const ScratchRows> on_scratch_;
  std::shared_ptr<SpareCopy> vectors_;  // It may be null.
};

// Calls back with each slot that has some of these rows, which rise, and their numbers in that slot. After
// the last slot, the numbers go through the slots again.
void ForEachSlot(std::span<const HeldRows> slots, std::span<const uint32_t> rows,
                 const std::function<void(const HeldRows&, std::vector<uint32_t>)>& take);

// All vectors of some slots on scratch, in one buffer.
class LoadedVectors {
 public:
  LoadedVectors(std::span<const HeldRows> slots, Pool& pool);

  const std::string_view& Of(size_t slot) const { return of_slots_[slot]; }
  // The whole rows of the same slots.
  std::vector<Batch> Rows(std::span<const HeldRows> slots, Pool& pool) const;

 private:
  std::vector<int64_t> starts_{0};
  std::shared_ptr<arrow::Buffer> bytes_;
  std::vector<std::string_view> of_slots_;
};

}  // namespace nearjoin
