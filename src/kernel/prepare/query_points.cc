#include "kernel/prepare/query_points.h"

#include <numeric>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/prepare/query_points.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include "kernel/prepare/rounding-inl.h"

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

void Describe(const Space& space, std::span<const uint32_t> indices, const double* squares,
              QueryPoints& queries) {
  const size_t stride = space.stride();
  const Array<float> errors(stride);
  for (size_t i = 0; i < indices.size(); ++i) {
    const size_t index = indices[i];
    const float* point = queries.point(index);
    QueryFacts& query = queries.facts[index];
    query = {.squares = squares[i],
             .norm = std::sqrt(squares[i]),
             .length = Length(Product(point, point, stride))};
    if (query.norm == 0) {
      query.kind = QueryFacts::Kind::kZero;
    } else if (!(query.length < kLongestPoint)) {
      query.kind = QueryFacts::Kind::kTooLong;
    } else {
      query.code = RoundQuery(space, point, query.length, queries.code(index), errors.data());
      query.drift = space.Drift(query.length);
      query.score_error = space.ScoreError(query.norm);
      if (space.prefixes().empty()) continue;
      SplitQuery(point, errors.data(), query.code.values, space, queries.prefixes[index]);
    }
  }
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kernel {

HWY_EXPORT(Describe);

QueryPoints::QueryPoints(const Matrix& stored, const Space& space, Pool& pool)
    : stored(stored),
      stride(space.stride()),

      facts(size()),
      points(size() * stride),
      codes(size() * code_stride()),
      prefixes(space.prefixes().empty() ? 0 : size()) {
  constexpr size_t kBatch = 96;
  const Vectors vectors({&stored, 1});
  pool.ParallelRanges(size(), kBatch, [&](size_t begin, size_t end) {
    uint32_t batch[kBatch];
    double squares[kBatch];
    const std::span indices(batch, end - begin);
    std::iota(indices.begin(), indices.end(), begin);
    space.Place(vectors, indices, Side::kQuery, point(begin), squares);
    HWY_DYNAMIC_DISPATCH(Describe)(space, indices, squares, *this);
  });
}

uint64_t QueryPoints::BytesFor(uint64_t queries, uint32_t dims, size_t threads) {
  const uint64_t stride = RoundUp(dims, kWidestVector);
  return queries * (sizeof(QueryFacts) + sizeof(QueryPrefixes) + 6 * stride + 128) + threads * 64 * stride;
}

}  // namespace nearjoin::kernel
#endif
