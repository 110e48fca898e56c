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
constexpr double kStandardErrors = 2.4;
// A stratum is split where the recalls of its two parts differ by this many standard errors.
constexpr double kSignificant = 3.5;
constexpr size_t kFewestQueries = 48;
// Tight clusters fall short by too little for a sample to show, so they always get a stratum.
constexpr double kTightSpread = 0.25;  // Of the median list's.
constexpr size_t kFewestTightQueries = 12;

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
  for (const auto& [priority, query] : neighbours) {
    const double gain = 1.0 / ratings[query].priorities.size();
    mean += gain / count;
    mean_square += gain * (2 * recalls[query] + gain) / count;
    recalls[query] += gain;
    const double error = std::sqrt(std::max(0.0, mean_square - mean * mean) / count);
    if (mean >= recall + std::max(error, kStandardErrors * error - kTolerance)) return priority;
  }
  return neighbours.back().first;
}

double ShareOf(const Lists& lists, const ListsByQuery& probes) {
  double met = 0;
  for (const uint32_t list : probes.lists) met += lists.sampled_rows(list);
  const double all = std::accumulate(lists.sampled_rows().begin(), lists.sampled_rows().end(), 0.0);
  return met / std::max(1.0, all * probes.queries());
}

// Sorts queries into strata by traits of their nearest list, as a regression tree on their recall.
class Strata {
 public:
  Strata(const Lists& lists, const std::vector<Rating>& ratings, const ListsByQuery& probes, double recall)
      : lists_(lists), ratings_(ratings), recall_(recall), visits_(lists.spreads_size()) {
    for (const uint32_t list : probes.lists) ++visits_[list];
    std::vector spreads(lists.spreads().begin(), lists.spreads().end());
    std::ranges::sort(spreads);
    tight_spread_ = kTightSpread * spreads[spreads.size() / 2];
  }

  void SetLimits(std::span<uint32_t> queries, std::span<uint32_t> lists, ProbeRule& rule) const {
    const double limit = LimitFor(ratings_, queries, recall_);
    std::optional<Cut> cut = TightCut(queries);
    if (!cut) cut = BestCut(queries, limit);
    if (!cut) {
      for (const uint32_t list : lists) rule.set_limits(list, limit);
      return;
    }
    const std::span<uint32_t> high_queries = std::ranges::stable_partition(
        queries, [&](uint32_t query) { return OfQuery(cut->trait, query) <= cut->value; });
    const std::span<uint32_t> high_lists =
        std::ranges::partition(lists, [&](uint32_t list) { return OfList(cut->trait, list) <= cut->value; });
    SetLimits(queries.first(queries.size() - high_queries.size()),
              lists.first(lists.size() - high_lists.size()), rule);
    SetLimits(high_queries, high_lists, rule);
  }

 private:
  enum Trait { kSpread, kHeat };
  struct Cut {
    Trait trait;
    double value;
  };

  double OfList(Trait trait, uint32_t list) const {
    return trait == kSpread ? lists_.spreads(list) : visits_[list];
  }
  // A sampled query's own visit does not count, as that of any other query does not.
  double OfQuery(Trait trait, uint32_t query) const {
    return OfList(trait, ratings_[query].nearest_list) - (trait == kHeat ? 1 : 0);
  }

  std::optional<Cut> TightCut(std::span<const uint32_t> queries) const {
    const size_t tight = std::ranges::count_if(
        queries, [&](uint32_t query) { return OfQuery(kSpread, query) <= tight_spread_; });
    if (std::min(tight, queries.size() - tight) < kFewestTightQueries) return std::nullopt;
    return Cut{kSpread, tight_spread_};
  }

  std::optional<Cut> BestCut(std::span<const uint32_t> queries, double limit) const {
    const auto count = static_cast<double>(queries.size());
    double mean = 0;
    for (const uint32_t query : queries) mean += RecallOf(ratings_[query], limit) / count;
    std::optional<Cut> best;
    double best_contrast = kSignificant * kSignificant;
    for (const Trait trait : {kSpread, kHeat}) {
      std::vector<std::pair<double, double>> sorted;
      double variance = 0;
      for (const uint32_t query : queries) {
        sorted.emplace_back(OfQuery(trait, query), RecallOf(ratings_[query], limit) - mean);
        variance += sorted.back().second * sorted.back().second / count;
      }
      std::ranges::sort(sorted);
      double excess = 0;
      for (size_t low = 1; low + kFewestQueries <= sorted.size(); ++low) {
        excess += sorted[low - 1].second;
        if (low < kFewestQueries || sorted[low - 1].first == sorted[low].first) continue;
        const double contrast = excess * excess * count / (low * (count - low) * (variance + 1e-9));
        if (contrast <= best_contrast) continue;
        best_contrast = contrast;
        best = Cut{trait, sorted[low - 1].first};
      }
    }
    return best;
  }

  const Lists& lists_;
  const std::vector<Rating>& ratings_;
  double recall_;
  double tight_spread_;
  std::vector<uint32_t> visits_;  // By list: the sampled queries that probe it.
};

}  // namespace

ProbeRule Calibrate(const Lists& lists, Metric metric, const Truth& truth, double recall, ProbeRule rule,
                    Pool& pool) {
  struct Trial {
    ProbeRule rule;
    std::vector<Rating> ratings;
    ListsByQuery probes;
  };
  std::vector<uint32_t> queries = kmeans::AllRows(truth.queries.rows);
  std::array<Trial, kSpreadWeights.size()> trials;
  pool.ParallelFor(trials.size(), [&](size_t index) {
    Trial& trial = trials[index];
    const Router router(lists, metric, kSpreadWeights[index]);
    trial.ratings = router.Rate(truth.queries, truth.neighbours, pool);
    trial.rule = rule;
    trial.rule.set_spread_weight(kSpreadWeights[index]);
    trial.rule.mutable_limits()->resize(lists.spreads_size(), LimitFor(trial.ratings, queries, recall));
    trial.probes = router.Probe(truth.queries, trial.rule, pool);
  });
  Trial& best =
      *std::ranges::min_element(trials, {}, [&](const Trial& trial) { return ShareOf(lists, trial.probes); });
  std::vector<uint32_t> all_lists = kmeans::AllRows(lists.spreads_size());
  Strata(lists, best.ratings, best.probes, recall).SetLimits(queries, all_lists, best.rule);
  return best.rule;
}

Quality Evaluate(const Lists& lists, Metric metric, const Truth& truth, const ProbeRule& rule, Pool& pool) {
  const ListsByQuery probes = Router(lists, metric, rule.spread_weight()).Probe(truth.queries, rule, pool);
  std::vector<double> recalls;
  std::vector<bool> probed(lists.spreads_size());
  for (size_t query = 0; query < probes.queries(); ++query) {
    for (const uint32_t list : probes[query]) probed[list] = true;
    const auto neighbours = truth.neighbours[query];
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
          .mean_probes = static_cast<double>(probes.lists.size()) / recalls.size(),
          .share = ShareOf(lists, probes)};
}

}  // namespace nearjoin::ivf
