// Times true tiles of an exact join that is too large for this machine, and projects its scoring time.
//
// Both tables are generated in full and sorted into lists as a job sorts them, but only a few stripes and
// blocks are kept. Each block gets its floors from the rows around it, and then meets the kept stripes
// as tile batches meet those of their holders.

#include <CLI/CLI.hpp>
#include <cmath>
#include <ctime>
#include <format>
#include <iostream>
#include <mutex>
#include <numeric>
#include <random>

#include "base/count_up.h"
#include "base/error.h"
#include "cli/options.h"
#include "exchange/deal.h"
#include "ivf/lists.h"
#include "ivf/sizing.h"
#include "kernel/prepare/common_spaces.h"
#include "kernel/scan/query_memo.h"
#include "kernel/seconds.h"
#include "kernel/shard.h"
#include "kernel/target.h"
#include "kmeans/tree.h"
#include "planner/cost_model.h"
#include "tools/generate.h"

namespace nearjoin {
namespace {

constexpr uint32_t kNeighbours = 20;
constexpr uint32_t kNotKept = UINT32_MAX;

struct Options {
  GenerateOptions tables{.base_rows = 50'000'000, .query_rows = 4'000'000};
  bool noise = false;
  uint32_t workers = 100;
  uint32_t worker_threads = 1;
  uint64_t memory = uint64_t{3} << 30;
  uint32_t stripes = 0;
  uint32_t block_rows = 0;
  uint32_t kept_stripes = 8;
  uint32_t kept_blocks = 32;
  uint32_t held_stripes = 9;
  uint64_t home_rows = 500'000;
  size_t threads = 1;
  int repeats = 1;
  std::string target = SupportedTargets().front();
};

// Rows that any thread may add to.
class Kept {
 public:
  void Add(std::span<const float> row, uint32_t list) {
    const std::lock_guard lock(mutex_);
    if (lists_.size() % kPieceRows == 0) pieces_.emplace_back().reserve(kPieceRows * row.size());
    pieces_.back().insert(pieces_.back().end(), row.begin(), row.end());
    lists_.push_back(list);
  }

  std::span<const uint32_t> lists() const { return lists_; }
  std::vector<Matrix> Pieces(uint32_t dims) const {
    std::vector<Matrix> pieces;
    pieces.reserve(pieces_.size());
    for (const auto& piece : pieces_) pieces.push_back({piece.data(), piece.size() / dims, dims});
    return pieces;
  }

  // As the queries of a block are.
  std::vector<float> InOrderOfList(uint32_t dims) const {
    std::vector<float> values;
    for (const uint32_t row : GroupBy(lists_, std::ranges::max(lists_) + 1).values) {
      const float* first = &pieces_[row / kPieceRows][row % kPieceRows * dims];
      values.insert(values.end(), first, first + dims);
    }
    return values;
  }

 private:
  static constexpr size_t kPieceRows = 65536;

  std::mutex mutex_;
  std::vector<std::vector<float>> pieces_;
  std::vector<uint32_t> lists_;
};

RowMaker NoiseMaker(uint32_t dims, uint64_t seed) {
  return [=](uint64_t first, uint64_t count, float* out) {
    std::mt19937_64 random(Hash(first, seed));
    std::normal_distribution<float> normal;
    std::generate_n(out, count * dims, [&] { return normal(random); });
  };
}

class ShareRun {
 public:
  ShareRun(const Options& options, Pool& pool)
      : options_(options),
        dims_(options.tables.dims),
        pool_(pool),
        layout_(PlanLayout()),
        make_base_(options.noise ? NoiseMaker(dims_, 1) : BaseMaker(options.tables)),
        make_queries_(options.noise ? NoiseMaker(dims_, 2) : QueryMaker(options.tables)),
        lists_(TrainLists()),
        tree_(lists_.tree(), pool),
        stripes_(std::min(options.kept_stripes, layout_.stripes())),
        blocks_(std::min<uint64_t>(options.kept_blocks, AllBlocks())),
        homes_(blocks_.size()) {
    std::cout << std::format("{} lists, {} stripes in {} copies, {} blocks\n", tree_.leaves(),
                             layout_.stripes(), layout_.copies(), AllBlocks());
    KeepBlocks();
    KeepStripesAndHomes();
  }

