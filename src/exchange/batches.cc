#include "exchange/batches.h"

#include <arrow/array/concatenate.h>
#include <arrow/datum.h>
#include <arrow/util/byte_size.h>

#include <algorithm>
#include <numeric>
#include <optional>

#include "base/arithmetic.h"
#include "base/arrow_kernels.h"
#include "base/arrow_status.h"
#include "exchange/plain_rows.h"
#include "table/file/file_bytes.h"

namespace nearjoin {
namespace {

void AddRowBytes(const arrow::Array& column, std::span<uint64_t> bytes);

template <typename Lists>
void AddListBytes(const arrow::Array& column, std::span<uint64_t> bytes) {
  const auto& lists = static_cast<const Lists&>(column);
  const int64_t first = lists.value_offset(0);
  const auto values = lists.values()->Slice(first, lists.value_offset(lists.length()) - first);
  std::vector<uint64_t> sums(values->length() + 1);
  AddRowBytes(*values, std::span(sums).subspan(1));
  std::partial_sum(sums.begin(), sums.end(), sums.begin());
  for (int64_t row = 0; row < lists.length(); ++row)
    bytes[row] +=
        sizeof(int64_t) + sums[lists.value_offset(row + 1) - first] - sums[lists.value_offset(row) - first];
}

template <typename Strings>
void AddStringBytes(const arrow::Array& column, std::span<uint64_t> bytes) {
  for (int64_t row = 0; row < column.length(); ++row)
    bytes[row] += sizeof(int64_t) + static_cast<const Strings&>(column).value_length(row);
}

void AddRowBytes(const arrow::Array& column, std::span<uint64_t> bytes) {
  if (column.length() == 0) return;
  const arrow::Type::type type = column.type_id();
  if (arrow::is_large_binary_like(type)) return AddStringBytes<arrow::LargeBinaryArray>(column, bytes);
  if (arrow::is_binary_like(type)) return AddStringBytes<arrow::BinaryArray>(column, bytes);
  if (type == arrow::Type::LARGE_LIST) return AddListBytes<arrow::LargeListArray>(column, bytes);
  if (type == arrow::Type::LIST || type == arrow::Type::MAP)
    return AddListBytes<arrow::ListArray>(column, bytes);
  if (type == arrow::Type::FIXED_SIZE_LIST) return AddListBytes<arrow::FixedSizeListArray>(column, bytes);
  if (type == arrow::Type::STRUCT) {
    for (const auto& field : static_cast<const arrow::StructArray&>(column).fields())
      AddRowBytes(*field, bytes);
    return;
  }
  for (uint64_t& row : bytes) row += std::max(column.type()->byte_width(), 1);
}

std::shared_ptr<arrow::ArrayData> TakeColumn(const std::shared_ptr<arrow::ArrayData>& column,
                                             const std::shared_ptr<arrow::Array>& indices,
                                             std::span<const uint32_t> rows) {
  const auto plain = rows.empty() ? std::nullopt : PlainRows::Of(*column);
  if (!plain) return Unwrap(TakeValues(*arrow::MakeArray(column), *indices))->data();
  const std::shared_ptr<arrow::Buffer> out = table::AllocateLarge(rows.size() * plain->row_bytes);
  char* next = out->mutable_data_as<char>();
  if (plain->row_bytes == sizeof(uint64_t)) {
    // So short a loop runs far enough ahead without prefetching.
    for (const char* values = plain->values; const uint32_t row : rows)
      next = CopyCell(values + row * sizeof(uint64_t), sizeof(uint64_t), next);
  } else {
    plain->Visit(
        rows, [&next, bytes = plain->row_bytes](const char* row) { next = std::copy_n(row, bytes, next); });
  }
  return PlainColumn(column->type, std::ssize(rows), out);
}

std::shared_ptr<arrow::ArrayData> JoinByArrow(std::span<const RowSlice> slices, int column) {
  arrow::ArrayVector pieces;
  for (const auto& [batch, first, count] : slices)
    pieces.push_back(count == batch->num_rows() ? batch->column(column)
                                                : batch->column(column)->Slice(first, count));
  return Unwrap(arrow::Concatenate(pieces))->data();
}

// Most of the time goes to touching fresh pages, so these are huge, and threads touch them side by side.
std::shared_ptr<arrow::ArrayData> JoinColumn(std::span<const RowSlice> slices, int column, Pool& pool) {
  std::vector<std::string_view> sources;
  std::vector<size_t> starts{0};
  int64_t rows = 0;
  for (const auto& [batch, first, count] : slices) {
    if (count == 0) continue;
    const auto plain = PlainRows::Of(*batch->column_data()[column]);
    if (!plain) return JoinByArrow(slices, column);
    sources.emplace_back(plain->values + first * plain->row_bytes, count * plain->row_bytes);
    starts.push_back(starts.back() + sources.back().size());
    rows += count;
  }
  if (rows == 0) return JoinByArrow(slices.first(1), column);
  const std::shared_ptr<arrow::Buffer> out = table::AllocateLarge(starts.back());
  pool.ParallelRanges(sources.size(), DivideUp(2 * kMiB * sources.size(), starts.back()),
                      [&](size_t begin, size_t end) {
                        for (size_t i = begin; i < end; ++i)
                          std::ranges::copy(sources[i], out->mutable_data_as<char>() + starts[i]);
                      });
  return PlainColumn(slices.front().batch->column_data()[column]->type, rows, out);
}

}  // namespace

std::shared_ptr<arrow::Array> Cast(const std::shared_ptr<arrow::Array>& values,
                                   const std::shared_ptr<arrow::DataType>& type) {
  return Unwrap(CastValues(*values, type));
}

std::shared_ptr<arrow::ArrayData> PlainColumn(const std::shared_ptr<arrow::DataType>& type, int64_t rows,
                                              std::shared_ptr<arrow::Buffer> values) {
  if (type->id() != arrow::Type::FIXED_SIZE_LIST)
    return arrow::ArrayData::Make(type, rows, {nullptr, std::move(values)}, /*null_count=*/0);
  const auto& vectors = static_cast<const arrow::FixedSizeListType&>(*type);
  return arrow::ArrayData::Make(
      type, rows, {nullptr},
      {PlainColumn(vectors.value_type(), rows * vectors.list_size(), std::move(values))}, /*null_count=*/0);
}

std::shared_ptr<arrow::Array> ToLists(std::vector<int64_t> offsets, const arrow::Array& values) {
  return Unwrap(arrow::LargeListArray::FromArrays(*ToArray(std::move(offsets)), values));
}

std::pair<std::vector<uint32_t>, std::shared_ptr<arrow::Array>> FromLists(const arrow::Array& column) {
  const auto& lists = static_cast<const arrow::LargeListArray&>(column);
  const int64_t first = lists.value_offset(0);
  std::vector<uint32_t> offsets(lists.length() + 1);
  for (int64_t row = 0; row <= lists.length(); ++row) offsets[row] = lists.value_offset(row) - first;
  return {offsets, lists.values()->Slice(first, offsets.back())};
}

Batch ToBatch(arrow::ArrayVector columns) {
  arrow::FieldVector fields;
  for (const auto& column : columns)
    fields.push_back(arrow::field(std::to_string(fields.size()), column->type()));
  const int64_t rows = columns.front()->length();
  return arrow::RecordBatch::Make(arrow::schema(std::move(fields)), rows, std::move(columns));
}

Batch Take(const Batch& batch, const std::shared_ptr<arrow::Array>& indices) {
  std::span<const uint32_t> rows;
  if (indices->type_id() == arrow::Type::UINT32 && indices->null_count() == 0)
    rows = {indices->data()->GetValues<uint32_t>(1), static_cast<size_t>(indices->length())};
  Require(rows.empty() || std::ranges::max(rows) < batch->num_rows(), "to take only rows that there are");
  arrow::ArrayDataVector columns;
  for (const auto& column : batch->column_data()) columns.push_back(TakeColumn(column, indices, rows));
  return arrow::RecordBatch::Make(batch->schema(), indices->length(), std::move(columns));
}

Batch Pick(const Batch& batch, std::vector<uint32_t> rows) {
  const auto has_gap = [](uint32_t row, uint32_t next) { return next != row + 1; };
  if (!rows.empty() && std::ranges::adjacent_find(rows, has_gap) == rows.end())
    return batch->Slice(rows.front(), std::ssize(rows));
  return Take(batch, ToArray(std::move(rows)));
}

std::optional<Picks> Picks::Of(const Batch& from, std::vector<uint32_t> rows) {
  const auto& field = from->schema()->field(0);
  const auto plain = PlainRows::Of(*from->column_data().front());
  if (!plain || field->type()->id() != arrow::Type::FIXED_SIZE_LIST) return std::nullopt;
  Batch others = Pick(DropColumns(from, 0, 1), rows);
  auto visit = [keep_alive = from, plain = *plain, rows = std::move(rows)](const auto& take) {
    plain.Visit(rows, [&](const char* row) { take({row, plain.row_bytes}); });
  };
  return Picks{field, std::move(visit), std::move(others)};
}

// Arrow's own way calls Schema::Equals, which caches a fingerprint in schemas that threads share. That is
// safe, but ThreadSanitizer can neither see why nor tell its reports from others.
Batch JoinSlices(std::span<const RowSlice> slices, Pool& pool, int first_column) {
  Require(!slices.empty(), "a batch to concatenate");
  const auto& schema = slices.front().batch->schema();
  int64_t rows = 0;
  for (const RowSlice& slice : slices) {
    Require(std::ranges::equal(slice.batch->schema()->fields(), schema->fields(),
                               [](const auto& one, const auto& other) { return one->Equals(other); }),
            "batches with the same columns");
    rows += slice.count;
  }
  arrow::ArrayDataVector columns;
  for (int column = first_column; column < schema->num_fields(); ++column)
    columns.push_back(JoinColumn(slices, column, pool));
  const arrow::FieldVector fields(schema->fields().begin() + first_column, schema->fields().end());
  return arrow::RecordBatch::Make(first_column == 0 ? schema : arrow::schema(fields, schema->metadata()),
                                  rows, std::move(columns));
}

Batch Concatenate(const std::vector<Batch>& batches) {
  Pool this_thread;
  return Concatenate(batches, this_thread);
}

Batch Concatenate(const std::vector<Batch>& batches, Pool& pool) {
  if (batches.size() == 1) return batches.front();
  std::vector<RowSlice> slices;
  slices.reserve(batches.size());
  for (const Batch& batch : batches) slices.push_back({batch, 0, batch->num_rows()});
  return JoinSlices(slices, pool);
}

Batch DropColumns(const Batch& batch, int first, int count) {
  std::vector<int> kept(batch->num_columns());
  std::iota(kept.begin(), kept.end(), 0);
  kept.erase(kept.begin() + first, kept.begin() + first + count);
  return Unwrap(batch->SelectColumns(kept));
}

Batch KeepColumns(const Batch& batch, int first, int count) {
  std::vector<int> kept(count);
  std::iota(kept.begin(), kept.end(), first);
  return Unwrap(batch->SelectColumns(kept));
}

uint64_t BytesOf(const Batch& batch) { return arrow::util::TotalBufferSize(*batch); }

uint64_t BytesToCopy(const Batch& batch) { return Unwrap(arrow::util::ReferencedBufferSize(*batch)); }

std::vector<uint64_t> BytesOfEachRow(const arrow::RecordBatch& batch) {
  std::vector<uint64_t> bytes(batch.num_rows());
  for (const auto& column : batch.columns()) AddRowBytes(*column, bytes);
  return bytes;
}

}  // namespace nearjoin
