// Gives the brute force a shard's input and a search.
#pragma once

#include <algorithm>
#include <cstdint>
#include <set>
#include <vector>

#include "kernel/shard.h"
#include "support/brute_force.h"

namespace nearjoin::brute_force {

inline std::vector<double> Row(const Matrix& matrix, size_t row) {
  return matrix.Slice(row, 1).Visit(
      [&](const auto* values) { return std::vector<double>(values, values + matrix.dims); });
}

inline bool Passes(const ShardInput& input, const PairTest& test, std::span<const RankRange> ranges,
                   uint32_t row) {
  const auto passes = [&](const PairTest& part) { return Passes(input, part, ranges, row); };
  if (test.kind == PairTest::kAll) return std::ranges::all_of(test.parts, passes);
  if (test.kind == PairTest::kAny) return std::ranges::any_of(test.parts, passes);
  const auto [first, count] = ranges[test.range];
  return first <= input.ranks[test.column][row] && input.ranks[test.column][row] < uint64_t{first} + count;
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
    const auto score_of = [&](uint32_t row) -> std::optional<double> {
      if (!probes.offsets.empty() && !probed[input.list_of_row[row]]) return std::nullopt;
      ++hits.pairs;
      const double score = Score(input.metric, values, rows[row]);
      if (!search.floors.empty() && MeritOf(input.metric, score) < search.floors[query]) return std::nullopt;
      if (search.excluded && search.excluded(query, row)) return std::nullopt;
      const auto& [test, ranges, barred] = search.condition;
      if (test != nullptr && !Passes(input, *test, ranges[query], row)) return std::nullopt;
      for (const auto [least, most] : barred[query]) {
        if (least <= MeritOf(input.metric, score) && MeritOf(input.metric, score) <= most)
          return std::nullopt;
      }
      return score;
    };
    std::set<uint32_t> groups;
    for (const auto [score, row] : Best(input.metric, rows.size(), search.distinct ? rows.size() : search.k,
                                        score_of, input.row_before)) {
      if (search.distinct && (groups.size() == search.k || !groups.insert(input.group_of_row[row]).second))
        continue;
      hits.merits.push_back(MeritOf(input.metric, score));
      hits.rows.push_back(row);
    }
    hits.offsets.push_back(hits.rows.size());
  }
  return hits;
}

}  // namespace nearjoin::brute_force
