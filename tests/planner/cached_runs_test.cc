#include "planner/cached_runs.h"

#include <gtest/gtest.h>

#include <format>
#include <map>
#include <set>

#include "base/arithmetic.h"
#include "base/hash.h"
#include "index/index_format.h"
#include "plan/steps.h"
#include "planner/planner.h"
#include "store/cache.h"

namespace nearjoin {
namespace {

// Each run is one file, of about `rows` rows of 256 dims.
IndexInput IndexOfRuns(uint32_t runs, uint64_t rows) {
  Snapshot base;
  base.set_dims(256);
  IndexInput index;
  index.set_gives_rows(true);
  *index.mutable_table() = BlankIndexTable("/index", {}, &base);
  for (uint32_t run = 0; run < runs; ++run) {
    DataFile file;
    file.set_url(std::format("/index/{}", run));
    file.set_rows(rows - rows / 20 + Hash(run) % (rows / 10));
    file.set_size(file.rows() * 1060);
    index.add_run_keys(uint64_t{run} << 32);
    index.add_moves_urls();
    index.add_run_of_file(run);
    index.add_bytes_of_file(file.size());
    AppendFile(*index.mutable_table(), file);
  }
  return index;
}

class Nights : public testing::Test {
 protected:
  Fleet FleetOf(uint32_t first, uint32_t workers) {
    Fleet fleet;
    fleet.set_workers(workers);
    for (uint32_t worker = first; worker < first + workers; ++worker) {
      CacheContents& cache = *fleet.add_caches();
      cache.set_worker(std::to_string(worker));
      for (const uint32_t run : cached_[cache.worker()])
        cache.add_marks(Cache::MarkOf(index_.table().files(static_cast<int>(run)).url()));
    }
    return fleet;
  }

  // Returns the share of the runs that must be read.
  double Deal(uint32_t first, uint32_t workers) {
    const std::vector<uint64_t> sizes(index_.bytes_of_file().begin(), index_.bytes_of_file().end());
    homes_ = DealToCacheOwners(index_, sizes, FleetOf(first, workers), workers, 1.25);
    double read = 0;
    for (const auto& [worker, runs] : homes_) {
      EXPECT_NEAR(runs.size(), static_cast<double>(sizes.size()) / workers, 2);
      for (const uint32_t run : runs) read += cached_[worker].insert(run).second;
    }
    return read / static_cast<double>(sizes.size());
  }

  IndexInput index_ = IndexOfRuns(1024, 78'125);
  std::map<std::string, std::set<uint32_t>> cached_;
  std::vector<CacheOwner> homes_;
};

TEST_F(Nights, AHomeGetsThreeRegions) {
  Deal(0, 20);
  size_t regions = 0;
  for (const auto& [worker, runs] : homes_)
    regions +=
        std::ranges::count_if(runs, [&](uint32_t run) { return !std::ranges::binary_search(runs, run - 1); });
  EXPECT_NEAR(regions, 3 * 20, 10);
}

TEST_F(Nights, AFleetThatHasHadItsRunsReadsNoneWhateverElseItsCachesHold) {
  for (const uint32_t workers : {80, 70, 120, 50, 100}) {
    Deal(0, workers);
    EXPECT_LT(Deal(0, workers), 0.003) << workers;
  }
}

TEST_F(Nights, NewWorkersReadOnlyTheirShare) {
  Deal(0, 100);
  EXPECT_NEAR(Deal(25, 100), 0.25, 0.02);
}

TEST_F(Nights, TheLargeJobReadsItsStripesFromTheCaches) {
  for (const uint32_t runs : {600, 1024}) {
    index_ = IndexOfRuns(runs, 80'000'000 / runs);
    cached_.clear();
    Deal(0, 100);
    Plan plan;
    plan.set_state_url("/state");
    plan.mutable_spec()->set_k(20);
    plan.mutable_spec()->set_recall(0.95);
    *plan.mutable_base() = index_.table();
    plan.mutable_base()->set_attribute_bytes(8 * plan.base().rows());
    *plan.mutable_queries() = IndexOfRuns(100, 64'000).table();
    plan.mutable_approx()->set_lists(12'000);
    *plan.mutable_approx()->mutable_index() = index_;
    Fleet& fleet = *plan.mutable_fleet() = FleetOf(0, 100);
    fleet.set_threads(1);
    fleet.set_memory_bytes(3'000 * kMiB);
    fleet.set_scratch_bytes(12'000 * kMiB);
    LayOut(plan);
    ASSERT_TRUE(StripesAreRuns(plan));
    EXPECT_EQ(plan.layout().query_bundles(), 0);
    uint32_t at_home = 0;
    for (uint32_t run = 0; const uint32_t stripe : IndexOf(plan)->stripe_of_run())
      at_home += cached_[CacheOwnerOf(plan.layout(), stripe)].contains(run++);
    EXPECT_EQ(at_home, runs);
    EXPECT_EQ(plan.layout().loans_size(), 0);
  }
}

TEST(CutIntoRegions, LeavesNoPartEmpty) {
  EXPECT_EQ(CutIntoRegions(std::vector<uint64_t>{10, 0, 10, 10, 900}, 3),
            (std::vector<uint32_t>{0, 0, 0, 1, 2}));
  EXPECT_EQ(CutIntoRegions(std::vector<uint64_t>{900, 10, 10, 10, 10}, 3),
            (std::vector<uint32_t>{0, 1, 1, 2, 2}));
}

}  // namespace
}  // namespace nearjoin
