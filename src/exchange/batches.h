// Takes rows from Arrow record batches, concatenates them, and seals them for the network or the store.
#pragma once

#include <arrow/array.h>
#include <arrow/record_batch.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/pool.h"

namespace nearjoin {

using Batch = std::shared_ptr<arrow::RecordBatch>;

template <typename T>
std::shared_ptr<arrow::Array> ToArray(std::vector<T> values) {
  using Array = typename arrow::CTypeTraits<T>::ArrayType;
  const auto length = static_cast<int64_t>(values.size());
  return std::make_shared<Array>(length, arrow::Buffer::FromVector(std::move(values)));
}

template <typename T>
std::span<const T> ValuesOf(const arrow::RecordBatch& batch, int column) {
  return {batch.column_data(column)->GetValues<T>(1), static_cast<size_t>(batch.num_rows())};
}

// For a cast that cannot fail.
std::shared_ptr<arrow::Array> Cast(const std::shared_ptr<arrow::Array>& values,
                                   const std::shared_ptr<arrow::DataType>& type);

// A column of numbers or of vectors, with no nulls.
std::shared_ptr<arrow::ArrayData> PlainColumn(const std::shared_ptr<arrow::DataType>& type, int64_t rows,
                                              std::shared_ptr<arrow::Buffer> values);

// A column with a list of values in each row, and its offsets and values again.
std::shared_ptr<arrow::Array> ToLists(std::vector<int64_t> offsets, const arrow::Array& values);
std::pair<std::vector<uint32_t>, std::shared_ptr<arrow::Array>> FromLists(const arrow::Array& column);

// The columns must be equally long. Each is named by its index.
Batch ToBatch(arrow::ArrayVector columns);
// A null index gives a row of nulls.
Batch Take(const Batch& batch, const std::shared_ptr<arrow::Array>& indices);
// Like Take, but consecutive rows are not copied.
Batch Pick(const Batch& batch, std::vector<uint32_t> rows);
// `batches` must not be empty.
Batch Concatenate(const std::vector<Batch>& batches);
Batch Concatenate(const std::vector<Batch>& batches, Pool& pool);
struct RowSlice {
  Batch batch;
  int64_t first;
  int64_t count;
};
inline std::vector<RowSlice> AsSlices(const Batch& batch) { return {{batch, 0, batch->num_rows()}}; }
// Like Concatenate, but it copies even a lone slice.
Batch JoinSlices(std::span<const RowSlice> slices, Pool& pool, int first_column = 0);
Batch DropColumns(const Batch& batch, int first, int count);
Batch KeepColumns(const Batch& batch, int first, int count);
// The memory that the batch keeps alive, and the part of it that each row takes.
uint64_t BytesOf(const Batch& batch);
std::vector<uint64_t> BytesOfEachRow(const arrow::RecordBatch& batch);
// What a copy would take. It is less than BytesOf for a slice.
uint64_t BytesToCopy(const Batch& batch);

// A seal is a checksum that also covers `identity`, so that bytes from another job or place never pass.
std::string Seal(std::string bytes, uint64_t identity);
std::string Unseal(std::string sealed, uint64_t identity);
std::string SealBatch(const Batch& batch, uint64_t identity);
// Like SealBatch, but with the vectors packed and other numbers narrowed. No release reads another's.
std::string SealForWire(const Batch& batch, uint64_t identity);
// Rows whose vectors still lie where they were, in memory or on a disk.
struct Picks {
  // None if the first column has no plain vectors.
  static std::optional<Picks> Of(const Batch& from, std::vector<uint32_t> rows);

  std::shared_ptr<arrow::Field> vector_field;
  // Calls back with the vectors' bytes, in pieces of any size.
  std::function<void(const std::function<void(std::string_view)>&)> visit;
  Batch others;
};
// The same for the rows of one or more picks.
std::string SealForWire(std::span<const Picks> picks, uint64_t identity);
// Reads both forms. Like Unseal, this throws kInput if the checksum does not match.
Batch UnsealBatch(std::string sealed, uint64_t identity);

}  // namespace nearjoin
