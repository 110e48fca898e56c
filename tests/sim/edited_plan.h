// Tiny tables never strain a worker's time or memory, so some runs give a job the plan of a large one.
#pragma once

#include <functional>

#include "job/admission.h"
#include "job/ledger.h"
#include "sim/auditor.h"

namespace nearjoin::sim {

inline constexpr uint64_t kScratchBytes = uint64_t{16} << 30;

inline Fleet FleetOf(uint32_t workers) {
  Fleet fleet;
  fleet.set_workers(workers);
  fleet.set_threads(1);
  fleet.set_memory_bytes(kWorkerBytes);
  fleet.set_scratch_bytes(kScratchBytes);
  return fleet;
}

// Accepts the job in an instant. A client's submit then finds the edited plan in the store.
inline void AcceptEdited(World& world, const Job& job, uint32_t workers,
                         const std::function<void(Plan&)>& edit) {
  Pool pool;
  const auto now_us = static_cast<int64_t>((kEpochSeconds + world.timeline.now()) * 1e6);
  const std::vector<nearjoin::Machine> machines(workers, {1, kWorkerBytes, kScratchBytes});
  Submission submission{job.id, job.spec, kStateUrl, machines, now_us, world.dice.Next()};
  submission.opens_at_once = true;
  Plan plan = Admit(world.store, submission, pool)->plan;
  plan.clear_is_tentative();
  edit(plan);
  world.store.Put(std::format("{}/jobs/{}/plan.json", kStateUrl, job.id), ToJson(plan));
}

inline void AcceptWithDeletionVectors(World& world, const Job& refresh, uint32_t workers) {
  AcceptEdited(world, refresh, workers, [](Plan& plan) { plan.mutable_index()->set_hides_rows(true); });
}

}  // namespace nearjoin::sim
