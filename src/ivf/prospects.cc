#include "ivf/prospects.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace nearjoin::ivf {
namespace {

constexpr double kMostDeviations = 7;

// About the share of a normal distribution that lies over z deviations above its mean. A library's
// exponential may differ between CPUs, so this squares its way there.
double Tail(double z) {
  if (z < 0) return 1 - Tail(-z);
  double power = 1 - z * (0.717 + 0.416 * z) / 256;
  for (int squarings = 0; squarings < 8; ++squarings) power *= power;
  return power / 2;
}

}  // namespace

double Prospect::RowsWithin(double farness) const {
  const double lead = mean - farness;
  if (!(lead * lead < kMostDeviations * kMostDeviations * variance)) return lead < 0 ? rows : 0;
  return rows * Tail(lead / std::sqrt(variance));
}

Prospect MostPromising(std::span<const Prospect> lists) {
  return std::ranges::min(lists, {},
                          [](const Prospect& list) { return list.mean - 3 * std::sqrt(list.variance); });
}

std::vector<uint32_t> PromisingLists(std::span<const Prospect> by_list, const Haul& haul,
                                     double missed_share) {
  std::vector<std::pair<double, uint32_t>> shares;  // Of each list's rows that are within the farness.
  double missed = 0;
  double all = haul.rows;
  for (uint32_t list = 0; list < by_list.size(); ++list) {
    const double rows = by_list[list].RowsWithin(haul.farness);
    if (rows == 0) continue;
    shares.emplace_back(rows / by_list[list].rows, list);
    missed += rows;
    // The job may not allow a list's rows, so none is relied on for more than the first lists gave.
    all += std::min(rows, haul.rows / static_cast<double>(haul.lists));
  }
  std::vector<uint32_t> lists;
  for (std::ranges::make_heap(shares); !shares.empty() && missed > missed_share * all; shares.pop_back()) {
    std::ranges::pop_heap(shares);
    lists.push_back(shares.back().second);
    missed -= shares.back().first * by_list[lists.back()].rows;
  }
  return lists;
}

}  // namespace nearjoin::ivf
