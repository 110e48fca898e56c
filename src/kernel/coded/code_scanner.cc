#include "kernel/coded/code_scanner.h"

#include <algorithm>
#include <cmath>

#include "kernel/score.h"
#include "kernel/target.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/coded/code_scanner.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include <hwy/highway.h>

#include "kernel/scan/register_tile-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

constexpr size_t kSide = CodeScanner::kSide;

// A guess lies so many of its standard deviations below the estimate.
constexpr float kDeviations = 3;

class CellScan {
 public:
  CellScan(CodeScanner& scanner, const CodedCell& cell, const Centre& centre)
      : scanner_(scanner),
        cell_(cell),
        centre_(centre.values.data()),
        dims_(scanner.points.stride),
        is_dot_(scanner.points.metric == Metric::kDot),
        rounding_(static_cast<float>(dims_ + 64) * 0x1p-23F),
        centre_length_(static_cast<float>(Norm(centre_, dims_))) {
    for (size_t row = 0; row < cell.rows; ++row) Unpack(row);
  }

  // Up to kSide of them.
  void Meet(std::span<const uint32_t> queries, const CodeScanner::Take& take) {
    lanes_ = queries.size();
    std::ranges::fill(floors_, INFINITY);
    std::ranges::fill(found_, 0);
    for (size_t lane = 0; lane < lanes_; ++lane) {
      if (lane + 1 < lanes_)
        PrefetchFar(&scanner_.points.values[size_t{queries[lane + 1]} * dims_], dims_ * sizeof(float));
      Enter(lane, queries[lane]);
    }
    const bool vnni = UsesVnni();
    for (size_t first = 0; first < cell_.rows; first += kSide) {
      if (scanner_.matrix_unit.are_ready()) {
        scanner_.matrix_unit.Multiply(LevelsOf(first), scanner_.panel.data(), dims_, sums_);
      } else {
        WithForm<false>(vnni, [&]<typename Form>(Form) { Multiply<Form>(first); });
      }
      for (size_t lane = 0; lane < lanes_; lane += kLanes) Judge(first, lane);
    }
    for (size_t lane = 0; lane < lanes_; ++lane) {
      if (found_[lane] > 0) take(queries[lane], scanner_.prospects.Span(lane * cell_.rows, found_[lane]));
    }
  }

 private:
  uint8_t* LevelsOf(size_t row) const { return &scanner_.levels[row * dims_]; }

  HWY_INLINE void Unpack(size_t row) {
    constexpr size_t kHalf = CodeBlock::kDims / 2;
    constexpr size_t kRowsAhead = 8;
    const hn::CappedTag<uint8_t, kHalf> d;
    if (row + kRowsAhead < cell_.rows) Prefetch(cell_.CodeOf(row + kRowsAhead), cell_.stride);
    const auto* block = reinterpret_cast<const CodeBlock*>(cell_.CodeOf(row) + sizeof(CodeHead));
    scanner_.heads[row] = cell_.HeadOf(row);
    uint8_t* out = LevelsOf(row);
    for (const uint8_t* end = out + dims_; out < end; out += CodeBlock::kDims, ++block) {
#pragma unroll
      for (size_t dim = 0; dim < CodeBlock::kDims; dim += hn::MaxLanes(d)) {
        const auto pairs = hn::LoadU(d, block->low_bits + dim % kHalf);
        const auto low = dim < kHalf ? hn::And(pairs, hn::Set(d, 15)) : hn::ShiftRight<4>(pairs);
        const auto is_high = hn::LoadMaskBits(d, block->top_bits + dim / 8);
        hn::StoreU(hn::MaskedAddOr(low, is_high, low, hn::Set(d, 16)), d, out + dim);
      }
    }
  }

