// The parts of Thrift's compact protocol that page headers and a footer's schema use.
#pragma once

#include <cstdint>

#include "store/parquet/byte_cursor.h"

namespace nearjoin {

enum ThriftType { kStop, kTrue, kFalse, kI8, kI16, kI32, kI64, kDouble, kBinary, kList, kSet, kMap, kStruct };

inline int64_t Signed(uint64_t zigzag) { return static_cast<int64_t>((zigzag >> 1) ^ (0 - (zigzag & 1))); }

// The number of the field that `tag` begins.
inline uint64_t NextField(ByteCursor& in, uint8_t tag, uint64_t previous) {
  return tag >> 4 != 0 ? previous + (tag >> 4) : Signed(in.Varint());
}

}  // namespace nearjoin
