// Times the sieve as a holder runs it: one stripe, with its values in memory, meets its queries in large
// batches. First come those whose nearest list it has, and then the others, with the floors of their homes.

#include <CLI/CLI.hpp>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <iostream>

#include "base/error.h"
#include "base/hash.h"
#include "base/huge_pages.h"
#include "base/ragged.h"
#include "kernel/first_rows.h"
#include "kernel/shard.h"
#include "kernel/target.h"
#include "kmeans/tree.h"

namespace nearjoin {
namespace {

struct Options {
  std::filesystem::path folder;
  std::filesystem::path cache;
  size_t rows = SIZE_MAX;
  size_t queries = SIZE_MAX;
  size_t list_rows = 1000;
  size_t stripes = 4;
  uint32_t probes = 100;
  uint32_t k = 20;
  float margin = 1.5;
  size_t batch = 20000;
  size_t checked = 0;
  int repeats = 3;
  std::string only;
  std::string target = SupportedTargets().front();
};

// Some queries, with their probes in one stripe.
struct Visitors {
  std::vector<char> values;
  std::vector<uint32_t> offsets{0};
  std::vector<uint32_t> lists;
  std::vector<double> floors;
};

struct Stripe {
  Matrix Over(const std::vector<char>& bytes) const {
    return {bytes.data(), bytes.size() / (dims[0] * sizeof(float)), dims[0], false};
  }
  void ForEachArray(const auto& take) {
    take(dims), take(values), take(list_of_row), take(centroids);
    for (Visitors* some : {&home, &away})
      take(some->values), take(some->offsets), take(some->lists), take(some->floors);
  }

