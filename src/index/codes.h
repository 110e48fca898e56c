// The column of an index that has each vector's code, and the reading of single vectors that goes with it.
#pragma once

#include <arrow/type_fwd.h>

#include <memory>
#include <span>
#include <vector>

#include "exchange/batches.h"
#include "kernel/coded_shard.h"
#include "store/store.h"
#include "table/snapshot.pb.h"

namespace nearjoin {

// The rows of each list are together.
std::shared_ptr<arrow::Array> CodeColumn(Metric metric, const Matrix& vectors,
                                         std::span<const uint32_t> lists, const Matrix& centroids);

// A vector's place is its offset in all of the table's files, laid end to end.
class CodedTable {
 public:
  // An intact index's table, which outlives this.
  explicit CodedTable(const Snapshot& table);

  // As ReadStoredRows, but the coded rows of a CodedShard take the vectors' place, declared as float32.
  Batch Read(Store& store, const RowRange& range) const;
  // As FetchVectors. Returns how many bytes it read.
  uint64_t Fetch(Store& store, std::span<const StoredVector> vectors, char* out) const;

 private:
  // Returns the other columns.
  Batch ReadFile(Store& store, int number, const RowRange& live, char* out) const;

  const Snapshot& table_;
  Snapshot without_vectors_;
  uint64_t vector_bytes_;
  std::vector<uint64_t> first_places_{0};  // Of each file, and where the last ends.
};

}  // namespace nearjoin
