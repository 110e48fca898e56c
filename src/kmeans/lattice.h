// Vectors rounded to 16-bit integers. Sums of their products are exact, so every CPU gets the same ones.
#pragma once

#include <hwy/aligned_allocator.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/arithmetic.h"
#include "base/matrix.h"
#include "base/ragged.h"

namespace nearjoin::kmeans {

// No point is longer, which keeps half a squared length minus a product inside 32 bits.
inline constexpr double kLatticeRadius = 32000;

// Some rows of a matrix.
struct PickedRows {
  Matrix matrix;
  std::span<const uint32_t> rows;
  bool normalize = false;  // Scale each to length 1; zero stays zero.

  size_t size() const { return rows.size(); }
  PickedRows Slice(size_t first, size_t count) const {
    return {matrix, rows.subspan(first, count), normalize};
  }
  // The matrix's rows by group, given the group of each selected row.
  Ragged<uint32_t> Split(std::span<const uint32_t> group_of_row, size_t groups) const {
    Ragged<uint32_t> split = GroupBy(group_of_row, groups);
    for (uint32_t& place : split.values) place = rows[place];
    return split;
  }
};

// A vector v lies at (v - origin) * scale.
struct Frame {
  std::vector<double> origin;
  double scale = 1;

  // Resolves the bulk of the rows finely, whatever their offset and however far their outliers lie.
  static Frame Around(const PickedRows& rows);
};

struct Points {
  Points(size_t count, uint32_t dims)
      : dims(dims), stride(RoundUp(dims, 8)), values(count * stride), halvings(count) {}

  size_t size() const { return halvings.size(); }
  int16_t* operator[](size_t point) { return values.data() + point * stride; }
  const int16_t* operator[](size_t point) const { return values.data() + point * stride; }

  int32_t Product(size_t point, size_t other) const;
  // Of some points with other values of the same stride.
  void Products(const int16_t* other, std::span<const uint32_t> some, int32_t* products) const;
  int32_t SquaredLength(size_t point) const { return Product(point, point); }

  uint32_t dims;
  size_t stride;  // Padded with zeros.
  hwy::AlignedVector<int16_t> values;
  std::vector<int> halvings;  // How often the point was halved to fit.
};

// Rounds the rows into `points`, from point `first` on.
void Place(const PickedRows& rows, const Frame& frame, Points& points, size_t first = 0);

// Writes the rows as they count, normalised or not, one after another.
void Widen(const PickedRows& rows, std::span<double> out);

// Centres packed to be multiplied with many points. Copies share the values, and have biases of their own.
class Panel {
 public:
  static constexpr size_t kGroup = 32;
  static constexpr int32_t kHighestCost = INT32_MAX - 1;  // But for padding.

  Panel() = default;
  explicit Panel(const Points& centres);

  size_t size() const { return size_; }
  size_t padded_size() const { return biases_.size(); }
  uint32_t dims() const { return dims_; }
  // Writes a centre as its point had it.
  void Unpack(size_t centre, int16_t* values) const;

  // What brings a centre that was halved back to its own place. It is 1 for those inside the frame.
  double StretchOf(size_t centre) const { return stretches_.empty() ? 1 : stretches_[centre]; }
  bool HasStretches() const { return !stretches_.empty(); }
  // From now on, such centres count as lying where they were halved to.
  void DropStretches() {
    stretches_.clear();
    most_halvings_ = 0;
  }

  // How often the costs of a point with so many halvings are halved, to fit in 32 bits.
  int HalvingsOfCosts(int halvings) const { return halvings + std::min(halvings, most_halvings_); }
  // Half the squared distance that a cost stands for, if it has no other part. It is halved as the cost is.
  double DistanceOf(double cost, const Points& points, size_t point) const;
  // If not, some centre lies too far out for its costs to mean anything.
  bool StretchesAll() const { return most_halvings_ < kMostHalvings; }

  // By centre, before it is stretched. They start as half its squared length, so that costs grow with the
  // distance.
  std::span<int32_t> biases() { return {biases_.data(), size_}; }
  std::span<const int32_t> biases() const { return {biases_.data(), size_}; }

  // For points [first, first + count), a row of padded_size() costs each. A cost is the centre's bias minus
  // their product, as if neither had been halved, and then halved by HalvingsOfCosts. Centres that lie over
  // twice as far out as the point and the frame may all cost alike. Padding costs the most.
  void Costs(const Points& points, size_t first, size_t count, int32_t* costs) const;

  // The same for one group and some of the points, in a row of kGroup costs for each of all the points.
  void GroupCosts(const Points& points, std::span<const uint32_t> some, size_t group, int32_t* costs) const;

  // The first of the cheapest centres, for as many points from `first` on as `nearest` holds.
  void Nearest(const Points& points, size_t first, std::span<uint32_t> nearest) const;
  // The same for rows that are not yet placed.
  void Nearest(const PickedRows& rows, const Frame& frame, std::span<uint32_t> nearest) const;

 private:
  // Stretches and pads a point's costs, which are for the centres from `begin` to `end`.
  void Finish(int halvings, size_t begin, size_t end, int32_t* costs) const;

  size_t size_ = 0;
  uint32_t dims_ = 0;
  size_t stride_ = 0;
  std::shared_ptr<const int16_t[]> values_;  // By group, pair of dimensions, centre.
  hwy::AlignedVector<int32_t> biases_;
  std::vector<double> stretches_;            // Empty if no centre was halved.
  static constexpr int kMostHalvings = 200;  // A stretch's fourth power stays finite.
  int most_halvings_ = 0;
};

}  // namespace nearjoin::kmeans
