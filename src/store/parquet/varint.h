#pragma once

#include <cstdint>
#include <string>

namespace nearjoin {

// The form that ByteCursor::Varint reads: seven bits to a byte, the lowest first.
inline std::string Varint(uint64_t value) {
  std::string bytes;
  for (; value > 0x7F; value >>= 7) bytes += static_cast<char>(value | 0x80);
  return bytes + static_cast<char>(value);
}

// Four bytes, the lowest first.
inline std::string Word(uint32_t value) { return {reinterpret_cast<const char*>(&value), sizeof value}; }

}  // namespace nearjoin
