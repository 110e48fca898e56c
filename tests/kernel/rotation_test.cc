// The two rotations against float64, on points that come near their bounds.
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <format>
#include <functional>
#include <numeric>
#include <random>
#include <vector>

#include "base/count_up.h"
#include "kernel/prepare/query_points.h"
#include "kernel/prepare/space.h"
#include "kernel/target.h"

namespace nearjoin::kernel {
namespace {

using Point = std::vector<double>;

double LengthOf(const Point& point) {
  return std::sqrt(std::inner_product(point.begin(), point.end(), point.begin(), 0.0));
}

Point Scaled(Point point, double length) {
  const double factor = length / LengthOf(point);
  for (double& value : point) value *= factor;
  return point;
}

// A space under l2 that only rotates: its rows have length 1.5 and no common part.
class Rotated {
 public:
  explicit Rotated(uint32_t dims) : dims_(dims) {
    std::vector<Point> rows;
    for (int row = 0; row < 600; ++row) {
      Point point = Noise(1);
      // Running sums put the principal axes far from the given ones.
      std::partial_sum(point.begin(), point.end(), point.begin());
      rows.push_back(Scaled(point, 1.5));
    }
    const std::vector<float> values = Flatten(rows, dims);
    const Matrix matrix{values.data(), rows.size(), dims};
    space = Space(Vectors({&matrix, 1}), Metric::kL2, {.rotate = true, .screen = true});
    std::vector<Point> axes(dims, Point(dims));
    for (uint32_t dim = 0; dim < dims; ++dim) axes[dim][dim] = 1;
    images_of_axes = Placed(axes);
  }

  Point Noise(double length) {
    Point point(dims_);
    for (double& value : point) value = normal_(random_);
    return Scaled(point, length);
  }

  std::vector<Point> Placed(const std::vector<Point>& points, bool rough = false) const {
    const std::vector<float> values = Flatten(points, dims_);
    const Matrix matrix{values.data(), points.size(), dims_};
    const Array<float> placed(points.size() * space.stride());
    std::vector<double> squares(points.size());
    space.Place(Vectors({&matrix, 1}), CountUpTo(points.size()), Side::kBase, placed.data(), squares.data(),
                rough);
    return Widen(placed);
  }

  std::vector<Point> Around(const Point& centre, const std::vector<Point>& points, float& drift) const {
    const auto aligned = [&](const std::vector<Point>& some) {
      Array<float> values(some.size() * space.stride());
      std::ranges::copy(Flatten(some, space.stride()), values.data());
      return values;
    };
    const Array<float> placed = aligned(points);
    drift = space.RotateAround(aligned({centre}).data(), placed.data(), points.size());
    return Widen(placed);
  }

  // From the exact image of the point's float32 values.
  Point ErrorOf(const Point& point, Point image) const {
    for (uint32_t input = 0; input < dims_; ++input) {
      for (uint32_t output = 0; output < dims_; ++output)
        image[output] -= static_cast<float>(point[input]) * images_of_axes[input][output];
    }
    return image;
  }

  Space space;
  std::vector<Point> images_of_axes;

 private:
  static std::vector<float> Flatten(const std::vector<Point>& points, size_t stride) {
    std::vector<float> values(points.size() * stride);
    for (size_t i = 0; i < points.size(); ++i) std::ranges::copy(points[i], &values[i * stride]);
    return values;
  }

  std::vector<Point> Widen(const Array<float>& values) const {
    std::vector<Point> points;
    for (size_t first = 0; first < values.size(); first += space.stride())
      points.emplace_back(&values[first], &values[first + space.stride()]);
    return points;
  }

