#include "base/page_run.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "base/arithmetic.h"

namespace nearjoin {
namespace {

using namespace std::chrono_literals;

TEST(PageRun, ReusesIdlePagesUntilTheyAreReleased) {
  PageRun::ReleaseIdle(0ms);
  PageRun(3 * kMiB).data()[5] = 'x';
  PageRun::ReleaseIdle(1h);
  EXPECT_EQ(PageRun(7 * kMiB).data()[5], 'x');
  PageRun::ReleaseIdle(0ms);
  EXPECT_EQ(PageRun(7 * kMiB).data()[5], 0);
}

TEST(PageRun, LiveOnesNeverShareBytes) {
  PageRun::ReleaseIdle(0ms);
  const auto size_of = [](int number) { return 1 + number * 777'777 % (5 * kMiB); };
  std::deque<PageRun> runs;
  for (int number = 0; number < 24; ++number) {
    std::fill_n(runs.emplace_back(size_of(number)).data(), size_of(number), static_cast<char>(number));
    if (runs.size() < 4) continue;
    const int oldest = number - 3;
    EXPECT_EQ(std::count(runs.front().data(), runs.front().data() + size_of(oldest), oldest),
              size_of(oldest));
    runs.pop_front();
  }
}

}  // namespace
}  // namespace nearjoin
