#include "kernel/prepare/query_points.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/prepare/query_points.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include "kernel/prepare/picking-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

void SplitQuery(const float* point, const float* errors, const int8_t* codes, const Space& space,
                QueryPrefixes& split) {
  split = {};
  SplitLengths(errors, space.stride(), space.prefixes(), split.residuals, split.tails);
  SplitLengths(point, space.stride(), space.prefixes(), split.heads, split.tails);
  for (size_t i = 1; i < space.prefixes().size(); ++i) {
    const int sum =
        std::accumulate(codes + space.prefixes()[i - 1].dims, codes + space.prefixes()[i].dims, 0);
    split.offsets[i] = split.offsets[i - 1] + OffsetPerCode(space) * sum;
  }
}

// Signs tell too little about a query far beyond the centroids. A sparse one ties with many rows, and needs
// Ties.
bool IsSievable(const Matrix& stored, float length) {
  constexpr float kFarthest = 1024;
  const size_t zeros =
      stored.Visit([&](const auto* values) HWY_ATTR { return std::count(values, values + stored.dims, 0); });
  return 8 * zeros < 7 * stored.dims && length < kFarthest;
}

void Describe(const Space& space, float longest_row, bool rough, std::span<const uint32_t> indices,
              const double* squares, QueryPoints& queries) {
  for (size_t i = 0; i < indices.size(); ++i) {
    float* point = queries.point(indices[i]);
    QueryFacts& query = queries.facts[indices[i]];
    query = {.squares = squares[i],
             .length = Length(space.sieves() ? SteadyProduct(point, point, space.stride())
                                             : Product(point, point, space.stride()))};
    if (query.squares == 0) {
      query.kind = QueryFacts::Kind::kZero;
    } else if (!(query.length < kLongestPoint)) {
      query.kind = QueryFacts::Kind::kTooLong;
      std::fill_n(point, space.stride(), 0.0F);  // Infinities would mislead the grouping.
    } else {
      query.drift = rough ? space.DriftOfRoughPoint(query.length) : space.Drift(query.length);
      query.sievable = space.sieves() && IsSievable(queries.stored.Slice(indices[i], 1), query.length);
      // Under l2, the biases at the origin vary too much within a panel, unless vectors have unit length.
      query.always_centred =
          space.metric() == Metric::kL2 && std::abs(space.LevelAt(query.length * query.length, 1) - 1) > 0.01;
      constexpr float kFar = 16;
      if (space.metric() == Metric::kL2 && !query.sievable && query.length > kFar * longest_row) {
        query.lift = space.HalfSquaredLength(queries.stored.Slice(indices[i], 1));
      }
      if (space.metric() == Metric::kDot)
        query.lift = space.LiftUnderDot(queries.stored.Slice(indices[i], 1), std::sqrt(query.squares));
      query.score_error = space.ScoreError(std::sqrt(query.squares), query.lift);
    }
  }
}

void EncodeSome(const Space& space, std::span<const uint32_t> indices, QueryPoints& queries) {
  const Array<float> errors(space.stride());
  for (const uint32_t index : indices) {
    QueryFacts& query = queries.facts[index];
    if (query.kind != QueryFacts::Kind::kFiltered || query.code.values != nullptr) continue;
    const float* point = queries.point(index);
    if (query.sievable) {
      query.code = RoundSteadily(point, query.length, space.stride(), queries.code(index));
      query.code.offset = OffsetPerCode(space) * query.code.sum;
      query.picked = PickCoordinates(queries.pickings[0], query.code, query.length, space.stride(),
                                     queries.picks_of(index));
    }
    // Short sums need a coarser code.
    if (!query.sievable || HasShortSums(space.vnni()))
      query.code = RoundQuery(space, point, query.length, queries.code(index), errors.data());
    if (space.prefixes().empty()) continue;
    SplitQuery(point, errors.data(), query.code.values, space, queries.prefixes[index]);
  }
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kernel {

HWY_EXPORT(Describe);
HWY_EXPORT(EncodeSome);

constexpr size_t kBatch = 96;

QueryPoints::QueryPoints(const Matrix& stored, const Space& space, float longest_row, bool encode, Pool& pool,
                         bool rough)
    : stored(stored),
      stride(space.stride()),
      pickings{{{false, stride}, {true, stride}}},
      picks_stride(space.sieves() ? RoundUp(pickings[0].picks, kCacheLine / sizeof(uint16_t)) : 0),
      facts(size()),
      points(size() * stride),
      codes(size() * code_stride()),
      prefixes(space.prefixes().empty() ? 0 : size()) {
  const Vectors vectors({&stored, 1});
  pool.ParallelRanges(size(), kBatch, [&](size_t begin, size_t end) {
    uint32_t batch[kBatch];
    double squares[kBatch];
    const std::span indices(batch, end - begin);
    std::iota(indices.begin(), indices.end(), begin);
    space.Place(vectors, indices, Side::kQuery, point(begin), squares, rough);
    HWY_DYNAMIC_DISPATCH(Describe)(space, longest_row, rough, indices, squares, *this);
    if (encode) HWY_DYNAMIC_DISPATCH(EncodeSome)(space, indices, *this);
  });
}

void QueryPoints::Encode(const Space& space, std::span<const uint32_t> queries, Pool& pool) {
  pool.ParallelRanges(queries.size(), kBatch, [&](size_t begin, size_t end) {
    HWY_DYNAMIC_DISPATCH(EncodeSome)(space, queries.subspan(begin, end - begin), *this);
  });
}

uint64_t QueryPoints::BytesFor(uint64_t queries, uint32_t dims, size_t threads) {
  const uint64_t stride = StrideOf(dims);
  return queries * (sizeof(QueryFacts) + sizeof(QueryPrefixes) + 6 * stride + 128) + threads * 64 * stride;
}

}  // namespace nearjoin::kernel
#endif