  uint32_t dims_;
  std::mt19937_64 random_{1};
  std::normal_distribution<double> normal_;
};

void ForEachRotation(const auto& check) {
  for (const std::string& target : SupportedTargets()) {
    ForceTarget(target);
    for (const uint32_t dims : {16, 37, 100, 256}) {
      SCOPED_TRACE(std::format("{} at {} dims", target, dims));
      Rotated rotated(dims);
      ASSERT_TRUE(rotated.space.rotates());
      check(rotated, dims);
    }
  }
  ForceTarget(SupportedTargets().front());
}

// Of length 1.
std::vector<Point> HardDirections(Rotated& rotated, uint32_t dims) {
  std::vector<Point> points{rotated.Noise(1), Scaled(Point(dims, 1), 1)};
  // All but one value are lost to rounding: in 16 bits, or in a float32 sum.
  for (const double rest : {0.499 / 32000, 0x1p-25}) {
    points.emplace_back(dims, rest);
    points.back()[0] = 1;
  }
  // These have the largest sums.
  for (uint32_t output = 0; output < dims; output += 7) {
    Point& point = points.emplace_back();
    for (const Point& image : rotated.images_of_axes) point.push_back(image[output]);
  }
  return points;
}

TEST(Rotation, AboutTheOriginStaysWithinItsDrift) {
  ForEachRotation([](Rotated& rotated, uint32_t dims) {
    for (const double length : {1e-42, 1e-20, 1.0, 1e8}) {
      std::vector<Point> points = HardDirections(rotated, dims);
      for (Point& point : points) point = Scaled(point, length);
      for (const bool rough : {false, true}) {
        const std::vector<Point> images = rotated.Placed(points, rough);
        const float drift = rotated.space.Drift(length) + (rough ? rotated.space.RoughDrift(length) : 0);
        for (size_t i = 0; i < points.size(); ++i)
          EXPECT_LE(LengthOf(rotated.ErrorOf(points[i], images[i])), drift);
      }
    }
  });
}

TEST(Rotation, AroundACentreStaysWithinItsDrift) {
  ForEachRotation([](Rotated& rotated, uint32_t dims) {
    for (const auto& [away, radius] :
         {std::pair{0.0, 1.0}, {1, 1}, {1, 1e-3}, {1, 1e-8}, {1, 0}, {0, 1e-24}, {0, 1e-42}, {1e8, 1e7}}) {
      const Point centre = rotated.Noise(away);
      std::vector<Point> points = HardDirections(rotated, dims);
      for (Point& point : points)
        std::ranges::transform(Scaled(point, radius), centre, point.begin(), std::plus());
      float drift = 0;
      const std::vector<Point> images = rotated.Around(centre, points, drift);
      EXPECT_LE(drift, 1e-3 * radius + 1e-9 * away + 1e-18);
      for (size_t i = 0; i < points.size(); ++i)
        EXPECT_LE(LengthOf(rotated.ErrorOf(points[i], images[i])),
                  rotated.space.Drift(away + radius) + drift);
    }
  });
}

// The code of an axis is exact, so the axes show the matrix's own error. Powers find the direction that it
// moves most. The drift must cover that and half a step in each of a code's values.
TEST(Rotation, AroundACentreAllowsForTheMatrix) {
  ForEachRotation([](Rotated& rotated, uint32_t dims) {
    const Point origin(dims);
    float drift = 0;
    std::vector<Point> errors;
    for (uint32_t dim = 0; dim < dims; ++dim) {
      Point axis(dims);
      axis[dim] = 1;
      errors.push_back(rotated.ErrorOf(axis, rotated.Around(origin, {axis}, drift)[0]));
    }
    Point worst = rotated.Noise(1);
    Point moved;
    for (int power = 0; power < 50; ++power) {
      moved.assign(dims, 0);
      for (uint32_t input = 0; input < dims; ++input) {
        for (uint32_t output = 0; output < dims; ++output)
          moved[output] += worst[input] * errors[input][output];
      }
      for (uint32_t input = 0; input < dims; ++input)
        worst[input] = std::inner_product(moved.begin(), moved.end(), errors[input].begin(), 0.0);
      worst = Scaled(worst, 1);
    }
    EXPECT_LE(LengthOf(moved) + std::sqrt(dims) / 2 / 32000, drift);
  });
}

// The basis is the reflection I - (2/d) 11'. At these dims, its small values all lose 0.49 of a step, and so
// do all but one of the query's. The errors add up along the query, and shorten it by 2%.
TEST(Rotation, AQueryThatIsShortenedStaysWithinItsDrift) {
  constexpr uint32_t kDims = 1475;
  std::vector<double> reflection(size_t{kDims} * kDims, -2.0 / kDims);
  for (size_t dim = 0; dim < kDims; ++dim) reflection[dim * (kDims + 1)] += 1;
  std::vector<float> axes(size_t{64} * kDims);
  for (size_t row = 0; row < 64; ++row) axes[row * (kDims + 1)] = 1.5;
  const Matrix rows{axes.data(), 64, kDims};
  const Space space(Vectors({&rows, 1}), Metric::kL2, {.rotate = true},
                    [&](const float*, size_t, uint32_t dims, size_t stride, bool) {
                      return Basis::Along(reflection.data(), dims, stride);
                    });
  ASSERT_TRUE(space.rotates());

  constexpr double kUsual = 832.49 / kShortOffsetLength;
  std::vector<float> query(kDims, kUsual);
  query[0] = static_cast<float>(std::sqrt(1 - (kDims - 1) * kUsual * kUsual));
  Pool pool;
  const QueryPoints placed({query.data(), 1, kDims}, space, /*longest_row=*/1.5, /*encode=*/false, pool,
                           /*rough=*/true);
  const double sum = std::accumulate(query.begin(), query.end(), 0.0);
  Point error(kDims);
  for (uint32_t dim = 0; dim < kDims; ++dim)
    error[dim] = placed.point(0)[dim] - (query[dim] - 2 * sum / kDims);
  EXPECT_LT(placed.facts[0].length, 0.98);
  EXPECT_LE(LengthOf(error), placed.facts[0].drift);
  EXPECT_GE(LengthOf(error), 0.97 * placed.facts[0].drift);
}

TEST(Rotation, AnOffsetThatOverflowsLeavesNoFiniteLength) {
  ForEachRotation([](Rotated& rotated, uint32_t dims) {
    float drift = 0;
    for (const Point& image : rotated.Around(Point(dims), {rotated.Noise(1e25), rotated.Noise(1e38)}, drift))
      EXPECT_FALSE(LengthOf(image) < kLongestPoint);
  });
}

}  // namespace
}  // namespace nearjoin::kernel
