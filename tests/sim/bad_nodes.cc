#include "sim/bad_nodes.h"

#include "sim/payloads.h"
#include "sim/process.h"
#include "store/url.h"

namespace nearjoin::sim {
namespace {

using enum Hazard;

constexpr uint64_t kTooFewBytes = uint64_t{16} << 20;  // For any job.
constexpr double kStuckSeconds = 60;                   // A disk whose calls are quicker may be put up with.

void RestartAgainAndAgain(World& world, const Address& worker, double seconds) {
  world.timeline.After(seconds, [&world, worker, seconds] {
    world.Crash(worker);
    world.Start(worker);
    RestartAgainAndAgain(world, worker, seconds);
  });
}

void ClaimOtherBuild(Message& message) {
  if (message.has_heartbeat()) message.mutable_heartbeat()->clear_build_generation();
}

void SpoilScratch(World& world, Machine& machine, Hazard hazard) {
  Dice& dice = world.dice;
  // Counting calls aims at the middle of a job, which a random moment seldom hits.
  int sound_calls = dice.Chance(0.3) ? 0 : static_cast<int>(dice.LogReal(1, 40));
  const double damaged_share = dice.Pick({0.1, 1.0});
  const double call_seconds = dice.LogReal(0.01, 1000);
  machine.defects.on_scratch = [=, &world, &machine](Process& process, std::span<char> read) mutable {
    if (sound_calls-- > 0 || (hazard == kScratchFull && !read.empty())) return;
    if (hazard == kScratchDamaged && (read.empty() || !world.dice.Chance(damaged_share))) return;
    world.timeline.Trace("{} meets {}", machine.address, HazardNames().at(hazard));
    if (hazard != kScratchSlow || call_seconds > kStuckSeconds) world.on_defect(machine);
    if (hazard == kScratchSlow) return process.Sleep(call_seconds);
    if (hazard != kScratchDamaged)
      throw Error(ErrorKind::kInput, hazard == kScratchFull ? "no space left on device" : "no such device");
    std::ranges::copy(world.dice.Damage({read.begin(), read.end()}), read.begin());
  };
}

void SpoilStore(World& world, Machine& machine, Hazard hazard) {
  int sound_calls = world.dice.Chance(0.2) ? 0 : static_cast<int>(world.dice.LogReal(1, 60));
  const std::string folder = hazard == kStandbyStoreHangs
                                 ? world.dice.Pick({kOutputsUrl, kOutputsUrl, kInputsUrl, kStateUrl, "/"})
                                 : "/";
  machine.defects.on_store = [=, &world, &machine](Process& process, const std::string& url) mutable {
    if (!IsWithin(url, folder) || sound_calls-- > 0) return;
    world.timeline.Trace("{} meets {} at {}", machine.address, HazardNames().at(hazard), url);
    if (hazard == kStateLost) {
      machine.defects.unmounted = kStateUrl;
    } else {
      world.on_defect(machine);
      process.Await([](const auto& /*wake*/) {});
    }
  };
}

void Spoil(World& world, Machine& machine, Hazard hazard) {
  Dice& dice = world.dice;
  Defects& defects = machine.defects;
  switch (hazard) {
    case kOutputUnmounted:
    case kStandbyOutputUnmounted:
      defects.unmounted = kOutputsUrl;
      break;
    case kInputUnmounted:
    case kStandbyInputUnmounted:
      defects.unmounted = kInputsUrl;
      break;
    case kStateUnmounted:
    case kStandbyStateUnmounted:
      defects.unmounted = kStateUrl;
      break;
    case kOutputReadOnly:
      defects.read_only = kOutputsUrl;
      break;
    case kWrongKeys:
      defects.refusal = Error(ErrorKind::kInput, "access denied");
      break;
    case kWrongServe:
      defects.refusal = Error(ErrorKind::kUsage, "outside the folders that this node serves");
      break;
    case kCrashLoop:
      // A slow one never lives to finish a task.
      machine.speed /= dice.Pick({1, 1000, 1000});
      RestartAgainAndAgain(world, machine.address, dice.Real(0.7, 1.5));
      break;
    case kSlowCpu:
      machine.Throttle(dice.LogReal(4, 64));
      break;
    case kTooSmall:
      machine.memory_bytes = kTooFewBytes;
      break;
    case kFailingAllocations:
      // Arrow's allocator fails in the second way.
      defects.compute_error = dice.Chance(0.5) ? Error(ErrorKind::kUnavailable, "out of memory")
                                               : Error(ErrorKind::kInternal, "Out of memory: malloc failed");
      break;
    case kOtherBuild:
      defects.tamper = ClaimOtherBuild;
      break;
    case kDamagingWorker:
      defects.tamper = [&world, &machine, chance = dice.Pick({0.05, 0.5, 1.0})](Message& message) {
        const bool is_damaged =
            message.has_peer() && world.dice.Chance(chance) && DamagePayload(message, world.dice);
        // One that does so only now and then may be put up with.
        if (is_damaged && chance == 1) world.on_defect(machine);
      };
      break;
    case kStoreHangs:
    case kStandbyStoreHangs:
    case kStateLost:
      return SpoilStore(world, machine, hazard);
    default:
      Require(IsBadScratch(hazard), "the hazard of a bad node");
      SpoilScratch(world, machine, hazard);
  }
}

}  // namespace

void SpoilNodes(World& world, Cast& cast, const std::set<Hazard>& hazards) {
  Dice& dice = world.dice;
  std::vector<Hazard> of_workers;
  std::ranges::copy_if(hazards, std::back_inserter(of_workers), IsBadWorker);
  while (!of_workers.empty() && of_workers.size() < cast.workers.size() / 4 && dice.Chance(0.6)) {
    of_workers.push_back(dice.Pick(of_workers));
  }
  Require(of_workers.size() <= cast.workers.size() / 4, "three sound workers for each bad one");
  for (const Hazard hazard : of_workers) cast.bad[dice.Pick(cast.Sound(cast.workers))] = hazard;
  if (const auto hazard = std::ranges::find_if(hazards, IsBadStandby); hazard != hazards.end()) {
    Require(cast.coordinators.size() > 1, "a sound coordinator");
    cast.bad[dice.Pick(cast.coordinators)] = *hazard;
  }
  for (const auto& [node, hazard] : cast.bad) {
    world.timeline.Trace("{} is bad: {}", node, HazardNames().at(hazard));
    Spoil(world, world.at(node), hazard);
  }
}

}  // namespace nearjoin::sim
