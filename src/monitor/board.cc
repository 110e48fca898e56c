#include "monitor/board.h"

#include <algorithm>
#include <utility>

namespace nearjoin {
namespace {

constexpr size_t kRateReadings = 3;
constexpr std::chrono::seconds kFreshFor{1};
constexpr std::chrono::seconds kLongestWait{3};

class Surveyor : public Node {
 public:
  Surveyor(Runtime& runtime, Address coordinator, Board& board)
      : runtime_(runtime), coordinator_(std::move(coordinator)), board_(board) {}

  void Start() override {
    Message message;
    message.mutable_request()->mutable_survey();
    runtime_.Send(coordinator_, std::move(message));
    runtime_.After(1, [this] { Start(); });
  }

  void Receive(const Address& /*from*/, Message message) override {
    board_.Post(std::move(*message.mutable_response()->mutable_cluster()), runtime_.WallMicros() / 1000);
  }

 private:
  Runtime& runtime_;
  const Address coordinator_;
  Board& board_;
};

}  // namespace

void Series::Add(const Point& sample) {
  const int64_t start_ms = sample.time_ms / interval_ms_ * interval_ms_;
  if (points_.empty() || points_.back().time_ms != start_ms) {
    if (points_.size() == capacity_) points_.pop_front();
    points_.push_back({.time_ms = start_ms});
    samples_in_last_ = 0;
  }
  Point& mean = points_.back();
  ++samples_in_last_;
  mean.pairs_per_second += (sample.pairs_per_second - mean.pairs_per_second) / samples_in_last_;
  mean.workers += (sample.workers - mean.workers) / samples_in_last_;
}

// Pairs are counted as heartbeats come, so the rate is taken over several readings.
double Board::UpdateRate(const ClusterStatus& status, int64_t time_ms) {
  const uint64_t pairs = status.pairs_scored();
  readings_.push_back({time_ms, pairs});
  if (readings_.size() > kRateReadings) readings_.pop_front();
  const Reading& first = readings_.front();
  return time_ms > first.time_ms ? 1e3 * static_cast<double>(pairs - first.pairs) / (time_ms - first.time_ms)
                                 : 0;
}

void Board::Post(ClusterStatus status, int64_t time_ms) {
  const auto alive = std::ranges::count_if(status.workers(), &WorkerStatus::alive);
  const Series::Point sample{time_ms, UpdateRate(status, time_ms), static_cast<double>(alive)};
  const std::lock_guard lock(mutex_);
  view_.status = std::move(status);
  view_.minutes.Add(sample);
  view_.hours.Add(sample);
  fresh_until_ = std::chrono::steady_clock::now() + kFreshFor;
  on_post_.notify_all();
}

Board::View Board::Read() const {
  const std::lock_guard lock(mutex_);
  return view_;
}

std::optional<Board::View> Board::ReadFresh() const {
  std::unique_lock lock(mutex_);
  const auto is_fresh = [this] { return std::chrono::steady_clock::now() < fresh_until_; };
  return on_post_.wait_for(lock, kLongestWait, is_fresh) ? std::optional(view_) : std::nullopt;
}

std::unique_ptr<Node> MakeSurveyor(Runtime& runtime, Address coordinator, Board& board) {
  return std::make_unique<Surveyor>(runtime, std::move(coordinator), board);
}

}  // namespace nearjoin
