// Draws the line between the centres of a group and a band, and projects both onto it. docs/kernel.md proves
// the bounds. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_LINES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_LINES_INL_H
#undef NEARJOIN_KERNEL_LINES_INL_H
#else
#define NEARJOIN_KERNEL_LINES_INL_H
#endif

#include <algorithm>
#include <array>
#include <limits>
#include <span>
#include <utility>

#include "kernel/staircase/band-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// Projecting onto one line waits for the cache, so codes are projected onto several at once.
inline constexpr size_t kLinesAtOnce = 16;

// From a cell's centre to a group's, rounded. Projections are not divided by its length.
struct Line {
  // Whether the codes' error is most of the range of the values that a query with this floor wants.
  bool IsCoarseFor(float floor) const { return product_error > 0.7F * (ceiling - floor); }

  QueryCode code;
  float length;
  float gap;               // The projection of the line itself, less all errors.
  float ceiling;           // A pair's value is at most this, less half its squared distance.
  float product_error;     // Of a pair's codes.
  float any_error;         // Of all three products of any pair.
  float residuals;         // How far rounding may move the difference of a pair's points.
  float near_error;        // For a pair within a distance, the error is at most this + distance * residuals.
  float shared;            // What every pair's bound has, besides its query's, its row's and their product.
  float largest_row_term;  // Or more.
  bool is_needed = true;
};

// `scratch` has room for two points, and `codes` for 2 * stride bytes.
HWY_INLINE Line DrawLine(const Space& space, const QueryGroup& group, const float* centre, const Band& band,
                         float* scratch, int8_t* codes) {
  const PackedCell& cell = *band.cell;
  const size_t stride = space.stride();
  float* exact = scratch;
  float* rounded = scratch + stride;
  const float squares = SquaredDistance(centre, band.centre, stride, exact);
  const float distance = Length(squares);
  const QueryCode code = RoundQuery(space, exact, distance, codes, rounded);
  const float length = Length(SquaredDistance(exact, rounded, stride, rounded));

  const bool dot = space.metric() == Metric::kDot;
  const float rounding = 2 * space.rounding();
  const float radii = group.radius + band.radius;
  const float residuals = group.residual + band.residual;
  const float drift = group.drift + cell.drift;
  const float size = (dot ? group.centre_length + cell.centre_length : distance) + radii + residuals + drift;
  const float slack = (drift + rounding * size) * size + rounding * cell.bias_size + group.score_error;
  const float line_error = code.reach * residuals + code.residual * radii;
  const float product_error = (group.radius + group.residual) * band.residual + group.residual * band.radius;
  const float all_residuals = residuals + code.residual + rounding * size;
  const float centres_value = dot ? Product(centre, band.centre, stride) : -0.5F * squares;
  const float lengths = dot ? 0.5F * (group.length * group.length + cell.longest * cell.longest) : 0;
  return {.code = code,
          .length = length,
          .gap = Product(exact, rounded, stride) - length * (residuals + rounding * size),
          .ceiling = slack + lengths,
          .product_error = product_error,
          .any_error = line_error + product_error,
          .residuals = all_residuals,
          .near_error = 0.5F * (squares - length * length + all_residuals * all_residuals) + group.shrinkage +
                        cell.shrinkage + rounding * size * size,
          .shared = centres_value + slack,
          .largest_row_term = cell.bias_size + length * (band.radius + band.residual)};
}

// The codes of a group or a band, with one scale.
struct PanelledCodes {
  const uint8_t* panels;
  size_t count;
  size_t groups;
  float scale;
};

struct Projection {
  const Line* line;
  float* values;  // With room for whole panels.
};

