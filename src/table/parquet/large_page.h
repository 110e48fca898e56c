// Reads parts of a page that is too large to load whole for a few rows. DuckDB writes pages of up to 100 MB.
//
// Snappy compresses every 64 KiB on its own, and its tags can be stepped over without decompressing them.
// Other codecs must decompress all that lies before a part.
#pragma once

#include <arrow/util/compression.h>

#include <functional>
#include <optional>
#include <span>

#include "base/reading_room.h"
#include "table/file/file_bytes.h"

namespace nearjoin::table {

class LargePage {
 public:
  // Gives `count` of the page's stored bytes, from an offset in them.
  using Fetch = std::function<BufferPtr(uint64_t offset, uint64_t count)>;

  static bool Reads(arrow::Compression::type codec);

  // `codec` is null for a page that is not compressed.
  LargePage(Fetch fetch, uint64_t stored_bytes, uint64_t plain_bytes, arrow::util::Codec* codec);

  // Those bytes of the decompressed page; null if its compressor did not keep blocks apart.
  // Going backwards starts again from the page's beginning.
  BufferPtr Part(uint64_t offset, uint64_t count);

 private:
  // Steps over whole tags until `plain` bytes lie behind, and returns whether a tag ends just there.
  bool StepTo(uint64_t plain);
  BufferPtr PartOfStream(uint64_t offset, uint64_t count);
  void DecompressNext(std::span<uint8_t> out);

  Fetch fetch_;
  uint64_t stored_bytes_;
  uint64_t plain_bytes_;
  arrow::util::Codec* codec_;
  std::optional<CountedBytes> window_;
  std::shared_ptr<arrow::util::Decompressor> stream_;
  uint64_t stored_at_ = 0;
  uint64_t plain_at_ = 0;
  BufferPtr last_;  // The bytes last decompressed.
  uint64_t last_begin_ = 0;
};

}  // namespace nearjoin::table
