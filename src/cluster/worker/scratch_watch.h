// Times this worker's scratch, and notices a disk that has all but stopped. Such a disk throws no error, yet
// holds up everyone who needs its rows. Only the leader can tell whether the other workers' are any better.
#pragma once

#include <algorithm>
#include <format>
#include <utility>

#include "base/arithmetic.h"
#include "cluster/runtime.h"
#include "cluster/timeouts.h"

namespace nearjoin {

class ScratchWatch {
 public:
  explicit ScratchWatch(const Scratch& scratch) : scratch_(scratch) {}

  // For how long some call has been under way.
  double seconds_in_use() const { return seconds_in_use_; }

  // Ticks leave out the worker's own pauses.
  void Tick() {
    constexpr double kSlowestBytes = kMiB;  // A second.
    const uint64_t moved = scratch_.effort_bytes();
    const auto fresh = static_cast<double>(moved - std::exchange(moved_, moved));
    const bool is_busy = scratch_.is_busy();
    if (is_busy) seconds_in_use_ += kTickSeconds;
    stall_seconds_ = is_busy && fresh == 0 ? stall_seconds_ + kTickSeconds : 0;
    // A slow disk has idle moments too, so those wear its lag down, and do not clear it.
    behind_seconds_ =
        std::clamp(behind_seconds_ + (is_busy ? kTickSeconds : -kTickSeconds) - fresh / kSlowestBytes, 0.0,
                   kTroubleSeconds + kSlowSeconds);
    if (behind_seconds_ >= kSlowSeconds) {
      longest_stall_seconds_ = std::max(longest_stall_seconds_, stall_seconds_ + kTickSeconds);
      quick_seconds_ = 0;
    } else if (fresh > 0) {
      quick_seconds_ += kTickSeconds;
      if (quick_seconds_ > kTroubleSeconds) longest_stall_seconds_ = 0;
    }
  }

  void Describe(Heartbeat& heartbeat) const {
    if (longest_stall_seconds_ == 0) return;
    Slowness& wait = *heartbeat.mutable_scratch();
    wait.set_measure(longest_stall_seconds_);
    if (behind_seconds_ >= kTroubleSeconds)
      wait.set_complaint(std::format("the scratch in {} is very slow", scratch_.name()));
  }

 private:
  static constexpr double kSlowSeconds =
      kTroubleSeconds / 5;  // A disk that is so far behind is no quick one.

  const Scratch& scratch_;
  uint64_t moved_ = 0;
  double seconds_in_use_ = 0;
  double behind_seconds_ = 0;
  double stall_seconds_ = 0;
  double longest_stall_seconds_ = 0;  // Since it turned slow.
  double quick_seconds_ = 0;
};

}  // namespace nearjoin
