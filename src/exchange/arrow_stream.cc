#include "exchange/arrow_stream.h"

#include <arrow/io/memory.h>
#include <arrow/ipc/api.h>

#include "base/arrow_status.h"

namespace nearjoin {
namespace {

class StringStream final : public arrow::io::OutputStream {
 public:
  explicit StringStream(std::string& out) : out_(out), start_(std::ssize(out)) {}

  using arrow::io::OutputStream::Write;
  arrow::Status Write(const void* data, int64_t size) override {
    out_.append(static_cast<const char*>(data), size);
    return arrow::Status::OK();
  }
  arrow::Status Close() override { return arrow::Status::OK(); }
  arrow::Result<int64_t> Tell() const override { return std::ssize(out_) - start_; }
  bool closed() const override { return false; }

 private:
  std::string& out_;
  int64_t start_;
};

void WriteStream(const arrow::RecordBatch& batch, arrow::io::OutputStream& out) {
  auto options = arrow::ipc::IpcWriteOptions::Defaults();
  options.use_threads = false;
  const auto writer = Unwrap(arrow::ipc::MakeStreamWriter(&out, batch.schema(), options));
  Check(writer->WriteRecordBatch(batch));
  Check(writer->Close());
}

}  // namespace

size_t StreamBytes(const arrow::RecordBatch& batch) {
  arrow::io::MockOutputStream counter;
  WriteStream(batch, counter);
  return counter.GetExtentBytesWritten();
}

void AppendStream(const arrow::RecordBatch& batch, std::string& out) {
  StringStream stream(out);
  WriteStream(batch, stream);
}

Batch ReadStream(std::shared_ptr<arrow::Buffer> bytes) {
  auto options = arrow::ipc::IpcReadOptions::Defaults();
  options.use_threads = false;
  const auto input = std::make_shared<arrow::io::BufferReader>(std::move(bytes));
  return Unwrap(Unwrap(arrow::ipc::RecordBatchStreamReader::Open(input, options))->Next());
}

}  // namespace nearjoin