  void Run() {
    double at_home = 0;
    std::vector<std::vector<float>> queries(blocks_.size());
    std::vector<std::vector<double>> floors(blocks_.size());
    std::vector<double> seconds(blocks_.size());
    double count = 0;
    for (size_t block = 0; block < blocks_.size(); ++block) {
      queries[block] = blocks_[block].InOrderOfList(dims_);
      count += static_cast<double>(blocks_[block].lists().size());
    }
    const auto search_of = [&](size_t block) {
      return Search{
          {queries[block].data(), queries[block].size() / dims_, dims_}, kNeighbours, floors[block]};
    };
    OnWorkers(blocks_.size(), [&](size_t block, Pool& pool) {
      const Shard home(InputOf(homes_[block]), pool);
      Hits hits;
      seconds[block] = CoreSeconds(pool, [&] { hits = home.Find(search_of(block), pool); });
      for (const uint32_t end : std::span(hits.offsets).subspan(1))
        floors[block].push_back(hits.merits[end - 1]);
    });
    at_home = std::reduce(seconds.begin(), seconds.end()) / count;

    std::vector<kernel::CommonSpaces> spaces(DivideUp(stripes_.size(), options_.held_stripes));
    std::vector<std::optional<Shard>> shards(stripes_.size());
    std::vector<double> building(stripes_.size());
    OnWorkers(shards.size(), [&](size_t stripe, Pool& pool) {
      ShardInput input = InputOf(stripes_[stripe]);
      input.common_spaces = &spaces[stripe / options_.held_stripes];
      building[stripe] = CoreSeconds(pool, [&] { shards[stripe].emplace(input, pool); });
    });
    std::cout << std::format("building a stripe: {:.2f} core-seconds\n",
                             std::reduce(building.begin(), building.end()) / building.size());
    for (int repeat = 0; repeat < options_.repeats; ++repeat) {
      std::vector<double> tiles(blocks_.size() * shards.size());
      std::vector<uint64_t> hits(tiles.size());
      OnWorkers(blocks_.size(), [&](size_t block, Pool& pool) {
        kernel::QueryMemo memo;
        Search search = search_of(block);
        search.memo = &memo;
        for (size_t stripe = 0; stripe < shards.size(); ++stripe) {
          if (stripe % options_.held_stripes == 0) memo = {};
          const size_t tile = block * shards.size() + stripe;
          tiles[tile] =
              CoreSeconds(pool, [&] { hits[tile] = shards[stripe]->Find(search, pool).rows.size(); }) /
              (count / blocks_.size());
        }
      });
      Report(at_home, std::move(tiles), hits);
    }
  }

 private:
  Layout PlanLayout() const {
    Fleet fleet;
    fleet.set_workers(options_.workers);
    fleet.set_threads(options_.worker_threads);
    fleet.set_memory_bytes(options_.memory);
    Tuning tuning;
    tuning.set_stripe_by(Tuning::LISTS);
    tuning.set_stripes(options_.stripes);
    tuning.set_block_rows(options_.block_rows);
    return Predict({options_.tables.query_rows, options_.tables.base_rows, dims_, kNeighbours}, fleet, tuning)
        .layout;
  }

  uint64_t AllBlocks() const { return DivideUp(options_.tables.query_rows, layout_.block_rows()); }

  Lists TrainLists() const {
    const uint64_t rows = ivf::TrainingRows(layout_.arranging_lists(), ivf::kJoinEffort,
                                            options_.tables.base_rows, dims_ * sizeof(float));
    std::vector<float> sample(rows * dims_);
    pool_.ParallelRanges(rows, 4096, [&](size_t begin, size_t end) {
      make_base_(begin, end - begin, &sample[begin * dims_]);
    });
    return ivf::TrainLists({sample.data(), rows, dims_}, CountUpTo(rows), layout_.arranging_lists(),
                           ivf::kJoinEffort.choices, Metric::kCosine, /*seed=*/0, pool_);
  }

  // Calls take(row, key) for the first rows of a table, on many threads.
  template <typename Take>
  void Stream(const RowMaker& make, uint64_t rows, const Take& take) const {
    pool_.ParallelRanges(rows, 32768, [&](size_t begin, size_t end) {
      std::vector<float> values((end - begin) * dims_);
      std::vector<uint32_t> lists(end - begin);
      make(begin, lists.size(), values.data());
      tree_.Assign({values.data(), lists.size(), dims_}, lists, pool_);
      for (size_t row = 0; row < lists.size(); ++row)
        take(std::span(values).subspan(row * dims_, dims_), ListKey(lists[row], begin + row));
    });
  }

