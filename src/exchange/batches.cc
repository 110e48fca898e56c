#include "exchange/batches.h"

#include <arrow/compute/api_vector.h>
#include <arrow/compute/cast.h>
#include <arrow/datum.h>
#include <arrow/io/memory.h>
#include <arrow/ipc/api.h>
#include <arrow/util/byte_size.h>

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/arrow_status.h"
#include "base/hash.h"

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

}  // namespace

std::shared_ptr<arrow::Array> Cast(const std::shared_ptr<arrow::Array>& values,
                                   const std::shared_ptr<arrow::DataType>& type) {
  return Unwrap(arrow::compute::Cast(*values, type));
}

Batch ToBatch(arrow::ArrayVector columns) {
  arrow::FieldVector fields;
  for (const auto& column : columns)
    fields.push_back(arrow::field(std::to_string(fields.size()), column->type()));
  const int64_t rows = columns.front()->length();
  return arrow::RecordBatch::Make(arrow::schema(std::move(fields)), rows, std::move(columns));
}

Batch Take(const Batch& batch, const std::shared_ptr<arrow::Array>& indices) {
  return Unwrap(arrow::compute::Take(arrow::Datum(batch), arrow::Datum(indices))).record_batch();
}

Batch Concatenate(const std::vector<Batch>& batches) {
  return batches.size() == 1 ? batches.front() : Unwrap(arrow::ConcatenateRecordBatches(batches));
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

std::vector<uint64_t> BytesOfEachRow(const arrow::RecordBatch& batch) {
  std::vector<uint64_t> bytes(batch.num_rows());
  for (const auto& column : batch.columns()) AddRowBytes(*column, bytes);
  return bytes;
}

std::string Seal(std::string bytes, uint64_t identity) {
  const uint64_t checksum = Hash(bytes, identity);
  bytes.append(reinterpret_cast<const char*>(&checksum), kSealBytes);
  return bytes;
}

std::string Unseal(std::string sealed, uint64_t identity) {
  if (sealed.size() >= kSealBytes) {
    uint64_t checksum = 0;
    std::memcpy(&checksum, sealed.data() + sealed.size() - kSealBytes, kSealBytes);
    sealed.resize(sealed.size() - kSealBytes);
    if (checksum == Hash(sealed, identity)) return sealed;
  }
  throw Error(ErrorKind::kInput, "the job's working data fails its checksum",
              "check the store and the machines' memory, then run the job again");
}

std::string SealBatch(const Batch& batch, uint64_t identity) {
  arrow::io::MockOutputStream counter;
  WriteStream(*batch, counter);
  std::string bytes;
  bytes.reserve(counter.GetExtentBytesWritten() + kSealBytes);
  bytes.resize(counter.GetExtentBytesWritten());
  arrow::io::FixedSizeBufferWriter out(arrow::MutableBuffer::Wrap(bytes.data(), bytes.size()));
  WriteStream(*batch, out);
  return Seal(std::move(bytes), identity);
}

Batch UnsealBatch(std::string sealed, uint64_t identity) {
  auto options = arrow::ipc::IpcReadOptions::Defaults();
  options.use_threads = false;
  const auto input = std::make_shared<arrow::io::BufferReader>(
      arrow::Buffer::FromString(Unseal(std::move(sealed), identity)));
  return Unwrap(Unwrap(arrow::ipc::RecordBatchStreamReader::Open(input, options))->Next());
}

}  // namespace nearjoin
