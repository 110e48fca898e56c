// Notices that this worker gets far less CPU time than it has work for, as under a quota or beside a greedy
// neighbour. Only the leader can tell whether the other workers get any more.
#pragma once

#include <cmath>
#include <utility>

#include "cluster/runtime.h"
#include "cluster/timeouts.h"

namespace nearjoin {

class CoreWatch {
 public:
  explicit CoreWatch(Runtime& runtime) : runtime_(runtime) {}

  void Tick() {
    const Runtime::CpuSeconds cpu = runtime_.Cpu();
    const double seconds = runtime_.Now() - std::exchange(ticked_at_, runtime_.Now());
    const double got = cpu.computing - std::exchange(computed_, cpu.computing);
    // Neither a pause nor a wait for the disk says anything about the cores.
    if (seconds > kPingSeconds || runtime_.scratch().is_busy()) return;
    const double kept = std::exp(-seconds / kSpeedWindowSeconds);
    const auto threads = static_cast<double>(runtime_.pool().width());
    wanted_ = kept * wanted_ + seconds * cpu.busy_threads / threads;
    got_ = kept * got_ + got / threads;
    if (wanted_ > kBeatSeconds) slowness_ = std::clamp(wanted_ / got_, 1.0, 1000.0);
    worst_ = std::max(worst_ * std::exp2(-seconds / kStrikeHalfLifeSeconds), IsBehind() ? *slowness_ : 0);
  }

  void Describe(Heartbeat& heartbeat) const {
    if (!slowness_) return;
    // Workers that share cores are slow in turn, so one that has little to do now speaks of its worst time.
    heartbeat.mutable_cores()->set_measure(IsBehind() ? *slowness_ : std::max(*slowness_, worst_));
    if (IsBehind())
      heartbeat.mutable_cores()->set_complaint(
          "it gets far less CPU time than the others: check its quota, and what else runs there");
  }

 private:
  bool IsBehind() const { return wanted_ - got_ > kSpeedWindowSeconds / 3; }

  Runtime& runtime_;
  double ticked_at_ = 0;
  double computed_ = 0;
  // Lately, in seconds for each thread.
  double wanted_ = 0;
  double got_ = 0;
  std::optional<double> slowness_;  // When it last had work.
  double worst_ = 0;
};

}  // namespace nearjoin
