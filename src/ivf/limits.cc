#include "ivf/limits.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>

#include "base/count_up.h"
#include "kmeans/lattice.h"

namespace nearjoin::ivf {
namespace {

// The true recall may fall short by the tolerance only if the sample is off by this many standard errors.
constexpr double kTolerance = 0.005;
constexpr double kStandardErrors = 3;
constexpr double kTightSpread = 0.25;  // Of the median list's.
constexpr double kSignificant = 4;     // Standard errors, for the best of hundreds of cuts.

// The least heat of the hot queries: those whose recall falls short of the others' most clearly, if any do.
std::optional<uint32_t> HotFrom(std::vector<std::pair<uint32_t, double>> heats_and_recalls) {
  const auto count = static_cast<double>(heats_and_recalls.size());
  double mean = 0;
  double mean_square = 0;
  for (const auto& [heat, recall] : heats_and_recalls) {
    mean += recall / count;
    mean_square += recall * recall / count;
  }
  const double variance = std::max(1e-9, mean_square - mean * mean);
  std::ranges::sort(heats_and_recalls, std::greater());
  std::optional<uint32_t> from;
  double clearest = kSignificant;
  double shortfall = 0;
  for (size_t hot = 1; hot + kFewestInGroup <= heats_and_recalls.size(); ++hot) {
    const auto [heat, recall] = heats_and_recalls[hot - 1];
    shortfall += mean - recall;
    const double standard_errors = shortfall / std::sqrt(variance * hot * (count - hot) / count);
    if (hot < kFewestInGroup || heats_and_recalls[hot].first == heat || standard_errors <= clearest) continue;
    clearest = standard_errors;
    from = heat;
  }
  return from;
}

}  // namespace

double RecallOf(std::span<const double> priorities, double limit) {
  return std::ranges::count_if(priorities, [&](double priority) { return priority <= limit; }) /
         static_cast<double>(priorities.size());
}

size_t FewestToVouch(double recall) {
  // Minus the logarithm of the chance to be off by kStandardErrors.
  constexpr double kSurprise = 6.6;
  return std::max(2 * kFewestInGroup, static_cast<size_t>(kSurprise / (1 - recall + kTolerance)));
}

bool FallsShort(double measured, double error, double recall) {
  return measured + kStandardErrors * error < recall - kTolerance;
}

double LimitFor(const Ragged<double>& priorities, std::span<const uint32_t> queries, double recall,
                Leeway leeway) {
  std::vector<std::pair<double, uint32_t>> neighbours;
  for (const uint32_t query : queries) {
    for (const double priority : priorities[query]) neighbours.emplace_back(priority, query);
  }
  std::ranges::sort(neighbours);
  while (neighbours.size() > 1 && std::isinf(neighbours.back().first)) neighbours.pop_back();
  const auto count = static_cast<double>(queries.size());
  std::vector<double> recalls(priorities.size());
  double mean = 0;
  double mean_square = 0;
  std::optional<double> error;
  for (const auto& [priority, query] : neighbours) {
    const double gain = 1.0 / priorities[query].size();
    mean += gain / count;
    mean_square += gain * (2 * recalls[query] + gain) / count;
    recalls[query] += gain;
    if (mean < recall) continue;
    // Measured just at the recall, since further on a lucky sample also shows too little variance.
    if (!error) error = leeway.caution * std::sqrt(std::max(0.0, mean_square - mean * mean) / count);
    const double margin = std::max(*error, kStandardErrors * *error - (leeway.tolerates ? kTolerance : 0));
    if (mean >= recall + std::min(leeway.most, margin)) return priority;
  }
  return std::isinf(neighbours.back().first) ? 0 : neighbours.back().first;
}

double LimitForWorstTenth(const Ragged<double>& priorities, double recall) {
  std::vector<double> limits = priorities.values;
  std::ranges::sort(limits);
  return *std::partition_point(limits.begin(), limits.end() - 1, [&](double limit) {
    std::vector<double> recalls(priorities.size());
    for (size_t query = 0; query < recalls.size(); ++query)
      recalls[query] = RecallOf(priorities[query], limit);
    return WorstTenthOf(std::move(recalls)) < recall;
  });
}

double WorstTenthOf(std::vector<double> recalls) {
  std::ranges::sort(recalls);
  recalls.resize(DivideUp(recalls.size(), 10));
  return std::accumulate(recalls.begin(), recalls.end(), 0.0) / static_cast<double>(recalls.size());
}

std::vector<bool> TightLists(const Lists& lists) {
  std::vector spreads(lists.spreads().begin(), lists.spreads().end());
  std::ranges::sort(spreads);
  std::vector<bool> tight;
  for (const double spread : lists.spreads())
    tight.push_back(spread < kTightSpread * spreads[spreads.size() / 2]);
  return tight;
}

std::vector<double> LimitsByList(const Lists& lists, const Ragged<double>& priorities,
                                 const Ragged<uint32_t>& probes, double common_limit, double recall) {
  std::vector<uint32_t> rest = CountUpTo(priorities.size());
  // Takes the queries of a stratum out of the rest and returns their limit, unless either would be too few.
  const auto set_apart = [&](const auto& belongs) -> std::optional<double> {
    const auto outside = [&](uint32_t query) { return !belongs(probes[query].front()); };
    const std::span<uint32_t> members = std::ranges::stable_partition(rest, outside);
    if (std::min(members.size(), rest.size() - members.size()) < kFewestInGroup) return std::nullopt;
    const double limit = LimitFor(priorities, members, recall);
    rest.resize(rest.size() - members.size());
    return limit;
  };

  const std::vector<bool> tight = TightLists(lists);
  const auto is_tight = [&](uint32_t list) { return tight[list]; };
  const auto tight_limit = set_apart(is_tight);

  // Queries that crowd together share their nearest list, whatever the base looks like there.
  std::vector<size_t> crowds(tight.size());
  for (const uint32_t query : CountUpTo(probes.size())) ++crowds[probes[query].front()];
  const size_t crowd =
      std::max({kFewestInGroup, priorities.size() / 50, 3 * priorities.size() / crowds.size()});
  const auto is_crowded = [&](uint32_t list) { return crowds[list] >= crowd; };
  const auto crowded_limit = set_apart(is_crowded);

  // A list's heat is how many sampled queries probe it. A query's own visit does not count for itself.
  std::vector<uint32_t> heats(tight.size());
  for (const uint32_t list : probes.values) ++heats[list];
  std::vector<std::pair<uint32_t, double>> heats_and_recalls;
  heats_and_recalls.reserve(rest.size());
  for (const uint32_t query : rest) {
    heats_and_recalls.emplace_back(heats[probes[query].front()] - 1,
                                   RecallOf(priorities[query], common_limit));
  }
  const uint32_t hot_from = HotFrom(std::move(heats_and_recalls)).value_or(UINT32_MAX);
  const auto hot_limit = set_apart([&](uint32_t list) { return heats[list] > hot_from; });

  const double usual_limit = LimitFor(priorities, rest, recall);
  std::vector<double> limits(heats.size(), usual_limit);
  for (uint32_t list = 0; list < heats.size(); ++list) {
    if (hot_limit && heats[list] >= hot_from) limits[list] = *hot_limit;
    if (crowded_limit && is_crowded(list)) limits[list] = *crowded_limit;
    if (tight_limit && is_tight(list)) limits[list] = *tight_limit;
  }
  return limits;
}

}  // namespace nearjoin::ivf
