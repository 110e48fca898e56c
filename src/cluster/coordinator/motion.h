// Tells from heartbeats whether a job's workers get anything done, which the tasks that they hold do not.
#pragma once

#include <limits>
#include <unordered_map>

#include "cluster/runtime.h"
#include "cluster/timeouts.h"

namespace nearjoin {

class Motion {
 public:
  void Hear(const Address& worker, const Heartbeat& says, double now) {
    constexpr double kIdleCores = 0.2;  // The most that a worker takes for its messages.
    Reading& before = readings_[worker];
    const Clocks& clocks = says.clocks();
    const double seconds = clocks.seconds() - before.clocks.seconds();
    if (seconds >= 0 && seconds < kPingSeconds) return;
    const double computed = (clocks.computing() - before.clocks.computing()) * says.threads();
    const bool computes = computed > kIdleCores * seconds || !says.cores().complaint().empty();
    const uint64_t calls = says.store().calls() + says.store().working_files();
    if (says.trouble().empty() && (computes || calls > before.calls)) moved_at_ = now;
    if (clocks.store() > before.clocks.store()) waited_at_ = now;
    before = {clocks, calls};
  }

  // Some worker that is in no trouble has lately computed, ended a call to the store, or moved a working
  // file.
  bool IsMoving(double now) const { return now - moved_at_ < kTroubleSeconds; }
  bool AwaitsStore(double now) const { return now - waited_at_ < kTroubleSeconds; }

 private:
  struct Reading {
    Clocks clocks;
    uint64_t calls = 0;
  };

  std::unordered_map<Address, Reading> readings_;
  double moved_at_ = -std::numeric_limits<double>::infinity();
  double waited_at_ = moved_at_;
};

}  // namespace nearjoin
