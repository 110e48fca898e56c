#include "table/file/file_bytes.h"

#include <algorithm>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "base/huge_pages.h"
#include "base/page_range.h"
#include "base/reading_room.h"
#include "store/url.h"
#include "table/file/file_errors.h"

namespace nearjoin::table {
namespace {

constexpr uint64_t kSmallFileBytes = 128 << 10;
constexpr uint64_t kMostKeptBytes = 40 * kMiB;

class LargeBuffer : public arrow::MutableBuffer {
 public:
  explicit LargeBuffer(uint64_t bytes)
      : MutableBuffer(nullptr, static_cast<int64_t>(bytes)), counted_(bytes), pages_(bytes) {
    data_ = reinterpret_cast<uint8_t*>(pages_.data());
  }

 private:
  CountedBytes counted_;
  PageRange pages_;
};

}  // namespace

BufferPtr AllocateLarge(uint64_t bytes) {
  if (bytes >= kHugePageBytes) return std::make_shared<LargeBuffer>(bytes);
  return Unwrap(arrow::AllocateBuffer(bytes, CountedPool()));
}

uint64_t FileBytes::best_read_bytes() const { return IsS3(url()) ? 16 * kMiB : kMiB / 4; }

uint64_t FileBytes::most_read_bytes() const { return IsS3(url()) ? kMostKeptBytes : best_read_bytes(); }

void FileBytes::KeepEnd(std::string known) {
  kept_offset_ = size() - known.size();
  kept_ = arrow::Buffer::FromString(std::move(known));
}

void FileBytes::KeepEnd(uint64_t count) {
  if (size() <= kSmallFileBytes || count > size()) count = size();
  Keep(size() - count, count);
}

void FileBytes::KeepIfWorthwhile(uint64_t offset, uint64_t end, uint64_t wanted) {
  if (IsS3(url()) && offset < end && end - offset <= std::min(kMostKeptBytes, wanted + wanted / 16)) {
    Keep(offset, end - offset);
  }
}

void FileBytes::Keep(uint64_t offset, uint64_t count) {
  if (IsKept(offset, count)) return;
  kept_ = nullptr;
  kept_ = Read(offset, count);
  kept_offset_ = offset;
}

bool FileBytes::IsKept(uint64_t offset, uint64_t count) const {
  Expect(offset <= size() && count <= size() - offset, "it ends too soon");
  return kept_ != nullptr && offset >= kept_offset_ && offset + count <= kept_offset_ + kept_->size();
}

BufferPtr FileBytes::Read(uint64_t offset, uint64_t count) const {
  if (IsKept(offset, count)) return arrow::SliceBuffer(kept_, offset - kept_offset_, count);
  BufferPtr buffer = AllocateLarge(count);
  ReadInto(offset, buffer->mutable_span_as<char>());
  return buffer;
}

void FileBytes::ReadInto(uint64_t offset, std::span<char> out) const {
  if (out.empty()) return;
  if (IsKept(offset, out.size())) {
    std::memcpy(out.data(), Read(offset, out.size())->data(), out.size());
  } else {
    store_->Read(object_, offset, out);
  }
}

}  // namespace nearjoin::table
