#include "ivf/clusters.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <iterator>
#include <span>

#include "base/choices.h"
#include "base/count_up.h"
#include "ivf/limits.h"

namespace nearjoin::ivf {
namespace {

// A busy list is probed this many times as often as the mean one.
constexpr double kBusyHeat = 3;
// The queries that check a rule are a matter of chance too. See journal/rule-from-a-quarter.md.
constexpr double kCautionBeforeCheck = 1.25;
// Where lists outnumber the sample's matches, chance links queries into chains. Each lies among far more
// other queries, which would all pay for its limit. So it must fall short beyond chance. See
// journal/thousands-of-tiles.md.
constexpr size_t kMostNearPerMember = 3;
constexpr size_t kUnseenPerSeen = 3;  // Neighbours, if the seen ones are from a quarter.

using ListTest = std::function<bool(uint32_t list)>;

// The queries whose nearest list passes the test, by cluster. Two such lists are in one cluster if a query
// near one has a neighbour in the other.
Ragged<uint32_t> ClustersAmong(const ListTest& passes, uint32_t lists, const Ragged<uint32_t>& homes,
                               const Ragged<uint32_t>& probes) {
  std::vector<uint32_t> parents = CountUpTo(lists);
  const auto root_of = [&](uint32_t list) {
    while (parents[list] != list) list = parents[list] = parents[parents[list]];
    return list;
  };
  std::vector<uint32_t> queries = CountUpTo(probes.size());
  std::erase_if(queries, [&](uint32_t query) { return !passes(probes[query].front()); });
  for (const uint32_t query : queries) {
    for (const uint32_t list : homes[query]) {
      if (passes(list)) parents[root_of(list)] = root_of(probes[query].front());
    }
  }
  std::vector<uint32_t> roots(queries.size());
  std::ranges::transform(queries, roots.begin(),
                         [&](uint32_t query) { return root_of(probes[query].front()); });
  Ragged<uint32_t> clusters = GroupBy(roots, lists);
  for (uint32_t& member : clusters.values) member = queries[member];
  return clusters;
}

// How far each neighbour lies beyond its query's limit.
Ragged<double> LacksOf(Ragged<double> priorities, const Ragged<uint32_t>& probes,
                       std::span<const double> limits) {
  for (size_t query = 0; query < priorities.size(); ++query) {
    for (double& priority : priorities.Mutable(query)) priority -= limits[probes[query].front()];
  }
  return priorities;
}

// In order. Only those that pass the test.
std::vector<uint32_t> ListsTouchedBy(std::span<const uint32_t> queries, const ListTest& passes,
                                     const Ragged<uint32_t>& homes, const Ragged<uint32_t>& probes) {
  std::vector<uint32_t> lists;
  for (const uint32_t query : queries) {
    std::ranges::copy_if(homes[query], std::back_inserter(lists), passes);
    std::ranges::copy_if(probes[query], std::back_inserter(lists), passes);
  }
  std::ranges::sort(lists);
  lists.erase(std::ranges::unique(lists).begin(), lists.end());
  return lists;
}

bool ClearlyFallShort(const Ragged<double>& lacks, std::span<const uint32_t> queries, double recall) {
  const auto count = static_cast<double>(queries.size());
  double mean = 0;
  double mean_square = 0;
  for (const uint32_t query : queries) {
    const double own = RecallOf(lacks[query], 0);
    mean += own / count;
    mean_square += own * own / count;
  }
  return FallsShort(mean, std::sqrt(std::max(0.0, mean_square - mean * mean) / count), recall);
}

// Each cluster that falls short gets higher limits, in all the lists that pass the test and that its queries
// touch. Returns the highest limit that it set.
double RaiseAmong(const ListTest& passes, const Ragged<double>& priorities, const Ragged<uint32_t>& homes,
                  const Ragged<uint32_t>& probes, double recall, std::vector<double>& limits) {
  const Ragged<double> lacks = LacksOf(priorities, probes, limits);
  const std::vector<double> before = limits;
  const Ragged<uint32_t> clusters = ClustersAmong(passes, limits.size(), homes, probes);
  const bool may_chain = PaysInMethod("chains", priorities.values.size() < limits.size());
  double highest = 0;
  for (size_t cluster = 0; cluster < clusters.size(); ++cluster) {
    if (clusters[cluster].size() < kFewestInGroup) continue;
    const double lack = LimitFor(lacks, clusters[cluster], recall);
    if (lack <= 0) continue;
    const std::vector<uint32_t> touched = ListsTouchedBy(clusters[cluster], passes, homes, probes);
    const size_t near = std::ranges::count_if(CountUpTo(probes.size()), [&](uint32_t query) {
      return std::ranges::binary_search(touched, probes[query].front());
    });
    const bool is_chain = may_chain && near > kMostNearPerMember * clusters[cluster].size();
    if (is_chain && !ClearlyFallShort(lacks, clusters[cluster], recall)) continue;
    for (const uint32_t list : touched) {
      limits[list] = std::max(limits[list], before[list] + lack);
      highest = std::max(highest, limits[list]);
    }
  }
  return highest;
}

}  // namespace

Ragged<uint32_t> WithLikelyHomes(const Ragged<uint32_t>& homes, const Ragged<uint32_t>& probes) {
  Ragged<uint32_t> all;
  for (size_t query = 0; query < homes.size(); ++query) {
    std::vector<uint32_t> own(homes[query].begin(), homes[query].end());
    const size_t lone =
        std::ranges::count_if(own, [&](uint32_t list) { return std::ranges::count(own, list) == 1; });
    const auto nearest = probes[query].first(std::min(probes[query].size(), kUnseenPerSeen * lone));
    own.insert(own.end(), nearest.begin(), nearest.end());
    all.Append(own);
  }
  return all;
}

// Clusters are sought among tight lists and among busy ones too, since ordinary lists may link them all.
void RaiseLimitsForClusters(const Lists& lists, const Ragged<double>& priorities,
                            const Ragged<uint32_t>& homes, const Ragged<uint32_t>& probes, double recall,
                            std::vector<double>& limits) {
  const auto raise_among = [&](const ListTest& passes) {
    return RaiseAmong(passes, priorities, homes, probes, recall, limits);
  };
  const std::vector<bool> tight = TightLists(lists);
  const double highest = raise_among([&](uint32_t list) { return tight[list]; });
  // The sample may have touched only some lists of a large cluster, and a high limit costs an easy one
  // little.
  for (uint32_t list = 0; list < limits.size(); ++list) {
    if (tight[list]) limits[list] = std::max(limits[list], highest);
  }

  std::vector<uint32_t> heats(limits.size());
  for (const uint32_t list : probes.values) ++heats[list];
  const double busy_heat = kBusyHeat * probes.values.size() / heats.size();
  raise_among([&](uint32_t list) { return heats[list] > busy_heat; });
  raise_among([](uint32_t /*list*/) { return true; });
}

void RaiseLimitsForCheck(const Ragged<double>& priorities, const Ragged<uint32_t>& probes, double recall,
                         std::vector<double>& limits) {
  const double lack = LimitFor(LacksOf(priorities, probes, limits), CountUpTo(priorities.size()), recall,
                               {.caution = kCautionBeforeCheck, .tolerates = false});
  for (double& limit : limits) limit += std::max(lack, 0.0);
}

}  // namespace nearjoin::ivf
