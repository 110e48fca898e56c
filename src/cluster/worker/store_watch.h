// Times this worker's calls to the store. One to a share may neither fail nor return, and one to a bucket
// fails only after minutes. Only the leader can tell whether the other workers' calls are any quicker.
#pragma once

#include <algorithm>
#include <format>

#include "cluster/guarded_store.h"
#include "cluster/runtime.h"
#include "cluster/timeouts.h"

namespace nearjoin {

class StoreWatch {
 public:
  // Ticks leave out the worker's own pauses.
  void Tick(GuardedStore& store) {
    store.Age(kTickSeconds);
    std::vector<GuardedStore::Call> calls = store.CallsOlderThan(kBeatSeconds);
    std::erase_if(calls, std::mem_fn(&GuardedStore::Call::is_listing));
    GuardedStore::Call oldest = calls.empty() ? GuardedStore::Call() : std::move(calls.front());
    if (oldest.seconds <= oldest_.seconds) longest_seconds_ = std::max(longest_seconds_, oldest_.seconds);
    oldest_ = std::move(oldest);
  }

  bool is_waiting() const { return oldest_.seconds > kLateTaskSeconds; }

  void Describe(Heartbeat& heartbeat) const {
    if (longest_seconds_ > 0) heartbeat.mutable_store_wait()->set_longest_ended_seconds(longest_seconds_);
    if (!is_waiting()) return;
    Slowness& wait = *heartbeat.mutable_store_wait();
    wait.set_seconds(oldest_.seconds);
    wait.set_complaint(
        std::format("the store does not answer it about {}: check its mounts and its network", oldest_.url));
  }

 private:
  GuardedStore::Call oldest_;
  double longest_seconds_ = 0;
};

}  // namespace nearjoin
