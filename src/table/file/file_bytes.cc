#include "table/file/file_bytes.h"

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "store/url.h"
#include "table/file/file_errors.h"

namespace nearjoin::table {
namespace {

constexpr uint64_t kSmallFileBytes = 128 << 10;

}  // namespace

uint64_t FileBytes::best_read_bytes() const { return IsS3(url()) ? 16 * kMiB : kMiB / 4; }

void FileBytes::KeepEnd(uint64_t count) {
  if (size() <= kSmallFileBytes || count > size()) count = size();
  if (!IsKept(size() - count, count)) end_ = Read(size() - count, count);
}

bool FileBytes::IsKept(uint64_t offset, uint64_t count) const {
  Expect(offset <= size() && count <= size() - offset, "it ends too soon");
  return end_ != nullptr && offset >= size() - end_->size();
}

BufferPtr FileBytes::Read(uint64_t offset, uint64_t count) const {
  if (IsKept(offset, count)) return arrow::SliceBuffer(end_, offset - (size() - end_->size()), count);
  BufferPtr buffer = Unwrap(arrow::AllocateBuffer(count));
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
