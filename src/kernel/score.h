// The float64 score, in the order of operations that docs/kernel.md fixes.
// All of it is inlined, so that it takes on the instruction set of its caller.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstring>

#include "kernel/metric.h"

namespace nearjoin {
namespace score_detail {

inline constexpr uint32_t kLanes = 8;

template <typename T>
using Lanes [[gnu::vector_size(kLanes * sizeof(T))]] = T;

// Calls step(a, b) on eight widened values at a time. The zeros that pad the last step change no sum.
template <typename A, typename B, typename Step>
[[gnu::always_inline]] inline void ForEachStep(const A* a, const B* b, uint32_t dims, Step step) {
  uint32_t first = 0;
  for (; first + kLanes <= dims; first += kLanes) {
    Lanes<A> from_a;
    Lanes<B> from_b;
    std::memcpy(&from_a, a + first, sizeof from_a);
    std::memcpy(&from_b, b + first, sizeof from_b);
    [[clang::always_inline]] step(__builtin_convertvector(from_a, Lanes<double>),
                                  __builtin_convertvector(from_b, Lanes<double>));
  }
  if (first == dims) return;
  Lanes<double> last_a = {};
  Lanes<double> last_b = {};
#pragma unroll
  for (uint32_t lane = 0; lane < kLanes - 1; ++lane) {
    if (first + lane < dims) {
      last_a[lane] = a[first + lane];
      last_b[lane] = b[first + lane];
    }
  }
  [[clang::always_inline]] step(last_a, last_b);
}

[[gnu::always_inline]] inline double Total(const Lanes<double>& s) {
  return ((s[0] + s[4]) + (s[2] + s[6])) + ((s[1] + s[5]) + (s[3] + s[7]));
}

}  // namespace score_detail

template <typename A, typename B>
[[gnu::always_inline]] inline double Dot(const A* a, const B* b, uint32_t dims) {
  score_detail::Lanes<double> sums = {};
  score_detail::ForEachStep(a, b, dims, [&](const auto& x, const auto& y) { sums += x * y; });
  return score_detail::Total(sums);
}

template <typename T>
[[gnu::always_inline]] inline double Norm(const T* values, uint32_t dims) {
  return std::sqrt(Dot(values, values, dims));
}

template <typename A, typename B>
[[gnu::always_inline]] inline double Distance(const A* a, const B* b, uint32_t dims) {
  score_detail::Lanes<double> sums = {};
  score_detail::ForEachStep(a, b, dims, [&](const auto& x, const auto& y) { sums += (x - y) * (x - y); });
  return std::sqrt(score_detail::Total(sums));
}

template <typename Query, typename Row>
[[gnu::always_inline]] inline double Cosine(const Query* query, double query_norm, const Row* row,
                                            uint32_t dims) {
  score_detail::Lanes<double> products = {};
  score_detail::Lanes<double> squares = {};
  score_detail::ForEachStep(query, row, dims, [&](const auto& x, const auto& y) {
    products += x * y;
    squares += y * y;
  });
  const double norms = query_norm * std::sqrt(score_detail::Total(squares));
  return norms == 0 ? 0 : std::clamp(score_detail::Total(products) / norms, -1.0, 1.0);
}

// `query_norm` is Norm(query), which only cosine reads.
template <typename Query, typename Row>
[[gnu::always_inline]] inline double Merit(Metric metric, const Query* query, double query_norm,
                                           const Row* row, uint32_t dims) {
  if (metric == Metric::kCosine) return MeritOf(metric, Cosine(query, query_norm, row, dims));
  return MeritOf(metric, metric == Metric::kDot ? Dot(query, row, dims) : Distance(query, row, dims));
}

}  // namespace nearjoin
