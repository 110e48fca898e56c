// Shows other threads that a process's loop is turning.
#pragma once

#include <atomic>
#include <chrono>
#include <memory>

#include "cluster/runtime.h"

namespace nearjoin {

class Pulse {
 public:
  using Clock = std::chrono::steady_clock;

  void Beat(Clock::time_point now = Clock::now()) { last_beat_ = now; }
  bool IsAlive() const { return last_beat_.load() > Clock::now() - std::chrono::seconds(10); }

 private:
  std::atomic<Clock::time_point> last_beat_ = Clock::now();
};

// A node that beats the pulse once a second.
std::unique_ptr<Node> MakePacemaker(Runtime& runtime, Pulse& pulse);

}  // namespace nearjoin
