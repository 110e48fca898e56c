#include "kernel/prepare/space.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>

#include "kernel/prepare/dense.h"
#include "kernel/score.h"
#include "kernel/target.h"

namespace nearjoin::kernel {
namespace {

constexpr size_t kOriginSampleRows = 256;

size_t BasisSampleRows(uint32_t dims) { return 2048 + 4 * dims; }

}  // namespace

Space::Space(const Vectors& base, Metric metric, const Preparation& preparation,
             const std::function<decltype(Basis::Fit)>& fit_basis)
    : metric_(metric),
      stride_(StrideOf(base.dims(), preparation.sieve)),
      wide_(preparation.wide),
      vnni_(UsesVnni()),
      sieves_(preparation.sieve),
      origin_(base.dims()),
      query_origin_(base.dims()) {
  FitScaleAndOrigin(base.Draw(kOriginSampleRows).matrix);
  if (preparation.rotate) {
    const Sample sample = base.Draw(BasisSampleRows(base.dims()));
    std::vector<uint32_t> rows(sample.matrix.rows);
    std::iota(rows.begin(), rows.end(), 0);
    const Array<float> points(rows.size() * stride_);
    std::vector<double> squares(rows.size());
    Place(Vectors({&sample.matrix, 1}), rows, Side::kBase, points.data(), squares.data());
    *basis_ = fit_basis(points.data(), rows.size(), base.dims(), stride_, preparation.screen);
  }
  if (preparation.screen) basis_->prefixes.insert(basis_->prefixes.begin(), Prefix{});

  // docs/kernel.md derives these.
  const auto dims = static_cast<float>(stride_);
  relative_drift_ = rotates() ? (dims + 2 * std::sqrt(dims) + 8) * 0x1.1p-24F : 0x1p-23F;
  if (sieves_) relative_drift_ = 40 * 0x1p-24F;
  absolute_drift_ = metric == Metric::kCosine ? 0x1p-40F : 0x1p-60F;
  rounding_ = (dims / 4 + 32) * 0x1p-23F;
}

bool Space::IsOfOneKindWith(const Space& other) const {
  const auto kind_of = [](const Space& space) {
    return std::tuple(space.metric_, space.origin_.size(), space.wide_, space.vnni_, space.sieves_,
                      space.rotates(), space.prefixes().size());
  };
  return kind_of(*this) == kind_of(other);
}

uint64_t Space::BytesToHold(uint64_t rows, uint32_t dims) {
  const uint64_t stride = StrideOf(dims);
  const uint64_t rotations =
      stride * stride * sizeof(float) + ShortRotation::SizeFor(stride) * sizeof(int16_t);
  return stride * sizeof(double) + (Preparation::CanRotate(rows, dims) ? rotations : 0);
}

uint64_t Space::BytesToFit(uint64_t rows, uint32_t dims) {
  const uint64_t for_origin = (std::min(rows, kOriginSampleRows) + 2) * (dims + 2) * sizeof(double);
  if (!Preparation::CanRotate(rows, dims)) return for_origin;
  const uint64_t sample = BasisSampleRows(dims);
  return for_origin + sample * (12 * dims + 96) + Basis::BytesToFit(sample, dims);
}

// The median row gets a length near 1. The origin moves to the mean only if that is large, since rows of
// one length have one bias around zero, which the register tile's test likes best, and a sieve more so.
void Space::FitScaleAndOrigin(const Matrix& sample) {
  sample.Visit([&](const auto* values) {
    std::vector<double> norms(sample.rows);
    for (size_t row = 0; row < sample.rows; ++row) norms[row] = Norm(values + row * sample.dims, sample.dims);
    std::vector<double> sorted = norms;
    std::erase(sorted, 0.0);
    if (sorted.empty()) return;
    std::ranges::sort(sorted);
    const double median = sorted[sorted.size() / 2];
    if (metric_ != Metric::kCosine) {
      // If most rows are tiny, the others must still fit in float32.
      const double longest = *(std::ranges::upper_bound(sorted, 0x1p50 * median) - 1);
      const double usual = std::max(median, 0x1p-24 * longest);
      scale_ = std::ldexp(1.0, -std::ilogb(usual));
      typical_length_ = usual * scale_;
    }
    if (metric_ == Metric::kDot && sieves_) return;

    std::vector<double> sum(sample.dims);
    double count = 0;
    for (size_t row = 0; row < sample.rows; ++row) {
      const double factor = Factor(Side::kBase, norms[row]);
      if (norms[row] == 0 || norms[row] * factor > 4 * typical_length_) continue;
      for (uint32_t dim = 0; dim < sample.dims; ++dim) sum[dim] += values[row * sample.dims + dim] * factor;
      ++count;
    }
    if (Norm(sum.data(), sample.dims) < (sieves_ ? 0.95 : 0.3) * typical_length_ * count) return;
    for (uint32_t dim = 0; dim < sample.dims; ++dim) sum[dim] /= count;
    if (metric_ != Metric::kDot) {
      query_origin_ = origin_ = sum;
      return;
    }
    // A common part that dwarfs the rest would leave float32 no digits to tell the rows apart.
    double squares = 0;
    for (size_t i = 0; i < sample.rows * sample.dims; ++i)
      squares += std::pow(values[i] * scale_ - sum[i % sample.dims], 2);
    if (std::sqrt(squares / static_cast<double>(sample.rows)) > typical_length_ / 32) return;
    origin_ = sum;
    most_dot_lift_ = typical_length_ * Norm(sum.data(), sample.dims);
  });
}

double Space::Factor(Side side, double norm) const {
  if (side == Side::kCentroid || metric_ == Metric::kL2 || (metric_ == Metric::kDot && side == Side::kBase))
    return scale_;
  return norm > 0 ? typical_length_ / norm : 0;
}

void Space::PlaceUnrotated(const Vectors& vectors, std::span<const uint32_t> rows, Side side, float* points,
                           double* squares) const {
  const bool normalize =
      side == Side::kQuery ? metric_ != Metric::kL2 : side == Side::kBase && metric_ == Metric::kCosine;
  Narrow(vectors, rows, {normalize, Factor(side, 1), (side == Side::kQuery ? query_origin_ : origin_).data()},
         points, stride_, squares);
}

float Space::RotateAround(float* centre, float* points, size_t count) const {
  if (!rotates()) return 0;
  const Array<float> anchor(stride_);
  std::copy_n(centre, stride_, anchor.data());
  Rotate(basis_->rotation.data(), stride_, centre, 1);
  return RoughDrift(basis_->short_rotation.Apply(vnni_, stride_, anchor.data(), centre, points, count));
}

void Space::Place(const Vectors& vectors, std::span<const uint32_t> rows, Side side, float* points,
                  double* squares, bool rough) const {
  PlaceUnrotated(vectors, rows, side, points, squares);
  if (rotates() && rough) {
    const Array<float> zero(stride_);
    std::fill_n(zero.data(), stride_, 0.0F);
    basis_->short_rotation.Apply(vnni_, stride_, zero.data(), zero.data(), points, rows.size());
  }
  if (rotates() && !rough) Rotate(basis_->rotation.data(), stride_, points, rows.size());
  if (sieves_) Scramble(stride_, points, rows.size());
}

double Space::LevelAt(float value, double query_squares) const {
  if (metric_ == Metric::kCosine) return 1.0 + value;
  return value / scale_ / Factor(Side::kQuery, std::sqrt(query_squares));
}

double Space::MeritAt(float value, double query_squares) const {
  // The square of a distance could underflow.
  if (metric_ == Metric::kL2) return MeritOf(metric_, std::sqrt(std::max(0.0, -2.0 * value)) / scale_);
  return MeritOf(metric_, LevelAt(value, query_squares));
}

double Space::RowOverQuery(double query_squares) const {
  const double norm = std::sqrt(query_squares);
  return Factor(Side::kBase, norm) / Factor(Side::kQuery, norm);
}

float Space::ValueOf(double merit, double query_norm, double lift) const {
  double value = merit - 1;
  if (metric_ == Metric::kL2)
    value = merit > 0 ? -kNoFloor : lift - 0.5 * (merit * scale_) * (merit * scale_);
  if (metric_ == Metric::kDot) value = lift + merit * (scale_ * Factor(Side::kQuery, query_norm));
  if (!(value > kNoFloor)) return kNoFloor;
  value = std::min<double>(value, -kNoFloor);
  return static_cast<float>(value - std::abs(value) * 0x1p-22 - 0x1p-120);
}

double Space::HalfSquaredLength(const Matrix& query) const {
  return query.Visit([&](const auto* values) {
    double squares = 0;
    for (uint32_t dim = 0; dim < query.dims; ++dim)
      squares += std::pow(values[dim] * scale_ - origin_[dim], 2);
    return squares / 2;
  });
}

double Space::LiftUnderDot(const Matrix& query, double query_norm) const {
  if (most_dot_lift_ == 0) return 0;
  return query.Visit([&, factor = Factor(Side::kQuery, query_norm)](const auto* values) {
    double lift = 0;
    for (uint32_t dim = 0; dim < query.dims; ++dim) lift -= values[dim] * factor * origin_[dim];
    return lift;
  });
}

float Space::ScoreError(double query_norm, double lift) const {
  if (metric_ == Metric::kCosine) return (static_cast<float>(stride_) / 2 + 32) * 0x1p-53F;
  // Each of at most 2^13 products can lose 2^-1075 to underflow.
  return static_cast<float>((scale_ * 0x1p-530) * (Factor(Side::kQuery, query_norm) * 0x1p-530) + 0x1p-90 +
                            0x1p-38 * std::max(lift, most_dot_lift_));
}

}  // namespace nearjoin::kernel
