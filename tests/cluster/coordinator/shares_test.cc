#include "cluster/coordinator/shares.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

namespace nearjoin {
namespace {

using testing::ElementsAre;

Claim Night(size_t workers) {
  return {.fewest = workers / 2, .wanted = workers, .work = 3600.0 * workers, .held = workers};
}

std::vector<size_t> Shares(size_t workers, const std::vector<Claim>& claims) {
  return CountShares(claims, workers);
}

TEST(Shares, ALoneJobGetsEveryWorker) { EXPECT_THAT(Shares(100, {Night(100)}), ElementsAre(100)); }

TEST(Shares, ShortJobsBorrowAtMostAQuarter) {
  const Claim brief{.wanted = 8, .work = 32};
  EXPECT_THAT(Shares(8, {Night(8), brief, brief, brief}), ElementsAre(6, 1, 1, 0));
  EXPECT_THAT(Shares(100, {Night(100), brief}), ElementsAre(94, 6));
}

TEST(Shares, NothingIsLentToALongJobOrALowerPriorityOrBelowTheFewest) {
  EXPECT_THAT(Shares(8, {Night(8), {.wanted = 8, .work = 8000}}), ElementsAre(8, 0));
  EXPECT_THAT(Shares(8, {Night(8), {.priority = -1, .work = 1}}), ElementsAre(8, 0));
  Claim tight = Night(8);
  tight.fewest = 8;
  EXPECT_THAT(Shares(8, {tight, {.work = 1}}), ElementsAre(8, 0));
}

TEST(Shares, ABorrowerKeepsItsWorkersWhileTheLenderEnds) {
  Claim ending = Night(8);
  ending.work = 1;
  EXPECT_THAT(Shares(8, {ending, {.wanted = 8, .work = 32, .held = 1}}), ElementsAre(7, 1));
}

TEST(Shares, AnUrgentJobTakesAFewWorkersIfThoseWillDoAndOtherwiseAll) {
  EXPECT_THAT(Shares(8, {{.priority = 1, .wanted = 8, .work = 1}, Night(8)}), ElementsAre(1, 7));
  EXPECT_THAT(Shares(8, {{.priority = 1, .wanted = 8, .work = 80}, Night(8)}), ElementsAre(8, 0));
}

TEST(Shares, SmallJobsDoNotStarveALargeOneThatCameBeforeThem) {
  const Claim running{.wanted = 4, .work = 4, .held = 4};
  EXPECT_THAT(Shares(8, {running, {.wanted = 8, .work = 800}, {.work = 1}}), ElementsAre(4, 0, 0));
  EXPECT_THAT(Shares(8, {running, {.work = 1}, {.work = 1}}), ElementsAre(4, 1, 1));
}

TEST(Shares, EveryCrewCanRunItsJobAndNoWorkerIsInTwo) {
  std::mt19937 random(1);
  for (int round = 0; round < 20'000; ++round) {
    const size_t workers = 1 + random() % 40;
    std::vector<Claim> claims(1 + random() % 6);
    for (int64_t priority = 0; Claim& claim : claims) {
      priority -= random() % 3 == 0 ? 1 : 0;
      claim = {priority, 1 + random() % 8, 1 + random() % 50};
      if (random() % 8 > 0) claim.work = static_cast<double>(1U << random() % 16) / 8;
      if (random() % 2 > 0) claim.held = random() % workers;
    }
    const std::vector<size_t> shares = Shares(workers, claims);
    ASSERT_GT(shares[0], 0);
    ASSERT_LE(std::reduce(shares.begin(), shares.end()), workers);
    for (size_t job = 0; job < claims.size(); ++job)
      ASSERT_TRUE(shares[job] == 0 || shares[job] >= std::min(claims[job].fewest, workers));
  }
}

TEST(Shares, TheWorkerWithTheLeastAtStakeMoves) {
  std::vector<Post> posts{{0, 5}, {0, 1}, {0, 9}, {}};
  FillShares(std::vector<size_t>{2, 1, 1}, posts,
             [](size_t claim, size_t worker) { return claim == 1 && worker == 1; });
  EXPECT_THAT((std::vector{posts[0].claim, posts[1].claim, posts[2].claim, posts[3].claim}),
              ElementsAre(0, 1, 0, 2));
}

}  // namespace
}  // namespace nearjoin
