#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>
#include <utility>

namespace nearjoin {

inline std::span<const uint8_t> AsBytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

// Reads through untrusted bytes. Past their end it gives zeros, and says so in overran().
class ByteCursor {
 public:
  explicit ByteCursor(std::span<const uint8_t> bytes) : rest_(bytes) {}

  bool overran() const { return overran_; }
  std::span<const uint8_t> rest() const { return rest_; }

  std::span<const uint8_t> Take(uint64_t count) {
    overran_ |= count > rest_.size();
    const auto taken = rest_.first(std::min<uint64_t>(count, rest_.size()));
    rest_ = rest_.subspan(taken.size());
    return taken;
  }

  uint8_t Byte() {
    if (rest_.empty()) [[unlikely]] {
      overran_ = true;
      return 0;
    }
    return std::exchange(rest_, rest_.subspan(1))[0];
  }

  [[gnu::always_inline]] uint64_t Varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const uint8_t byte = Byte();
      value |= uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) break;
    }
    return value;
  }

 private:
  std::span<const uint8_t> rest_;
  bool overran_ = false;
};

}  // namespace nearjoin
