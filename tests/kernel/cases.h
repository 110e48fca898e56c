// Seeded data of awkward shapes, and the check of a search against brute force on every target.
#pragma once

#include <gtest/gtest.h>

#include <bit>
#include <cstdint>
#include <vector>

#include "kernel/shard.h"

namespace nearjoin::cases {

inline constexpr Metric kMetrics[] = {Metric::kCosine, Metric::kDot, Metric::kL2};
// Enough for every preparation to pay.
inline constexpr uint64_t kManyQueries = 1'000'000'000;

enum class Shape {
  kNoise,
  kClusters,   // Some tight, with a decaying spectrum, so that prefixes are used.
  kFewValues,  // Small integers: heavy ties.
  kUlpsApart,  // A few vectors, each nudged in its last bits.
  kLargeOffset,
  kOutlierDims,
  kUnevenNorms,
  kAllMagnitudes,  // Rows from the smallest to the largest that the type and the contract allow.
  kTiny,           // All rows at the smallest.
  kHuge,           // All rows at the largest.
  kHalfIdentical,
  kManyZeros,
  kSparse,
  kCount,
};

class Table {
 public:
  Table(std::vector<double> values, uint32_t dims, bool is_double);
  // Tables with one shape, dims and `world` share their clusters.
  Table(Shape shape, size_t rows, uint32_t dims, bool is_double, uint64_t world, uint64_t seed);

  Matrix matrix() const;

 private:
  std::vector<double> doubles_;
  std::vector<float> floats_;
  uint32_t dims_;
  bool is_double_;
};

// In uneven pieces, with a row order unlike the rows' numbers.
ShardInput InputFor(const Table& base, Metric metric, uint64_t expected_queries = kManyQueries);

void ExpectSame(const Hits& found, const Hits& expected);

// Checks every target, some on one thread and some on several, and returns the answer.
Hits ExpectBruteForce(const ShardInput& input, const Search& search);

}  // namespace nearjoin::cases
