#include "base/pool.h"

#include <gmock/gmock.h>

#include <atomic>
#include <latch>
#include <stdexcept>
#include <string>
#include <vector>

namespace nearjoin {
namespace {

TEST(Pool, GivesUpWorkThatIsNoLongerWanted) {
  std::latch goes_on(1);
  Pool whole(1);
  std::atomic<bool> is_wanted = true;
  size_t calls = 0;
  const auto count = [&](size_t /*index*/) { is_wanted = ++calls < 3; };
  EXPECT_ANY_THROW(Pool(whole, is_wanted).ParallelFor(100, count));
  EXPECT_EQ(calls, 3);
  whole.Post([&] { goes_on.count_down(); });
  goes_on.wait();
}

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
