// A worker's part in one run of a job: it follows the latest orders, and routes its peers' messages.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/worker/holder.h"
#include "cluster/worker/owner.h"
#include "cluster/worker/peer_check.h"

namespace nearjoin {

class Shift {
 public:
  Shift(Runtime& runtime, const Orders& orders, std::function<void()> report_now);

  const std::string& run_id() const { return site_.run_id; }
  // All background work holds the engine, so this expires once the shift and that work are over.
  std::weak_ptr<const Engine> engine() const { return site_.engine; }

  void Follow(Orders orders);
  void Receive(const Address& from, PeerMessage message);
  void OnPong() { peer_check_.OnPong(); }
  void Describe(Heartbeat& heartbeat) const;

 private:
  struct Assignment {
    explicit Assignment(Runtime& runtime) : scope(runtime) {}
    std::optional<Owner> owner;
    std::optional<FinishedTask> finished;
    Scope scope;
  };

  void Begin(std::shared_ptr<const Engine> engine);
  void Apply();
  void Start(TaskId task, Assignment& assignment);
  void Note(const Error& error);
  void Tick();
  Owner* OwnerOf(const TileKey& key);

  Site site_;
  Orders orders_;
  Holder holder_;
  PeerCheck peer_check_{site_};
  std::map<TaskId, Assignment> assignments_;
  std::vector<std::pair<Address, PeerMessage>> early_;  // From before the plan was read.
  std::optional<Failure> failure_;
  std::string trouble_;
  double trouble_at_ = 0;
  Scope scope_;
};

}  // namespace nearjoin