  // For each of `all` parts, its place among the `kept` ones, which are evenly spread.
  static std::vector<uint32_t> PlacesOfParts(size_t all, size_t kept) {
    std::vector<uint32_t> places(all, kNotKept);
    for (size_t place = 0; place < kept; ++place) places[(2 * place + 1) * all / (2 * kept)] = place;
    return places;
  }

  void KeepBlocks() {
    constexpr uint64_t kMostCounted = 8'000'000;
    ListCounts counts{std::vector<uint64_t>(tree_.leaves())};
    Stream(make_queries_, std::min(options_.tables.query_rows, kMostCounted),
           [&](auto, uint64_t key) { ++std::atomic_ref(counts.rows[ListOfKey(key)]); });
    const Deal deal(Deal::Make(counts, AllBlocks(), 1));
    const std::vector<uint32_t> places = PlacesOfParts(AllBlocks(), blocks_.size());
    Stream(make_queries_, options_.tables.query_rows, [&](auto row, uint64_t key) {
      if (const uint32_t place = places[deal.PartOf(key)]; place != kNotKept)
        blocks_[place].Add(row, ListOfKey(key));
    });
  }

  // A block's own lists and their neighbours stand for its home stripe. They give true floors, but lower
  // ones than the whole base would.
  std::vector<std::vector<uint32_t>> HomesOfLists(const ListCounts& sampled) const {
    const double share = std::min(1.0 * options_.home_rows / options_.tables.base_rows,
                                  1.0 / layout_.stripes() / layout_.runs_per_stripe());
    const double wanted = share * std::reduce(sampled.rows.begin(), sampled.rows.end());
    std::vector<std::vector<uint32_t>> homes(tree_.leaves());
    for (uint32_t block = 0; block < blocks_.size(); ++block) {
      auto [first, last] = std::ranges::minmax(blocks_[block].lists());
      while (std::reduce(&sampled.rows[first], &sampled.rows[last] + 1) < wanted) {
        first -= first > 0;
        last += last + 1 < tree_.leaves();
      }
      for (uint32_t list = first; list <= last; ++list) homes[list].push_back(block);
    }
    return homes;
  }

  void KeepStripesAndHomes() {
    const ListCounts sampled{{lists_.sampled_rows().begin(), lists_.sampled_rows().end()}};
    const Deal deal(Deal::Make(sampled, layout_.stripes(), layout_.runs_per_stripe()));
    const std::vector<uint32_t> places = PlacesOfParts(layout_.stripes(), stripes_.size());
    const auto homes = HomesOfLists(sampled);
    Stream(make_base_, options_.tables.base_rows, [&](auto row, uint64_t key) {
      const uint32_t list = ListOfKey(key);
      if (const uint32_t place = places[deal.PartOf(key)]; place != kNotKept) stripes_[place].Add(row, list);
      for (const uint32_t block : homes[list]) homes_[block].Add(row, list);
    });
  }

  ShardInput InputOf(const Kept& rows) const {
    return {.pieces = rows.Pieces(dims_),
            .row_before = std::less<>(),
            .expected_k = kNeighbours,
            .expected_queries = options_.tables.query_rows / layout_.copies()};
  }

  // Each thread stands for a worker of one thread, or all of them for a larger one.
  template <typename Work>
  void OnWorkers(size_t count, const Work& work) const {
    Pool this_thread;
    const bool single = options_.worker_threads == 1;
    (single ? pool_ : this_thread).ParallelFor(count, [&](size_t i) {
      work(i, single ? this_thread : pool_);
    });
  }

  // One thread counts its own CPU time, which other programs disturb less.
  template <typename Work>
  static double CoreSeconds(const Pool& pool, const Work& work) {
    if (pool.width() > 1) return Seconds(work) * static_cast<double>(pool.width());
    const auto now = [] {
      timespec time{};
      clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
      return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
    };
    const double start = now();
    work();
    return now() - start;
  }

