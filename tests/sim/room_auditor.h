// Checks, at each heartbeat, that a worker holds no more than its job's plan has made room for.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/task_id.h"
#include "plan/plan.pb.h"
#include "sim/world.h"

namespace nearjoin::sim {

class RoomAuditor {
 public:
  explicit RoomAuditor(World& world);

 private:
  struct Run {
    Plan plan;
    std::set<TaskId> failed_tasks;
  };
  struct Idleness {
    double heard_at = 0;
    double seconds = 0;
  };

  void ReadPlan(const Orders& orders);
  void Check(const Machine& worker, const Heartbeat& heartbeat);

  World& world_;
  std::map<std::string, Run> runs_;
  std::map<Address, Idleness> idleness_;
};

}  // namespace nearjoin::sim
