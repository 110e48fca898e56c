// The queries of one search, as the filter needs them.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/matrix.h"
#include "base/pool.h"
#include "kernel/array.h"
#include "kernel/prepare/picking.h"
#include "kernel/prepare/space.h"

namespace nearjoin::kernel {

// A point, rounded to scale * values.
struct QueryCode {
  const int8_t* values;
  float scale;
  float inverse_scale;
  float reach;     // The point's length plus the residual.
  float residual;  // The length of the rounding error.
  int32_t offset;  // What the rows' zero point adds to a product.
  int32_t sum;     // Of the values.
};

// How many of its coordinates count once in a sieve, and how many twice.
using Picked = std::array<uint8_t, 2>;

struct alignas(64) QueryFacts {
  enum class Kind : uint8_t {
    kFiltered,
    kTooLong,  // For float32, so every row is scored.
    kZero,     // Under cosine or dot, so all rows tie.
  };

  QueryCode code;
  double squares;  // From Space::Place.
  // Added to all its values. Far beyond every row under l2, it is half the query's squared length, which
  // would otherwise take all the digits of a float32.
  // Under dot, it is Space::LiftUnderDot.
  double lift;
  float length;
  float drift;
  float score_error;
  Kind kind;
  bool always_centred : 1;  // Then a sieve picks its coordinates anew for each list.
  bool sievable : 1;        // It depends on the query and the centroids alone.
  Picked picked;            // From afar, if it is sievable and encoded.
};

// A query at each of Space::prefixes().
struct alignas(64) QueryPrefixes {
  float heads[kMostPrefixes];
  float tails[kMostPrefixes];
  float residuals[kMostPrefixes];
  int32_t offsets[kMostPrefixes];
};

struct QueryPoints {
  // `rough` ones are rotated in half the time, and drift further.
  QueryPoints(const Matrix& stored, const Space& space, float longest_row, bool encode, Pool& pool,
              bool rough = false);

  // Gives some queries the codes and prefixes that a Scanner needs, unless they have them. With `encode`, all
  // have them from the start.
  void Encode(const Space& space, std::span<const uint32_t> queries, Pool& pool);

  static uint64_t BytesFor(uint64_t queries, uint32_t dims, size_t threads);

  size_t size() const { return stored.rows; }
  float* point(size_t query) const { return &points[query * stride]; }
  // A query's picks and its code lie side by side.
  uint16_t* picks_of(size_t query) const {
    return reinterpret_cast<uint16_t*>(&codes[query * code_stride()]);
  }
  int8_t* code(size_t query) const { return reinterpret_cast<int8_t*>(picks_of(query) + picks_stride); }
  // Room for any form of code. An odd number of cache lines spreads the codes' prefixes over the cache.
  size_t code_stride() const { return (DivideUp(2 * (picks_stride + stride), kCacheLine) | 1) * kCacheLine; }

  Matrix stored;
  size_t stride;
  std::array<Picking, 2> pickings;  // Far and near.
  size_t picks_stride;              // 0 if there is no sieve.

  Array<QueryFacts> facts;
  Array<float> points;
  Array<int8_t> codes;
  Array<QueryPrefixes> prefixes;  // Empty if nothing is screened.
};

}  // namespace nearjoin::kernel
