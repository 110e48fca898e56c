#include "ivf/outlook.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace nearjoin::ivf {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
// Under dot, it takes only the best few of a list's many rows to pass the floor.
constexpr double kBestRowsLead = 2.5;

double Share(double part, double whole) {
  if (part <= 0) return 0;
  return whole > 0 ? part / whole : kInfinity;
}

double RadiusOf(double floor, Metric metric) {
  return metric == Metric::kL2 ? std::max(0.0, -floor) : std::sqrt(std::max(0.0, 2 - 2 * floor));
}

}  // namespace

double Outlook::FarnessOf(double floor, Metric metric) const {
  return metric == Metric::kDot ? -floor / length : RadiusOf(floor, metric);
}

double Outlook::ReachOf(double excess, double floor, Metric metric) const {
  if (excess == kInfinity) return kInfinity;
  if (floor == -kInfinity) return 0;
  if (metric == Metric::kDot)
    return Share(excess - next_excess + (floor - centre) / length, kBestRowsLead * spacing);
  const double radius = RadiusOf(floor, metric);
  // Neighbours that are much nearer than any centroid form a cluster that the lists were not made for.
  // Borders cut through such a cluster, so they count for more.
  return Share(excess, 2 * spacing * std::clamp(2 * centre - radius, radius, 2 * radius));
}

}  // namespace nearjoin::ivf
