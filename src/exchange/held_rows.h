// Rows of the base that are part of a stripe, in memory or on scratch. They are immutable, and cheap to copy.
//
// On scratch, as many of the first vectors as the process can spare stay in memory too.
#pragma once

#include <memory>
#include <span>

#include "base/spare_copy.h"
#include "exchange/scratch_rows.h"

namespace nearjoin {

class HeldRows {
 public:
  HeldRows() = default;
  explicit HeldRows(Batch rows) : rows_(std::move(rows)) {}
  // As in ScratchRows.
  HeldRows(Scratch& scratch, std::span<const RowSlice> slices, std::span<const uint32_t> order);

  explicit operator bool() const { return rows_ || on_scratch_; }
  // Null if the rows are in memory.
  const ScratchRows* on_scratch() const { return on_scratch_.get(); }
  uint32_t size() const { return rows_ ? rows_->num_rows() : on_scratch_->size(); }
  uint64_t bytes() const { return rows_ ? BytesToCopy(rows_) : on_scratch_->bytes(); }

  Batch Load() const;
  // The rows must rise.
  Batch TakeWithoutVectors(std::vector<uint32_t> rows) const;

  // These are for rows on scratch.
  uint64_t vector_bytes() const { return on_scratch_ ? size() * on_scratch_->vector_bytes() : 0; }
  SpareCopy::View FirstVectors() const;  // It may be null.
  void CopyVectors(std::span<char> out) const;
  // Starts the disk on those that are not in memory.
  void PrefetchVectors() const;

 private:
  Batch rows_;
  std::shared_ptr<const ScratchRows> on_scratch_;
  std::shared_ptr<SpareCopy> vectors_;  // Null if they are too few for a huge page.
};

}  // namespace nearjoin
