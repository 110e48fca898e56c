// Lets Arrow and Parquet read one pinned version of an object.
#pragma once

#include <arrow/io/interfaces.h>
#include <arrow/result.h>

#include <exception>
#include <functional>
#include <mutex>
#include <utility>

#include "store/store.h"

namespace nearjoin {

// Arrow turns every failure into a status, so make the calls that read this file inside Guard:
//   auto file = std::make_shared<ArrowFile>(store, object);
//   auto bytes = file->Guard([&] { return Unwrap(file->ReadAt(0, 4)); });
// Turn Parquet's pre-buffering off: it would call the store from Arrow's own threads.
class ArrowFile final : public arrow::io::RandomAccessFile {
 public:
  ArrowFile(Store& store, ObjectInfo object) : store_(store), object_(std::move(object)) {}

  // If `function` throws, this throws what the store did, if anything. Otherwise an Error other than
  // kInternal passes through, and the rest (from Parquet, Check or Unwrap) become kInput, naming the file.
  template <typename Function>
  decltype(auto) Guard(Function&& function) {
    try {
      return std::forward<Function>(function)();
    } catch (const std::exception& exception) {
      ThrowCause(exception);
    }
  }

  const ObjectInfo& object() const { return object_; }
  // If so, an error of Guard says nothing of the file's content.
  bool HasStoreFailed() {
    const std::lock_guard lock(mutex_);
    return store_failure_ != nullptr;
  }

  // `check` sees the offset and the bytes of each later read, and throws if they are damaged.
  void CheckReadsWith(std::function<void(uint64_t, std::string_view)> check) { check_ = std::move(check); }

  // Reads these bytes with one request, in place of any earlier ones. Reads within them then need none.
  void Prefetch(uint64_t offset, uint64_t bytes);

  using RandomAccessFile::ReadAt;
  arrow::Result<int64_t> ReadAt(int64_t position, int64_t bytes, void* out) override;
  arrow::Result<std::shared_ptr<arrow::Buffer>> ReadAt(int64_t position, int64_t bytes) override;
  arrow::Result<int64_t> Read(int64_t bytes, void* out) override;
  arrow::Result<std::shared_ptr<arrow::Buffer>> Read(int64_t bytes) override;
  arrow::Result<int64_t> GetSize() override { return static_cast<int64_t>(object_.size); }
  arrow::Result<int64_t> Tell() const override { return position_; }
  arrow::Status Seek(int64_t position) override;
  arrow::Status Close() override { return arrow::Status::OK(); }
  bool closed() const override { return false; }

 private:
  [[noreturn]] void ThrowCause(const std::exception& symptom);
  // How many of those bytes lie before the end.
  arrow::Result<int64_t> Available(int64_t position, int64_t bytes) const;

  Store& store_;
  ObjectInfo object_;
  int64_t position_ = 0;
  uint64_t prefetched_offset_ = 0;
  std::string prefetched_;
  std::function<void(uint64_t, std::string_view)> check_;
  std::mutex mutex_;
  std::exception_ptr store_failure_;
};

}  // namespace nearjoin
