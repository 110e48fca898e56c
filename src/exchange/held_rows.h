// Rows of the base that wait for their lists, or that are part of a stripe, in memory or on scratch.
// They are immutable, and cheap to copy.
#pragma once

#include <memory>
#include <span>

#include "base/count_up.h"
#include "exchange/scratch_rows.h"

namespace nearjoin {

class HeldRows {
 public:
  HeldRows() = default;
  explicit HeldRows(Batch rows) : rows_(std::move(rows)) {}
  HeldRows(Scratch& scratch, const Batch& rows, std::span<const uint32_t> order)
      : on_scratch_(std::make_shared<const ScratchRows>(scratch, rows, order)) {}

  explicit operator bool() const { return rows_ || on_scratch_; }
  // Null if the rows are in memory.
  const ScratchRows* on_scratch() const { return on_scratch_.get(); }
  uint32_t size() const { return rows_ ? rows_->num_rows() : on_scratch_->size(); }
  uint64_t bytes() const { return rows_ ? BytesToCopy(rows_) : on_scratch_->bytes(); }

  Batch Load() const { return rows_ ? rows_ : on_scratch_->Read(CountUpTo(size())); }
  // The rows must rise.
  Batch TakeWithoutVectors(std::vector<uint32_t> rows) const {
    return rows_ ? Take(DropColumns(rows_, 0, 1), ToArray(std::move(rows)))
                 : on_scratch_->ReadWithoutVectors(rows);
  }

 private:
  Batch rows_;
  std::shared_ptr<const ScratchRows> on_scratch_;
};

}  // namespace nearjoin
