// The filter's float32 space. Stored vectors are scaled, shifted and rotated into points there, and a merit
// becomes a value: minus half the squared distance of two points or, under dot, their product.
#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <span>
#include <vector>

#include "kernel/metric.h"
#include "kernel/prepare/basis.h"
#include "kernel/prepare/preparation.h"
#include "kernel/vectors.h"

namespace nearjoin::kernel {

// Below every value.
inline constexpr float kNoFloor = -0x1p100F;
inline constexpr float kNoCap = std::numeric_limits<float>::infinity();
// A longer point could overflow float32, so its pairs bypass the filter.
inline constexpr float kLongestPoint = 0x1p30F;

enum class Side { kBase, kQuery, kCentroid };

class Space {
 public:
  Space() = default;
  Space(const Vectors& base, Metric metric, const Preparation& preparation,
        const std::function<decltype(Basis::Fit)>& fit_basis = Basis::Fit);

  static uint64_t BytesToHold(uint64_t rows, uint32_t dims);
  static uint64_t BytesToFit(uint64_t rows, uint32_t dims);

  Metric metric() const { return metric_; }
  // Floats from one point to the next. The padding is zero.
  size_t stride() const { return stride_; }
  // Whether points are rounded to 16 bits instead of 8. Nothing is screened then.
  bool wide() const { return wide_; }
  // Whether the codes are made for AVX-512 VNNI.
  bool vnni() const { return vnni_; }
  // Whether points are scrambled for a sieve. They then have the same bits in every shard and on every CPU.
  bool sieves() const { return sieves_; }
  bool rotates() const { return basis_->rotation.size() > 0; }
  size_t code_stride() const { return wide_ ? 2 * stride_ : stride_; }
  // Empty if nothing is screened. Otherwise the first has no dimensions, and bounds by lengths alone.
  const std::vector<Prefix>& prefixes() const { return basis_->prefixes; }
  // Whether they differ at most in scale, origin and axes.
  bool IsOfOneKindWith(const Space& other) const;

  // Writes the points of some rows, and their SumOfSquares() where the metric divides by it (else 1).
  void Place(const Vectors& vectors, std::span<const uint32_t> rows, Side side, float* points,
             double* squares, bool rough = false) const;
  // Place() in two steps, for rows that lie near each other. The second is given a place in their midst,
  // which it rotates too, and returns the RoughDrift() of the farthest.
  void PlaceUnrotated(const Vectors& vectors, std::span<const uint32_t> rows, Side side, float* points,
                      double* squares) const;
  float RotateAround(float* centre, float* points, size_t count) const;

  // The value of a merit for a query with this norm, the root of that sum, rounded down.
  float ValueOf(double merit, double query_norm, double lift) const;
  // The other way, for a query with no lift and this SumOfSquares().
  double LevelAt(float value, double query_squares) const;
  double MeritAt(float value, double query_squares) const;
  // What turns such a query's point into that of an equal row, if the space sieves.
  double RowOverQuery(double query_squares) const;
  // Under l2, of the first row's point, before it is rounded to float32.
  double HalfSquaredLength(const Matrix& query) const;
  // What moving the rows has added to all the query's values.
  double LiftUnderDot(const Matrix& query, double query_norm) const;

  // How far rounding can have moved a point of this length.
  float Drift(float length) const { return relative_drift_ * length + absolute_drift_; }
  // How much further a rough rotation can have moved a point that is this far from its centre, or from 0.
  float RoughDrift(float length) const { return basis_->short_rotation.drift * length; }
  // Both together, for a point that has this length after a rough rotation. That may have shortened it.
  float DriftOfRoughPoint(float length) const {
    const float before = length / (1 - RoughDrift(1));
    return Drift(before) + RoughDrift(before);
  }
  // Bounds the error of the filter's float32 sums, relative to the sizes of their terms.
  float rounding() const { return rounding_; }
  // Bounds the part of the float64 score's own error, as a value, that `rounding` does not.
  float ScoreError(double query_norm, double lift) const;

 private:
  double Factor(Side side, double norm) const;
  void FitScaleAndOrigin(const Matrix& sample);

  Metric metric_ = Metric::kCosine;
  size_t stride_ = 0;
  bool wide_ = false;
  bool vnni_ = false;
  bool sieves_ = false;
  double scale_ = 1;           // A power of two.
  double typical_length_ = 1;  // Of a scaled row. Queries get it under dot, so that they fall among the rows.
  std::vector<double> origin_;
  std::vector<double> query_origin_;  // Under dot, queries are never moved.
  double most_dot_lift_ = 0;
  std::shared_ptr<Basis> basis_ = std::make_shared<Basis>();
  float relative_drift_ = 0;
  float absolute_drift_ = 0;
  float rounding_ = 0;
};

}  // namespace nearjoin::kernel