  // Rounds the query's offset from the centre, or under dot its point, into the panel.
  HWY_INLINE void Enter(size_t lane, uint32_t query) {
    const Floats d;
    const size_t dims = dims_;
    const float* point = &scanner_.points.values[query * dims];
    const float* centre = centre_;
    const auto anchoring = hn::Set(d, is_dot_ ? 0 : 1);
    const auto offset_at = [&](size_t dim) {
      return hn::NegMulAdd(anchoring, hn::LoadU(d, centre + dim), hn::LoadU(d, point + dim));
    };
    const float own_length = scanner_.points.lengths[query];
    floors_[lane] = scanner_.shortlists[query].floor();
    if (std::max(own_length, centre_length_) >= kLongestLength) {
      bases_[lane] = steps_[lane] = per_length_[lane] = 0;
      per_error_[lane] = 1;
      slacks_[lane] = INFINITY;
      return;
    }

    auto largest = hn::Set(d, kShortestLength);
    auto squares = hn::Zero(d);
    auto products = hn::Zero(d);
    for (size_t dim = 0; dim < dims; dim += kLanes) {
      const auto offset = offset_at(dim);
      largest = hn::Max(largest, hn::Abs(offset));
      squares = hn::MulAdd(offset, offset, squares);
      products = hn::MulAdd(offset, hn::LoadU(d, centre + dim), products);
    }
    const float step = hn::ReduceMax(d, largest) / INT8_MAX;
    const auto inverse = hn::Set(d, 1 / step);
    const hn::Rebind<int8_t, Ints> d8;
    auto lost_squares = hn::Zero(d);
    IntVector total = hn::Zero(Ints());
    int8_t rounded[kMaxDims];
    for (size_t dim = 0; dim < dims; dim += kLanes) {
      const auto offset = offset_at(dim);
      const IntVector steps = hn::NearestInt(hn::Mul(offset, inverse));
      const auto lost = hn::NegMulAdd(hn::ConvertTo(d, steps), hn::Set(d, step), offset);
      lost_squares = hn::MulAdd(lost, lost, lost_squares);
      total = hn::Add(total, steps);
      hn::StoreU(hn::DemoteTo(d8, steps), d8, rounded + dim);
    }
    int8_t* column = &scanner_.panel[lane * kGroupBytes];
    for (size_t dim = 0; dim < dims; dim += kGroupBytes)
      std::memcpy(column + dim * kSide, rounded + dim, kGroupBytes);

    const float square = hn::ReduceSum(d, squares);
    const float length = std::sqrt(square) + kShortestLength;
    const float error = std::sqrt(hn::ReduceSum(d, lost_squares)) + kShortestLength;
    const float drift = own_length * 0x1p-23F;
    const bool is_cosine = scanner_.points.metric == Metric::kCosine;
    bases_[lane] =
        is_dot_ ? hn::ReduceSum(d, products) : (square + (is_cosine && own_length == 0 ? 1.0F : 0)) / -2;
    steps_[lane] = step;
    excesses_[lane] = kCodeZero * hn::ReduceSum(Ints(), total);
    per_error_[lane] = (length + error) * (1 + rounding_);
    per_length_[lane] = error + drift + 4 * rounding_ * length;
    slacks_[lane] =
        (is_dot_ ? rounding_ * length * centre_length_ : rounding_ * square + drift * (length + drift)) +
        4 * length * kShortestLength + (is_cosine ? 0x1p-36F : 0x1p-100F);
  }

