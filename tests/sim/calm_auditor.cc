#include "sim/calm_auditor.h"

#include "store/url.h"

namespace nearjoin::sim {
namespace {

using enum Hazard;

constexpr double kPromptSeconds = 30;  // Beyond what the workers compute.

// How long a job may go on after a worker has met this defect, and still end without having noticed.
double SecondsToNotice(Hazard hazard) {
  if (hazard == kStoreHangs || hazard == kStateLost) return kPromptSeconds;
  return hazard == kFailingAllocations || hazard == kDamagingWorker || hazard == kScratchSlow ? 10 : 1;
}

}  // namespace

CalmAuditor::CalmAuditor(World& world, Auditor& auditor, const Cast& cast, Hazard hazard)
    : world_(world), cast_(cast), hazard_(hazard) {
  world.on_delivery = [this](const Machine& to, const Message& message) {
    if (message.has_orders()) OnOrders(to, message.orders().job_id());
  };
  world.on_defect = [this](const Machine& machine) {
    if (ordered_job_.contains(machine.address)) NoteDefect(machine.address, ordered_job_[machine.address]);
  };
  auditor.on_plan = std::bind_front(&CalmAuditor::CheckPlan, this);
  auditor.on_ending = std::bind_front(&CalmAuditor::CheckEnding, this);
}

void CalmAuditor::OnOrders(const Machine& worker, const std::string& job_id) {
  ordered_job_[worker.address] = job_id;
  last_orders_at_[job_id] = world_.timeline.now();
  // These defects show in every heartbeat.
  for (const auto& [node, hazard] : cast_.bad) {
    if (hazard == kTooSmall || hazard == kOtherBuild) NoteDefect(node, job_id);
  }
}

void CalmAuditor::NoteDefect(const Address& worker, const std::string& job_id) {
  defect_met_at_[job_id].try_emplace(worker, world_.timeline.now());
}

void CalmAuditor::CheckPlan(const Plan& plan) {
  waited_before_ = world_.WaitedSeconds();
  // An index may lie among the inputs. A worker then meets its bad output only when asked about another job.
  if ((hazard_ == kOutputUnmounted || hazard_ == kOutputReadOnly) &&
      !IsWithin(plan.spec().out(), kOutputsUrl))
    unaffected_jobs_.insert(plan.job_id());
  if (hazard_ != kSubmitDuringRestart || plan.fleet().workers() >= cast_.workers.size()) return;
  world_.Fail(std::format("{} is planned for {} of {} workers", plan.job_id(), plan.fleet().workers(),
                          cast_.workers.size()));
}

void CalmAuditor::CheckEnding(const JobStatus& status) {
  const std::string& job_id = status.job_id();
  const double waited = world_.WaitedSeconds() - std::exchange(waited_before_, world_.WaitedSeconds());
  if (!IsBadWorker(hazard_)) return;
  if (status.state() == JobStatus::FAILED && waited > kPromptSeconds) {
    world_.Fail(std::format("{} waits {:.0f} s before it fails", job_id, waited));
  }
  if (status.state() != JobStatus::COMMITTED || unaffected_jobs_.contains(job_id)) return;
  for (const auto& [worker, met_at] : defect_met_at_[job_id]) {
    const auto names_it = [&](const auto& entry) {
      return entry.worker() == worker && !entry.cause().empty();
    };
    if (last_orders_at_[job_id] - met_at > SecondsToNotice(hazard_) &&
        std::ranges::none_of(status.report().sat_out(), names_it)) {
      world_.Fail(std::format("the report of {} does not say why {} sat out", job_id, worker));
    }
  }
}

}  // namespace nearjoin::sim
