#include "ivf/calibration.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <optional>

namespace nearjoin::ivf {
namespace {

constexpr std::array kSpreadWeights{0.0, 0.25, 0.5};
// The true recall may fall short by the tolerance only if the sample is off by this many standard errors.
constexpr double kTolerance = 0.005;
constexpr double kStandardErrors = 3;
constexpr size_t kFewestQueries = 16;  // In a stratum.
constexpr double kTightSpread = 0.25;  // Of the median list's.
constexpr double kSignificant = 2.5;   // Standard errors.

Ragged<uint32_t> ListsOfBest(const Truth& truth) {
  Ragged<uint32_t> lists;
  for (size_t query = 0; query < truth.lists.size(); ++query) {
    lists.Append(truth.lists[query].first(std::min<size_t>(truth.k, truth.lists[query].size())));
  }
  return lists;
}

double RecallOf(const Rating& rating, double limit) {
  return std::ranges::count_if(rating.priorities, [&](double priority) { return priority <= limit; }) /
         static_cast<double>(rating.priorities.size());
}

// The lowest limit at which these queries show, with a margin, that others like them reach the recall.
double LimitFor(const std::vector<Rating>& ratings, std::span<const uint32_t> queries, double recall) {
  std::vector<std::pair<double, uint32_t>> neighbours;
  for (const uint32_t query : queries) {
    for (const double priority : ratings[query].priorities) neighbours.emplace_back(priority, query);
  }
  std::ranges::sort(neighbours);
  const auto count = static_cast<double>(queries.size());
  std::vector<double> recalls(ratings.size());
  double mean = 0;
  double mean_square = 0;
  std::optional<double> error;
  for (const auto& [priority, query] : neighbours) {
    const double gain = 1.0 / ratings[query].priorities.size();
    mean += gain / count;
    mean_square += gain * (2 * recalls[query] + gain) / count;
    recalls[query] += gain;
    if (mean < recall) continue;
    // Measured just at the recall, since further on a lucky sample also shows too little variance.
    if (!error) error = std::sqrt(std::max(0.0, mean_square - mean * mean) / count);
    if (mean >= recall + std::max(*error, kStandardErrors * *error - kTolerance)) return priority;
  }
  return neighbours.back().first;
}

double ShareOf(const Lists& lists, const Ragged<uint32_t>& probes) {
  double met = 0;
  for (const uint32_t list : probes.values) met += lists.sampled_rows(list);
  const double all = std::accumulate(lists.sampled_rows().begin(), lists.sampled_rows().end(), 0.0);
  return met / std::max(1.0, all * probes.size());
}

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
  for (size_t hot = 1; hot + kFewestQueries <= heats_and_recalls.size(); ++hot) {
    const auto [heat, recall] = heats_and_recalls[hot - 1];
    shortfall += mean - recall;
    const double standard_errors = shortfall / std::sqrt(variance * hot * (count - hot) / count);
    if (hot < kFewestQueries || heats_and_recalls[hot].first == heat || standard_errors <= clearest) continue;
    clearest = standard_errors;
    from = heat;
  }
  return from;
}

// A rule with one limit for all, and how the sample fares under it.
struct Trial {
  ProbeRule rule;
  std::vector<Rating> ratings;
  Ragged<uint32_t> probes;
};

// Gives the queries near tight lists, crowded lists, hot lists and the rest each a limit of their own.
ProbeRule Stratify(const Lists& lists, const Trial& trial, double recall) {
  const std::vector<Rating>& ratings = trial.ratings;
  std::vector<uint32_t> rest = kmeans::AllRows(ratings.size());
  // Takes the queries of a stratum out of the rest and returns their limit, unless either would be too few.
  const auto set_apart = [&](const auto& belongs) -> std::optional<double> {
    const auto outside = [&](uint32_t query) { return !belongs(ratings[query].nearest_list); };
    const std::span<uint32_t> members = std::ranges::stable_partition(rest, outside);
    if (std::min(members.size(), rest.size() - members.size()) < kFewestQueries) return std::nullopt;
    const double limit = LimitFor(ratings, members, recall);
    rest.resize(rest.size() - members.size());
    return limit;
  };

  std::vector spreads(lists.spreads().begin(), lists.spreads().end());
  std::ranges::sort(spreads);
  const auto is_tight = [&](uint32_t list) {
    return lists.spreads(list) < kTightSpread * spreads[spreads.size() / 2];
  };
  const auto tight_limit = set_apart(is_tight);

  // Queries that crowd together share their nearest list, whatever the base looks like there.
  std::vector<size_t> crowds(spreads.size());
  for (const Rating& rating : ratings) ++crowds[rating.nearest_list];
  const size_t crowd = std::max({kFewestQueries, ratings.size() / 50, 3 * ratings.size() / crowds.size()});
  const auto is_crowded = [&](uint32_t list) { return crowds[list] >= crowd; };
  const auto crowded_limit = set_apart(is_crowded);

  // A list's heat is how many sampled queries probe it. A query's own visit does not count for itself.
  std::vector<uint32_t> heats(spreads.size());
  for (const uint32_t list : trial.probes.values) ++heats[list];
  std::vector<std::pair<uint32_t, double>> heats_and_recalls;
  heats_and_recalls.reserve(rest.size());
  for (const uint32_t query : rest) {
    heats_and_recalls.emplace_back(heats[ratings[query].nearest_list] - 1,
                                   RecallOf(ratings[query], trial.rule.limits(0)));
  }
  const uint32_t hot_from = HotFrom(std::move(heats_and_recalls)).value_or(UINT32_MAX);
  const auto hot_limit = set_apart([&](uint32_t list) { return heats[list] > hot_from; });

  const double usual_limit = LimitFor(ratings, rest, recall);
  ProbeRule rule = trial.rule;
  for (uint32_t list = 0; list < heats.size(); ++list) {
    double limit = usual_limit;
    if (hot_limit && heats[list] >= hot_from) limit = *hot_limit;
    if (crowded_limit && is_crowded(list)) limit = *crowded_limit;
    if (tight_limit && is_tight(list)) limit = *tight_limit;
    rule.set_limits(list, limit);
  }
  return rule;
}

}  // namespace

