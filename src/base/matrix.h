// A view of vectors, one to a row, as they were stored. Narrower stored types widen exactly to float32.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>

namespace nearjoin {

inline constexpr uint32_t kMaxDims = 8192;

struct Matrix {
  const void* data = nullptr;  // Row-major with no padding, owned by the caller.
  size_t rows = 0;
  uint32_t dims = 0;
  bool is_double = false;

  size_t row_bytes() const { return dims * (is_double ? sizeof(double) : sizeof(float)); }

  Matrix Slice(size_t first, size_t count) const {
    return {static_cast<const char*>(data) + first * row_bytes(), count, dims, is_double};
  }

  // Calls `function` with the values as `const float*` or `const double*`.
  template <typename Function>
  decltype(auto) Visit(Function&& function) const {
    return is_double ? function(static_cast<const double*>(data)) : function(static_cast<const float*>(data));
  }

  bool IsZero() const {
    return Visit(
        [&](const auto* values) { return std::all_of(values, values + rows * dims, std::logical_not()); });
  }
};

}  // namespace nearjoin