// The panel whose first code has the number `first`.
template <size_t kLines, typename Form>
HWY_NOINLINE void ProjectPanel(const PanelledCodes& codes, size_t first, size_t stride,
                               const Projection* onto) {
  constexpr size_t kVectors = kLines == 1 ? 4 : kTileVectors;
  const Floats d;
  const uint8_t* panel = codes.panels + first * codes.groups * kGroupBytes;
  const size_t width = std::min<size_t>(kPanelRows, codes.count - first);
  const int8_t* lines[kLines];
  for (size_t i = 0; i < kLines; ++i) lines[i] = onto[i].line->code.values;
  // Memory is the limit, so each step fetches as much of the next panel as it reads of this one.
  const uint8_t* ahead = panel + width * codes.groups * kGroupBytes;
  constexpr size_t kStepBytes = std::max(kCacheLine, kVectors * kLanes * kGroupBytes);
  for (size_t row = 0; row < width; row += kVectors * kLanes) {
    const RegisterTile<kLines, kVectors, Form> tile(
        lines, stride, {panel + row * kGroupBytes, width, codes.groups},
        [&] { PrefetchFar(std::exchange(ahead, ahead + kStepBytes), kStepBytes); });
#pragma unroll
    for (size_t i = 0; i < kLines; ++i) {
      const auto offset = hn::Set(Ints(), onto[i].line->code.offset);
      const auto unit = hn::Set(d, onto[i].line->code.scale * codes.scale);
      float* values = onto[i].values + first + row;
#pragma unroll
      for (size_t v = 0; v < kVectors; ++v)
        hn::Store(hn::Mul(hn::ConvertTo(d, hn::Sub(tile.sums[i][v], offset)), unit), d, values + v * kLanes);
    }
  }
}

// Each panel meets all the lines while it is in the first-level cache.
template <typename Form>
HWY_NOINLINE void Project(const PanelledCodes& codes, size_t stride, std::span<const Projection> onto) {
  static constexpr std::array kOnto{ProjectPanel<1, Form>, ProjectPanel<2, Form>, ProjectPanel<3, Form>,
                                    ProjectPanel<4, Form>, ProjectPanel<5, Form>, ProjectPanel<6, Form>};
  const size_t each = DivideUp(onto.size(), DivideUp(onto.size(), kOnto.size()));
  for (size_t first = 0; first < codes.count; first += kPanelRows) {
    for (size_t line = 0; line < onto.size(); line += each)
      kOnto[std::min(each, onto.size() - line) - 1](codes, first, stride, &onto[line]);
  }
}

// How far below its own projection, plus the gap, a query may need rows, for each root of its room.
HWY_INLINE float SpanOf(const Space& space, const Line& line) {
  return line.length * std::sqrt(2.0F) * (1 + space.rounding());
}

// Whether the radii alone show that no query needs a row of the band.
HWY_INLINE bool AreApart(const Space& space, const Line& line, const QueryGroup& group, float lowest_floor,
                         const Band& band) {
  const float radii = group.radius + group.residual + band.radius + band.residual;
  return line.gap - SpanOf(space, line) * std::sqrt(std::max(0.0F, line.ceiling - lowest_floor)) >
         line.length * radii;
}

// Some of a group's arrays, by packed row. After the last query, floors are above every value.
struct GroupPackedRows {
  size_t size;
  const float* projections;
  const float* floors;
  const uint32_t* homes;
};

// Writes the projection that a row of a cell must reach for each query, and returns the least. A query needs
// no row of its home.
HWY_INLINE float SetNeeds(const Space& space, const Line& line, GroupPackedRows queries, uint32_t cell,
                          float* needs) {
  const Floats d;
  const auto infinity = hn::Set(d, std::numeric_limits<float>::infinity());
  const auto length = hn::Set(d, SpanOf(space, line));
  const auto ceiling = hn::Set(d, line.ceiling);
  const auto gap = hn::Set(d, line.gap);
  auto least = infinity;
  for (size_t i = 0; i < queries.size; i += kLanes) {
    const auto room = hn::Sub(ceiling, hn::Load(d, queries.floors + i));
    const auto start = hn::Add(hn::Load(d, queries.projections + i), gap);
    const auto at_home =
        hn::RebindMask(d, hn::Eq(hn::Load(Places(), queries.homes + i), hn::Set(Places(), cell)));
    const auto need = hn::IfThenElse(hn::Or(at_home, hn::Lt(room, hn::Zero(d))), infinity,
                                     hn::NegMulAdd(length, hn::Sqrt(hn::Abs(room)), start));
    hn::Store(need, d, needs + i);
    least = hn::Min(least, need);
  }
  return hn::ReduceMin(d, least);
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
