#include "store/s3_silence.h"

#include <gtest/gtest.h>

#include <cmath>

namespace nearjoin {
namespace {

constexpr double kNever = INFINITY;

class Silence : public testing::Test {
 protected:
  // A request gets bytes after each of these silences. Returns how far into one it was cut, if at all.
  std::optional<double> CutAfter(const std::vector<double>& silences, bool resumes = true) {
    double heard_at = now;
    SilenceWatch watch(all, {.url = url, .resumes = resumes, .on_life = [&] { heard_at = now; }}, now);
    for (uint64_t bytes = 0; const double silence : silences) {
      for (const double began = now; now - began < silence;) {
        for (++now; !answers.empty() && answers.begin()->first <= now; answers.erase(answers.begin()))
          answers.begin()->second(answers.begin()->first);
        longest_unheard = std::max(longest_unheard, now - heard_at);
        if (!watch.MayGoOn(bytes, now)) return now - began;
      }
      EXPECT_TRUE(watch.MayGoOn(++bytes, now));
      heard_at = now;
    }
    watch.NoteAnswer();
    return std::nullopt;
  }

  const std::string url = "s3://bucket/object";
  double now = 1000;
  double object_seconds = 0.1;  // For one byte of it.
  std::function<double()> other_seconds = [] { return 0.1; };
  double longest_unheard = 0;  // As the call's deadline sees it.
  int questions = 0;
  std::multimap<double, Silences::OnEnd> answers;
  Silences all{[this](const std::string& asked, const Silences::OnEnd& on_end) {
    ++questions;
    answers.emplace(now + (asked == url ? object_seconds : other_seconds()), on_end);
  }};
};

TEST_F(Silence, ARequestThatMovesCostsNoOther) {
  EXPECT_EQ(CutAfter(std::vector(100, 1.0)), std::nullopt);
  EXPECT_EQ(questions, 0);
}

TEST_F(Silence, EachHungConnectionIsCutInTenSecondsAndItsCallGoesOn) {
  for (int round = 0; round < 5; ++round) {
    EXPECT_EQ(CutAfter({1, kNever}, /*resumes=*/round % 2 == 0), 10);
    EXPECT_EQ(CutAfter({0}), std::nullopt);
  }
  EXPECT_LT(longest_unheard, kStoreDeadlineSeconds / 2);
}

TEST_F(Silence, ARequestKeepsItsPlaceOnACrowdedShardThatHasMostMadeUpKeysToo) {
  object_seconds = 20;
  other_seconds = [turn = 0]() mutable { return ++turn % 3 == 0 ? 0.1 : 4; };
  EXPECT_EQ(CutAfter({45, 12, 170}), std::nullopt);
  EXPECT_LT(longest_unheard, kStoreDeadlineSeconds);
}

TEST_F(Silence, AShardThatAnswersSmallRequestsAtOnceCostsTwoCutsAndThenNone) {
  EXPECT_EQ(CutAfter({50}), 10);
  EXPECT_EQ(CutAfter({50}), 20);
  EXPECT_EQ(CutAfter({50, 50, 70}), std::nullopt);
  EXPECT_EQ(CutAfter({50}), std::nullopt);
}

TEST_F(Silence, AWriteWaitsAsLongAsItWouldTakeAgain) {
  std::vector silences(80, 1.0);
  silences.push_back(kNever);
  EXPECT_EQ(CutAfter(silences, /*resumes=*/false), 80);
}

TEST_F(Silence, ASilentStoreGetsNoExcuseAndFewQuestions) {
  object_seconds = kNever;
  other_seconds = [] { return kNever; };
  EXPECT_EQ(CutAfter({kNever}), kSilentStoreSeconds);
  EXPECT_EQ(longest_unheard, kSilentStoreSeconds);
  EXPECT_LE(questions, 12);
}

TEST_F(Silence, AnObjectThatNeverComesBecomesAFaultAndStaysOne) {
  object_seconds = kNever;
  EXPECT_NEAR(CutAfter({kNever}).value(), kSilentObjectSeconds + kSilentStoreSeconds, 5);
  EXPECT_EQ(CutAfter({kNever}), kSilentStoreSeconds);
}

}  // namespace
}  // namespace nearjoin
