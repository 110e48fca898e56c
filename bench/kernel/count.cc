// count_bench: counts what a query meets for a recall of 0.95, by the number of lists and the way that rows
// are put in them. Only the neighbours and a sample are assigned, so a generated base is never stored.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <ctime>
#include <format>
#include <iostream>
#include <mutex>
#include <set>
#include <thread>

#include "ivf/lists.h"
#include "ivf/router.h"
#include "ivf/sizing.h"
#include "ivf/spilling.h"
#include "table/snapshot.h"
#include "tools/generate.h"

namespace nearjoin {
namespace {

constexpr double kRecall = 0.95;
constexpr size_t kBatch = 64;
constexpr uint64_t kStripeRows = 250'000;

struct Options {
  GenerateOptions tables{.dims = 256, .text_like = true};
  std::string folder;  // In place of generated tables.
  uint32_t queries = 2000;
  uint32_t k = 20;
  std::vector<uint32_t> lists;
  uint64_t rows_per_list = ivf::kJoinEffort.rows_per_list;
  uint32_t threads = std::thread::hardware_concurrency();
  bool descend = false;
};

struct Vectors {
  Vectors(const RowMaker& make, uint64_t first, size_t count, uint32_t dims, Pool& pool)
      : dims(dims), values(count * dims) {
    pool.ParallelRanges(count, 4096, [&](size_t begin, size_t end) {
      make(first + begin, end - begin, &values[begin * dims]);
    });
  }
  Matrix matrix() const { return {values.data(), values.size() / dims, dims}; }

