// The cluster's latest status and its recent throughput. The coordinator's loop writes it, and the
// page's threads read it, so a reader can never hold up the coordinator.
#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "cluster/runtime.h"

namespace nearjoin {

// Means over equal intervals, of which the oldest are dropped.
class Series {
 public:
  struct Point {
    int64_t time_ms = 0;
    double pairs_per_second = 0;
    double workers = 0;
  };

  Series(int64_t interval_ms, size_t capacity) : interval_ms_(interval_ms), capacity_(capacity) {}

  void Add(const Point& sample);
  const std::deque<Point>& points() const { return points_; }

 private:
  int64_t interval_ms_;
  size_t capacity_;
  std::deque<Point> points_;
  int samples_in_last_ = 0;
};

class Board {
 public:
  struct View {
    ClusterStatus status;
    Series minutes{1000, 600};
    Series hours{60'000, 720};
  };

  void Post(ClusterStatus status, int64_t time_ms);
  View Read() const;
  // A view that is at most a second old. Nothing if the loop is stuck, and none comes soon.
  std::optional<View> ReadFresh() const;

 private:
  struct Reading {
    int64_t time_ms;
    uint64_t pairs;
  };

  double UpdateRate(const ClusterStatus& status, int64_t time_ms);

  std::deque<Reading> readings_;
  mutable std::mutex mutex_;
  mutable std::condition_variable on_post_;
  std::chrono::steady_clock::time_point fresh_until_;
  View view_;
};

// A node that surveys the coordinator once a second, for the board.
std::unique_ptr<Node> MakeSurveyor(Runtime& runtime, Address coordinator, Board& board);

}  // namespace nearjoin
