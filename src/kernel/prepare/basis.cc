#include "kernel/prepare/basis.h"

#include <Eigen/Dense>
#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <utility>

#include "base/hash.h"

namespace nearjoin::kernel {
namespace {

using Eigen::Index;
using Eigen::MatrixXd;
using Eigen::VectorXd;
using Directions = Eigen::Map<const MatrixXd>;

// Prefixes pay if the strongest quarter of the directions holds this much of the energy.
constexpr double kLeastQuarterShare = 0.42;
// An axis with this many times the mean energy wastes the int8 range of all others.
constexpr double kOutlierEnergy = 8;
// How many standard deviations the best of a panel's rows seldom passes.
constexpr double kLikelyDeviations = 2.7;

MatrixXd RandomOrthogonal(Index size) {
  const MatrixXd random = MatrixXd::NullaryExpr(size, size, [&](Index row, Index column) {
    return static_cast<double>(static_cast<int64_t>(Hash(row * size + column))) * 0x1p-63;
  });
  return random.householderQr().householderQ();
}

// `energies` are those of the principal directions, strongest first.
std::vector<Prefix> PrefixesFor(const VectorXd& energies) {
  std::vector<Prefix> prefixes;
  for (const int thirty_seconds : {2, 3, 4, 5, 6, 7, 8, 10, 12, 14, 16, 18, 20, 23, 26}) {
    const auto dims = static_cast<uint32_t>(RoundUp(DivideUp(energies.size() * thirty_seconds, 32), 4));
    if (dims >= energies.size() || (!prefixes.empty() && prefixes.back().dims == dims)) continue;
    const double deviation = energies.head(dims).norm() / energies.head(dims).sum();
    prefixes.push_back({dims, static_cast<float>(kLikelyDeviations * deviation)});
  }
  return prefixes;
}

Array<float> LayOut(const Directions& directions, size_t stride) {
  Array<float> rotation(stride * stride);
  std::fill_n(rotation.data(), rotation.size(), 0.0F);
  for (Index output = 0; output < directions.cols(); ++output) {
    float* block = &rotation[output / kWidestVector * kWidestVector * stride + output % kWidestVector];
    for (Index input = 0; input < directions.rows(); ++input) {
      block[input * kWidestVector] = static_cast<float>(directions(input, output));
    }
  }
  return rotation;
}

ShortRotation Shorten(const Directions& directions, size_t stride) {
  ShortRotation rotation{Array<int16_t>(ShortRotation::SizeFor(stride))};
  std::fill_n(rotation.codes.data(), rotation.codes.size(), 0);
  rotation.scale =
      static_cast<float>(std::max(1 / kLongestShortColumn, directions.cwiseAbs().maxCoeff() / INT16_MAX));
  MatrixXd errors = directions;
  for (Index output = 0; output < directions.cols(); ++output) {
    for (Index input = 0; input < directions.rows(); ++input) {
      const auto code = static_cast<int16_t>(std::lround(directions(input, output) / rotation.scale));
      rotation.codes[ShortRotation::PlaceOf(input, output, stride)] = code;
      errors(input, output) -= static_cast<double>(rotation.scale) * code;
    }
  }
  // The fourth powers of the singular values add up to the squares of this matrix, of which half is written.
  MatrixXd half = MatrixXd::Zero(errors.rows(), errors.rows());
  half.selfadjointView<Eigen::Lower>().rankUpdate(errors);
  const double of_matrix = std::pow(2 * half.squaredNorm() - half.diagonal().squaredNorm(), 0.25);
  const double of_offset = (std::sqrt(stride) / 2 + 1) / kShortOffsetLength;
  rotation.drift = static_cast<float>(1.01 * (of_matrix + of_offset));
  return rotation;
}

}  // namespace

Basis Basis::Fit(const float* points, size_t count, uint32_t dims, size_t stride, bool screen) {
  // Each point counts by its direction, so that a few long ones do not decide.
  Eigen::MatrixXf sample = Eigen::Map<const Eigen::MatrixXf>(points, stride, count).topRows(dims);
  for (auto point : sample.colwise()) {
    point.normalize();
    if (!point.allFinite()) point.setZero();
  }
  const Eigen::VectorXf axis_energies = sample.rowwise().squaredNorm();

  std::vector<Prefix> prefixes;
  MatrixXd directions;
  if (screen) {
    Eigen::MatrixXf moments = Eigen::MatrixXf::Zero(dims, dims);
    moments.selfadjointView<Eigen::Lower>().rankUpdate(sample);
    const Eigen::SelfAdjointEigenSolver<MatrixXd> solver(moments.cast<double>());
    const VectorXd energies = solver.eigenvalues().reverse();
    if (energies.head(dims / 4).sum() > kLeastQuarterShare * energies.sum()) {
      prefixes = PrefixesFor(energies);
      directions = solver.eigenvectors().rowwise().reverse();
      // Nearly every prefix holds the strongest eighth, so mixing it costs little and evens out the codes.
      const Index head = RoundUp(DivideUp(dims, 8), 4);
      directions.leftCols(head) *= RandomOrthogonal(head);
    }
  }
  if (directions.size() == 0) {
    if (axis_energies.maxCoeff() <= kOutlierEnergy * axis_energies.mean()) return {};
    directions = RandomOrthogonal(dims);
  }
  Basis basis = Along(directions.data(), dims, stride);
  if (basis.rotation.size() > 0) basis.prefixes = std::move(prefixes);
  return basis;
}

Basis Basis::Along(const double* axes, uint32_t dims, size_t stride) {
  const Directions directions(axes, dims, dims);
  // The proof of the bound rests on this.
  if (!((directions.transpose() * directions - MatrixXd::Identity(dims, dims)).norm() < 0x1p-30)) return {};
  return {LayOut(directions, stride), Shorten(directions, stride)};
}

uint64_t Basis::BytesToFit(size_t count, uint32_t dims) {
  const uint64_t stride = StrideOf(dims);
  return 2 * count * stride * sizeof(float) + 6 * stride * stride * sizeof(double);
}

}  // namespace nearjoin::kernel
