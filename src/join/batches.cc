#include "join/batches.h"

#include <arrow/compute/api_vector.h>
#include <arrow/datum.h>
#include <arrow/io/memory.h>
#include <arrow/ipc/api.h>
#include <arrow/util/byte_size.h>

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

}  // namespace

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

uint64_t BytesOf(const Batch& batch) { return arrow::util::TotalBufferSize(*batch); }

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
