#include "search/ranking.h"

#include <numeric>
#include <tuple>

namespace nearjoin::search {
namespace {

double ScoreOf(JobSpec::Metric metric, const std::vector<double>& query, const std::vector<double>& row) {
  if (metric == JobSpec::HAMMING)
    return std::inner_product(query.begin(), query.end(), row.begin(), 0, std::plus(), std::not_equal_to());
  const Metric own = metric == JobSpec::L2    ? Metric::kL2
                     : metric == JobSpec::DOT ? Metric::kDot
                                              : Metric::kCosine;
  return brute_force::Score(own, query, row) + 0.0;
}

bool IsValid(const Row& row) { return !std::isnan(row.vector.front()); }

}  // namespace

Rankings RankAll(const Inputs& inputs) {
  const std::vector<Row>& base = inputs.base;
  const bool is_distance = IsDistance(inputs.spec);
  Rankings rankings;
  for (const Row& query : inputs.queries) {
    auto& ranking = rankings.emplace_back();
    for (uint32_t row = 0; IsValid(query) && row < base.size(); ++row) {
      if (IsValid(base[row]))
        ranking.push_back({ScoreOf(inputs.spec.metric(), query.vector, base[row].vector), row});
    }
    std::ranges::sort(ranking, [&](const auto& a, const auto& b) {
      if (a.score != b.score) return (a.score < b.score) == is_distance;
      return std::tie(base[a.row].id, a.row) < std::tie(base[b.row].id, b.row);
    });
  }
  return rankings;
}

}  // namespace nearjoin::search
