#include "ivf/sizing.h"

#include <algorithm>
#include <cmath>

#include "base/arithmetic.h"
#include "base/choices.h"

namespace nearjoin::ivf {
namespace {

// A sieve takes longer to enter a list, and about a thousand rows pass it however few it meets.
constexpr double kFewestSievedRows = 800;
constexpr double kManyPairs = 40'000;
constexpr uint32_t kMostUsualLists = 65'536;  // Unless the data is known to repay more.

bool SuitsSieve(uint64_t base_rows, uint32_t lists, double rivals, double fewest_pairs) {
  // Among clear clusters, most of a query's own cluster passes.
  constexpr double kFewestRivals = 12;
  const double rows = static_cast<double>(base_rows) / lists;
  return PaysInMethod("sieve",
                      rows >= kFewestSievedRows && rivals >= kFewestRivals && rows * rivals >= fewest_pairs);
}

// Over those for a recall of 0.95, which the rivals tell.
double RelativeProbesFor(double recall) { return std::min(3.0, 0.05 / (1 - recall)); }

}  // namespace

bool WorthApproximating(uint64_t queries, uint64_t base_rows, uint32_t k) {
  return queries >= 2 * SampledQueries(queries, k) && base_rows >= std::max<uint64_t>(16'384, 100 * k);
}

uint32_t ListsFor(uint32_t asked, uint64_t queries, uint64_t base_rows) {
  if (asked > 0) return std::clamp<uint64_t>(base_rows, 1, asked);
  // Costs, in pairs scored. More lists mean fewer pairs, but more training and routing.
  constexpr double kTrainList = 200'000;
  constexpr double kRouteToList = 8;
  constexpr double kUsualProbes = 15;
  constexpr double kFewestRows = 256;
  const auto rows = static_cast<double>(base_rows);
  const double cheapest = std::sqrt(kUsualProbes * rows * queries / (kTrainList + kRouteToList * queries));
  const double trainable = std::min<double>(2 * std::sqrt(rows), kMostUsualLists);
  return static_cast<uint32_t>(std::max(1.0, std::min({cheapest, trainable, rows / kFewestRows})));
}

uint32_t ListsToSeek(uint64_t queries, uint64_t base_rows, uint32_t dims, uint32_t lists, double probes) {
  // Costs, in pairs sieved. Probes grow as the root of the lists. See journal/approx-zones.md.
  constexpr double kEnterList = 1000;
  constexpr double kRouteToProbe = 600;
  constexpr double kTrainList = 3.5e6;
  // A larger base has a larger fleet, all of which waits for the training and the broadcast.
  constexpr double kRowsPerWaitingCore = 6e6;
  // Every worker keeps every centroid, in about 9 bytes a value: 300 MB for 1.5 billion rows of 256 dims.
  const auto rows = static_cast<double>(base_rows);
  const double most = std::min<double>(kMostLists, 3.3 * std::sqrt(rows * 256 / std::max(dims, 256U)));
  const auto cost_of = [&](double count) {
    return queries * probes * std::sqrt(count / lists) * (rows / count + kEnterList + kRouteToProbe) +
           count * kTrainList * std::max(1.0, rows / kRowsPerWaitingCore);
  };
  // The steps are wide, so that jobs of a like size get the same lists.
  uint32_t best = lists;
  while (best + 1 < most && cost_of(1.25 * best) < cost_of(best))
    best = std::min(std::ceil(1.25 * best), most);
  return best;
}

// Short vectors are weighed in 16 bits, and their pairs are cheap. See journal/text-at-full-size.md.
bool SeekingPays(uint64_t base_rows, uint32_t dims) {
  constexpr uint32_t kFewestDims = 128;
  constexpr uint64_t kManyRows = 16'000'000;
  return dims >= kFewestDims || PaysInMethod("seeking", base_rows >= kManyRows);
}

bool SievingPays(uint64_t queries, uint32_t k, uint64_t base_rows, uint32_t lists, double rivals) {
  constexpr double kPairsPerNeighbour = 500;
  return SuitsSieve(base_rows, lists, rivals,
                    AreManyQueries(queries, base_rows)
                        ? std::clamp(kPairsPerNeighbour * k, kManyPairs / 4, kManyPairs)
                        : kManyPairs);
}

uint32_t ListsToSieve(uint64_t base_rows, double recall) {
  constexpr double kFewestLists = 50;
  return std::clamp<double>(base_rows / (kFewestSievedRows * 9 / 8),
                            kFewestLists * std::max(1.0, RelativeProbesFor(recall)), kMostLists);
}

bool SpillingPays(uint64_t queries, uint64_t base_rows, uint32_t lists, double rivals, double recall) {
  // Costs for each base row, in pairs sieved. The queries that meet it fall by about this share.
  constexpr double kSavedShare = 0.5;
  constexpr double kWeighList = 1.5;
  constexpr double kSecondCopy = 6000;
  // A cluster must move both copies, which only many queries repay.
  const uint64_t most_rows_per_query = recall > 0.97 ? 8 : 4;
  const double probes = std::min<double>(lists, rivals * RelativeProbesFor(recall));
  const double saved = kSavedShare * probes / lists * static_cast<double>(queries);
  return SuitsSieve(base_rows, lists, rivals, kManyPairs) &&
         PaysInMethod("spilling",
                      base_rows <= most_rows_per_query * queries && saved > kWeighList * lists + kSecondCopy);
}

double SpilledBreadthFor(double recall) { return 0.35 * std::max(1.0, RelativeProbesFor(recall)); }

uint64_t TrainingRows(uint32_t lists, Effort effort, uint64_t base_rows, uint64_t row_bytes) {
  constexpr uint64_t kFewestRows = 4096;
  // The sample waits in the workers' memory, and only a huge base is sure to have many workers.
  const uint64_t most_bytes = std::clamp(base_rows * row_bytes / 512, 1024 * kMiB, 3072 * kMiB) *
                              DivideUp(std::max(lists, 1U), kMostUsualLists);
  const uint64_t bytes = std::clamp(base_rows * row_bytes / 12, 16 * kMiB, most_bytes);
  return std::min({base_rows, std::max(kFewestRows, effort.rows_per_list * lists), bytes / row_bytes});
}

uint64_t SampledQueries(uint64_t queries, uint32_t k) {
  constexpr uint64_t kFewest = 1024;
  constexpr uint64_t kMost = 8192;
  constexpr uint64_t kMostNeighbours = 1 << 20;
  return std::min(queries, std::max(kFewest, std::min({queries / 512, kMost, kMostNeighbours / k})));
}

}  // namespace nearjoin::ivf