  uint32_t dims;
  std::vector<float> values;
};

double CoreSeconds(const auto& work) {
  const std::clock_t start = std::clock();
  work();
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

kmeans::Points Directions(const Matrix& rows) {
  kmeans::Points points(rows.rows, rows.dims);
  kmeans::Place({rows, CountUpTo(rows.rows), true}, {std::vector<double>(rows.dims), 30'000}, points);
  return points;
}

// The positions of each query's k nearest rows, by 16-bit products.
std::vector<uint64_t> Neighbours(const RowMaker& base, const Matrix& queries, const Options& options,
                                 Pool& pool) {
  const kmeans::Panel panel(Directions(queries));
  std::vector<std::set<std::pair<int32_t, uint64_t>>> best(queries.rows);
  std::vector<int32_t> bars(queries.rows, INT32_MAX);
  std::mutex mutex;
  pool.ParallelRanges(options.tables.base_rows, 4096, [&](size_t begin, size_t end) {
    Pool alone;
    const kmeans::Points points = Directions(Vectors(base, begin, end - begin, queries.dims, alone).matrix());
    const auto costs = hwy::AllocateAligned<int32_t>(kBatch * panel.padded_size());
    const std::vector<int32_t> known = [&] {
      const std::lock_guard lock(mutex);
      return bars;
    }();
    for (size_t first = 0; first < points.size(); first += kBatch) {
      const size_t count = std::min(kBatch, points.size() - first);
      panel.Costs(points, first, count, costs.get());
      for (size_t row = 0; row < count; ++row) {
        const int32_t* some = &costs[row * panel.padded_size()];
        if (std::transform_reduce(known.begin(), known.end(), some, 0, std::bit_or(), std::greater()) == 0)
          continue;
        const std::lock_guard lock(mutex);
        for (size_t query = 0; query < queries.rows; ++query) {
          if (some[query] >= bars[query]) continue;
          best[query].emplace(some[query], begin + first + row);
          if (best[query].size() > options.k) best[query].erase(--best[query].end());
          if (best[query].size() == options.k) bars[query] = best[query].rbegin()->first;
        }
      }
    }
  });
  std::vector<uint64_t> positions;
  for (const auto& each : best) std::ranges::copy(each | std::views::values, std::back_inserter(positions));
  return positions;
}

using Placing = ivf::ListsOfRows;  // A row with one list has it twice.

// The rows whose lists are needed.
struct Witnesses {
  Matrix queries;
  Matrix rows;  // Each query's neighbours, and then a sample of the base, which tells the lists' sizes.
  size_t neighbours;
};

// With one limit on the product's priority, and the best of its weights.
void Report(const std::string& way, const Lists& lists, const Placing& placing, const Witnesses& seen,
            const Options& options, Pool& pool) {
  std::vector<double> sizes(lists.spreads_size());
  const double weight = static_cast<double>(options.tables.base_rows) / (seen.rows.rows - seen.neighbours);
  for (size_t row = seen.neighbours; row < seen.rows.rows; ++row) {
    sizes[placing.firsts[row]] += weight;
    if (placing.seconds[row] != placing.firsts[row]) sizes[placing.seconds[row]] += weight;
  }
  Ragged<uint32_t> homes;
  for (size_t first = 0; first < seen.neighbours; first += options.k) {
    std::vector<uint32_t> some;
    for (size_t row = first; row < first + options.k; ++row)
      some.insert(some.end(), {placing.firsts[row], placing.seconds[row]});
    homes.Append(some);
  }
  std::array<double, 4> best{INFINITY};
  for (const double spread_weight : {0.0, 0.25, 0.5}) {
    const ivf::Router router(lists, Metric::kCosine, spread_weight);
    const std::vector<ivf::Rating> ratings = router.Rate(seen.queries, homes, pool).values;
    std::vector<double> needed;
    for (size_t i = 0; i < ratings.size(); i += 2)
      needed.push_back(std::min(ratings[i].priority, ratings[i + 1].priority));
    std::ranges::sort(needed);
    ProbeRule rule;
    rule.mutable_limits()->resize(sizes.size(), needed[static_cast<size_t>(kRecall * needed.size())]);
    Ragged<uint32_t> probes;
    const double routing = CoreSeconds([&] { probes = router.Probe(seen.queries, rule, pool).lists; });
    std::array<double, 4> sums{0, static_cast<double>(probes.values.size()), 0, routing};
    for (size_t query = 0; query < probes.size(); ++query) {
      std::set<uint64_t> stripes;
      for (const uint32_t list : probes[query]) {
        sums[0] += sizes[list];
        stripes.insert(list * (options.tables.base_rows / sizes.size()) / kStripeRows);
      }
      sums[2] += static_cast<double>(stripes.size());
    }
    best = std::min(best, sums);
  }
  const auto queries = static_cast<double>(seen.queries.rows);
  std::cout << std::format("  {:<34} {:8.0f} pairs {:6.1f} probes {:5.1f} stripes {:6.1f} us to route", way,
                           best[0] / queries, best[1] / queries, best[2] / queries, 1e6 * best[3] / queries)
            << "\n"
            << std::flush;
}

void Count(const RowMaker& base, uint32_t count, const Witnesses& seen, const Options& options, Pool& pool) {
  const uint64_t rows = std::min(options.rows_per_list * count, options.tables.base_rows);
  const Vectors sample(base, options.tables.base_rows - rows, rows, seen.rows.dims, pool);
  Lists lists;
  const double training = CoreSeconds([&] {
    lists = ivf::TrainLists(sample.matrix(), CountUpTo(rows), count,
                            (options.descend ? ivf::kJoinEffort : ivf::kSeekingEffort).choices,
                            Metric::kCosine, 0, pool);
  });
  const CentroidTree tree(lists.tree(), pool);
  const ivf::Spiller spiller(lists);
  std::vector<uint32_t> own(seen.rows.rows);
  Placing spilled;
  const double assigning = CoreSeconds([&] { tree.Assign(seen.rows, own, pool); });
  const double spilling = CoreSeconds([&] { spilled = spiller.Assign(seen.rows, pool); });
  std::cout << std::format(
      "{} lists, {:.0f} rivals, trained in {:.1f} s. A row finds one in {:.2f} us, and two in {:.2f}\n",
      tree.leaves(), lists.rivals(), training, 1e6 * assigning / seen.rows.rows,
      1e6 * spilling / seen.rows.rows);
  Report("one list", lists, {own, own}, seen, options, pool);
  Report("two lists", lists, spilled, seen, options, pool);
}

RowMaker Stored(const std::string& folder, uint64_t& count, uint32_t& dims, Pool& pool) {
  TableSpec spec;
  spec.set_url(folder);
  const auto store = OpenStore();
  const Snapshot table = OpenSnapshot(*store, spec, pool);
  count = std::min(count, table.rows());
  dims = table.dims();
  return [rows = ReadRows(*store, table, RangeOf(0, count))](uint64_t first, uint64_t some, float* out) {
    std::copy_n(static_cast<const float*>(rows.vectors().Slice(first, some).data), some * rows.vectors().dims,
                out);
  };
}

void Run(Options options) {
  Pool pool(options.threads);
  GenerateOptions& tables = options.tables;
  tables.query_rows = options.queries;
  const bool is_stored = !options.folder.empty();
  const RowMaker base =
      is_stored ? Stored(options.folder + "/base", tables.base_rows, tables.dims, pool) : BaseMaker(tables);
  const Vectors queries(is_stored ? Stored(options.folder + "/queries", tables.query_rows, tables.dims, pool)
                                  : QueryMaker(tables),
                        0, options.queries, tables.dims, pool);
  const std::vector<uint64_t> neighbours = Neighbours(base, queries.matrix(), options, pool);
  // Training takes the base's last rows, so these are unseen.
  Vectors rows(base, 0, std::min<uint64_t>(100'000, tables.base_rows), tables.dims, pool);
  rows.values.insert(rows.values.begin(), neighbours.size() * tables.dims, 0);
  pool.ParallelFor(neighbours.size(),
                   [&](size_t i) { base(neighbours[i], 1, &rows.values[i * tables.dims]); });
  for (const uint32_t count : options.lists)
    Count(base, count, {queries.matrix(), rows.matrix(), neighbours.size()}, options, pool);
}

}  // namespace
}  // namespace nearjoin

int main(int argc, char** argv) {
  nearjoin::Options options;
  CLI::App app("Counts what a query meets for a recall of 0.95");
  app.add_option("--data", options.folder,
                 "The absolute path of float32 base/ and queries/, in place of text-like rows");
  app.add_option("--base-rows", options.tables.base_rows);
  app.add_option("--queries", options.queries);
  app.add_option("-k", options.k, "1 imitates 20 among ten times the rows");
  app.add_option("--lists", options.lists)->required();
  app.add_option("--rows-per-list", options.rows_per_list, "To train on");
  app.add_option("--threads", options.threads);
  app.add_flag("--clustered{false}", options.tables.text_like, "Generate the usual shape");
  app.add_flag("--descend", options.descend, "Let rows descend the tree, in place of seeking their lists");
  CLI11_PARSE(app, argc, argv);
  nearjoin::Run(options);
}
