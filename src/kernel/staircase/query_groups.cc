#include "kernel/staircase/query_groups.h"

#include <algorithm>
#include <numeric>

#include "base/choices.h"
#include "base/ragged.h"
#include "kernel/prepare/packing.h"
#include "kernel/staircase/matrix_tile.h"
#include "kernel/target.h"
#include "kernel/vectors.h"
#include "kernel/workers.h"
#include "kmeans/tree.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/staircase/query_groups.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include "kernel/staircase/rungs-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// Moves to the front the members that lie about as near to their centre as most do, and returns their number.
// A far one would coarsen the scale of all.
size_t PartitionStrays(const QueryPoints& queries, std::span<uint32_t> members, float* centre) {
  constexpr float kStraySquares = 6;
  const size_t stride = queries.stride;
  FindMean(members.size(), [&](size_t i) { return queries.point(members[i]); }, stride, centre);
  const auto squares = [&](uint32_t query) { return SquaredDistance(queries.point(query), centre, stride); };
  float some[15];
  for (size_t i = 0; i < std::size(some); ++i)
    some[i] = squares(members[i * members.size() / std::size(some)]);
  std::ranges::sort(some);
  const float limit = kStraySquares * some[std::size(some) / 2];
  return std::partition(members.begin(), members.end(),
                        [&](uint32_t query) { return squares(query) <= limit; }) -
         members.begin();
}