ProbeRule Calibrate(const Lists& lists, Metric metric, const Truth& truth, double recall, ProbeRule rule,
                    Pool& pool) {
  const std::vector<uint32_t> queries = kmeans::AllRows(truth.queries.rows);
  const Ragged<uint32_t> wanted = ListsOfBest(truth);
  std::array<Trial, kSpreadWeights.size()> trials;
  pool.ParallelFor(trials.size(), [&](size_t index) {
    Trial& trial = trials[index];
    const Router router(lists, metric, kSpreadWeights[index]);
    trial.ratings = router.Rate(truth.queries, wanted, pool);
    trial.rule = rule;
    trial.rule.set_spread_weight(kSpreadWeights[index]);
    trial.rule.mutable_limits()->resize(lists.spreads_size(), LimitFor(trial.ratings, queries, recall));
    trial.probes = router.Probe(truth.queries, trial.rule, pool).lists;
  });
  const auto share = [&](const Trial& trial) { return ShareOf(lists, trial.probes); };
  return Stratify(lists, *std::ranges::min_element(trials, {}, share), recall);
}

Quality Evaluate(const Lists& lists, Metric metric, const Truth& truth, const ProbeRule& rule, Pool& pool) {
  const Ragged<uint32_t> probes =
      Router(lists, metric, rule.spread_weight()).Probe(truth.queries, rule, pool).lists;
  std::vector<double> recalls;
  const Ragged<uint32_t> wanted = ListsOfBest(truth);
  std::vector<bool> probed(lists.spreads_size());
  for (size_t query = 0; query < probes.size(); ++query) {
    for (const uint32_t list : probes[query]) probed[list] = true;
    const auto neighbours = wanted[query];
    recalls.push_back(std::ranges::count_if(neighbours, [&](uint32_t list) { return probed[list]; }) /
                      static_cast<double>(neighbours.size()));
    for (const uint32_t list : probes[query]) probed[list] = false;
  }
  std::ranges::sort(recalls);
  const auto mean_of_worst = [&](size_t count) {
    return std::accumulate(recalls.begin(), recalls.begin() + count, 0.0) / count;
  };
  return {.mean_recall = mean_of_worst(recalls.size()),
          .worst_tenth_recall = mean_of_worst(DivideUp(recalls.size(), 10)),
          .mean_probes = static_cast<double>(probes.values.size()) / recalls.size(),
          .share = ShareOf(lists, probes)};
}

}  // namespace nearjoin::ivf