  // Times are core-seconds for one query.
  void Report(double at_home, std::vector<double> tiles, std::span<const uint64_t> hits) const {
    const auto count = static_cast<double>(tiles.size());
    const double mean = std::reduce(tiles.begin(), tiles.end()) / count;
    double squares = 0;
    for (const double tile : tiles) squares += (tile - mean) * (tile - mean);
    double quiet = 0;
    for (size_t tile = 0; tile < tiles.size(); ++tile) quiet += hits[tile] == 0 ? tiles[tile] : 0;
    const auto quiet_tiles = std::ranges::count(hits, 0);
    std::cout << std::format("{} of {} tiles found nothing, in {:.2f} us a query\n", quiet_tiles,
                             tiles.size(), 1e6 * quiet / std::max<double>(1, quiet_tiles));
    std::ranges::sort(tiles);
    const double query = at_home + mean * layout_.stripes();
    const double scoring = query * options_.tables.query_rows / options_.workers / options_.worker_threads;
    std::cout << std::format(
                     "us a query: {:.1f} at home; {:.2f} +- {:.2f} at a stripe (least {:.2f}, median {:.2f}, "
                     "most {:.1f}); "
                     "{:.0f} in all, or {:.0f} Gop/s a core; {} hits\n"
                     "projected scoring: {:.1f} s, or {:.1f} s on three quarters of the workers\n",
                     1e6 * at_home, 1e6 * mean, 1e6 * std::sqrt(squares) / count, 1e6 * tiles.front(),
                     1e6 * tiles[tiles.size() / 2], 1e6 * tiles.back(), 1e6 * query,
                     2e-9 * dims_ * options_.tables.base_rows / query, std::reduce(hits.begin(), hits.end()),
                     scoring, scoring * 4 / 3)
              << std::flush;
  }

  const Options& options_;
  const uint32_t dims_;
  Pool& pool_;
  const Layout layout_;
  const RowMaker make_base_;
  const RowMaker make_queries_;
  const Lists lists_;
  const CentroidTree tree_;
  std::vector<Kept> stripes_;
  std::vector<Kept> blocks_;
  std::vector<Kept> homes_;  // By block.
};

}  // namespace
}  // namespace nearjoin

int main(int argc, char** argv) {
  using nearjoin::Count;
  nearjoin::Options options;
  CLI::App app(
      "Times true tiles of a large exact join, under cosine at k=20, and projects its scoring time.");
  app.option_defaults()->always_capture_default();
  app.add_option("--query-rows", options.tables.query_rows)->transform(Count());
  app.add_option("--base-rows", options.tables.base_rows)->transform(Count());
  app.add_option("--dims", options.tables.dims)->check(CLI::PositiveNumber);
  app.add_option("--clusters", options.tables.clusters, "Fewer give a small job the density of a large one")
      ->check(CLI::Range(6, 65536));
  app.add_flag("--noise", options.noise, "Gaussian noise, in place of the rows of `nearjoin generate`");
  app.add_option("--workers", options.workers)->check(CLI::PositiveNumber);
  app.add_option("--worker-threads", options.worker_threads)->check(CLI::PositiveNumber);
  app.add_option("--memory", options.memory, "Of each worker")->transform(CLI::AsSizeValue(false));
  app.add_option("--stripes", options.stripes, "0 leaves it to the planner");
  app.add_option("--block-rows", options.block_rows, "0 leaves it to the planner");
  app.add_option("--kept-stripes", options.kept_stripes)->check(CLI::PositiveNumber);
  app.add_option("--held-stripes", options.held_stripes, "So many kept ones share a holder")
      ->check(CLI::PositiveNumber);
  app.add_option("--kept-blocks", options.kept_blocks)->check(CLI::PositiveNumber);
  app.add_option("--home-rows", options.home_rows, "The most that a block's own lists are widened to")
      ->transform(Count());
  app.add_option("--threads", options.threads, "Of this machine")->check(CLI::PositiveNumber);
  app.add_option("--repeats", options.repeats, "Of the visits to the stripes")->check(CLI::PositiveNumber);
  app.add_option("--target", options.target)->check(CLI::IsMember(nearjoin::SupportedTargets()));
  CLI11_PARSE(app, argc, argv);
  try {
    nearjoin::ForceTarget(options.target);
    nearjoin::Pool pool(options.threads > 1 ? options.threads : 0);
    nearjoin::ShareRun(options, pool).Run();
  } catch (const nearjoin::Error& error) {
    std::cerr << error.what() << "\n";
    return static_cast<int>(error.kind());
  }
}
