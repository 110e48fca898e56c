// Writes the log of routes: whatever the crew, the placement and the board have that the log does not.
#pragma once

#include <set>

#include "cluster/coordinator/placement.h"
#include "cluster/coordinator/task_board.h"
#include "cluster/route_log.h"

namespace nearjoin {

class RouteBook {
 public:
  explicit RouteBook(Runtime& runtime) : runtime_(runtime), log_(runtime, runtime.Random()) {}

  RouteLog& log() { return log_; }
  // A large fleet gets its changes once a tick, unless this is called.
  void Hurry() { due_at_ = 0; }
  void Publish(const std::set<Address>& crew, TaskBoard& board, Placement& placement);
  // Sends the worker what it lacks, if the tree has brought it nothing for that long.
  void Mend(const Address& worker, const Heartbeat& heartbeat, double patience);
  void NoteCrewChange() { has_crew_changed_ = true; }

 private:
  Runtime& runtime_;
  RouteLog log_;
  double due_at_ = 0;
  bool has_crew_changed_ = false;
  std::map<Address, std::pair<uint32_t, double>> laggards_;  // How many changes each has, and since when.
  std::set<Address> orphans_;                                // They do not reach their parents in the tree.
};

}  // namespace nearjoin
