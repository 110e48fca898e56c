#include <gmock/gmock.h>

#include <algorithm>
#include <sstream>
#include <thread>

#include "sim/scenario.h"

namespace nearjoin::sim {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::Key;

TEST(Simulator, NoSeedBreaksAPromise) {
  const uint64_t seeds = std::clamp(500 * std::thread::hardware_concurrency(), 2000U, 10'000U);
  const Tally tally = RunSeeds(0, seeds, 5);
  EXPECT_THAT(tally.failures, IsEmpty()) << "To see what happened: build/bin/simulate replay SEED";
  for (const char* ending : {"COMMITTED", "FAILED", "CANCELLED"}) {
    EXPECT_THAT(tally.endings, Contains(Key(ending)));
  }
}

TEST(Simulator, ASeedReplaysExactly) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::ostringstream first, second;
    const uint64_t digest = RunSeed(seed, &first).digest;
    std::thread([&] { EXPECT_EQ(RunSeed(seed, &second).digest, digest) << seed; }).join();
    EXPECT_TRUE(first.view() == second.view()) << seed;
    EXPECT_EQ(RunSeed(seed).digest, digest) << "tracing changes seed " << seed;
    EXPECT_NE(RunSeed(seed + 1).digest, digest);
  }
}

}  // namespace
}  // namespace nearjoin::sim
