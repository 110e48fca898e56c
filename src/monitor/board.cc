#include "monitor/board.h"

#include <utility>

namespace nearjoin {
namespace {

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

void Board::Post(ClusterStatus status, int64_t time_ms) {
  Series::Point sample{.time_ms = time_ms};
  for (const WorkerStatus& worker : status.workers()) {
    if (!worker.alive()) continue;
    sample.pairs_per_second += worker.pairs_per_second() * worker.busy_share();
    ++sample.workers;
  }
  const std::lock_guard lock(mutex_);
  view_.status = std::move(status);
  view_.minutes.Add(sample);
  view_.hours.Add(sample);
}

Board::View Board::Read() const {
  const std::lock_guard lock(mutex_);
  return view_;
}

std::unique_ptr<Node> MakeSurveyor(Runtime& runtime, Address coordinator, Board& board) {
  return std::make_unique<Surveyor>(runtime, std::move(coordinator), board);
}

}  // namespace nearjoin
