// What a holder has lately been busy with. Where blocks come in waves, that says more of the work to come
// than its queue does, which has only what is left of the open ones.
#pragma once

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "cluster/messages.pb.h"

namespace nearjoin {

class RecentWork {
 public:
  // It remembers for about `memory_seconds`.
  void Hear(const Heartbeat& says, double memory_seconds) {
    const double seconds = says.run_seconds() - std::exchange(run_seconds_, says.run_seconds());
    const double busy = says.busy_seconds() - std::exchange(busy_seconds_, says.busy_seconds());
    if (seconds <= 0) return;
    const double kept = std::exp(-seconds / memory_seconds);
    busy_share_ = kept * busy_share_ + (1 - kept) * std::max(0.0, busy) / seconds;
    for (auto& [stripe, wait] : waits_) wait *= kept;
    for (const auto& [stripe, wait] : says.waits()) waits_[stripe] += (1 - kept) * wait;
  }

  // By stripe: how much of so many seconds it would work, if all went on alike.
  std::map<uint32_t, double> Within(double seconds) const {
    double all = 0;
    for (const auto& [stripe, wait] : waits_) all += wait;
    std::map<uint32_t, double> work;
    for (const auto& [stripe, wait] : waits_) {
      if (wait > 0) work[stripe] = seconds * std::min(1.0, busy_share_) * wait / all;
    }
    return work;
  }

 private:
  double run_seconds_ = 0;
  double busy_seconds_ = 0;
  double busy_share_ = 0;
  std::map<uint32_t, double> waits_;
};

}  // namespace nearjoin
