#include "tools/screen.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "tools/brute_force.h"

namespace nearjoin::tools {
namespace {

constexpr size_t kQueries = 35;
constexpr size_t kRows = 37;

// Each query's worst score is exactly that of one row. Returns how many pairs were visited needlessly.
size_t ExpectNoneLost(JobSpec::Metric metric, size_t dims, double centre, double spread) {
  std::mt19937 random(dims);
  std::vector<double> values((kRows + kQueries) * dims);
  for (double& value : values) value = centre + spread * std::normal_distribution()(random);
  const auto vector = [&](size_t place) { return std::span(values).subspan(place * dims, dims); };
  for (const size_t zero : {size_t{3}, kRows + 3, kRows + 4}) std::ranges::fill(vector(zero), 0);
  std::ranges::copy(vector(5), vector(kRows + 5).begin());

  Screen screen(metric, kQueries, dims);
  std::vector<double> worst;
  for (size_t query = 0; query < kQueries; ++query) {
    screen.Set(query, vector(kRows + query));
    worst.push_back(PlainScore(metric, vector(kRows + query), vector(query)));
  }
  std::set<std::pair<size_t, size_t>> visited;
  screen.ForEachCandidate(std::span(values).first(kRows * dims), worst,
                          [&](size_t query, size_t row) { visited.emplace(query, row); });
  const Before before{metric == JobSpec::L2};
  for (size_t query = 0; query < kQueries; ++query) {
    for (size_t row = 0; row < kRows; ++row) {
      if (before.IsBetter(worst[query], PlainScore(metric, vector(kRows + query), vector(row)))) continue;
      EXPECT_EQ(visited.erase({query, row}), 1U) << metric << " " << dims << " " << centre << " " << spread;
    }
  }
  return visited.size();
}

TEST(Screen, LosesNoPairAndPassesFewOthers) {
  for (const auto metric : {JobSpec::COSINE, JobSpec::DOT, JobSpec::L2}) {
    EXPECT_LT(ExpectNoneLost(metric, 256, 0, 1), 10U);
    for (const size_t dims : {1, 2, 7, 256, 8192}) {
      for (const double scale : {1e-147, 1.0, 1e149}) {
        ExpectNoneLost(metric, dims, 0, scale);
        ExpectNoneLost(metric, dims, scale, scale * 1e-3);
        ExpectNoneLost(metric, dims, scale, scale * 1e-12);
      }
    }
  }
}

}  // namespace
}  // namespace nearjoin::tools
