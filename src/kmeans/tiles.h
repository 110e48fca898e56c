// Intel's matrix unit (AMX), which multiplies bytes about five times as quickly as the vector units.
#pragma once

#include <cstddef>
#include <cstdint>

namespace nearjoin::kmeans {

// A use of the unit by this thread.
class Tiles {
 public:
  static constexpr size_t kDepth = 64;

  explicit Tiles(bool wanted);
  ~Tiles();
  Tiles(const Tiles&) = delete;
  Tiles& operator=(const Tiles&) = delete;

  // False if they are not wanted, or the CPU or the system has none to give.
  bool are_ready() const { return are_ready_; }

  // Writes 32 sums for each of 32 rows. Rows have `stride` unsigned bytes, a multiple of kDepth. The 32
  // columns are signed, and take turns with four bytes each.
  static void Multiply(const void* rows, const int8_t* columns, size_t stride, int32_t* sums);

 private:
  bool are_ready_ = false;
};

}  // namespace nearjoin::kmeans