  // Notes the pairs of one vector of queries whose upper bounds reach their floors.
  HWY_NOINLINE void Judge(size_t first_row, size_t lane) {
    const Floats d;
    const IntVector excess = hn::Load(Ints(), excesses_ + lane);
    const auto [base, step, slack, per_error, per_length, floor] = std::array{
        hn::Load(d, bases_ + lane),     hn::Load(d, steps_ + lane),      hn::Load(d, slacks_ + lane),
        hn::Load(d, per_error_ + lane), hn::Load(d, per_length_ + lane), hn::Load(d, floors_ + lane)};
    const auto per_square = hn::Set(d, is_dot_ ? 0 : rounding_ - 0.5F);
    const auto caution = hn::Set(d, 1 + kDeviations / std::sqrt(static_cast<float>(dims_)));
    const int32_t* sums = sums_ + lane;
    const CodeHead* heads = scanner_.heads.data();
    const size_t rows = cell_.rows;
    for (size_t row = first_row; row < std::min(rows, first_row + kSide); ++row, sums += kSide) {
      const auto length = hn::Set(d, heads[row].length);
      const auto product = hn::Mul(hn::ConvertTo(d, hn::Sub(hn::Load(Ints(), sums), excess)), step);
      const auto rest = hn::MulAdd(hn::MulAdd(per_square, length, per_length), length, base);
      const auto doubt = hn::MulAdd(per_error, hn::Set(d, heads[row].error), slack);
      const auto upper = hn::Add(hn::MulAdd(product, hn::Set(d, heads[row].step), rest), doubt);
      uint64_t bits = hn::BitsFromMask(d, hn::Ge(upper, floor));
      if (HWY_LIKELY(bits == 0)) continue;
      HWY_ALIGN float guesses[kLanes];
      HWY_ALIGN float uppers[kLanes];
      hn::Store(hn::NegMulAdd(hn::MulAdd(per_length, length, hn::Add(doubt, slack)), caution, upper), d,
                guesses);
      hn::Store(upper, d, uppers);
      for (; bits != 0; bits &= bits - 1) {
        const size_t i = std::countr_zero(bits);
        scanner_.prospects[(lane + i) * rows + found_[lane + i]++] = {
            static_cast<uint32_t>(cell_.first_row + row), guesses[i], uppers[i]};
      }
    }
  }

  // As the matrix unit does.
  template <typename Form>
  HWY_NOINLINE void Multiply(size_t first_row) {
    constexpr size_t kRows = HWY_REGISTERS / 4;
    using Tile = RegisterTile<kRows, 2, Form>;
    // So many dimensions' products fit in pairs of 16 bits.
    constexpr size_t kShortDims = INT16_MAX / (2 * INT8_MAX * (2 * kCodeZero - 1)) * size_t{kGroupBytes};
    const size_t dims = dims_;
    const size_t stretch = Form::kShortSums ? kShortDims : dims;
    for (size_t row = first_row; row < first_row + kSide; row += kRows) {
      const auto* levels = reinterpret_cast<const int8_t*>(LevelsOf(row));
      for (size_t lane = 0; lane < lanes_; lane += 2 * kLanes) {
        const int8_t* panel = &scanner_.panel[lane * kGroupBytes];
        typename Tile::Sums sums;
        Tile::ForEach([&](size_t i, size_t v) { sums[i][v] = hn::Zero(Ints()); });
        for (size_t first = 0; first < dims; first += stretch) {
          typename Tile::Sums part;
          Tile::ForEach([&](size_t i, size_t v) { part[i][v] = hn::Zero(Ints()); });
#pragma nounroll
          for (size_t dim = first; dim < first + stretch; dim += kGroupBytes) {
            Tile::ForEach([&](size_t i, size_t v) {
              const auto steps = hn::Load(SignedBytes(), panel + dim * kSide + v * kLanes * kGroupBytes);
              part[i][v] = AddProducts<Form>(part[i][v], BroadcastGroup(levels + i * dims + dim, 0),
                                             hn::BitCast(Ints(), steps));
            });
          }
          Tile::ForEach([&](size_t i, size_t v) {
            if constexpr (Form::kShortSums)
              part[i][v] = hn::Add(
                  sums[i][v],
                  hn::WidenMulPairwiseAdd(Ints(), hn::BitCast(Shorts(), part[i][v]), hn::Set(Shorts(), 1)));
            sums[i][v] = part[i][v];
          });
        }
        int32_t* out = sums_ + (row - first_row) * kSide + lane;
        Tile::ForEach(
            [&](size_t i, size_t v) { hn::Store(sums[i][v], Ints(), out + i * kSide + v * kLanes); });
      }
    }
  }

  CodeScanner& scanner_;
  const CodedCell cell_;
  const float* centre_;
  const uint32_t dims_;
  const bool is_dot_;
  const float rounding_;  // Relative, of a sum in float32.
  const float centre_length_;

