// How a holder knows a tile, and how both sides name tiles in their messages.
#pragma once

#include <map>
#include <span>
#include <tuple>

#include "cluster/task_id.h"
#include "cluster/worker/peers.h"

namespace nearjoin {

inline TileKey& AddKey(TileKeys& tiles, TaskId task, uint32_t stripe, uint64_t visit) {
  *tiles.mutable_task() = task.ToProto();
  TileKey& key = *tiles.add_keys();
  key.set_stripe(stripe);
  key.set_visit(visit);
  return key;
}

struct Ticket {
  Ticket(Address owner, const Task& task, const TileKey& key)
      : task(TaskId::Of(task)),
        visit(key.visit()),
        stripe(key.stripe()),
        owner(std::move(owner)),
        queries(key.queries()),
        excluded_bytes(key.excluded_bytes()),
        standing(key.standing()) {}

  TaskId task;
  uint64_t visit;
  uint32_t stripe;
  Address owner;
  uint32_t queries;  // 0 if the key does not say.
  uint64_t excluded_bytes;
  TileKey::Standing standing;
  bool is_shared = false;  // Other workers hold its stripe too.
  bool rides = false;      // It waits for the elevator.
  bool is_parked = false;  // Its queries are on this worker.
  double offered_at = 0;
  double room = 0;  // Its share of what its tile batch takes of the queue.

  bool operator<(const Ticket& other) const {
    return std::tie(task, owner, visit) < std::tie(other.task, other.owner, other.visit);
  }
};

// Sends each of the tickets' blocks one message, such as `&PeerMessage::mutable_claim`.
inline void TellOwners(Peers& peers, TileKeys* (PeerMessage::*kind)(), std::span<const Ticket> tickets) {
  std::map<std::pair<TaskId, Address>, TileKeys> by_block;
  for (const Ticket& ticket : tickets)
    AddKey(by_block[{ticket.task, ticket.owner}], ticket.task, ticket.stripe, ticket.visit);
  for (const auto& [block, tiles] : by_block) peers.Send(block.second, kind, tiles);
}

}  // namespace nearjoin
