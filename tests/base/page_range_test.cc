#include "base/page_range.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "base/arithmetic.h"

namespace nearjoin {
namespace {

using namespace std::chrono_literals;

TEST(PageRange, ReusesIdlePagesUntilTheyAreReleased) {
  PageRange::ReleaseIdle(0ms);
  PageRange(3 * kMiB).data()[5] = 'x';
  PageRange::ReleaseIdle(1h);
  EXPECT_EQ(PageRange(7 * kMiB).data()[5], 'x');
  PageRange::ReleaseIdle(0ms);
  EXPECT_EQ(PageRange(7 * kMiB).data()[5], 0);
}

TEST(PageRange, LiveOnesNeverShareBytes) {
  PageRange::ReleaseIdle(0ms);
  const auto size_of = [](int number) { return 1 + number * 777'777 % (5 * kMiB); };
  std::deque<PageRange> runs;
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
