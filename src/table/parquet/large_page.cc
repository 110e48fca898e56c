#include "table/parquet/large_page.h"

#include <algorithm>

#include "base/arithmetic.h"
#include "base/reading_room.h"
#include "store/parquet/byte_cursor.h"
#include "store/parquet/varint.h"
#include "table/file/file_errors.h"

namespace nearjoin::table {
namespace {

constexpr uint64_t kBlockBytes = 64 << 10;
constexpr uint64_t kLongestTag = 5;
constexpr uint64_t kScannedBytes = 4096;

struct Tag {
  uint64_t stored_bytes;
  uint64_t plain_bytes;
};

Tag ParseTag(ByteCursor in) {
  const uint64_t byte = in.Byte();
  const uint64_t length = byte >> 2;
  if (byte % 4 == 1) return {2, length % 8 + 4};
  if (byte % 4 != 0) return {byte % 4 == 2 ? 3U : 5U, length + 1};
  // A literal. From 60 on, its length is in the next one to four bytes.
  const uint64_t length_bytes = length < 60 ? 0 : length - 59;
  uint64_t literal = length < 60 ? length : 0;
  for (uint64_t i = 0; i < length_bytes; ++i) literal |= uint64_t{in.Byte()} << (8 * i);
  return {1 + length_bytes + literal + 1, literal + 1};
}

// The most bytes that a decompressor keeps to refer back to, as the header of its stream says.
uint64_t WindowBytes(arrow::Compression::type codec, ByteCursor header) {
  if (codec == arrow::Compression::GZIP) return kBlockBytes;
  if (codec == arrow::Compression::BROTLI) return uint64_t{1} << (17 + header.Byte() / 2 % 8);
  for (int magic = 0; magic < 4; ++magic) header.Byte();
  constexpr uint64_t kSingleSegment = 0x20;
  if ((header.Byte() & kSingleSegment) != 0) return UINT64_MAX;
  const uint64_t size = header.Byte();
  return (8 + size % 8) << (7 + size / 8);
}

}  // namespace

bool LargePage::Reads(arrow::Compression::type codec) {
  using arrow::Compression;
  return codec == Compression::SNAPPY || codec == Compression::ZSTD || codec == Compression::GZIP ||
         codec == Compression::BROTLI;
}

LargePage::LargePage(Fetch fetch, uint64_t stored_bytes, uint64_t plain_bytes, arrow::util::Codec* codec)
    : fetch_(std::move(fetch)), stored_bytes_(stored_bytes), plain_bytes_(plain_bytes), codec_(codec) {}

bool LargePage::StepTo(uint64_t plain) {
  if (plain < plain_at_ || stored_at_ == 0) {
    const BufferPtr start = fetch_(0, std::min(kLongestTag, stored_bytes_));
    ByteCursor in(start->span_as<uint8_t>());
    if (in.Varint() != plain_bytes_) return false;
    stored_at_ = start->size() - in.rest().size();
    plain_at_ = 0;
  }
  while (plain_at_ < plain && stored_at_ < stored_bytes_) {
    const BufferPtr tags = fetch_(stored_at_, std::min(kScannedBytes, stored_bytes_ - stored_at_));
    const auto bytes = tags->span_as<uint8_t>();
    uint64_t at = 0;
    do {
      const Tag tag = ParseTag(ByteCursor(bytes.subspan(at)));
      at += tag.stored_bytes;
      plain_at_ += tag.plain_bytes;
    } while (plain_at_ < plain && at + kLongestTag <= bytes.size());
    stored_at_ += at;
  }
  return plain_at_ == plain && stored_at_ <= stored_bytes_;
}

void LargePage::DecompressNext(std::span<uint8_t> out) {
  plain_at_ += out.size();
  while (!out.empty()) {
    const BufferPtr in = fetch_(stored_at_, std::min(kBlockBytes, stored_bytes_ - stored_at_));
    const auto done = Expect(stream_->Decompress(in->size(), in->data(), std::ssize(out), out.data()));
    Expect(done.bytes_read + done.bytes_written > 0, "a page decompresses to the wrong size");
    stored_at_ += done.bytes_read;
    out = out.subspan(done.bytes_written);
    if (stream_->IsFinished()) Expect(stream_->Reset());  // Another frame may follow.
  }
}

BufferPtr LargePage::PartOfStream(uint64_t offset, uint64_t count) {
  if (!last_ || offset < last_begin_) {
    const BufferPtr header = fetch_(0, std::min(kScannedBytes, stored_bytes_));
    window_.emplace(std::min(
        plain_bytes_, WindowBytes(codec_->compression_type(), ByteCursor(header->span_as<uint8_t>()))));
    stream_ = Expect(codec_->MakeDecompressor());
    stored_at_ = plain_at_ = 0;
  }
  const BufferPtr plain = Expect(arrow::AllocateBuffer(std::max(count, kBlockBytes), CountedPool()));
  const auto room = plain->mutable_span_as<uint8_t>();
  while (plain_at_ < offset) DecompressNext(room.first(std::min(room.size(), offset - plain_at_)));
  const uint64_t known = plain_at_ - offset;
  if (known > 0) std::copy_n(last_->data() + (offset - last_begin_), known, room.data());
  DecompressNext(room.subspan(known, count - known));
  last_begin_ = offset;
  return last_ = arrow::SliceBuffer(plain, 0, count);
}

BufferPtr LargePage::Part(uint64_t offset, uint64_t count) {
  if (codec_ == nullptr) return offset + count <= stored_bytes_ ? fetch_(offset, count) : nullptr;
  if (last_ && offset >= last_begin_ && offset + count <= last_begin_ + last_->size()) {
    return arrow::SliceBuffer(last_, offset - last_begin_, count);
  }
  if (codec_->compression_type() != arrow::Compression::SNAPPY) return PartOfStream(offset, count);
  const uint64_t begin = offset / kBlockBytes * kBlockBytes;
  const uint64_t end = std::min(RoundUp(offset + count, kBlockBytes), plain_bytes_);
  if (!StepTo(begin)) return nullptr;
  const uint64_t stored_begin = stored_at_;
  // The next part may begin in this one's last block.
  if (!StepTo((offset + count) / kBlockBytes * kBlockBytes)) return nullptr;
  const auto resume = std::pair(stored_at_, plain_at_);
  if (!StepTo(end)) return nullptr;
  const BufferPtr tags = fetch_(stored_begin, stored_at_ - stored_begin);
  std::tie(stored_at_, plain_at_) = resume;

  // A stream of its own: the length as a varint, then the tags.
  const BufferPtr stream =
      Expect(arrow::ConcatenateBuffers({arrow::Buffer::FromString(Varint(end - begin)), tags}));
  const BufferPtr plain = Expect(arrow::AllocateBuffer(end - begin, CountedPool()));
  const auto done = codec_->Decompress(stream->size(), stream->data(), plain->size(), plain->mutable_data());
  if (!done.ok()) return nullptr;
  last_ = plain;
  last_begin_ = begin;
  return arrow::SliceBuffer(plain, offset - begin, count);
}

}  // namespace nearjoin::table