  std::vector<uint32_t> dims;
  std::vector<char> values;
  std::vector<uint32_t> list_of_row;
  std::vector<char> centroids;
  Visitors home;
  Visitors away;
};

void Append(const Matrix& rows, std::vector<char>& bytes) {
  const auto* first = static_cast<const char*>(rows.data);
  bytes.insert(bytes.end(), first, first + rows.rows * rows.row_bytes());
}

ShardInput InputOf(const Matrix& base, std::span<const uint32_t> list_of_row, const Matrix& centroids) {
  return {.pieces = {base},
          .row_before = std::less<>(),
          .list_of_row = list_of_row,
          .lists = static_cast<uint32_t>(centroids.rows),
          .centroids = centroids};
}

// Cuts the base into k-means lists, and those into stripes. Returns the middle one.
Stripe MakeStripe(const Options& options) {
  Pool pool(4);
  const Rows base_rows = ReadFirstRows(options.folder / "base", options.rows, pool);
  const Rows query_rows = ReadFirstRows(options.folder / "queries", options.queries, pool);
  const Matrix base = base_rows.vectors();
  const Matrix queries = query_rows.vectors();
  Require(!base.is_double && !queries.is_double, "float32 vectors");
  const size_t leaves = base.rows / options.list_rows;
  const Matrix sample = base.Slice(0, std::min<size_t>(base.rows, 100'000 + 64 * leaves));
  CentroidTree tree = CentroidTree::Train(sample, leaves, /*normalize=*/true, 1, pool);
  tree.Refine(sample, /*choices=*/256, pool);
  tree.Narrow(pool);
  std::vector<uint32_t> list_of_row(base.rows);
  tree.Assign(base, list_of_row, pool);
  const Hits nearest = Shard({.pieces = {tree.centroids()}, .row_before = std::less<>()}, pool)
                           .Find({queries, options.probes}, pool);
  const auto stripe_of = [&](uint32_t list) { return list * options.stripes / tree.leaves(); };
  const auto probes_of = [&](size_t query) {
    return std::span(nearest.rows)
        .subspan(nearest.offsets[query], nearest.offsets[query + 1] - nearest.offsets[query]);
  };
  const auto add_probes = [&](size_t query, size_t stripe, Visitors& to) {
    std::ranges::copy_if(probes_of(query), std::back_inserter(to.lists),
                         [&](uint32_t list) { return stripe_of(list) == stripe; });
    to.offsets.push_back(to.lists.size());
  };

  Visitors all;
  std::vector<uint32_t> homes;
  for (size_t query = 0; query < queries.rows; ++query)
    add_probes(query, stripe_of(homes.emplace_back(probes_of(query)[0])), all);
  const Hits at_home = Shard(InputOf(base, list_of_row, tree.centroids()), pool)
                           .Find({queries, options.k, {}, {all.offsets, all.lists}, options.margin}, pool);

  Stripe stripe{{base.dims}};
  const size_t middle = options.stripes / 2;
  Append(tree.centroids(), stripe.centroids);
  for (const uint32_t row : GroupBy(list_of_row, tree.leaves()).values) {
    if (stripe_of(list_of_row[row]) != middle) continue;
    Append(base.Slice(row, 1), stripe.values);
    stripe.list_of_row.push_back(list_of_row[row]);
  }
  for (const uint32_t query : GroupBy(homes, tree.leaves()).values) {
    if (std::ranges::count(probes_of(query), middle, stripe_of) == 0) continue;
    Visitors& to = stripe_of(homes[query]) == middle ? stripe.home : stripe.away;
    Append(queries.Slice(query, 1), to.values);
    add_probes(query, middle, to);
    const bool has_floor =
        &to == &stripe.away && at_home.offsets[query + 1] - at_home.offsets[query] == options.k;
    to.floors.push_back(has_floor ? at_home.merits[at_home.offsets[query + 1] - 1] : -HUGE_VAL);
  }
  return stripe;
}

Stripe CachedStripe(const Options& options) {
  Stripe stripe;
  if (std::ifstream file(options.cache); file) {
    stripe.ForEachArray([&](auto& array) {
      size_t size = 0;
      file.read(reinterpret_cast<char*>(&size), sizeof size);
      ResizeInHugePages(array, size);
      file.read(reinterpret_cast<char*>(array.data()), std::span(array).size_bytes());
    });
    return stripe;
  }
  stripe = MakeStripe(options);
  std::ofstream file(options.cache);
  stripe.ForEachArray([&](const auto& array) {
    const size_t size = array.size();
    file.write(reinterpret_cast<const char*>(&size), sizeof size);
    file.write(reinterpret_cast<const char*>(array.data()), std::span(array).size_bytes());
  });
  return stripe;
}

// Of the rows that a search without caps finds for some of the queries, the share that the sieve loses.
double LostShare(const Options& options, const Matrix& queries, const Shard& shard,
                 const Visitors& visitors) {
  const size_t step = DivideUp(queries.rows, options.checked);
  Visitors some;
  for (size_t query = 0; query < queries.rows; query += step) {
    Append(queries.Slice(query, 1), some.values);
    some.lists.insert(some.lists.end(), &visitors.lists[visitors.offsets[query]],
                      visitors.lists.data() + visitors.offsets[query + 1]);
    some.offsets.push_back(some.lists.size());
    some.floors.push_back(visitors.floors[query]);
  }
  Pool this_thread;
  Search search{{some.values.data(), some.floors.size(), queries.dims},
                options.k,
                some.floors,
                {some.offsets, some.lists}};
  const Hits all = shard.Find(search, this_thread);
  search.margin = options.margin;
  const Hits sieved = shard.Find(search, this_thread);
  double lost = 0;
  for (size_t query = 0; query < some.floors.size(); ++query) {
    const std::span found(sieved.rows.data() + sieved.offsets[query],
                          sieved.rows.data() + sieved.offsets[query + 1]);
    for (size_t hit = all.offsets[query]; hit < all.offsets[query + 1]; ++hit)
      lost += std::ranges::count(found, all.rows[hit]) == 0;
  }
  return lost / std::max<double>(all.rows.size(), 1);
}

void Time(const Options& options, const Stripe& stripe, const Shard& shard, std::string_view name,
          const Visitors& visitors) {
  const Matrix queries = stripe.Over(visitors.values);
  if (queries.rows == 0 || (!options.only.empty() && options.only != name)) return;
  Pool this_thread;
  double pairs = 0;
  uint64_t digest = 0;
  std::vector<double> times(options.repeats);
  const size_t batch = DivideUp(queries.rows, DivideUp(queries.rows, options.batch));
  for (double& nanoseconds : times) {
    pairs = digest = 0;
    for (size_t first = 0; first < queries.rows; first += batch) {
      const size_t count = std::min(batch, queries.rows - first);
      const std::clock_t start = std::clock();
      const Hits hits = shard.Find({queries.Slice(first, count),
                                    options.k,
                                    std::span(visitors.floors).subspan(first, count),
                                    {std::span(visitors.offsets).subspan(first, count + 1), visitors.lists},
                                    options.margin},
                                   this_thread);
      nanoseconds += 1e9 / CLOCKS_PER_SEC * static_cast<double>(std::clock() - start);
      pairs += static_cast<double>(hits.pairs);
      for (const uint32_t row : hits.rows) digest = Hash(row, digest);
      for (const double merit : hits.merits) digest = Hash(std::bit_cast<uint64_t>(merit), digest);
    }
  }
  const auto [best, worst] = std::ranges::minmax(times);
  const auto visits = static_cast<double>(visitors.lists.size());
  std::cout << std::format(
      "{}: {} queries, {:.1f} visits of {:.0f} rows each; {:.2f} to {:.2f} us a query, {:.0f} ns a visit, "
      "{:.3f} ns a pair; lost {:.2f}%; digest {:04x}\n",
      name, queries.rows, visits / queries.rows, pairs / visits, best / 1e3 / queries.rows,
      worst / 1e3 / queries.rows, best / visits, best / pairs,
      options.checked > 0 ? 100 * LostShare(options, queries, shard, visitors) : 0, digest & 0xFFFF);
}

void Run(const Options& options) {
  ForceTarget(options.target);
  const Stripe stripe = CachedStripe(options);
  Pool this_thread;
  const std::clock_t start = std::clock();
  const Shard shard(InputOf(stripe.Over(stripe.values), stripe.list_of_row, stripe.Over(stripe.centroids)),
                    this_thread);
  std::cout << std::format("coding: {} rows, {:.0f} ns a row\n", stripe.list_of_row.size(),
                           1e9 / CLOCKS_PER_SEC * static_cast<double>(std::clock() - start) /
                               static_cast<double>(stripe.list_of_row.size()));
  Time(options, stripe, shard, "home", stripe.home);
  Time(options, stripe, shard, "away", stripe.away);
}

}  // namespace
}  // namespace nearjoin

int main(int argc, char** argv) {
  nearjoin::Options options;
  CLI::App app("Times the sieve on one stripe and one thread, under cosine, in CPU time.");
  app.option_defaults()->always_capture_default();
  app.add_option("folder", options.folder, "Holds base/ and queries/")->required();
  app.add_option("--cache", options.cache, "Keep the stripe in this file. If it exists, use it as it is");
  app.add_option("--rows", options.rows, "Use only so many base rows");
  app.add_option("--queries", options.queries, "Use only so many queries");
  app.add_option("--list-rows", options.list_rows, "In the usual list")->check(CLI::PositiveNumber);
  app.add_option("--stripes", options.stripes, "In the whole base")->check(CLI::PositiveNumber);
  app.add_option("--probes", options.probes, "Of a query, in all stripes")->check(CLI::PositiveNumber);
  app.add_option("-k", options.k)->check(CLI::PositiveNumber);
  app.add_option("--margin", options.margin);
  app.add_option("--batch", options.batch, "Queries in one search")->check(CLI::PositiveNumber);
  app.add_option("--checked", options.checked, "Count what the caps lose of so many queries' rows");
  app.add_option("--repeats", options.repeats)->check(CLI::PositiveNumber);
  app.add_option("--only", options.only)->check(CLI::IsMember({"home", "away"}));
  app.add_option("--target", options.target)->check(CLI::IsMember(nearjoin::SupportedTargets()));
  CLI11_PARSE(app, argc, argv);
  try {
    nearjoin::Run(options);
  } catch (const nearjoin::Error& error) {
    std::cerr << error.what() << "\n";
    return static_cast<int>(error.kind());
  }
}
