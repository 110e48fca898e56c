#include "table/parquet/levels.h"

#include <algorithm>
#include <bit>

#include "table/file_bytes.h"
#include "table/file_errors.h"
#include "table/parquet/byte_cursor.h"

namespace nearjoin::table {
namespace {

constexpr const char* kDamaged = "a page's levels are damaged";

}  // namespace

void FindLowLevels(std::span<const uint8_t> encoded, uint32_t max_level, uint32_t count,
                   std::vector<LevelRun>& runs) {
  runs.clear();
  if (max_level == 0) return;
  const uint32_t width = std::bit_width(max_level);
  Expect(width <= 8, "a column is nested too deeply");
  const uint64_t mask = (1U << width) - 1;
  uint64_t all_high = 0;
  for (uint32_t i = 0; i < 8; ++i) all_high |= uint64_t{max_level} << (i * width);

  ByteCursor in(encoded);
  for (uint64_t at = 0; at < count;) {
    const uint64_t run = in.Varint();
    Expect(!in.overran(), kDamaged);
    if (run % 2 == 0) {
      const uint32_t repeats = std::min(run / 2, count - at);
      const uint32_t level = in.Byte();
      Expect(!in.overran() && level <= max_level, kDamaged);
      if (level != max_level && repeats > 0) runs.push_back({static_cast<uint32_t>(at), repeats, level});
      at += repeats;
      continue;
    }
    // Bit-packed groups of eight. A writer may cut the last group short.
    for (uint64_t group = 0; group < run / 2 && at < count; ++group, at += 8) {
      const auto bytes = in.Take(width);
      Expect(bytes.size() * 8 >= std::min<uint64_t>(8, count - at) * width, kDamaged);
      uint64_t bits = 0;
      for (size_t i = 0; i < bytes.size(); ++i) bits |= uint64_t{bytes[i]} << (8 * i);
      for (uint64_t differing = bits ^ all_high; differing != 0;) {
        const uint32_t i = width == 1 ? std::countr_zero(differing) : std::countr_zero(differing) / width;
        if (at + i >= count) break;
        const uint32_t level = bits >> (i * width) & mask;
        Expect(level <= max_level, kDamaged);
        runs.push_back({static_cast<uint32_t>(at + i), 1, level});
        differing &= ~(mask << (i * width));
      }
    }
  }
}

PageSections SplitPage(const PageHeader& header, std::span<const uint8_t> body,
                       const parquet::ColumnDescriptor& column) {
  ByteCursor in(body);
  const auto levels = [&](int max_level, parquet::Encoding::type encoding, uint32_t v2_bytes) {
    if (header.is_v2()) return in.Take(v2_bytes);
    if (max_level == 0) return in.Take(0);
    Expect(encoding == parquet::Encoding::RLE, "its levels use the obsolete BIT_PACKED encoding");
    const auto length = in.Take(sizeof(uint32_t));
    Expect(!in.overran(), kDamaged);
    return in.Take(LoadUnaligned<uint32_t>(length.data()));
  };
  const PageSections sections{
      levels(column.max_repetition_level(), header.repetition_encoding, header.repetition_bytes),
      levels(column.max_definition_level(), header.definition_encoding, header.definition_bytes), in.rest()};
  Expect(!in.overran(), kDamaged);
  return sections;
}

}  // namespace nearjoin::table
