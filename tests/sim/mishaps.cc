#include "sim/mishaps.h"

#include <filesystem>

#include "job/ledger.h"
#include "plan/records.h"
#include "sim/process.h"

namespace nearjoin::sim {
namespace {

using enum Hazard;

constexpr double kDaySeconds = 86'400;
constexpr uint64_t kEnoughBytes = uint64_t{600} << 20;  // Any job fits in 70% of it.
constexpr double kGraceSeconds = 30;                    // From asking a process to stop until it is killed.
constexpr double kRedialSeconds = 0.8;  // A worker's usual pause between two tries to connect.

}  // namespace

Mishaps::Mishaps(World& world, Auditor& auditor, const Cast& cast, const std::set<Hazard>& hazards,
                 Timing timing)
    : world_(world), dice_(world.dice), auditor_(auditor), cast_(cast), timing_(timing) {
  for (const Hazard hazard : hazards) Arrange(hazard);
}

void Mishaps::Arrange(Hazard hazard) {
  Weather& weather = world_.weather;
  switch (hazard) {
    case kStandbyOutputUnmounted:
    case kStandbyInputUnmounted:
    case kStandbyStateUnmounted:
    case kStandbyStoreHangs:
      return MakeStandbyLead();
    case kDamagingNetwork:
      world_.damage = dice_.LogReal(0.01, 0.3);
      return world_.timeline.After(timing_.storm_seconds, [this] { world_.damage = 0; });
    case kStoreTimeouts:
      world_.timeline.After(0, [this] { world_.weather.store_hang = dice_.LogReal(0.001, 0.05); });
      return world_.timeline.After(timing_.storm_seconds, [&weather] { weather.store_hang = 0; });
    case kTcpBackOff:
      world_.timeline.After(0, [this] { world_.weather.packet_loss = dice_.LogReal(0.003, 0.1); });
      return world_.timeline.After(timing_.storm_seconds, [&weather] { weather.packet_loss = 0; });
    case kChurn:
      return ReplaceWorkersInTurn();
    case kStateReadOnly:
      return MakeStateReadOnly();
    case kSlowWriterClock:
      return SlowWritersClocks();
    case kFastCleanerClock:
      world_.at(kJanitor).clock_skew += dice_.Real(2, 400) * kDaySeconds;
      return;
    case kSubmitDuringRestart:
      return RestartCoordinatorsBeforeSubmit();
    case kWorkingFileDeleted:
    case kWorkingFileDamaged:
      return SpoilWorkingFiles(hazard == kWorkingFileDeleted);
    case kGracefulStop:
      for (int left = dice_.Int(1, 4); left > 0; --left) {
        const Address node = dice_.Pick(dice_.Chance(0.2) ? cast_.coordinators : cast_.workers);
        world_.timeline.After(AnyMoment(), [this, node] { StopGracefully(node); });
      }
      return;
    case kWorkersShrink:
      return ShrinkWorkers();
    case kUnevenWorkers:
      return MakeWorkersUneven();
    case kTightPlan:
      return HaveRowsReadTwice();
    case kRecordsLost:
      return LoseRecords();
    case kKilledClean:
      return KillJanitorAtWrites();
    case kSlowStore:
      weather.store_bytes_per_second = dice_.LogReal(5e4, 1e6);
      weather.store_requests = dice_.Int(3, 12);
      return;
    case kSlowLinks:
      world_.real_sizes.of_payloads = [](const PeerMessage& /*message*/, double bytes) {
        return kSlowLinkFactor * bytes;
      };
      weather.link_bytes_per_second = dice_.LogReal(3e6, 1e8);
      return;
    case kCoordinatorLosesState:
    case kCoordinatorLosesShares:
    case kCoordinatorLosesKeys:
      return world_.timeline.After(AnyMoment(), [this, hazard] { TakeFromCoordinator(hazard); });
    default:
      return;
  }
}

double Mishaps::AnyMoment() {
  if (dice_.Chance(0.3)) return dice_.Real(0, timing_.storm_seconds);
  return std::min(timing_.storm_seconds, timing_.first_submit_seconds + dice_.LogReal(0.05, 5));
}

// The node is back by the end of the storm, unless it stops later than that.
void Mishaps::RestartAfter(const Address& node, double seconds) {
  world_.Crash(node);
  const double storm_left = std::max(0.0, timing_.storm_seconds - world_.timeline.now());
  world_.timeline.After(std::min(seconds, storm_left), [this, node] { world_.Start(node); });
}

void Mishaps::ReplaceWorkersInTurn() {
  const double gap = dice_.LogReal(0.1, 3);
  for (int turn = 1; turn * gap < timing_.storm_seconds; ++turn) {
    world_.timeline.After(turn * gap,
                          [this, turn] { RestartAfter(cast_.workers[turn % cast_.workers.size()], 0); });
  }
}

void Mishaps::MakeStandbyLead() {
  world_.timeline.After(AnyMoment(), [this] {
    for (const Address& node : cast_.Sound(cast_.coordinators)) RestartAfter(node, dice_.Real(4, 15));
  });
}

void Mishaps::MakeStateReadOnly() {
  const double start = AnyMoment();
  const double end = start + dice_.LogReal(0.5, 10);
  world_.timeline.After(start, [this] {
    world_.timeline.Trace("the state turns read-only");
    world_.read_only = kStateUrl;
  });
  world_.timeline.After(end, [this] {
    world_.timeline.Trace("the state takes writes again");
    world_.read_only.clear();
  });
  refused_writes_.emplace(world_);
  // The refusal must be prompt too. Only a storm or a slow store may keep it on its way for longer.
  auditor_.AllowRefusals([this, until = end + (timing_.is_calm ? 1 : 60)](
                             const Address& from, const std::string& job_id, const Failure& failure) {
    constexpr int kStoreCallsOfARefusal = 50;
    if (!refused_writes_->Excuse(from, job_id, failure)) return false;
    const double in_store = kStoreCallsOfARefusal * world_.weather.store_seconds;
    return world_.timeline.now() <= std::max(until, refused_writes_->RefusedAt(from, failure) + in_store);
  });
}

void Mishaps::TakeFromCoordinator(Hazard hazard) {
  Leadership lead;
  const bool has_leader = ReadRecord(world_.store, std::string(kStateUrl) + "/leader.json", lead);
  const Address node = has_leader && dice_.Chance(0.7) ? lead.address() : dice_.Pick(cast_.coordinators);
  Defects& defects = world_.at(node).defects;
  if (!defects.unmounted.empty() || defects.refusal) return;
  world_.timeline.Trace("{} meets {}", node, HazardNames().at(hazard));
  if (hazard == kCoordinatorLosesKeys) {
    defects.refusal = Error(ErrorKind::kInput, "access denied");
  } else {
    defects.unmounted = hazard == kCoordinatorLosesState ? kStateUrl : "/";
  }
  const double storm_left = std::max(0.0, timing_.storm_seconds - world_.timeline.now());
  world_.timeline.After(std::min(dice_.LogReal(0.05, 60), storm_left), [this, node, &defects] {
    world_.timeline.Trace("{} has it back", node);
    defects.unmounted.clear();
    defects.refusal.reset();
  });
}

// They are behind by more than the janitor's retention. Files still get their times from the store.
void Mishaps::SlowWritersClocks() {
  for (const Address& node : cast_.coordinators) {
    if (dice_.Chance(0.3)) continue;
    world_.timeline.Trace("the clock of {} is days behind", node);
    world_.at(node).clock_skew -= dice_.Real(2, 400) * kDaySeconds;
  }
}

void Mishaps::RestartCoordinatorsBeforeSubmit() {
  const double start = std::max(0.0, timing_.first_submit_seconds - dice_.Real(0.1, 0.6));
  world_.timeline.After(start, [this] {
    for (const Address& node : cast_.coordinators) RestartAfter(node, 0);
    for (const Address& worker : cast_.workers) {
      if (dice_.Chance(0.3)) continue;
      const auto cut = world_.cuts.insert(world_.cuts.end(),
                                          {{worker}, {cast_.coordinators.begin(), cast_.coordinators.end()}});
      world_.timeline.After(kRedialSeconds, [this, cut] { world_.cuts.erase(cut); });
    }
  });
}

void Mishaps::SpoilWorkingFiles(bool deletes) {
  const auto spoil = [this, deletes](const std::string& url) {
    const auto bytes = world_.store.Get(url);
    if (!bytes || bytes->empty()) return;
    world_.timeline.Trace("{} is {}", url, deletes ? "deleted" : "damaged");
    if (deletes) return world_.store.Delete(url);
    world_.store.Put(url, dice_.Chance(0.7) ? dice_.Damage(*bytes) : bytes->substr(0, bytes->size() / 2));
  };
  world_.store.watchers.emplace_back(
      [this, spoil, left = dice_.Int(1, 3), chance = dice_.Pick({0.1, 0.5, 1.0})](
          const std::string& url, WatchedStore::Change change) mutable {
        const bool is_new =
            change == WatchedStore::Change::kCreated && url.find("/scratch/") != std::string::npos;
        if (!is_new || left == 0 || !dice_.Chance(chance)) return;
        --left;
        world_.timeline.After(dice_.LogReal(0.001, 1), [spoil, url] { spoil(url); });
      });
}

// Soon after a plan is stored, most workers or all restart with less memory than it asks for.
void Mishaps::ShrinkWorkers() {
  const auto shrink = [this](const std::string& url) {
    Plan plan;
    if (!ReadRecord(world_.store, url, plan) || plan.worker_bytes() < kEnoughBytes) return;
    const double share = dice_.Pick({0.7, 1.0, 1.0});
    for (const Address& worker : cast_.Sound(cast_.workers)) {
      if (!dice_.Chance(share)) continue;
      world_.at(worker).memory_bytes = plan.worker_bytes() / 100 * dice_.Int(70, 90);
      world_.timeline.Trace("{} shrinks to {} bytes", worker, world_.at(worker).memory_bytes);
      RestartAfter(worker, dice_.LogReal(0.1, 8));
    }
  };
  world_.store.watchers.emplace_back(
      [this, shrink, left = dice_.Int(1, 3)](const std::string& url, WatchedStore::Change change) mutable {
        const bool is_plan = url.ends_with("/plan.json") || url.find("/opened/") != std::string::npos;
        if (change == WatchedStore::Change::kCreated && is_plan && left-- > 0)
          world_.timeline.After(dice_.LogReal(0.01, 3), std::bind_front(shrink, url));
      });
}

// The storm's end picks its own quarter, so it brings these back, and none is lost after it.
void Mishaps::LoseQuarter(std::vector<Address> workers) {
  if (!timing_.is_calm && world_.timeline.now() >= timing_.storm_seconds) return;
  workers.resize(workers.size() / 4);
  for (const Address& worker : workers) world_.Crash(worker);
}

// The largest are lost once a job has been planned for them.
void Mishaps::MakeWorkersUneven() {
  for (const Address& worker : cast_.Sound(cast_.workers))
    world_.at(worker).memory_bytes = static_cast<uint64_t>(kEnoughBytes * dice_.LogReal(1, 64));
  std::vector<Address> largest_first = cast_.workers;
  std::ranges::stable_sort(largest_first, std::greater(),
                           [&](const Address& worker) { return world_.at(worker).memory_bytes; });
  world_.store.watchers.emplace_back([this, largest_first](const std::string& url,
                                                           WatchedStore::Change /*change*/) {
    if (url.ends_with("/plan.json"))
      world_.timeline.After(dice_.LogReal(0.01, 3), [this, largest_first] { LoseQuarter(largest_first); });
  });
}

// A worker that keeps rows is paused until others have read them again, or the leader dies while they are
// read. After that, a quarter is lost.
void Mishaps::HaveRowsReadTwice() {
  std::vector<Address> victims = cast_.workers;
  dice_.Shuffle(victims);
  const auto strike = [this, victims](const Address& keeper) {
    const double seconds = dice_.Real(3, 12);
    Leadership lead;
    if (dice_.Chance(0.4) && ReadRecord(world_.store, std::string(kStateUrl) + "/leader.json", lead))
      RestartAfter(lead.address(), seconds);
    if (Process* process = world_.at(keeper).process; process != nullptr && dice_.Chance(0.8)) {
      world_.timeline.Trace("{} is paused for {:.1f} s", keeper, seconds);
      process->Pause();
      world_.timeline.After(seconds, [process] { process->Resume(); });
    }
    world_.timeline.After(seconds * dice_.Real(0, 1.5), [this, victims] { LoseQuarter(victims); });
  };
  world_.send_watchers.emplace_back(
      [this, strike, left = dice_.Int(1, 3)](const Machine& from, const Message& message) mutable {
        if (left == 0 || message.heartbeat().products().empty() || !dice_.Chance(0.03)) return;
        if (!timing_.is_calm && world_.timeline.now() >= timing_.storm_seconds) return;
        --left;
        world_.timeline.After(0, std::bind_front(strike, from.address));
      });
}

// The records of a job that is in its table's log go back to before its outcome. A backup from that time has
// its place in the queue too, and records that are half deleted do not.
void Mishaps::LoseRecords() {
  const auto lose = [this](const std::string& job_id, bool is_restored) {
    world_.timeline.Trace("the records of {} are {}", job_id, is_restored ? "restored" : "half deleted");
    for (const char* name : {"outcome.json", "ending.json"})
      world_.store.Delete(JobFile(kStateUrl, job_id, name));
    for (const std::string& name : world_.store.ListNames(std::format("{}/jobs/{}", kStateUrl, job_id))) {
      if (name.starts_with("copy-")) world_.store.Delete(JobFile(kStateUrl, job_id, name));
    }
    const Ledger ledger(world_.store, kStateUrl);
    if (is_restored) ledger.Requeue(ledger.ReadPlan(job_id).value());
    if (timing_.is_calm || world_.timeline.now() > timing_.storm_seconds) return;
    for (const Address& node : cast_.coordinators) RestartAfter(node, 0);
  };
  world_.store.watchers.emplace_back(
      [this, lose, left = dice_.Int(1, 3)](const std::string& url, WatchedStore::Change change) mutable {
        if (left == 0 || change != WatchedStore::Change::kCreated || !url.ends_with("/ending.json")) return;
        const std::string job_id = std::filesystem::path(url).parent_path().filename();
        const auto ending = Ledger(world_.store, kStateUrl).ReadEnding(job_id);
        if (!ending || !ending->report().has_version()) return;
        --left;
        world_.timeline.After(dice_.LogReal(0.001, 3), std::bind_front(lose, job_id, dice_.Chance(0.7)));
      });
}

void Mishaps::KillJanitorAtWrites() {
  world_.store.watchers.emplace_back([this](const std::string& /*url*/, WatchedStore::Change /*change*/) {
    if (world_.store.writer == nullptr || world_.store.writer->address != kJanitor || !dice_.Chance(0.3))
      return;
    world_.timeline.After(0, [this] { RestartAfter(kJanitor, dice_.LogReal(0.1, 3)); });
  });
}

void Mishaps::StopGracefully(const Address& node) {
  Process* process = world_.at(node).process;
  if (process == nullptr || process->draining()) return;
  world_.timeline.Trace("{} is asked to stop", node);
  const auto stop = [this, node, process] {
    if (world_.at(node).process == process) RestartAfter(node, dice_.LogReal(0.1, 10));
  };
  process->Drain([this, stop] { world_.timeline.After(0, stop); });
  world_.timeline.After(kGraceSeconds, stop);
}

}  // namespace nearjoin::sim
