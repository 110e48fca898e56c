// Times the kernel alone on vectors in memory, beside the int8 peak of the same threads.

#include <CLI/CLI.hpp>
#include <atomic>
#include <filesystem>
#include <iostream>
#include <map>
#include <numeric>
#include <optional>

#include "base/error.h"
#include "base/hash.h"
#include "base/ragged.h"
#include "kernel/first_rows.h"
#include "kernel/peak.h"
#include "kernel/seconds.h"
#include "kernel/shard.h"
#include "kernel/target.h"
#include "kmeans/tree.h"

namespace nearjoin {
namespace {

struct Options {
  std::filesystem::path folder;
  Metric metric = Metric::kCosine;
  uint32_t k = 20;
  size_t threads = 1;
  size_t rows = SIZE_MAX;
  size_t queries = SIZE_MAX;
  size_t timed = SIZE_MAX;
  size_t block = 2048;
  int repeats = 3;
  bool no_prune = false;
  bool floors = false;
  bool by_region = false;
  uint32_t exclude = 0;
  std::optional<double> threshold;
  uint32_t lists = 0;
  uint32_t probes = 10;
  std::string target = SupportedTargets().front();
};

// An inverted file: k-means lists, and each query's nearest ones.
struct Lists {
  std::vector<uint32_t> list_of_row;
  uint32_t count = 0;
  Hits nearest;
};

CentroidTree TrainTree(const Options& options, uint32_t leaves, const Matrix& base, Pool& pool) {
  const Matrix sample = base.Slice(0, std::min<size_t>(base.rows, 32 * leaves));
  CentroidTree tree = CentroidTree::Train(sample, leaves, options.metric != Metric::kL2, 1, pool);
  tree.Refine(sample, /*choices=*/128, pool);
  return tree;
}

Lists MakeLists(const Options& options, const Matrix& base, const Matrix& queries, Pool& pool) {
  const CentroidTree tree = TrainTree(options, options.lists, base, pool);
  Lists lists{std::vector<uint32_t>(base.rows), tree.leaves()};
  tree.Assign(base, lists.list_of_row, pool);
  if (options.probes == 0) return lists;
  const Shard centroids({.pieces = {tree.centroids()}, .metric = options.metric, .row_before = std::less<>()},
                        pool);
  const double seconds = Seconds([&] { lists.nearest = centroids.Find({queries, options.probes}, pool); });
  std::cout << std::format("probing {:.3f} s, ", seconds);
  return lists;
}

// The order in which a join hands out its queries: by their leaves in a k-means tree of the base.
std::vector<uint32_t> OrderByRegion(const Options& options, const Matrix& base, const Matrix& queries,
                                    Pool& pool) {
  const CentroidTree lists = TrainTree(options, base.rows / 2000 + 1, base, pool);
  std::vector<uint32_t> list_of_query(queries.rows);
  lists.Assign(queries, list_of_query, pool);
  return GroupBy(list_of_query, lists.leaves()).values;
}

// Copies whole blocks, evenly spread over the order, with about as many queries as are to be timed.
std::vector<char> TimedQueries(const Options& options, const Matrix& base, const Matrix& queries,
                               Pool& pool) {
  std::vector<uint32_t> order(queries.rows);
  std::iota(order.begin(), order.end(), 0);
  if (options.by_region) order = OrderByRegion(options, base, queries, pool);
  const size_t every = std::max<size_t>(queries.rows / options.timed, 1);
  std::vector<char> bytes;
  for (size_t i = 0; i < order.size(); ++i) {
    const auto* row = static_cast<const char*>(queries.Slice(order[i], 1).data);
    if (i / options.block % every == 0) bytes.insert(bytes.end(), row, row + queries.row_bytes());
  }
  return bytes;
}

double PeakOperationsPerSecond(Pool& pool) {
  std::atomic<uint64_t> operations = 0;
  const double seconds = Seconds([&] {
    pool.ParallelFor(64 * pool.width(), [&](size_t) { operations += MultiplyInRegisters(400'000); });
  });
  return static_cast<double>(operations) / seconds;
}

// Runs the blocks two at a time, as a job does.
std::vector<Hits> FindBlocks(const Shard& shard, const std::vector<Search>& blocks, Pool& pool) {
  std::vector<Hits> hits(blocks.size());
  std::atomic<size_t> next = 0;
  pool.ParallelFor(2, [&](size_t) {
    for (size_t block = next++; block < blocks.size(); block = next++)
      hits[block] = shard.Find(blocks[block], pool);
  });
  return hits;
}

void Run(const Options& options) {
  ForceTarget(options.target);
  Pool pool(options.threads > 1 ? options.threads : 0);
  const Rows base_rows = ReadFirstRows(options.folder / "base", options.rows, pool);
  const Rows query_rows = ReadFirstRows(options.folder / "queries", options.queries, pool);
  const Matrix base = base_rows.vectors();
  const std::vector<char> timed = TimedQueries(options, base, query_rows.vectors(), pool);
  const Matrix queries{timed.data(), timed.size() / query_rows.vectors().row_bytes(), base.dims,
                       query_rows.vectors().is_double};
  const Lists lists = options.lists > 0 ? MakeLists(options, base, queries, pool) : Lists();

  std::optional<Shard> shard;
  const double build_seconds = Seconds([&] {
    shard.emplace(
        ShardInput{.pieces = {base},
                   .metric = options.metric,
                   .row_before = std::less<>(),
                   .list_of_row = lists.list_of_row,
                   .lists = lists.count,
                   .expected_k = options.k,
                   .expected_queries = query_rows.size(),
                   .expected_share =
                       lists.count > 0 && options.probes > 0 ? 1.0 * options.probes / lists.count : 1.0,
                   .prune = !options.no_prune,
                   .expected_threshold = options.threshold},
        pool);
  });

  std::vector<Search> blocks;
  for (size_t first = 0; first < queries.rows; first += options.block) {
    Search& search =
        blocks.emplace_back(queries.Slice(first, std::min(options.block, queries.rows - first)), options.k);
    if (lists.count == 0 || options.probes == 0) continue;
    search.probes = {std::span(lists.nearest.offsets).subspan(first, search.queries.rows + 1),
                     lists.nearest.rows};
  }
  std::vector<std::vector<double>> floors(blocks.size());
  for (size_t block = 0; options.floors && block < blocks.size(); ++block) {
    const Hits hits = shard->Find(blocks[block], pool);
    for (size_t query = 0; query + 1 < hits.offsets.size(); ++query)
      floors[block].push_back(hits.merits[hits.offsets[query + 1] - 1]);
    blocks[block].floors = floors[block];
  }

  for (size_t block = 0; options.threshold && block < blocks.size(); ++block) {
    floors[block].assign(blocks[block].queries.rows, *options.threshold);
    blocks[block].floors = floors[block];
  }
  std::vector<Hits> nearest(blocks.size());
  for (size_t block = 0; options.exclude > 0 && block < blocks.size(); ++block) {
    Hits& hits = nearest[block] =
        shard->Find({blocks[block].queries, options.exclude, {}, blocks[block].probes}, pool);
    const auto rows_of = [&hits](size_t query) {
      return std::span(hits.rows).subspan(hits.offsets[query], hits.offsets[query + 1] - hits.offsets[query]);
    };
    for (size_t query = 0; query + 1 < hits.offsets.size(); ++query) std::ranges::sort(rows_of(query));
    blocks[block].excluded = [rows_of](uint32_t query, uint32_t row) {
      return std::ranges::binary_search(rows_of(query), row);
    };
  }

  std::vector<Hits> found;
  const double peak_before = PeakOperationsPerSecond(pool);
  std::vector<double> times(options.repeats);
  for (double& time : times) time = Seconds([&] { found = FindBlocks(*shard, blocks, pool); });
  std::ranges::sort(times);
  const double seconds = times[times.size() / 2];
  const double peak = (peak_before + PeakOperationsPerSecond(pool)) / 2;
  double pairs = 0;
  uint64_t digest = 0;
  for (const Hits& hits : found) {
    pairs += static_cast<double>(hits.pairs);
    for (const uint32_t row : hits.rows) digest = Hash(row, digest);
  }
  const double per_thread = 1e-9 / static_cast<double>(options.threads);
  const double operations = 2 * pairs * queries.dims / seconds;
  std::cout << std::format(
      "build {:.3f} s, find {:.3f} s; per thread {:.1f} us a query, {:.3f} Gpair/s, {:.0f} Gop/s, {:.0f}% of "
      "the peak of "
      "{:.0f}; "
      "digest {:04x}\n",
      build_seconds, seconds, 1e6 * seconds * options.threads / queries.rows, pairs / seconds * per_thread,
      operations * per_thread, 100 * operations / peak, peak * per_thread, digest & 0xFFFF);
}

}  // namespace
}  // namespace nearjoin

int main(int argc, char** argv) {
  using nearjoin::Metric;
  nearjoin::Options options;
  CLI::App app("Times the kernel alone. Gop/s counts 2 x dims for every pair, pruned or not.");
  app.option_defaults()->always_capture_default();
  app.add_option("folder", options.folder, "Holds base/ and queries/")->required();
  const std::map<std::string, Metric> metrics{
      {"cosine", Metric::kCosine}, {"dot", Metric::kDot}, {"l2", Metric::kL2}};
  app.add_option("--metric", options.metric)->transform(CLI::CheckedTransformer(metrics));
  app.add_option("-k", options.k)->check(CLI::PositiveNumber);
  app.add_option("--threads", options.threads)->check(CLI::PositiveNumber);
  app.add_option("--rows", options.rows, "Use only so many base rows");
  app.add_option("--queries", options.queries, "Use only so many queries");
  app.add_option("--timed", options.timed, "Prepare for all queries, but search only about so many");
  app.add_option("--block", options.block, "Queries in one search")->check(CLI::PositiveNumber);
  app.add_option("--repeats", options.repeats, "The median is reported")->check(CLI::PositiveNumber);
  app.add_flag("--no-prune", options.no_prune, "Multiply every dimension of every pair");
  CLI::Option* lists = app.add_option("--lists", options.lists, "Cut the base into k-means lists");
  app.add_option("--probes", options.probes, "Lists that each query meets; 0 for all")->needs(lists);
  app.add_flag("--floors", options.floors, "Give each query its k-th best merit as a floor");
  app.add_option("--exclude", options.exclude, "Exclude so many of each query's nearest rows");
  app.add_option("--threshold", options.threshold, "Give every query this merit as a floor");
  app.add_flag("--by-region", options.by_region, "Order the queries as a join does");
  app.add_option("--target", options.target)->check(CLI::IsMember(nearjoin::SupportedTargets()));
  CLI11_PARSE(app, argc, argv);
  try {
    nearjoin::Run(options);
  } catch (const nearjoin::Error& error) {
    std::cerr << error.what() << "\n";
    return static_cast<int>(error.kind());
  }
}
