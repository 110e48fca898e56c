// A condition on pairs of a query and a row, in a form that knows no types. Each row has a rank in each of
// some columns, and a test asks whether that lies in a range which the query gives.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace nearjoin {

struct RankRange {
  static constexpr uint32_t kEvery = UINT32_MAX;

  bool Has(uint32_t rank) const { return rank - first < count; }

  uint32_t first = 0;
  uint32_t count = 0;
};

struct PairTest {
  enum Kind { kAll, kAny, kRank };

  Kind kind = kAll;
  std::vector<PairTest> parts;
  // Of kRank: which of ShardInput::ranks, and which of a query's ranges.
  uint32_t column = 0;
  uint32_t range = 0;
};

// With both ends.
struct MeritRange {
  double least = 0;
  double most = 0;
};

// Equally many values for each query.
template <typename T>
struct PerQuery {
  std::span<const T> operator[](size_t query) const { return {values + query * each, each}; }
  PerQuery From(size_t query) const { return {values + query * each, each}; }

  const T* values = nullptr;
  size_t each = 0;
};

struct PairCondition {
  bool empty() const { return test == nullptr && barred.each == 0; }
  PairCondition From(size_t query) const { return {test, ranges.From(query), barred.From(query)}; }

  const PairTest* test = nullptr;
  PerQuery<RankRange> ranges;
  PerQuery<MeritRange> barred;  // No hit's true merit lies in any of these.
};

}  // namespace nearjoin
