#include "ivf/lists.h"

#include <gtest/gtest.h>

#include <random>

#include "ivf/data.h"

namespace nearjoin::ivf {
namespace {

TEST(Lists, SignsTellMuchOnlyWhereNeighboursStandOut) {
  constexpr uint32_t kDims = 256;
  std::mt19937 random(1);
  std::normal_distribution<float> noise;
  for (const uint32_t filled_dims : {32U, kDims}) {
    std::vector<float> values(size_t{2048} * kDims);
    for (size_t i = 0; i < values.size(); ++i)
      values[i] = i % kDims < filled_dims ? noise(random) : values[i - filled_dims];
    EXPECT_EQ(SignsTellMuch({values.data(), 2048, kDims}, Metric::kCosine), filled_dims < kDims);
  }
}

}  // namespace
}  // namespace nearjoin::ivf
