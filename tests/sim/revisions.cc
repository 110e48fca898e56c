#include "sim/revisions.h"

#include <filesystem>

#include "job/ledger.h"
#include "planner/planner.h"
#include "sim/process.h"

namespace nearjoin::sim {

Revisions::Revisions(World& world, const Cast& cast, const std::set<Hazard>& hazards, Mishaps::Timing timing)
    : world_(world), dice_(world.dice), cast_(cast), timing_(timing) {
  const bool halves = hazards.contains(Hazard::kFleetHalves);
  const bool has_rival = hazards.contains(Hazard::kRivalPlanner);
  if (hazards.contains(Hazard::kOwnerLost)) LoseOwnersAtWaypoints();
  world_.send_watchers.emplace_back([this](const Machine& /*from*/, const Message& message) {
    for (const FinishedTask& finished : message.heartbeat().finished()) {
      const Receipt& receipt = finished.receipt();
      if (receipt.has_recall() && !receipt.has_probing())
        kept_.insert(receipt.has_amendment() ? "AMENDED" : "RULE_FROM_A_QUARTER");
    }
  });
  if (!halves && !has_rival) return;
  world_.send_watchers.emplace_back([this](const Machine& /*from*/, const Message& message) {
    const auto part = doomed_parts_.extract(message.orders().plan_id());
    if (!part) return;
    kept_.insert("LOST_KEPT_PART");
    world_.store.Delete(part.mapped());
  });
  world_.store.watchers.emplace_back([=, this, left = dice_.Int(1, 4), chance = dice_.LogReal(0.01, 0.3)](
                                         const std::string& url, WatchedStore::Change change) mutable {
    if (change != WatchedStore::Change::kCreated) return;
    if (url.find("/opened/") != std::string::npos) return OnRevision(url);
    if (left == 0) return;
    const bool is_of_block = url.ends_with(".pq") || url.find("/scratch/") != std::string::npos;
    if (halves && is_of_block && dice_.Chance(chance)) {
      --left;
      world_.timeline.After(0, [this] { LoseHalf(); });
    } else if (has_rival && url.find("/progress/") != std::string::npos && dice_.Chance(0.3)) {
      --left;
      const std::string job_id = std::filesystem::path(url).parent_path().parent_path().filename();
      world_.timeline.After(0, [this, job_id] { ReviseAsRival(job_id); });
    }
  });
}

void Revisions::LoseOwnersAtWaypoints() {
  world_.store.watchers.emplace_back(
      [this, left = dice_.Int(1, 6)](const std::string& url, WatchedStore::Change change) mutable {
        if (left == 0 || change != WatchedStore::Change::kCreated ||
            url.find("/waypoint-") == std::string::npos || world_.store.writer == nullptr)
          return;
        --left;
        kept_.insert("KEPT_WAYPOINT");
        world_.timeline.After(0, [this, owner = world_.store.writer->address] {
          TakeAway(owner, dice_.Real(0, 2), /*is_paused=*/false);
        });
      });
}

// Carries are not synced, so any that a revision counts on may be gone.
void Revisions::OnRevision(const std::string& url) {
  Plan plan;
  if (!ReadRecord(world_.store, url, plan) || plan.revision() == 0) return;
  const Heritage& heritage = plan.heritage();
  world_.timeline.Trace("{} has {} passes, and inherits {} finished blocks and {} begun", plan.run_id(),
                        plan.layout().passes(), heritage.finished_size(), heritage.begun_size());
  if (!heritage.finished().empty()) kept_.insert("KEPT_PARTS");
  if (!heritage.begun().empty()) kept_.insert(plan.has_approx() ? "KEPT_APPROX_ANSWERS" : "KEPT_ANSWERS");
  if (dice_.Chance(0.3)) world_.timeline.After(dice_.LogReal(0.001, 3), [this] { UpsetLeader(); });
  if (timing_.is_calm && cast_.coordinators.size() == 1 && !heritage.finished().empty()) LosePartOf(plan);
  if (heritage.begun().empty() || !dice_.Chance(0.3)) return;
  const Receipt& block = heritage.begun(dice_.Int(0, heritage.begun_size() - 1));
  if (block.carries().empty()) return;
  const SavedAnswers& carry = block.carries(dice_.Int(0, block.carries_size() - 1));
  world_.timeline.After(dice_.LogReal(0.01, 10),
                        [this, file = WorkingFile(plan, carry.revision(), carry.step(),
                                                  block.task().index())] { world_.store.Delete(file); });
}

// Once the only leader gives orders for the revision, nobody can be committing the plan before it.
void Revisions::LosePartOf(const Plan& plan) {
  const Receipt& block = plan.heritage().finished(0);
  if (block.parts().empty()) return;
  doomed_parts_[plan.run_id()] = PartRoot(plan) + "/" + block.parts(0).path();
}

// Those that are only paused come back in the middle of the old run.
void Revisions::LoseHalf() {
  std::vector<Address> victims = cast_.Sound(cast_.workers);
  dice_.Shuffle(victims);
  victims.resize(victims.size() * dice_.Pick({2, 2, 3}) / 4);
  const double seconds = dice_.LogReal(1, 20);
  const bool are_paused = dice_.Chance(0.4);
  for (const Address& worker : victims) TakeAway(worker, seconds, are_paused);
}

// As a leader would that has not noticed its successor. The real one may go on with the old plan to its end.
// Tiny tables fit in any passes, so any of the layouts that the planner weighs is taken.
void Revisions::ReviseAsRival(const std::string& job_id) {
  const Ledger ledger(world_.store, kStateUrl);
  const auto request = ledger.ReadPlan(job_id);
  if (!request || ledger.ReadOutcome(job_id)) return;
  const Plan plan = ledger.ReadRevised(*request).value_or(*request);
  if (plan.has_opening() || plan.steps().empty()) return;
  const Fleet& fleet = plan.fleet();
  const std::vector<nearjoin::Machine> machines(
      fleet.workers(), {fleet.threads(), fleet.memory_bytes(), fleet.scratch_bytes()});
  Pool pool;
  std::vector<Plan> revisions;
  ListRevisions(plan, ledger.ReadProgress(plan, pool), machines,
                [&](Plan next) { revisions.push_back(std::move(next)); });
  const Plan stored = ledger.StoreRevision(dice_.Pick(revisions));
  // The next leader takes it only if the rival, in the latest epoch, got as far as saving some progress.
  Leadership lead;
  ReadRecord(world_.store, std::string(kStateUrl) + "/leader.json", lead);
  if (dice_.Chance(0.8)) ledger.SaveProgress(job_id, stored.run_id(), dice_.Next(), {}, {lead.epoch()});
  if (dice_.Chance(0.8)) UpsetLeader();
}

void Revisions::UpsetLeader() {
  Leadership lead;
  if (!ReadRecord(world_.store, std::string(kStateUrl) + "/leader.json", lead)) return;
  const bool is_paused = cast_.coordinators.size() > 1 && dice_.Chance(0.5);
  TakeAway(lead.address(), dice_.Real(is_paused ? 4 : 0, 8), is_paused);
}

void Revisions::TakeAway(const Address& node, double seconds, bool is_paused) {
  Process* process = world_.at(node).process;
  if (process == nullptr || !MayStrike()) return;
  if (!timing_.is_calm) seconds = std::min(seconds, timing_.storm_seconds - world_.timeline.now());
  world_.timeline.Trace("{} is {} for {:.1f} s", node, is_paused ? "paused" : "down", seconds);
  is_paused ? process->Pause() : world_.Crash(node);
  world_.timeline.After(seconds, [=, this] { is_paused ? process->Resume() : world_.Start(node); });
}

}  // namespace nearjoin::sim
