#include "sim/effort.h"

#include "base/arithmetic.h"
#include "plan/folders.h"
#include "plan/steps.h"
#include "sim/ordered_plan.h"

namespace nearjoin::sim {
namespace {

// For each wave of blocks, as the planner prices a stripe that loses its codes.
constexpr uint64_t kStopsPerWave = 5;

Amounts<uint64_t> Planned(const Plan& plan) {
  const Layout& layout = plan.layout();
  const uint64_t workers = plan.fleet().workers();
  const uint64_t copies = std::max(uint64_t{layout.stripes()} * layout.copies(), workers);
  Amounts<uint64_t> planned;
  std::optional<uint32_t> pass;
  for (const Step& step : plan.steps()) {
    if (step.kind() == Step::READ_BASE) planned.reads += std::max<uint64_t>(step.tasks(), workers);
    if (step.has_pass() && std::exchange(pass, step.pass()) != step.pass()) planned.copies += copies;
    if (step.kind() != Step::SCORE || !layout.has_elevator()) continue;
    const uint64_t wave = workers * layout.blocks_per_worker();
    planned.stops += kStopsPerWave * copies * DivideUp(step.tasks(), wave);
  }
  return planned;
}

}  // namespace

std::string Effort::ExcessOver(const Amounts<double>& multiples) const {
  const double turnover = static_cast<double>(lives.size()) / static_cast<double>(workers.size());
  for (const auto& [name, count, plans, multiple] :
       {std::tuple("stops", done.stops, planned.stops, multiples.stops),
        {"copies", done.copies, planned.copies, multiples.copies},
        {"reads", done.reads, planned.reads, multiples.reads}}) {
    if (static_cast<double>(count) > multiple * turnover * static_cast<double>(plans))
      return std::format("{} {} are over {} times the plan's {}", count, name, multiple, plans);
  }
  return "";
}

std::string Effort::ToString() const {
  return std::format(
      "{} stops of {} planned, {} copies of {}, {} reads of {}; {} codes dropped, {} full inboxes, {} tiles "
      "declined, {} relief copies, {} stripes and {} chunks read again; the oldest block stood for {:.1f} s",
      done.stops, planned.stops, done.copies, planned.copies, done.reads, planned.reads, dropped_codes,
      full_inboxes, declined_tiles, relief_copies, stripes_read_again, chunks_read_again, standstill_seconds);
}

EffortMeter::EffortMeter(World& world) : world_(world) {
  world.send_watchers.emplace_back(std::bind_front(&EffortMeter::OnMessage, this));
}

void EffortMeter::Note(std::string_view shortcut) {
  ThreadChooser::Note(shortcut);
  const auto worker = workers_.find(world_.acting);
  if (worker == workers_.end() || worker->second.run == nullptr) return;
  Effort& effort = *worker->second.run->effort;
  effort.done.stops += shortcut == "stop" ? 1 : 0;
  effort.dropped_codes += shortcut == "dropped codes" ? 1 : 0;
  effort.full_inboxes += shortcut == "full inbox" ? 1 : 0;
}

void EffortMeter::OnMessage(const Machine& from, const Message& message) {
  if (message.has_orders()) ReadPlan(message.orders());
  if (message.has_heartbeat()) OnHeartbeat(from, message.heartbeat());
  const PeerMessage& peer = message.peer();
  Run* run = peer.has_decline() || peer.has_result() ? Find(peer.plan_id()) : nullptr;
  if (run == nullptr) return;
  run->effort->declined_tiles += peer.decline().keys_size();
  if (peer.has_result()) NoteMove(*run, TaskId::Of(peer.result().task()));
}

void EffortMeter::ReadPlan(const Orders& orders) {
  if (orders.plan_id().empty() || runs_.contains(orders.plan_id())) return;
  const std::optional<Plan> plan = PlanNamedBy(world_, orders);
  if (!plan) return;
  Effort& effort = efforts_[JobRunOf(*plan)];
  const auto [stops, copies, reads] = Planned(*plan);
  effort.planned = {std::max(effort.planned.stops, stops), std::max(effort.planned.copies, copies),
                    std::max(effort.planned.reads, reads)};
  runs_[orders.plan_id()] = {.effort = &effort, .plan = *plan};
}

EffortMeter::Run* EffortMeter::Find(const std::string& plan_id) {
  const auto run = runs_.find(plan_id);
  return run == runs_.end() ? nullptr : &run->second;
}

void EffortMeter::OnHeartbeat(const Machine& machine, const Heartbeat& heartbeat) {
  Worker& worker = workers_[&machine];
  if (heartbeat.incarnation() != worker.incarnation) worker = {};
  if (worker.incarnation != 0 && heartbeat.sequence() == worker.sequence) return;
  Worker before = std::exchange(worker, {heartbeat.incarnation(), heartbeat.sequence(),
                                         Find(heartbeat.plan_id()), heartbeat.stripes_name()});
  if (before.stripes_name != worker.stripes_name) before.stripes.clear();
  if (before.run != worker.run) before.tasks.clear();
  worker.ready.insert(heartbeat.ready_stripes().begin(), heartbeat.ready_stripes().end());
  worker.stripes = worker.ready;
  worker.stripes.insert(heartbeat.loading_stripes().begin(), heartbeat.loading_stripes().end());
  if (worker.run == nullptr) return;
  Run& run = *worker.run;
  run.effort->workers.insert(&machine);
  run.effort->lives.insert(worker.incarnation);
  for (const uint32_t stripe : worker.stripes) {
    if (!before.stripes.contains(stripe)) CountCopy(run, stripe);
  }
  for (const uint32_t stripe : worker.ready) {
    if (run.PassOf(stripe) == run.pass) run.were_ready.insert(stripe);
  }
  for (const Task& task : heartbeat.running()) {
    if (!before.tasks.contains(*worker.tasks.insert(TaskId::Of(task)).first))
      CountTask(run, TaskId::Of(task));
  }
  for (const FinishedTask& finished : heartbeat.finished()) {
    const TaskId task = TaskId::Of(finished.receipt().task());
    if (!before.tasks.contains(*worker.tasks.insert(task).first)) CountTask(run, task);
    if (run.open_blocks.contains(task)) NoteMove(run, task);
    run.open_blocks.erase(task);
  }
}

void EffortMeter::CountCopy(Run& run, uint32_t stripe) {
  ++run.effort->done.copies;
  if (std::exchange(run.pass, run.PassOf(stripe)) != run.PassOf(stripe)) run.were_ready.clear();
  if (!run.were_ready.contains(stripe)) return;
  const bool has_holder = std::ranges::any_of(workers_, [&](const auto& each) {
    const auto& [machine, worker] = each;
    return machine->process != nullptr && worker.run == &run && worker.ready.contains(stripe);
  });
  ++(has_holder ? run.effort->relief_copies : run.effort->stripes_read_again);
}

void EffortMeter::CountTask(Run& run, TaskId task) {
  if (std::cmp_greater_equal(task.step, run.plan.steps_size())) return;
  const Step::Kind kind = StepAt(run.plan, task.step).kind();
  const bool is_new = run.begun.insert(task).second;
  if (kind == Step::SCORE && is_new) run.open_blocks.insert(task);
  if (kind != Step::READ_BASE) return;
  ++run.effort->done.reads;
  run.effort->chunks_read_again += is_new ? 0 : 1;
}

void EffortMeter::NoteMove(Run& run, TaskId block) {
  if (!run.open_blocks.contains(block)) return;
  const double now = world_.timeline.now();
  if (run.moved_at && block != *run.open_blocks.begin()) return;
  run.effort->standstill_seconds = std::max(run.effort->standstill_seconds, now - run.moved_at.value_or(now));
  run.moved_at = now;
}

}  // namespace nearjoin::sim
