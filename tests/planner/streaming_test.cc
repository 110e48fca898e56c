#include "planner/streaming.h"

#include <gtest/gtest.h>

#include <cmath>
#include <format>
#include <random>

namespace nearjoin {
namespace {

Fleet FleetOf(uint32_t workers, uint32_t threads, uint64_t mebibytes, uint64_t scratch_bytes = 0) {
  Fleet fleet;
  fleet.set_workers(workers);
  fleet.set_threads(threads);
  fleet.set_memory_bytes(mebibytes * kMiB);
  fleet.set_scratch_bytes(scratch_bytes);
  return fleet;
}

TEST(Streaming, ATableInAQuarterOfTheMemoryNeedsNoScratch) {
  std::mt19937 random(0);
  const auto up_to = [&](double most) {
    return static_cast<uint32_t>(std::pow(most, std::uniform_real_distribution()(random)));
  };
  for (int trial = 0; trial < 400; ++trial) {
    const uint32_t mebibytes = 300 * up_to(200);
    const Fleet fleet = FleetOf(up_to(300), up_to(std::min(mebibytes / 100, 64U)), mebibytes);
    JobShape shape{
        .dims = 32 * up_to(64), .k = up_to(100), .has_separate_leader = true, .has_query_ids = false};
    const bool has_few_queries = trial % 2 == 0;
    const double row_bytes = shape.row_bytes() + (has_few_queries ? 32.0 * shape.k : 0);
    const uint64_t rows = fleet.memory_bytes() / 4.0 / row_bytes / (trial % 4 < 2 ? 1 : up_to(1000));
    shape.queries = has_few_queries ? rows : 20 * fleet.memory_bytes() / shape.dims;
    shape.base_rows = has_few_queries ? 1'500'000'000 : rows;
    const auto prediction = PredictIfFits(shape, fleet, {}, {}, /*is_warm=*/false);
    ASSERT_TRUE(prediction) << std::format("{} x {} x {}, k {}, on {} x {} threads and {} MiB", shape.queries,
                                           shape.base_rows, shape.dims, shape.k, fleet.workers(),
                                           fleet.threads(), mebibytes);
    EXPECT_LE(prediction->memory_bytes, fleet.memory_bytes());
  }
}

TEST(Streaming, OnlyAJobThatWouldGainLittleFromListsPrefersItToScratch) {
  const Fleet fleet = FleetOf(1, 4, 1024, uint64_t{1} << 40);
  const auto streamed = [&](uint64_t queries, uint64_t base_rows, uint32_t k = 20) {
    return Predict({.queries = queries, .base_rows = base_rows, .dims = 256, .k = k}, fleet, {})
        .layout.streamed();
  };
  EXPECT_EQ(streamed(1000, 10'000'000), BASE_TABLE);
  EXPECT_EQ(streamed(10'000'000, 1000), QUERY_TABLE);
  EXPECT_EQ(streamed(100'000, 10'000'000), NO_TABLE);
  EXPECT_EQ(streamed(1000, 10'000'000, 3000), NO_TABLE);
}

}  // namespace
}  // namespace nearjoin
