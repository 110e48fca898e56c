#include "monitor/board.h"

#include <gmock/gmock.h>

#include <thread>
#include <vector>

namespace nearjoin {
namespace {

std::vector<double> Rates(const Series& series) {
  std::vector<double> rates;
  for (const Series::Point& point : series.points()) rates.push_back(point.pairs_per_second);
  return rates;
}

TEST(Series, KeepsTheMeansOfTheLatestIntervals) {
  Series series(/*interval_ms=*/100, /*capacity=*/2);
  for (const int64_t time_ms : {0, 100, 150, 420}) series.Add({time_ms, static_cast<double>(time_ms)});
  EXPECT_THAT(Rates(series), testing::ElementsAre(125, 420));
}

TEST(Board, ShowsEvenAJobThatRanBetweenTwoReadings) {
  Board board;
  ClusterStatus status;
  int64_t time_ms = 0;
  for (const uint64_t pairs : {0, 0, 5000, 5000, 5000}) {
    status.set_pairs_scored(pairs);
    board.Post(status, time_ms += 1000);
  }
  EXPECT_THAT(Rates(board.Read().minutes), testing::ElementsAre(0, 0, 2500, 2500, 0));
}

TEST(Board, HasNoFreshViewOnceTheLoopStopsPosting) {
  Board board;
  board.Post({}, 0);
  std::this_thread::sleep_for(std::chrono::seconds(1));
  EXPECT_FALSE(board.ReadFresh());
}

}  // namespace
}  // namespace nearjoin
