#include "store/s3_pace.h"

#include <gtest/gtest.h>

#include <random>

namespace nearjoin {
namespace {

constexpr size_t kBytes = 16'000'000;

class Pace : public testing::Test {
 protected:
  // The download slows down to `rate` once it has `quick_bytes`.
  bool IsCut(double rate, size_t quick_bytes = 1, double queued_seconds = 0) {
    if (!range) range.emplace(usual, url);
    DownloadPace& pace = *range;
    pace.BeginRequest(kBytes, now);
    for (const double end = now + queued_seconds; now < end; now += 0.125) {
      if (!pace.MayGoOn(0, now)) return true;
    }
    for (size_t received = quick_bytes; received < kBytes;
         received += static_cast<size_t>(rate / 8), now += 0.125) {
      if (!pace.MayGoOn(received, now)) return true;
    }
    pace.Finish(now);
    range.reset();
    return false;
  }

  UsualPace usual;
  std::optional<DownloadPace> range;  // It goes on after a cut.
  std::string url = "object";
  double now = 0;
};

TEST_F(Pace, EachDownloadThatCrawlsAmongQuickOnesIsCutInASecond) {
  for (int round = 0; round < 20; ++round) {
    const double began = now;
    EXPECT_TRUE(IsCut(1e3, round % 2 == 0 ? 1 : kBytes / 2));
    EXPECT_EQ(now - began, 1);
    EXPECT_FALSE(IsCut(90e6));
  }
}

TEST_F(Pace, OneThatIsQueuedOrNearlyDoneGoesOn) {
  EXPECT_FALSE(IsCut(90e6));
  EXPECT_FALSE(IsCut(90e6, 1, /*queued_seconds=*/20));
  EXPECT_FALSE(IsCut(1e3, kBytes - 1500));
}

TEST_F(Pace, AStoreThatTurnsSlowForAllCostsOnlyAFewCuts) {
  for (int download = 0; download < 100; ++download) IsCut(90e6);
  std::mt19937 random(1);
  int cuts = 0;
  for (int download = 0; download < 500; ++download) {
    url = std::to_string(download);
    range.reset();
    cuts += IsCut(std::uniform_real_distribution(1e5, 1e6)(random)) ? 1 : 0;
  }
  EXPECT_LE(cuts, 8);
}

TEST_F(Pace, AnObjectThatIsSlowOnEveryConnectionIsCutOnceThoughOthersAreQuick) {
  DownloadPace slow(usual, "slow");
  slow.BeginRequest(kBytes, now);
  int cuts = 0;
  for (size_t received = 0, left = kBytes; left > 0; left -= 100'000, now += 0.5) {
    EXPECT_FALSE(IsCut(90e6));
    received += 100'000;
    if (slow.MayGoOn(received, now)) continue;
    ++cuts;
    received = 0;
    slow.BeginRequest(left, now);
  }
  EXPECT_EQ(cuts, 1);
  EXPECT_TRUE(IsCut(1e3));
}

}  // namespace
}  // namespace nearjoin
