// The score and the order that docs/kernel.md defines, written from that text with none of the product's
// code.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>
#include <vector>

#include "kernel/shard.h"

namespace nearjoin::brute_force {

template <typename Term>
double Sum(size_t dims, Term term) {
  double s[8] = {};
  for (size_t i = 0; i < dims; ++i) s[i % 8] += term(i);
  return ((s[0] + s[4]) + (s[2] + s[6])) + ((s[1] + s[5]) + (s[3] + s[7]));
}

inline double Score(Metric metric, const std::vector<double>& q, const std::vector<double>& b) {
  if (metric == Metric::kL2) {
    return std::sqrt(Sum(q.size(), [&](size_t i) { return (q[i] - b[i]) * (q[i] - b[i]); }));
  }
  const double dot = Sum(q.size(), [&](size_t i) { return q[i] * b[i]; });
  if (metric == Metric::kDot) return dot;
  int query_exponent = 0;
  int row_exponent = 0;
  const double fractions = std::frexp(Sum(q.size(), [&](size_t i) { return q[i] * q[i]; }), &query_exponent) *
                           std::frexp(Sum(q.size(), [&](size_t i) { return b[i] * b[i]; }), &row_exponent);
  if (fractions == 0) return 0;
  const int exponent = query_exponent + row_exponent;
  const double root = std::ldexp(std::sqrt(std::ldexp(fractions, exponent % 2)), exponent / 2);
  return std::min(1.0, std::max(-1.0, dot / root));
}

struct Scored {
  double score;
  uint32_t row;
};

// The k best of `rows` rows, best first. `score_of(row)` gives nothing for a row that is no match, and
// `row_before(a, b)` breaks ties.
template <typename ScoreOf, typename RowBefore>
std::vector<Scored> Best(Metric metric, size_t rows, size_t k, ScoreOf score_of,
                         const RowBefore& row_before) {
  std::vector<Scored> scored;
  for (uint32_t row = 0; row < rows; ++row) {
    if (const std::optional<double> score = score_of(row)) scored.push_back({*score, row});
  }
  const auto end = scored.begin() + std::min(k, scored.size());
  std::ranges::partial_sort(scored, end, [&](const Scored& a, const Scored& b) {
    if (a.score == b.score) return row_before(a.row, b.row);
    return metric == Metric::kL2 ? a.score < b.score : a.score > b.score;
  });
  scored.erase(end, scored.end());
  return scored;
}

}  // namespace nearjoin::brute_force
