#include "kernel/cases.h"

#include <algorithm>
#include <cmath>
#include <random>
#include <utility>

#include "base/hash.h"
#include "kernel/brute_force.h"
#include "kernel/target.h"

namespace nearjoin::cases {
namespace {

class Generator {
 public:
  Generator(Shape shape, uint32_t dims, bool is_double, uint64_t world, uint64_t seed)
      : shape_(shape), dims_(dims), is_double_(is_double), random_(world), centres_(kCentres * dims) {
    for (double& value : centres_) value = normal_(random_);
    random_.seed(seed);
  }

  void AppendRow(std::vector<double>& values) {
    const size_t cluster = random_() % kCentres;
    const double size = RowSize();
    for (uint32_t dim = 0; dim < dims_; ++dim) values.push_back(size * Value(cluster, dim));
  }

 private:
  static constexpr size_t kCentres = 24;

  double RowSize() {
    const double smallest = is_double_ ? 1e-149 : 1e-44;
    const double largest = is_double_ ? 1e149 : 1e38;
    const double share = std::uniform_real_distribution<double>()(random_);
    if (shape_ == Shape::kUnevenNorms) return std::exp(2 * normal_(random_));
    if (shape_ == Shape::kAllMagnitudes) return std::pow(smallest, share) * std::pow(largest, 1 - share);
    if (shape_ == Shape::kTiny) return smallest;
    if (shape_ == Shape::kHuge) return largest;
    return shape_ == Shape::kManyZeros && share < 0.3 ? 0 : 1;
  }

  double Value(size_t cluster, uint32_t dim) {
    const double centre = centres_[cluster * dims_ + dim];
    const double noise = normal_(random_);
    switch (shape_) {
      case Shape::kClusters:
        return (centre + (cluster < 4 ? 0.01 : 0.7) * noise) / (1 + (dim * 7 % dims_) / 2.0);
      case Shape::kFewValues:
        return std::round(noise * 0.6);
      case Shape::kUlpsApart:
        return centre * (1 + std::round(noise) * (is_double_ ? 0x1p-52 : 0x1p-23));
      case Shape::kLargeOffset:
        return noise + (is_double_ ? 1e11 : 1e5);
      case Shape::kOutlierDims:
        return dim % 29 == 3 ? 100 * noise + 300 : noise;
      case Shape::kAllMagnitudes:
      case Shape::kTiny:
      case Shape::kHuge:
        return dim == 0 ? std::copysign(1.0, noise) : std::clamp(noise, -3.0, 3.0);
      case Shape::kHalfIdentical:
        return cluster % 2 == 0 ? centres_[dim] : centres_[dim] + noise;
      case Shape::kSparse:
        return std::abs(noise) > 1.8 ? std::round(2 * noise) : 0;
      default:
        return noise;
    }
  }

  Shape shape_;
  uint32_t dims_;
  bool is_double_;
  std::mt19937_64 random_;
  std::normal_distribution<double> normal_;
  std::vector<double> centres_;
};

std::vector<double> Generate(Generator generator, size_t rows) {
  std::vector<double> values;
  for (size_t row = 0; row < rows; ++row) generator.AppendRow(values);
  return values;
}

}  // namespace

Table::Table(std::vector<double> values, uint32_t dims, bool is_double)
    : doubles_(std::move(values)), dims_(dims), is_double_(is_double) {
  if (!is_double) floats_.assign(doubles_.begin(), doubles_.end());
}

Table::Table(Shape shape, size_t rows, uint32_t dims, bool is_double, uint64_t world, uint64_t seed)
    : Table(Generate({shape, dims, is_double, world, seed}, rows), dims, is_double) {}

Matrix Table::matrix() const {
  return {is_double_ ? static_cast<const void*>(doubles_.data()) : floats_.data(), doubles_.size() / dims_,
          dims_, is_double_};
}

ShardInput InputFor(const Table& base, Metric metric, uint64_t expected_queries) {
  const Matrix all = base.matrix();
  const size_t cut = all.rows / 3;
  return {.pieces = {all.Slice(0, cut), all.Slice(cut, 0), all.Slice(cut, all.rows - cut)},
          .metric = metric,
          .row_before = [](uint32_t a, uint32_t b) { return a * 0x9E3779B1U < b * 0x9E3779B1U; },
          .expected_k = 1,
          .expected_queries = expected_queries};
}

void ExpectSame(const Hits& found, const Hits& expected) {
  ASSERT_EQ(found.offsets, expected.offsets);
  EXPECT_EQ(found.pairs, expected.pairs);
  ASSERT_EQ(found.rows.size(), expected.rows.size());
  for (size_t i = 0; i < expected.rows.size(); ++i) {
    ASSERT_EQ(found.rows[i], expected.rows[i]) << "hit " << i;
    ASSERT_EQ(std::bit_cast<uint64_t>(found.merits[i]), std::bit_cast<uint64_t>(expected.merits[i]))
        << "hit " << i;
  }
}

Hits ExpectBruteForce(const ShardInput& input, const Search& search) {
  static Pool pools[] = {Pool(0), Pool(3)};
  Hits expected = brute_force::Find(input, search);
  uint64_t turn = Hash(expected.pairs + search.k);
  for (const std::string& target : SupportedTargets()) {
    SCOPED_TRACE(target);
    ForceTarget(target);
    Pool& pool = pools[turn++ % 2];
    ExpectSame(Shard(input, pool).Find(search, pool), expected);
  }
  ForceTarget(SupportedTargets().front());
  return expected;
}

}  // namespace nearjoin::cases
