// A plan of two steps, and a roster whose heartbeats the test writes.
#pragma once

#include <gmock/gmock.h>

#include "cluster/coordinator/roster.h"
#include "cluster/scripted_runtime.h"
#include "plan/build.h"
#include "support/memory_store.h"

namespace nearjoin {

inline constexpr uint32_t kReading = 0;
inline constexpr uint32_t kScoring = 1;

// Two ranges of queries are read into memory, and then two blocks meet one stripe.
inline Plan SmallPlan(uint32_t workers) {
  Plan plan;
  plan.set_job_id("job");
  plan.set_run_id("run");
  plan.set_state_url("/state");
  plan.mutable_spec()->set_out("/out");
  plan.mutable_fleet()->set_workers(workers);
  plan.set_worker_bytes(1000);
  Layout& layout = *plan.mutable_layout();
  layout.set_passes(1);
  layout.set_stripes(1);
  layout.set_stripes_per_worker(1);
  layout.set_max_stripes_per_worker(1);
  layout.set_fewest_workers(1);
  layout.set_reads_per_worker(4);
  layout.set_reads_per_fleet(16);
  Step& reading = *plan.add_steps();
  reading.set_kind(Step::READ_QUERIES);
  reading.set_keeping(Step::IN_MEMORY);
  Step& scoring = *plan.add_steps();
  scoring.set_kind(Step::SCORE);
  scoring.add_after(kReading);
  scoring.set_pass(0);
  for (Step& step : *plan.mutable_steps()) {
    step.set_tasks(2);
    step.set_tasks_per_worker(1);
  }
  return plan;
}

class FourWorkers : public testing::Test {
 protected:
  FourWorkers() {
    for (const char* worker : {"a", "b", "c", "d"}) {
      Heartbeat& heartbeat = says[worker];
      heartbeat.set_build_generation(kBuildGeneration);
      heartbeat.set_incarnation(1);
      heartbeat.set_memory_bytes(plan.worker_bytes());
      heartbeat.set_plan_id(plan.run_id());
      heartbeat.mutable_store();
    }
    HearAll();
  }

  void HearAll() {
    for (auto& [worker, heartbeat] : says) {
      heartbeat.set_sequence(heartbeat.sequence() + 1);
      runtime.Hear(worker);
      roster.HearPong(worker);
      roster.Hear(worker, heartbeat);
    }
  }

  static Failure FailureOf(const std::string& message) {
    Failure failure;
    failure.set_message(message);
    return failure;
  }

  Plan plan = SmallPlan(4);
  MemoryStore store;
  ScriptedRuntime runtime{"leader", store};
  Roster roster{runtime};
  std::map<Address, Heartbeat> says;
};

}  // namespace nearjoin
