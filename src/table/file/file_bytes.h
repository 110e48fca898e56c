// The bytes of one pinned file, with every read checked against its size.
#pragma once

#include <arrow/buffer.h>

#include <cstring>
#include <memory>
#include <span>

#include "store/store.h"

namespace nearjoin::table {

using BufferPtr = std::shared_ptr<arrow::Buffer>;

// All formats read here are little-endian, as are all supported machines.
template <typename T>
T LoadUnaligned(const void* bytes) {
  T value;
  std::memcpy(&value, bytes, sizeof value);
  return value;
}

// Uninitialised memory, on huge pages if it is large.
BufferPtr AllocateLarge(uint64_t bytes);

class FileBytes {
 public:
  FileBytes(Store& store, ObjectInfo object) : store_(&store), object_(std::move(object)) {}

  const std::string& url() const { return object_.url; }
  uint64_t size() const { return object_.size; }

  // How much to read at once: locally what stays in the CPU's cache, remotely what makes requests few.
  uint64_t best_read_bytes() const;
  // The same for a caller who has the memory for more.
  uint64_t most_read_bytes() const;

  // Holds the file's last `count` bytes, or all of a small file, so that reads of them cost no request.
  void KeepEnd(uint64_t count);
  void KeepEnd(std::string known);
  // On S3, holds the bytes from `offset` to `end` in the same way, if they fit one request and are little
  // more than the `wanted` bytes among them. The store's bandwidth is worth more than a few requests.
  void KeepIfWorthwhile(uint64_t offset, uint64_t end, uint64_t wanted);

  BufferPtr Read(uint64_t offset, uint64_t count) const;
  void ReadInto(uint64_t offset, std::span<char> out) const;

 private:
  void Keep(uint64_t offset, uint64_t count);
  bool IsKept(uint64_t offset, uint64_t count) const;

  Store* store_;
  ObjectInfo object_;
  BufferPtr kept_;
  uint64_t kept_offset_ = 0;
};

}  // namespace nearjoin::table
