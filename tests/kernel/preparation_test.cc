#include "kernel/prepare/preparation.h"

#include <gtest/gtest.h>

#include <numeric>
#include <vector>

namespace nearjoin::kernel {
namespace {

TEST(AreHitsRare, UnlessManyRowsHaveOneInTheirList) {
  std::vector<float> line(6400);
  std::iota(line.begin(), line.end(), 0);
  std::vector<uint32_t> lists(line.size());
  for (uint32_t row = 0; row < lists.size(); ++row) lists[row] = row / 100;
  ShardInput input{.pieces = {Matrix{line.data(), line.size(), 1}},
                   .metric = Metric::kL2,
                   .list_of_row = lists,
                   .lists = 64};
  EXPECT_FALSE(AreHitsRare(input));
  input.expected_threshold = MeritOf(Metric::kL2, 1);
  EXPECT_FALSE(AreHitsRare(input));
  input.expected_threshold = MeritOf(Metric::kL2, 0.5);
  EXPECT_TRUE(AreHitsRare(input));
  std::fill_n(line.begin(), line.size() / 2, 0);
  EXPECT_FALSE(AreHitsRare(input));
}

}  // namespace
}  // namespace nearjoin::kernel
