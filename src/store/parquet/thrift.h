// The parts of Thrift's compact protocol that page headers and footers use.
#pragma once

#include <cstdint>
#include <stdexcept>
#include <utility>

#include "store/parquet/byte_cursor.h"
#include "store/parquet/varint.h"

namespace nearjoin {

enum ThriftType { kStop, kTrue, kFalse, kI8, kI16, kI32, kI64, kDouble, kBinary, kList, kSet, kMap, kStruct };

inline constexpr uint64_t kGroupsField = 4;  // FileMetaData.row_groups in parquet.thrift.

inline int64_t Signed(uint64_t zigzag) { return static_cast<int64_t>((zigzag >> 1) ^ (0 - (zigzag & 1))); }

// The number of the field that `tag` begins.
inline uint64_t NextField(ByteCursor& in, uint8_t tag, uint64_t previous) {
  return tag >> 4 != 0 ? previous + (tag >> 4) : Signed(in.Varint());
}

// Begins a field whose number is `step` after the last, or a list of so many items.
constexpr char Tag(uint64_t step, ThriftType type) { return static_cast<char>(step << 4 | type); }

// The type and number of a list's items.
inline std::pair<int, uint64_t> ListHeader(ByteCursor& in) {
  const uint8_t tag = in.Byte();
  return {tag & 0xF, tag >> 4 == 0xF ? in.Varint() : tag >> 4};
}

// Calls visit(field, type) for each of a struct's fields that has a value after its tag, until it is false.
template <typename Visit>
void ForEachField(ByteCursor& in, const Visit& visit) {
  uint64_t field = 0;
  for (uint8_t tag = in.Byte(); tag != kStop; tag = in.Byte()) {
    field = NextField(in, tag, field);
    const int type = tag & 0xF;
    if (type != kTrue && type != kFalse && !visit(field, type)) return;
  }
}

inline void Skip(ByteCursor& in, int type, int depth = 0) {
  constexpr int kMostDepth = 64;
  if (depth >= kMostDepth || type == kStop || type == kMap || type > kStruct)
    throw std::runtime_error("its footer is damaged");
  if (type == kStruct) {
    ForEachField(in, [&](uint64_t /*field*/, int inner) {
      Skip(in, inner, depth + 1);
      return true;
    });
  } else if (type == kList || type == kSet) {
    for (auto [item, count] = ListHeader(in); count > 0 && !in.overran(); --count) Skip(in, item, depth + 1);
  } else if (type == kBinary) {
    in.Take(in.Varint());
  } else if (type >= kI16 && type <= kI64) {
    in.Varint();
  } else {
    in.Take(type == kDouble ? sizeof(double) : 1);
  }
}

}  // namespace nearjoin
