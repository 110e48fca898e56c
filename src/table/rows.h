// Valid rows of a table, in memory. Immutable, and cheap to copy.
#pragma once

#include <arrow/record_batch.h>

#include <cstdint>
#include <memory>
#include <span>

#include "base/matrix.h"

namespace nearjoin {

struct Rows {
  enum Column {
    kVector,    // fixed_size_list of float32 or float64
    kPosition,  // uint64
    kId,        // int64, uint64 (only if stored so), decimal128, large_utf8 or large_binary
    kOthers,    // TableSpec::columns start here, each in the table::HeldType of its type in AttributeSchema
  };

  std::shared_ptr<arrow::RecordBatch> batch;

  size_t size() const { return batch->num_rows(); }
  Matrix vectors() const;
  std::span<const uint64_t> positions() const;
};

}  // namespace nearjoin
