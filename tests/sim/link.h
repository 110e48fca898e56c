// A limited number of bytes a second, which all transfers under way share equally, as TCP connections do.
#pragma once

#include <cmath>
#include <functional>
#include <map>
#include <memory>

#include "sim/timeline.h"

namespace nearjoin::sim {

class Link {
 public:
  // It follows changes to `bytes_per_second`, from the next start or end of a transfer.
  Link(Timeline& timeline, const double& bytes_per_second)
      : timeline_(timeline), bytes_per_second_(bytes_per_second) {}

  void Transfer(double bytes, std::function<void()> done) {
    if (std::isinf(bytes_per_second_)) return done();
    CatchUp();
    transfers_.emplace(carried_ + bytes, std::move(done));
    AwaitNextEnd();
  }

 private:
  void CatchUp() {
    carried_ += (timeline_.now() - caught_up_at_) * share_;
    caught_up_at_ = timeline_.now();
  }

  void AwaitNextEnd() {
    ++alarm_;
    share_ = transfers_.empty() ? 0 : bytes_per_second_ / static_cast<double>(transfers_.size());
    if (transfers_.empty()) return;
    timeline_.After(std::max(0.0, transfers_.begin()->first - carried_) / share_, [this, alarm = alarm_] {
      if (alarm != alarm_) return;
      CatchUp();
      const auto ended = transfers_.extract(transfers_.begin());
      AwaitNextEnd();
      ended.mapped()();
    });
  }

  Timeline& timeline_;
  const double& bytes_per_second_;
  // All transfers move at one speed, so one count serves them all. Each ends when the count reaches its key.
  double carried_ = 0;
  std::multimap<double, std::function<void()>> transfers_;
  double share_ = 0;  // Bytes a second, for each transfer.
  double caught_up_at_ = 0;
  uint64_t alarm_ = 0;  // Only the latest counts.
};

// The slower of the two links decides when the bytes have arrived.
inline void TransferOver(Link& first, Link& second, double bytes, std::function<void()> done) {
  const auto half_done = [left = std::make_shared<int>(2), done = std::move(done)] {
    if (--*left == 0) done();
  };
  first.Transfer(bytes, half_done);
  second.Transfer(bytes, half_done);
}

}  // namespace nearjoin::sim
