// What the parts of a worker share while it works on one job.
#pragma once

#include <algorithm>
#include <memory>
#include <set>
#include <vector>

#include "cluster/scope.h"
#include "cluster/task_id.h"
#include "join/engine.h"

namespace nearjoin {

// Routes, by address.
class Directory {
 public:
  Directory() = default;
  explicit Directory(Routes routes)
      : routes_(std::move(routes)), alive_(routes_.workers().begin(), routes_.workers().end()) {}

  uint64_t version() const { return routes_.version(); }
  bool IsAlive(const Address& worker) const { return alive_.contains(worker); }

  // Empty if there is no worker.
  Address Pick(uint64_t random) const {
    return alive_.empty() ? "" : routes_.workers(static_cast<int>(random % alive_.size()));
  }

  bool Holds(const Address& worker, uint32_t stripe) const {
    return std::ranges::count(HoldersOf(stripe), worker) > 0;
  }

  // The same order on every worker. Empty for a stripe of another pass.
  std::vector<Address> HoldersOf(uint32_t stripe) const {
    std::vector<Address> holders;
    const uint32_t index = stripe - routes_.first_stripe();
    if (index >= static_cast<uint32_t>(routes_.stripes_size())) return holders;
    for (const uint32_t worker : routes_.stripes(static_cast<int>(index)).workers()) {
      holders.push_back(routes_.workers(static_cast<int>(worker)));
    }
    return holders;
  }

 private:
  Routes routes_;
  std::set<Address> alive_;
};

struct Site {
  Runtime& runtime;
  std::string run_id;
  std::function<void()> report_now;  // Something changed that the leader waits for.
  Scope::OnError on_error;

  std::shared_ptr<const Engine> engine;
  Directory directory;
  Counters counters;
  // From sending a tile to its result, lately.
  double tile_latency = 0;

  const Layout& layout() const { return engine->plan().layout(); }
  // In core-seconds, as Runtime::Spawn takes it.
  double Cost(double worker_seconds) const { return worker_seconds * engine->plan().fleet().threads(); }

  void Send(const Address& to, PeerMessage body) {
    body.set_run_id(run_id);
    if (to != runtime.address()) counters.set_bytes_shipped(counters.bytes_shipped() + body.ByteSizeLong());
    Message message;
    *message.mutable_peer() = std::move(body);
    runtime.Send(to, std::move(message));
  }

  // Sends a message whose whole body is a tile's key, such as `&PeerMessage::mutable_offer`.
  void Send(const Address& to, TileKey* (PeerMessage::*kind)(), const TileKey& key) {
    PeerMessage body;
    *(body.*kind)() = key;
    Send(to, std::move(body));
  }
};

inline TileKey KeyOf(TaskId task, uint32_t stripe) {
  TileKey key;
  *key.mutable_task() = task.ToProto();
  key.set_stripe(stripe);
  return key;
}

}  // namespace nearjoin
