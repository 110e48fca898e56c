#include "store/arrow_file.h"

#include <arrow/buffer.h>

#include <algorithm>

#include "base/error.h"

namespace nearjoin {

void ArrowFile::ThrowCause(const std::exception& symptom) {
  if (const std::lock_guard lock(mutex_); store_failure_) std::rethrow_exception(store_failure_);
  BlameMemoryLimit(symptom);
  const Error error = Error::From(symptom);
  if (error.kind() != ErrorKind::kInternal && !error.lacks_memory()) throw Error(error);
  throw Error(ErrorKind::kInput, std::format("cannot read {}: {}", object_.url, symptom.what()),
              "check that the file is complete and undamaged");
}

arrow::Result<int64_t> ArrowFile::Available(int64_t position, int64_t bytes) const {
  const auto size = static_cast<int64_t>(object_.size);
  if (position < 0 || bytes < 0 || position > size) {
    return arrow::Status::IOError("the file is shorter than it says");
  }
  return std::min(bytes, size - position);
}

void ArrowFile::Prefetch(uint64_t offset, uint64_t bytes) {
  if (offset > object_.size || bytes > object_.size - offset) return;
  std::string fetched(bytes, '\0');
  store_.Read(object_, offset, fetched);
  prefetched_ = std::move(fetched);
  prefetched_offset_ = offset;
}

arrow::Result<int64_t> ArrowFile::ReadAt(int64_t position, int64_t bytes, void* out) {
  ARROW_ASSIGN_OR_RAISE(bytes, Available(position, bytes));
  try {
    const uint64_t within = position - prefetched_offset_;
    if (within < prefetched_.size() && within + bytes <= prefetched_.size()) {
      prefetched_.copy(static_cast<char*>(out), bytes, within);
    } else {
      store_.Read(object_, position, {static_cast<char*>(out), static_cast<size_t>(bytes)});
    }
  } catch (...) {
    const std::lock_guard lock(mutex_);
    store_failure_ = std::current_exception();
    return arrow::Status::IOError("the store failed to read ", object_.url);
  }
  try {
    if (check_) check_(position, {static_cast<char*>(out), static_cast<size_t>(bytes)});
  } catch (const std::runtime_error& damage) {
    return arrow::Status::IOError(damage.what());
  }
  return bytes;
}

arrow::Result<std::shared_ptr<arrow::Buffer>> ArrowFile::ReadAt(int64_t position, int64_t bytes) {
  ARROW_ASSIGN_OR_RAISE(bytes, Available(position, bytes));
  ARROW_ASSIGN_OR_RAISE(std::shared_ptr<arrow::Buffer> buffer, arrow::AllocateBuffer(bytes));
  ARROW_RETURN_NOT_OK(ReadAt(position, bytes, buffer->mutable_data()));
  return buffer;
}

arrow::Result<int64_t> ArrowFile::Read(int64_t bytes, void* out) {
  ARROW_ASSIGN_OR_RAISE(bytes, ReadAt(position_, bytes, out));
  position_ += bytes;
  return bytes;
}

arrow::Result<std::shared_ptr<arrow::Buffer>> ArrowFile::Read(int64_t bytes) {
  ARROW_ASSIGN_OR_RAISE(auto buffer, ReadAt(position_, bytes));
  position_ += buffer->size();
  return buffer;
}

arrow::Status ArrowFile::Seek(int64_t position) {
  position_ = position;
  return arrow::Status::OK();
}

}  // namespace nearjoin