  HWY_ALIGN int32_t sums_[kSide * kSide] = {};  // By row, and query of the panel.

  // By query of the panel.
  size_t lanes_ = 0;
  HWY_ALIGN float bases_[kSide] = {};
  HWY_ALIGN float steps_[kSide] = {};
  HWY_ALIGN float slacks_[kSide] = {};
  HWY_ALIGN float per_error_[kSide] = {};
  HWY_ALIGN float per_length_[kSide] = {};
  HWY_ALIGN float floors_[kSide] = {};
  HWY_ALIGN int32_t excesses_[kSide] = {};
  uint32_t found_[kSide] = {};
};

double MeritOfPair(Metric metric, const Matrix& query, double query_squares, const Matrix& row) {
  return query.Visit([&](const auto* of_query) {
    return row.Visit([&](const auto* of_row) {
      const std::array rows{of_row};
      if (metric == Metric::kCosine)
        return Merits<Metric::kCosine>(of_query, query_squares, rows, row.dims)[0];
      if (metric == Metric::kDot) return Merits<Metric::kDot>(of_query, 0, rows, row.dims)[0];
      return Merits<Metric::kL2>(of_query, 0, rows, row.dims)[0];
    });
  });
}

void ScanCodes(CodeScanner& scanner, const CodedCell& cell, const Centre& centre,
               std::span<const uint32_t> queries, const CodeScanner::Take& take) {
  CellScan scan(scanner, cell, centre);
  for (size_t first = 0; first < queries.size(); first += kSide)
    scan.Meet(queries.subspan(first, std::min<size_t>(kSide, queries.size() - first)), take);
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kernel {

HWY_EXPORT(ScanCodes);
HWY_EXPORT(MeritOfPair);

double MeritOfPair(Metric metric, const Matrix& query, double query_squares, const Matrix& row) {
  return HWY_DYNAMIC_DISPATCH(MeritOfPair)(metric, query, query_squares, row);
}

// Its steps stay in the CPU's second cache.
uint32_t CodedCell::MostRows(uint32_t dims) {
  return std::clamp<uint32_t>(RoundUp((512 << 10) / RoundUp(dims, CodeBlock::kDims), CodeScanner::kSide), 128,
                              1536);
}

RoughPoints::RoughPoints(Metric metric, const Matrix& queries, Pool& pool)
    : metric(metric),
      stride(RoundUp(queries.dims, CodeBlock::kDims)),
      values(queries.rows * stride),
      lengths(queries.rows) {
  pool.ParallelRanges(queries.rows, CodeScanner::kSide, [&](size_t begin, size_t end) {
    for (size_t query = begin; query < end; ++query) {
      const double scale = ScaleToPoint(metric, queries.Slice(query, 1));
      float* point = &values[query * stride];
      queries.Slice(query, 1).Visit([&](const auto* stored) {
        for (uint32_t dim = 0; dim < queries.dims; ++dim)
          point[dim] = static_cast<float>(stored[dim] * scale);
      });
      lengths[query] = static_cast<float>(Norm(point, stride));
    }
  });
}

CodeScanner::CodeScanner(const RoughPoints& points, const std::deque<Shortlist>& shortlists)
    : points(points),
      shortlists(shortlists),
      matrix_unit(UsesAmx()),
      heads(CodedCell::MostRows(points.stride)),
      levels(heads.size() * points.stride),
      panel(kSide * points.stride),
      prospects(heads.size() * kSide, Filling::kSparse) {
  std::fill_n(levels.data(), levels.size(), 0);
  std::fill_n(panel.data(), panel.size(), 0);
}

void CodeScanner::Scan(const CodedCell& cell, const Centre& centre, std::span<const uint32_t> queries,
                       const CodeScanner::Take& take) {
  HWY_DYNAMIC_DISPATCH(ScanCodes)(*this, cell, centre, queries, take);
}

}  // namespace nearjoin::kernel
#endif
