// The promises that only a run without a storm can check, since a storm may hide any worker for a while:
// a job is planned for all sound workers, names the bad ones, and fails promptly if it is at fault itself.
#pragma once

#include <map>
#include <set>
#include <string>

#include "plan/plan.pb.h"
#include "sim/auditor.h"
#include "sim/cast.h"

namespace nearjoin::sim {

class CalmAuditor {
 public:
  // The run has only this hazard.
  CalmAuditor(World& world, Auditor& auditor, const Cast& cast, Hazard hazard);

 private:
  void OnOrders(const Machine& worker, const std::string& job_id);
  void NoteDefect(const Address& worker, const std::string& job_id);
  void CheckPlan(const Plan& plan);
  void CheckEnding(const JobStatus& status);

  World& world_;
  const Cast& cast_;
  Hazard hazard_;
  std::map<Address, std::string> ordered_job_;  // What each worker was last told to work on.
  // For each job: when each bad worker first met its defect, and when the leader last gave orders.
  std::map<std::string, std::map<Address, double>> defect_met_at_;
  std::map<std::string, double> last_orders_at_;
  std::set<std::string> unaffected_jobs_;
  double waited_before_ = 0;  // World::WaitedSeconds when a job was last accepted or ended.
};

}  // namespace nearjoin::sim