void RoundGroup(const QueryPoints& queries, const Space& space, size_t number, QueryGroups& out) {
  QueryGroup group = out.groups[number];
  const size_t stride = out.stride;
  const uint32_t* members = &out.query_of_packed[group.first_packed_row];
  float* centre = out.centre(number);
  FindMean(group.size, [&](size_t i) { return queries.point(members[i]); }, stride, centre);
  group.centre_length = Length(Product(centre, centre, stride));
  // Equal queries would get so fine a scale that no bias fits in an integer.
  group.scale = 0x1p-16F * group.centre_length;

  const Array<float> offset(stride);
  for (size_t i = 0; i < group.size; ++i) {
    const float squares = SquaredDistance(queries.point(members[i]), centre, stride, offset.data());
    out.biases[group.first_packed_row + i] =
        space.metric() == Metric::kDot ? Product(offset.data(), centre, stride) : -0.5F * squares;
    group.radius = std::max(group.radius, Length(squares));
    group.scale = std::max(group.scale, ScaleFor(space, offset.data(), Length(squares), RowCodes(space)));
    group.length = std::max(group.length, queries.facts[members[i]].length);
    group.drift = std::max(group.drift, queries.facts[members[i]].drift);
    group.score_error = std::max(group.score_error, queries.facts[members[i]].score_error);
  }
  for (size_t i = 0; i < group.size; ++i) {
    Subtract(queries.point(members[i]), centre, stride, offset.data());
    int8_t* code = out.code(group.first_packed_row + i);
    const Rounded rounded =
        Round(space, offset.data(), group.scale, 0, reinterpret_cast<uint8_t*>(code), offset.data());
    std::fill(code + stride, code + RoundUp(stride, kCacheLine), 0);
    AppendHalfOffsets(space, code);
    group.residual = std::max(group.residual, rounded.residual);
    group.shrinkage = std::max(group.shrinkage, rounded.shrinkage);
  }

  // The last query fills the rest of the last panel.
  const size_t packed_rows = RoundUp(group.size, kPanelRows);
  std::fill(&out.biases[group.first_packed_row + group.size],
            &out.biases[group.first_packed_row + packed_rows], 0.0F);
  for (size_t first = 0; first < packed_rows; first += kLanes) {
    uint8_t* column =
        out.panels_of(group) + first / kPanelRows * kPanelRows * stride + first % kPanelRows * kGroupBytes;
    uint32_t places[kLanes];
    for (size_t lane = 0; lane < kLanes; ++lane)
      places[lane] = std::min<size_t>(first + lane, group.size - 1) * out.code_stride;
    ToPanel(reinterpret_cast<const uint8_t*>(out.code(group.first_packed_row)), places, 0, stride,
            ZeroPoint(space), column);
    const size_t packed_row = group.first_packed_row + first;
    auto tails = SumCodes(space, {column, kPanelRows, stride / kGroupBytes}, 0).squares;
    auto offsets = hn::Zero(Ints());
    for (size_t rung = 0, dims = 0; rung < out.rungs.size(); dims = out.rungs[rung++]) {
      const CodeSums sums =
          SumCodes(space, {column, kPanelRows, out.rungs[rung] / kGroupBytes}, dims / kGroupBytes);
      tails = hn::Sub(tails, sums.squares);
      offsets = hn::MulAdd(sums.codes, hn::Set(Ints(), OffsetPerCode(space)), offsets);
      hn::Store(tails, Ints(), &out.tails[rung][packed_row]);
      hn::Store(offsets, Ints(), &out.offsets[rung][packed_row]);
    }
  }
  for (size_t rung = 0; rung < out.rungs.size(); ++rung) {
    group.mean_tails[rung] = MeanOf(&out.tails[rung][group.first_packed_row], group.size);
  }
  out.groups[number] = group;
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kernel {

HWY_EXPORT(PartitionStrays);
HWY_EXPORT(RoundGroup);

namespace {

constexpr uint32_t kSampleQueriesPerGroup = 48;

Ragged<uint32_t> Cluster(const QueryPoints& queries, std::span<const uint32_t> members, uint32_t size,
                         Pool& pool) {
  const Matrix points{queries.points.data(), queries.size(), static_cast<uint32_t>(queries.stride)};
  const uint32_t wanted = DivideUp(members.size(), SizeOf("group", 8, size));
  const Sample sample = Vectors({&points, 1}).Draw(wanted * kSampleQueriesPerGroup);
  const CentroidTree tree = CentroidTree::Train(sample.matrix, wanted, /*normalize=*/false, /*seed=*/0, pool);
  std::vector<uint32_t> leaf_of_query(queries.size());
  tree.Assign(points, leaf_of_query, pool);
  return GroupByKey(members.size(), tree.leaves(), pool,
                    [&](size_t i, const auto& emit) { emit(leaf_of_query[members[i]], members[i]); });
}

std::vector<uint32_t> RungsFor(const Space& space, uint32_t dims, bool by_matrix) {
  const uint32_t whole = RoundUp(dims, kGroupBytes);
  std::vector<uint32_t> rungs;
  // Without the principal axes, a prefix holds too little.
  if (space.prefixes().size() <= 1) return {whole};
  for (const uint32_t eighths : {1, 2, 3, 4, 6}) {
    const uint32_t rung = RoundUp(DivideUp(dims * eighths, 8), by_matrix   ? MatrixTile::kDepth
                                                               : dims < 64 ? 12
                                                                           : 16);
    if (rung < whole && (rungs.empty() || rung > rungs.back())) rungs.push_back(rung);
  }
  rungs.push_back(whole);
  return rungs;
}

}  // namespace

QueryGroups::QueryGroups(const QueryPoints& queries, std::span<const uint32_t> members, uint32_t size,
                         const Space& space, Pool& pool)
    : stride(space.stride()),
      code_stride(OddLines(space.vnni() ? stride : 2 * stride)),
      by_matrix(space.vnni() && UsesAmx() && queries.stored.dims >= MatrixTile::kDepth),
      rungs(RungsFor(space, queries.stored.dims, by_matrix)) {
  Ragged<uint32_t> clusters = Cluster(queries, members, size, pool);
  std::vector<std::span<const uint32_t>> runs(clusters.size());
  ShareOut(
      runs.size(), pool, [&] { return Array<float>(stride); },
      [&](const Array<float>& centre, size_t i) {
        if (clusters[i].empty()) return;
        runs[i] = clusters[i].first(
            HWY_DYNAMIC_DISPATCH(PartitionStrays)(queries, clusters.Mutable(i), centre.data()));
      });
  std::vector<uint32_t> strays;
  for (size_t i = 0; i < runs.size(); ++i)
    strays.insert(strays.end(), clusters[i].begin() + runs[i].size(), clusters[i].end());
  runs.emplace_back(strays);

  std::vector<const uint32_t*> sources;
  uint32_t packed_rows = 0;
  for (const std::span<const uint32_t> run : runs) {
    const size_t parts = DivideUp(run.size(), kMostGroupQueries);
    for (size_t part = 0; part < parts; ++part) {
      const std::span<const uint32_t> some = PartOf(run, part, parts);
      groups.push_back({packed_rows, static_cast<uint32_t>(some.size())});
      sources.push_back(some.data());
      packed_rows += RoundUp(some.size(), kPanelRows);
    }
  }
  centres = Array<float>(groups.size() * stride);
  query_of_packed = Array<uint32_t>(packed_rows);
  codes = Array<int8_t>(packed_rows * code_stride);
  panels = Array<uint8_t>(packed_rows * stride);
  biases = Array<float>(packed_rows);
  for (size_t rung = 0; rung < rungs.size(); ++rung) {
    tails.emplace_back(packed_rows);
    offsets.emplace_back(packed_rows);
  }
  pool.ParallelFor(groups.size(), [&](size_t group) {
    std::copy_n(sources[group], groups[group].size, &query_of_packed[groups[group].first_packed_row]);
    HWY_DYNAMIC_DISPATCH(RoundGroup)(queries, space, group, *this);
  });
}

uint64_t QueryGroups::MostGroups(uint64_t queries) {
  return queries / kNearGroupQueries + queries / kMostGroupQueries + 2;
}

uint64_t QueryGroups::BytesFor(uint64_t queries, uint32_t dims, size_t threads) {
  const uint64_t stride = StrideOf(dims);
  const uint64_t groups = MostGroups(queries);
  const uint64_t per_packed_row = stride + OddLines(2 * stride) + 8 * kMostRungs + 24;
  const uint64_t per_group = kSampleQueriesPerGroup * (8 * stride + 64) + 64 * stride + 512;
  return (queries + groups * kPanelRows) * per_packed_row + groups * per_group + threads * 8 * stride;
}

}  // namespace nearjoin::kernel
#endif
