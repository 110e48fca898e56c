#include "base/pool.h"

#include <gmock/gmock.h>

#include <atomic>
#include <latch>
#include <stdexcept>
#include <string>
#include <vector>

namespace nearjoin {
namespace {

TEST(Pool, NestedLoopsVisitEveryIndexOnce) {
  for (const size_t threads : {0, 1, 4}) {
    Pool pool(threads);
    std::vector<std::atomic<int>> visits(50 * 101);
    pool.ParallelFor(50, [&](size_t outer) {
      pool.ParallelRanges(101, 7, [&](size_t begin, size_t end) {
        for (size_t inner = begin; inner < end; ++inner) ++visits[outer * 101 + inner];
      });
    });
    for (const auto& count : visits) ASSERT_EQ(count, 1);
  }
}

TEST(Pool, RethrowsTheLowestFailure) {
  Pool pool(4);
  const auto fail_from_17 = [](size_t index) {
    if (index >= 17) throw std::runtime_error(std::to_string(index));
  };
  EXPECT_THAT([&] { pool.ParallelFor(1000, fail_from_17); },
              testing::ThrowsMessage<std::runtime_error>(testing::StrEq("17")));
}

}  // namespace
}  // namespace nearjoin
