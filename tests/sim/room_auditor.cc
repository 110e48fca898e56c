#include "sim/room_auditor.h"

#include "cluster/timeouts.h"
#include "plan/steps.h"
#include "planner/index_layout.h"
#include "planner/planner.h"
#include "planner/streaming.h"
#include "planner/table_placing.h"
#include "sim/ordered_plan.h"
#include "sim/process.h"

namespace nearjoin::sim {
namespace {

// The timer for another try at some work holds on to its rows.
constexpr double kLastTimerSeconds = 2 * kLongestRetrySeconds;
// Of one file, which is a slot or a table of a product. The planner counts on a share of the rows for these,
// which tiny files pass.
constexpr uint64_t kHeaderBytes = 2 << 10;
constexpr uint64_t kTablesOfQueries = 5;  // Rows, counts, ids, addresses and the sample.
constexpr uint64_t kTablesOfOthers = 2;

uint64_t PlannedScratchBytes(const Plan& plan) {
  Layout layout = plan.layout();
  const uint32_t fewest = std::max(layout.fewest_workers(), 1U);
  if (plan.has_opening()) return 0;
  if (plan.has_index()) return IndexScratchBytes(plan, layout, fewest);
  if (layout.stripes() == 0) return plan.worker_scratch_bytes();
  // The planner adds a stripe, and takes off a quarter of the workers.
  layout.set_stripes_per_worker(layout.max_stripes_per_worker() - 1);
  const JobShape shape = HeldShape(ShapeOf(plan), plan.fleet(), layout);
  return ScratchBytes({shape, plan.fleet(), plan.spec().tuning()}, layout, fewest + (fewest - 1) / 3);
}

}  // namespace

RoomAuditor::RoomAuditor(World& world) : world_(world) {
  world.send_watchers.emplace_back([this](const Machine& from, const Message& message) {
    if (message.has_orders()) ReadPlan(message.orders());
    if (message.has_heartbeat()) Check(from, message.heartbeat());
  });
}

void RoomAuditor::ReadPlan(const Orders& orders) {
  if (orders.plan_id().empty() || runs_.contains(orders.plan_id())) return;
  if (const auto plan = PlanNamedBy(world_, orders))
    runs_[orders.plan_id()] = {*plan, PlannedScratchBytes(*plan)};
}

uint64_t RoomAuditor::ScratchRoom(const Machine& worker, const Heartbeat& heartbeat) const {
  const uint64_t stripes = heartbeat.ready_stripes_size() + heartbeat.loading_stripes_size();
  // Work that is under way keeps its rows, also after they or their job have been dropped.
  if (worker.process->has_work()) return UINT64_MAX;
  if (heartbeat.plan_id().empty() && stripes == 0) return 0;
  const auto run = runs_.find(heartbeat.plan_id());
  if (run == runs_.end() || !heartbeat.leaving_plan_id().empty()) return UINT64_MAX;
  const Plan& plan = run->second.plan;
  // Those were counted under their own job's plan.
  if (stripes > 0 && heartbeat.stripes_name() != plan.stripes_name()) return UINT64_MAX;
  uint64_t files = 0;
  const auto count_files = [&](uint32_t number) {
    const Step& step = StepAt(plan, number);
    if (step.keeping() == Step::ON_SCRATCH)
      files += step.kind() == Step::READ_QUERIES ? kTablesOfQueries : kTablesOfOthers;
  };
  for (const uint64_t product : heartbeat.products()) count_files(TaskId::Unpack(product).step);
  for (const Task& task : heartbeat.running()) count_files(task.step());
  if (const Layout& layout = plan.layout(); layout.values_on_scratch() && stripes > 0)
    files += StripesAreGathered(plan) ? stripes * layout.slots_per_stripe() : plan.chunks_size();
  return run->second.scratch_bytes + files * kHeaderBytes;
}

void RoomAuditor::Check(const Machine& worker, const Heartbeat& heartbeat) {
  const auto require = [&](uint64_t held, uint64_t room, std::string_view what) {
    if (held > room)
      world_.Fail(std::format("{} holds {} {}, with room for {}", worker.address, held, what, room));
  };
  const uint64_t scratch_bytes = worker.process->scratch().held_bytes();
  const uint64_t stripes = heartbeat.ready_stripes_size() + heartbeat.loading_stripes_size();
  auto& [heard_at, excess_seconds] = excess_[worker.address];
  const double gap = world_.timeline.now() - std::exchange(heard_at, world_.timeline.now());
  const uint64_t scratch_room = ScratchRoom(worker, heartbeat);
  // A pause does not count, since it stops the worker's timers too.
  excess_seconds = scratch_bytes > scratch_room ? excess_seconds + std::min(gap, kBeatSeconds) : 0;
  if (excess_seconds > kLastTimerSeconds) require(scratch_bytes, scratch_room, "bytes of scratch");
  if (!runs_.contains(heartbeat.plan_id())) return;
  Run& run = runs_.at(heartbeat.plan_id());
  const Plan& plan = run.plan;
  if (heartbeat.has_failed_task()) run.failed_tasks.insert(TaskId::Of(heartbeat.failed_task()));
  if (!heartbeat.running().empty() && !HasMemoryFor(plan, worker.memory_bytes))
    require(plan.worker_bytes(), worker.memory_bytes, "bytes for its tasks");
  if (heartbeat.stripes_name() == plan.stripes_name() && heartbeat.has_store())
    require(stripes, plan.layout().max_stripes_per_worker(), "stripes");
  // A crew that is too small tries a failed task without room, to tell whose fault it is.
  std::map<uint32_t, uint32_t> products;
  for (const uint64_t product : heartbeat.products()) {
    if (const TaskId task = TaskId::Unpack(product); !run.failed_tasks.contains(task)) ++products[task.step];
  }
  for (const auto& [step, count] : products) {
    if (const uint32_t room = StepAt(plan, step).products_per_worker(); room > 0)
      require(count, room, std::format("products of step {}", step));
  }
}

}  // namespace nearjoin::sim
