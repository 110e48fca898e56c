#include "exchange/batches.h"

#include <arrow/array/concatenate.h>
#include <arrow/datum.h>
#include <arrow/io/memory.h>
#include <arrow/ipc/api.h>
#include <arrow/util/byte_size.h>

#include <algorithm>
#include <cstring>
#include <numeric>
#include <optional>

#include "base/arithmetic.h"
#include "base/arrow_kernels.h"
#include "base/arrow_status.h"
#include "base/checksum.h"
#include "exchange/packed_floats.h"
#include "exchange/plain_rows.h"
#include "table/file/file_bytes.h"

namespace nearjoin {
namespace {

constexpr size_t kSealBytes = sizeof(uint64_t);

void WriteStream(const arrow::RecordBatch& batch, arrow::io::OutputStream& out) {
  auto options = arrow::ipc::IpcWriteOptions::Defaults();
  options.use_threads = false;
  const auto writer = Unwrap(arrow::ipc::MakeStreamWriter(&out, batch.schema(), options));
  Check(writer->WriteRecordBatch(batch));
  Check(writer->Close());
}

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
  plain->Visit(rows,
               [&next, bytes = plain->row_bytes](const char* row) { next = CopyCell(row, bytes, next); });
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

// Follows a stream in which floats are packed. A plain stream ends in four zero bytes, so it has no blocks.
struct Packing {
  uint64_t plain_bytes = 0;
  uint32_t begin = 0;
  uint32_t blocks = 0;
};
static_assert(sizeof(Packing) <= kLeastSavedBytes);

// Appends to a string, and packs the buffer that begins at `floats`.
class PackingStream final : public arrow::io::OutputStream {
 public:
  PackingStream(std::string& out, const void* floats) : out_(out), floats_(floats) {}

  using arrow::io::OutputStream::Write;
  arrow::Status Write(const void* data, int64_t size) override {
    std::string_view bytes(static_cast<const char*>(data), size);
    if (data == floats_ && packing_.blocks == 0) {
      packing_.begin = out_.size();
      packing_.blocks = PackFloats(bytes, out_);
      bytes.remove_prefix(packing_.blocks * kFloatBlockBytes);
    }
    out_.append(bytes);
    position_ += size;
    return arrow::Status::OK();
  }
  arrow::Status Close() override {
    packing_.plain_bytes = position_;
    if (packing_.blocks > 0) out_.append(reinterpret_cast<const char*>(&packing_), sizeof packing_);
    return arrow::Status::OK();
  }
  arrow::Result<int64_t> Tell() const override { return position_; }
  bool closed() const override { return false; }

 private:
  std::string& out_;
  const void* floats_;
  int64_t position_ = 0;  // In the plain stream.
  Packing packing_;
};

// Null unless the first column has vectors of float32.
const void* FloatsOf(const arrow::RecordBatch& batch) {
  if (batch.num_columns() == 0 || batch.num_rows() == 0) return nullptr;
  const arrow::ArrayData& column = *batch.column_data().front();
  if (column.type->id() != arrow::Type::FIXED_SIZE_LIST ||
      column.child_data.front()->type->id() != arrow::Type::FLOAT)
    return nullptr;
  const auto plain = PlainRows::Of(column);
  return plain ? plain->values : nullptr;
}

std::string Encode(const arrow::RecordBatch& batch, const void* floats) {
  arrow::io::MockOutputStream counter;
  WriteStream(batch, counter);
  std::string bytes;
  bytes.reserve(counter.GetExtentBytesWritten() + kSealBytes);
  PackingStream out(bytes, floats);
  WriteStream(batch, out);
  Check(out.Close());
  // Queues count a message by its size.
  if (bytes.size() < bytes.capacity() / 4 * 3) bytes.shrink_to_fit();
  return bytes;
}

std::string Unpacked(std::string bytes) {
  Packing packing;
  Require(bytes.size() >= sizeof packing, "a stream of rows");
  const std::string_view stream(bytes.data(), bytes.size() - sizeof packing);
  std::memcpy(&packing, bytes.data() + stream.size(), sizeof packing);
  if (packing.blocks == 0) return bytes;
  std::string plain;
  plain.reserve(packing.plain_bytes);
  plain.append(stream.substr(0, packing.begin));
  plain.append(UnpackFloats(stream.substr(packing.begin), packing.blocks, plain));
  return plain;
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

// Arrow's own way calls Schema::Equals, which caches a fingerprint in schemas that threads share. That is
// safe, but ThreadSanitizer can neither see why nor tell its reports from others.
Batch JoinSlices(std::span<const RowSlice> slices, Pool& pool) {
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
  for (int column = 0; column < schema->num_fields(); ++column)
    columns.push_back(JoinColumn(slices, column, pool));
  return arrow::RecordBatch::Make(schema, rows, std::move(columns));
}

Batch Concatenate(const std::vector<Batch>& batches) {
  Pool this_thread;
  return Concatenate(batches, this_thread);
}

Batch Concatenate(const std::vector<Batch>& batches, Pool& pool) {
  if (batches.size() == 1) return batches.front();
  std::vector<RowSlice> slices;
  slices.reserve(batches.size());
  for (const Batch& batch : batches) slices.push_back({batch.get(), 0, batch->num_rows()});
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

std::string Seal(std::string bytes, uint64_t identity) {
  const uint64_t checksum = Checksum(bytes, identity);
  bytes.append(reinterpret_cast<const char*>(&checksum), kSealBytes);
  return bytes;
}

std::string Unseal(std::string sealed, uint64_t identity) {
  if (sealed.size() >= kSealBytes) {
    uint64_t checksum = 0;
    std::memcpy(&checksum, sealed.data() + sealed.size() - kSealBytes, kSealBytes);
    sealed.resize(sealed.size() - kSealBytes);
    if (checksum == Checksum(sealed, identity)) return sealed;
  }
  throw Error(ErrorKind::kInput, "the job's working data fails its checksum",
              "check the store and the machines' memory, then run the job again");
}

std::string SealBatch(const Batch& batch, uint64_t identity) {
  return Seal(Encode(*batch, /*floats=*/nullptr), identity);
}

std::string SealForWire(const Batch& batch, uint64_t identity) {
  return Seal(Encode(*batch, FloatsOf(*batch)), identity);
}

Batch UnsealBatch(std::string sealed, uint64_t identity) {
  auto options = arrow::ipc::IpcReadOptions::Defaults();
  options.use_threads = false;
  const auto input = std::make_shared<arrow::io::BufferReader>(
      arrow::Buffer::FromString(Unpacked(Unseal(std::move(sealed), identity))));
  return Unwrap(Unwrap(arrow::ipc::RecordBatchStreamReader::Open(input, options))->Next());
}

}  // namespace nearjoin
