// The float64 score, in the order of operations that docs/kernel.md fixes.
// All of it is inlined, so that it takes on the instruction set of its caller.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <type_traits>

#include "kernel/metric.h"

namespace nearjoin {
namespace score_detail {

inline constexpr uint32_t kLanes = 8;

template <typename T>
using Lanes [[gnu::vector_size(kLanes * sizeof(T))]] = T;

// Up to eight values in float64. The zeros that pad them change no sum.
struct Widened {
  template <typename T>
  [[gnu::always_inline]] Widened(const T* values, uint32_t count) {
    Lanes<T> stored = {};
    if (count == kLanes) {
      std::memcpy(&stored, values, sizeof stored);
    } else {
#pragma unroll
      for (uint32_t lane = 0; lane < kLanes - 1; ++lane) stored[lane] = lane < count ? values[lane] : 0;
    }
    lanes = __builtin_convertvector(stored, Lanes<double>);
  }

  Lanes<double> lanes;
};

struct Sum {
  template <bool kFused>
  [[gnu::always_inline]] void AddProduct(const Lanes<double>& a, const Lanes<double>& b) {
    if constexpr (kFused) {
      s = __builtin_elementwise_fma(a, b, s);
    } else {
      s += a * b;
    }
  }

  [[gnu::always_inline]] double Total() const {
    return ((s[0] + s[4]) + (s[2] + s[6])) + ((s[1] + s[5]) + (s[3] + s[7]));
  }

  Lanes<double> s = {};
};

// The root of a * b, as if the product could neither overflow nor underflow. Scaling by a power of two
// changes no digit. The root of a rounded square is exact, so a vector has cosine 1 with its copy.
[[gnu::always_inline]] inline double RootOfProduct(double a, double b) {
  const double product = a * b;
  if (product > 0x1p-1000 && product < 0x1p1000) [[likely]]
    return std::sqrt(product);
  if (a == 0 || b == 0) return 0;  // Scaling the other up could overflow.
  const double scale = product < 1 ? 0x1p600 : 0x1p-600;
  return std::sqrt((a * scale) * (b * scale)) / scale;
}

// The sums of one pair.
template <Metric kMetric, bool kFused>
struct Pair {
  [[gnu::always_inline]] void Add(const Widened& query, const Widened& row) {
    if constexpr (kMetric == Metric::kL2) {
      const Lanes<double> difference = query.lanes - row.lanes;
      terms.AddProduct<false>(difference, difference);
    } else {
      terms.AddProduct<kFused>(query.lanes, row.lanes);
      if constexpr (kMetric == Metric::kCosine) row_squares.AddProduct<kFused>(row.lanes, row.lanes);
    }
  }

  [[gnu::always_inline]] double Score(double query_squares) const {
    if constexpr (kMetric == Metric::kL2) return std::sqrt(terms.Total());
    if constexpr (kMetric == Metric::kDot) return terms.Total();
    const double norms = RootOfProduct(query_squares, row_squares.Total());
    return norms == 0 ? 0 : std::clamp(terms.Total() / norms, -1.0, 1.0);
  }

  Sum terms;
  Sum row_squares;
};

}  // namespace score_detail

// The merits of several rows at once, which hides the latency of their sums. `query_squares` is
// SumOfSquares(query), which only cosine reads. Any `later` rows are fetched meanwhile, a line at a time.
template <Metric kMetric, bool kCpuFuses = false, size_t kRows, typename Query, typename Row,
          size_t kLater = 0>
[[gnu::always_inline]] inline std::array<double, kRows> Merits(
    const Query* query, double query_squares, const std::array<const Row*, kRows>& rows, uint32_t dims,
    const std::array<const Row*, kLater>& later = {}) {
  using score_detail::kLanes;
  // A product of two float32 values is exact in float64, so fusing it with the sum changes no bit.
  constexpr bool kFused = kCpuFuses && std::is_same_v<Query, float> && std::is_same_v<Row, float>;
  score_detail::Pair<kMetric, kFused> pairs[kRows];
  const auto add = [&](uint32_t first, uint32_t count) __attribute__((always_inline)) {
    const score_detail::Widened from_query(query + first, count);
#pragma unroll
    for (size_t i = 0; i < kRows; ++i) pairs[i].Add(from_query, {rows[i] + first, count});
  };
  const uint32_t whole = dims / kLanes * kLanes;
  size_t first = 0;
  if constexpr (kLater > 0) {
    constexpr size_t kLine = 64 / sizeof(Row);
    for (; first + kLine <= whole; first += kLine) {
      for (const Row* row : later) __builtin_prefetch(row + first, 0, 2);
      for (size_t i = 0; i < kLine; i += kLanes) add(first + i, kLanes);
    }
    for (const Row* row : later) __builtin_prefetch(row + dims - 1, 0, 2);
  }
  for (; first < whole; first += kLanes) add(first, kLanes);
  if (whole < dims) add(whole, dims % kLanes);

  std::array<double, kRows> merits;
#pragma unroll
  for (size_t i = 0; i < kRows; ++i) merits[i] = MeritOf(kMetric, pairs[i].Score(query_squares));
  return merits;
}

template <typename T>
[[gnu::always_inline]] inline double SumOfSquares(const T* values, uint32_t dims) {
  return Merits<Metric::kDot>(values, 0, std::array{values}, dims)[0];
}

template <typename T>
[[gnu::always_inline]] inline double Norm(const T* values, uint32_t dims) {
  return std::sqrt(SumOfSquares(values, dims));
}

// Sorts as the merit does, best first.
[[gnu::always_inline]] inline uint64_t DescendingBits(double merit) {
  const auto bits = std::bit_cast<uint64_t>(merit);
  return bits >> 63 != 0 ? bits : ~bits ^ uint64_t{1} << 63;
}

}  // namespace nearjoin
