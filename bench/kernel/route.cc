// route_bench FILE DIMS LISTS PROBES: times the training and the routing of lists as many as a huge base has.
// FILE has raw float32 rows, of which the last 100,000 are the queries. They probe about PROBES lists each.
#include <algorithm>
#include <ctime>
#include <filesystem>
#include <format>
#include <fstream>
#include <iostream>
#include <string>
#include <thread>

#include "ivf/lists.h"
#include "ivf/router.h"
#include "ivf/sizing.h"

namespace nearjoin {
namespace {

constexpr size_t kQueries = 100'000;
constexpr size_t kChecked = 1000;

double CoreSeconds(const auto& work) {
  const std::clock_t start = std::clock();
  work();
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

// As they are in a job's blocks.
std::vector<float> SortedByList(const Matrix& queries, const Lists& lists, Pool& pool) {
  std::vector<uint32_t> homes(queries.rows);
  CentroidTree(lists.tree(), pool).Assign(queries, homes, pool);
  const Ragged<uint32_t> by_list = GroupBy(homes, lists.tree().leaves());
  std::vector<float> sorted;
  for (const uint32_t query : by_list.values) {
    const auto* values = static_cast<const float*>(queries.Slice(query, 1).data);
    sorted.insert(sorted.end(), values, values + queries.dims);
  }
  return sorted;
}

void Run(const Matrix& rows, uint32_t count, size_t probes) {
  Pool pool(std::thread::hardware_concurrency());
  const Matrix sample = rows.Slice(0, rows.rows - kQueries);
  const Matrix checked = rows.Slice(sample.rows, kChecked);
  Lists lists;
  std::cout << std::format("training: {:.1f} core-seconds\n", CoreSeconds([&] {
                             lists = ivf::TrainLists(sample, CountUpTo(sample.rows), count,
                                                     ivf::kJoinEffort.choices, Metric::kCosine, 0, pool);
                           }));
  const ivf::Router router(lists, Metric::kCosine, /*spread_weight=*/0);
  ProbeRule rule;
  rule.set_reach(1);
  Ragged<uint32_t> chosen;
  for (double limit = 0.05; chosen.values.size() < probes * kChecked; limit *= 1.2) {
    rule.clear_limits();
    rule.mutable_limits()->resize(lists.spreads_size(), limit);
    chosen = router.Probe(checked, rule, pool).lists;
  }
  const std::vector<float> sorted = SortedByList(rows.Slice(sample.rows, kQueries), lists, pool);
  const double seconds = CoreSeconds([&] { router.Probe({sorted.data(), kQueries, rows.dims}, rule, pool); });

  ProbeRule exact;
  exact.set_nprobe(8 * probes);
  const Ragged<uint32_t> nearest = router.Probe(checked, exact, pool).lists;
  double found = 0;
  for (size_t query = 0; query < kChecked; ++query) {
    const auto wanted = nearest[query].first(std::min(chosen[query].size(), nearest[query].size()));
    for (const uint32_t list : wanted)
      found += static_cast<double>(std::ranges::count(chosen[query], list)) / wanted.size() / kChecked;
  }
  std::cout << std::format(
      "routing: {:.1f} core-us a query, to {} of {} lists; {:.4f} of those are the nearest\n",
      seconds * 1e6 / kQueries, chosen.values.size() / kChecked, lists.spreads_size(), found);
}

}  // namespace
}  // namespace nearjoin

int main(int argc, char** argv) {
  if (argc != 5) {
    std::cerr << "usage: route_bench FILE DIMS LISTS PROBES\n";
    return 2;
  }
  std::vector<float> values(std::filesystem::file_size(argv[1]) / sizeof(float));
  std::ifstream(argv[1], std::ios::binary)
      .read(reinterpret_cast<char*>(values.data()), std::ssize(values) * 4);
  const uint32_t dims = std::stoul(argv[2]);
  nearjoin::Run({values.data(), values.size() / dims, dims}, std::stoul(argv[3]), std::stoul(argv[4]));
}
