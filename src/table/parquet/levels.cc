#include "table/parquet/levels.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/arithmetic.h"
#include "store/parquet/byte_cursor.h"
#include "table/file/file_errors.h"

namespace nearjoin::table {
namespace {

constexpr const char* kDamaged = "a page's levels are damaged";

uint64_t LoadWord(const uint8_t* at, const uint8_t* end) {
  uint64_t word = 0;
  if (end - at >= 8) {
    std::memcpy(&word, at, 8);
  } else {
    std::memcpy(&word, at, end - at);
  }
  return word;
}

}  // namespace

void FindLowLevels(std::span<const uint8_t> encoded, uint32_t max_level, uint32_t count,
                   std::vector<LevelRun>& runs) {
  runs.clear();
  if (max_level == 0) return;
  const uint32_t width = std::bit_width(max_level);
  Expect(width <= 8, "a column is nested too deeply");
  const uint64_t mask = (1U << width) - 1;
  // Bit-packed levels come in groups of eight. A word holds as many whole groups as fit.
  const uint32_t word_levels = 8 / width * 8;
  uint64_t all_high = 0;
  for (uint32_t i = 0; i < word_levels; ++i) all_high |= uint64_t{max_level} << (i * width);

  ByteCursor in(encoded);
  for (uint64_t at = 0; at < count;) {
    const uint64_t run = in.Varint();
    Expect(!in.overran(), kDamaged);
    if (run % 2 == 0) {
      const uint32_t repeats = std::min(run / 2, count - at);
      const uint32_t level = in.Byte();
      Expect(!in.overran() && level <= max_level, kDamaged);
      if (level != max_level && repeats > 0) runs.emplace_back(at, repeats, level);
      at += repeats;
      continue;
    }
    // A writer may cut the last group short, but not leave one out.
    Expect(run / 2 > 0 && run / 2 <= DivideUp(in.rest().size(), width), kDamaged);
    const uint64_t end = at + std::min(std::min<uint64_t>(run / 2, count) * 8, count - at);
    const uint8_t* word = in.rest().data();
    in.Take(DivideUp((end - at) * width, 8));
    Expect(!in.overran(), kDamaged);
    for (; at < end; at += word_levels, word += word_levels * width / 8) {
      const uint64_t bits = LoadWord(word, encoded.data() + encoded.size());
      uint64_t differing = bits ^ all_high;
      if (const uint64_t used = std::min<uint64_t>(word_levels, end - at) * width; used < 64) {
        differing &= (uint64_t{1} << used) - 1;
      }
      while (differing != 0) {
        const uint32_t i = width == 1 ? std::countr_zero(differing) : std::countr_zero(differing) / width;
        const uint32_t level = bits >> (i * width) & mask;
        Expect(level <= max_level, kDamaged);
        runs.emplace_back(at + i, 1, level);
        differing &= ~(mask << (i * width));
      }
    }
    at = end;
  }
}

}  // namespace nearjoin::table
