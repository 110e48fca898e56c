// A condition on pairs of a query and a row, in a form that knows no types. Each row has a rank in each of
// some columns, and a test asks whether that lies in a range which the query gives.
#pragma once

#include <algorithm>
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
  enum Kind {
    kAll,
    kAny,
    kRank,
    // The row's rank is in the RankSet that the query's range stands for.
    kAmong,
    // The row has a list of ranks, and one of them is the first of the query's range, which is not empty. The
    // column has the list's RankBits, and the next one its place in ShardInput::rank_lists.
    kInList
  };

  bool is_series() const { return kind == kAll || kind == kAny; }
  // See RankColumns::Mark.
  bool is_loose() const {
    return (kind == kAmong && is_negated) || std::ranges::any_of(parts, &PairTest::is_loose);
  }

  Kind kind = kAll;
  std::vector<PairTest> parts;
  // Of the others: which of ShardInput::ranks, and which of a query's ranges.
  uint32_t column = 0;
  uint32_t range = 0;
  bool is_negated = false;  // Only kAmong and kInList may be.
};

// The bits of a list's ranks, taken together, rule out most other ranks.
inline uint32_t RankBit(uint32_t rank) { return 1U << (rank * 0x9E3779B1 >> 27); }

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
