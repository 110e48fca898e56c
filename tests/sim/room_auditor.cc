#include "sim/room_auditor.h"

#include "cluster/timeouts.h"
#include "job/ledger.h"
#include "plan/steps.h"
#include "planner/planner.h"
#include "sim/auditor.h"
#include "sim/process.h"

namespace nearjoin::sim {
namespace {

// The timer for another try at some work holds on to its rows.
constexpr double kLastTimerSeconds = 2 * kLongestRetrySeconds;

}  // namespace

RoomAuditor::RoomAuditor(World& world) : world_(world) {
  world.send_watchers.emplace_back([this](const Machine& from, const Message& message) {
    if (message.has_orders()) ReadPlan(message.orders());
    if (message.has_heartbeat()) Check(from, message.heartbeat());
  });
}

void RoomAuditor::ReadPlan(const Orders& orders) {
  if (orders.run_id().empty() || runs_.contains(orders.run_id())) return;
  try {
    runs_.emplace(orders.run_id(), Ledger(world_.store, kStateUrl).ReadRun(orders.job_id(), orders.run_id()));
  } catch (const Error&) {
    // Then no worker can read it either.
    return;
  }
}

void RoomAuditor::Check(const Machine& worker, const Heartbeat& heartbeat) {
  const auto require = [&](uint64_t held, uint64_t room, std::string_view what) {
    if (held > room)
      world_.Fail(std::format("{} holds {} {}, with room for {}", worker.address, held, what, room));
  };
  const uint64_t scratch_bytes = worker.process->scratch().held_bytes();
  const uint64_t stripes = heartbeat.ready_stripes_size() + heartbeat.loading_stripes_size();
  auto& [heard_at, idle_seconds] = idleness_[worker.address];
  const double gap = world_.timeline.now() - std::exchange(heard_at, world_.timeline.now());
  const bool is_idle = heartbeat.run_id().empty() && stripes == 0 && !worker.process->has_work();
  // A pause does not count, since it stops the worker's timers too.
  idle_seconds = is_idle ? idle_seconds + std::min(gap, kBeatSeconds) : 0;
  if (idle_seconds > kLastTimerSeconds) require(scratch_bytes, 0, "bytes of scratch after a job");
  if (!runs_.contains(heartbeat.run_id())) return;
  Run& run = runs_.at(heartbeat.run_id());
  const Plan& plan = run.plan;
  if (heartbeat.has_failed_task()) run.failed_tasks.insert(TaskId::Of(heartbeat.failed_task()));
  if (!heartbeat.running().empty() && !HasMemoryFor(plan, worker.memory_bytes))
    require(plan.worker_bytes(), worker.memory_bytes, "bytes for its tasks");
  if (heartbeat.stripes_name() == plan.stripes_name() && heartbeat.has_store())
    require(stripes, plan.layout().max_stripes_per_worker(), "stripes");
  // A crew that is too small tries a failed task without room, to tell whose fault it is.
  std::map<uint32_t, uint32_t> products;
  for (const Task& task : heartbeat.products()) {
    if (!run.failed_tasks.contains(TaskId::Of(task))) ++products[task.step()];
  }
  for (const auto& [step, count] : products) {
    if (const uint32_t room = StepAt(plan, step).products_per_worker(); room > 0)
      require(count, room, std::format("products of step {}", step));
  }
}

}  // namespace nearjoin::sim
