// The answer that docs/kernel.md defines, written from that text and sharing no code with the kernel.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <vector>

#include "kernel/shard.h"

namespace nearjoin::brute_force {

inline std::vector<double> Row(const Matrix& matrix, size_t row) {
  return matrix.Slice(row, 1).Visit(
      [&](const auto* values) { return std::vector<double>(values, values + matrix.dims); });
}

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

inline Hits Find(const ShardInput& input, const Search& search) {
  std::vector<std::vector<double>> rows;
  for (const Matrix& piece : input.pieces) {
    for (size_t row = 0; row < piece.rows; ++row) rows.push_back(Row(piece, row));
  }
  Hits hits{{0}};
  for (uint32_t query = 0; query < search.queries.rows; ++query) {
    const std::vector<double> values = Row(search.queries, query);
    std::vector<bool> probed(input.lists);
    const Probes& probes = search.probes;
    if (!probes.offsets.empty()) {
      for (uint32_t i = probes.offsets[query]; i < probes.offsets[query + 1]; ++i)
        probed[probes.lists[i]] = true;
    }
    std::vector<std::pair<double, uint32_t>> scored;
    for (uint32_t row = 0; row < rows.size(); ++row) {
      if (!probes.offsets.empty() && !probed[input.list_of_row[row]]) continue;
      ++hits.pairs;
      const double merit = MeritOf(input.metric, Score(input.metric, values, rows[row]));
      if (!search.floors.empty() && merit < search.floors[query]) continue;
      if (!search.excluded || !search.excluded(query, row)) scored.emplace_back(merit, row);
    }
    const auto end = scored.begin() + std::min<size_t>(search.k, scored.size());
    std::partial_sort(scored.begin(), end, scored.end(), [&](const auto& a, const auto& b) {
      return a.first != b.first ? a.first > b.first : input.row_before(a.second, b.second);
    });
    for (auto best = scored.begin(); best != end; ++best) {
      hits.merits.push_back(best->first);
      hits.rows.push_back(best->second);
    }
    hits.offsets.push_back(hits.rows.size());
  }
  return hits;
}

}  // namespace nearjoin::brute_force
