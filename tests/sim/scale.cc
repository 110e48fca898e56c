#include "sim/scale.h"

#include "base/arithmetic.h"
#include "cluster/nodes.h"
#include "cluster/task_id.h"
#include "job/ledger.h"
#include "plan/steps.h"
#include "sim/edited_plan.h"
#include "sim/oracle.h"
#include "sim/process.h"
#include "sim/reference.h"
#include "sim/slow_holders.h"
#include "sim/stand_in.h"
#include "sim/user.h"

namespace nearjoin::sim {
namespace {

constexpr double kSubmitSeconds = 10;  // When all workers have joined.
constexpr double kSlowStoreFactor = 10;
constexpr double kReferenceSeconds = 600;  // One worker has the tables of a whole fleet.

template <typename Body>
std::string KindOf(const Body& message) {
  return std::string(Body::descriptor()->FindFieldByNumber(message.body_case())->name());
}

void PauseAgainAndAgain(World& world, const std::vector<Address>& workers, double seconds, double period) {
  Process* process = world.at(world.dice.Pick(workers)).process;
  process->Pause();
  world.timeline.After(seconds, [process] { process->Resume(); });
  world.timeline.After(period, [=, &world] { PauseAgainAndAgain(world, workers, seconds, period); });
}

void Strike(World& world, Blow blow, std::vector<Address> workers) {
  world.dice.Shuffle(workers);
  switch (blow) {
    case Blow::kNone:
      break;
    case Blow::kKillQuarter:
    case Blow::kSilenceQuarter:
      for (const Address& worker : std::span(workers).first(workers.size() / 4))
        world.Crash(worker, blow == Blow::kKillQuarter ? World::Death::kKilled : World::Death::kSilent);
      break;
    case Blow::kStopQuarter:
      for (const Address& worker : std::span(workers).first(workers.size() / 4)) {
        world.at(worker).process->Drain(
            [&world, worker] { world.timeline.After(0, [&world, worker] { world.Exit(worker); }); });
      }
      break;
    case Blow::kRestartWorkers:
      for (const Address& worker : workers) {
        world.Crash(worker);
        world.timeline.After(world.dice.Real(10, 12), [&world, worker] { world.Start(worker); });
      }
      break;
    case Blow::kKillLeader:
      world.Crash("leader");
      break;
    case Blow::kPauseWorker:
      world.at(workers.front()).process->Pause();
      break;
    case Blow::kStutteringWorker:
      PauseAgainAndAgain(world, {workers.front()}, 0.5, 1);
      break;
    case Blow::kPausesInTurn:
      PauseAgainAndAgain(world, workers, 6, 13);
      break;
    case Blow::kSlowWorker:
      world.at(workers.front()).speed /= 10;
      break;
    case Blow::kThrottleWorker:
      world.at(workers.front()).Throttle(3);
      break;
    case Blow::kThrottleQuarter:
      for (const Address& worker : std::span(workers).first(workers.size() / 4))
        world.at(worker).Throttle(10);
      break;
    case Blow::kBreakLinks:
      for (const Address& bad : std::vector(workers.begin(), workers.begin() + 3)) {
        world.dice.Shuffle(workers);
        const std::set<Address> half(workers.begin(), workers.begin() + std::ssize(workers) / 2);
        world.cuts.insert(world.cuts.end(), {{{bad}, half}, {half, {bad}}});
      }
      break;
    case Blow::kSlowStore:
      world.weather.store_bytes_per_second /= kSlowStoreFactor;
      world.weather.store_seconds *= kSlowStoreFactor;
      break;
    case Blow::kCutStore:
      ++world.at(workers.front()).store_cuts;
      break;
    case Blow::kSplitRacks: {
      const auto rack = std::ssize(workers) / 4;
      const std::set<Address> one(workers.begin(), workers.begin() + rack);
      const std::set<Address> other(workers.end() - rack, workers.end());
      world.cuts.insert(world.cuts.end(), {{one, other}, {other, one}});
      break;
    }
  }
}

}  // namespace

Scale TextJobOn(Scale scale) {
  constexpr uint64_t kQueries = 100'000;
  constexpr uint64_t kBaseRows = 1'250'000;
  constexpr uint32_t kStripes = 11;
  constexpr uint32_t kBlocks = 44;
  constexpr uint32_t kChunks = 8;
  scale.probes = scale.is_text = true;
  scale.dims = 256;
  scale.queries = kQueries * scale.workers;
  scale.base_rows = kBaseRows * scale.workers;
  scale.most_chunks = kChunks * scale.workers;
  scale.tuning.set_stripes(kStripes * scale.workers);
  scale.tuning.set_block_rows(DivideUp(kQueries, kBlocks));
  return scale;
}

Figures RunAtScale(const Scale& scale, Blow blow, double share) {
  World world(scale.seed, nullptr);
  world.weather = {.message_seconds = 0.001,
                   .store_seconds = 0.02,
                   .link_bytes_per_second = scale.link_bytes_per_second,
                   .store_bytes_per_second = scale.store_bytes_per_second,
                   .store_requests = scale.store_requests,
                   .shards = scale.shards,
                   .slow_shard_bytes_per_second = scale.slow_shard_bytes_per_second,
                   .message_core_seconds = scale.message_core_seconds,
                   .byte_core_seconds = scale.byte_core_seconds};
  Auditor auditor(world);
  StandIn stand_in(world.dice, scale);
  const Job& job = stand_in.job();
  Figures figures{.layout = stand_in.real_layout()};
  const Layout& layout = figures.layout;
  world.real_sizes = {std::bind_front(&StandIn::PayloadBytes, &stand_in),
                      std::bind_front(&StandIn::ObjectBytes, &stand_in)};
  job.queries.Write(world.store);
  job.base.Write(world.store);
  auditor.Expect(
      job, scale.probes ? RunUndisturbed(job, kReferenceSeconds) : Solve(job.spec, job.queries, job.base));

  const EffortMeter meter(world);
  const std::vector<Address> coordinators{"leader", "standby"};
  for (const Address& address : coordinators) {
    world.Add({address, [](Runtime& runtime) { return MakeCoordinator(runtime, {kStateUrl}); }},
              address == "leader" ? 0 : 2);
  }
  std::vector<Address> workers;
  double total_speed = 0;
  for (uint32_t number = 0; number < scale.workers; ++number) {
    const double drawn = world.dice.Real(2.0 / 3, 4.0 / 3) / (world.dice.Chance(0.02) ? 2 : 1);
    const double speed = scale.has_equal_workers ? 1 : drawn;
    total_speed += speed;
    world.Add(
        {.address = workers.emplace_back(std::format("w{}", number)),
         .make_node = [&](Runtime& runtime) { return MakeWorker(runtime, {coordinators, 1, kWorkerBytes}); },
         .speed = speed},
        world.dice.Real(2, 4));
  }
  world.timeline.RunFor(kSubmitSeconds);

  uint32_t scoring = 0;
  AcceptEdited(world, job, scale.workers, [&](Plan& plan) {
    stand_in.GiveRealCosts(plan);
    plan.mutable_bounds()->set_spare_blocks(scale.spare_blocks);
    scoring = *FindStep(plan, Step::SCORE);
  });
  std::map<TaskId, std::set<Address>> owners;
  SlowHolders slow_holders(total_speed / scale.workers, layout.copies());
  world.on_delivery = [&](const Machine& to, const Message& message) {
    slow_holders.Note(to, message);
    if (scale.probes) ++figures.messages[message.has_peer() ? KindOf(message.peer()) : KindOf(message)];
    if (message.peer().has_question() && !message.peer().question().has_to_park())
      stand_in.NoteQuestion(message.peer().question());
    for (const Task& task : message.orders().tasks()) {
      if (task.step() < scoring || (task.step() > scoring && scale.probes)) continue;
      std::set<Address>& before = owners[TaskId::Of(task)];
      const auto is_gone = [&](const Address& owner) { return world.at(owner).process == nullptr; };
      figures.blocks_lost += !before.empty() && std::ranges::all_of(before, is_gone) ? 1 : 0;
      before.insert(to.address);
    }
  };
  world.Add({"user",
             [&](Runtime& runtime) {
               return std::make_unique<User>(runtime, auditor, job, coordinators, User::Habits());
             }},
            0);
  figures.ideal_seconds = stand_in.ScoringSeconds() / total_speed;
  world.timeline.After(scale.blow_seconds > 0 ? scale.blow_seconds : share * figures.ideal_seconds,
                       [&] { Strike(world, blow, workers); });
  world.at("leader").messages = 0;
  world.at("leader").message_core_seconds = 0;
  world.timeline.RunUntil(kSubmitSeconds + scale.longest_seconds,
                          [&] { return !world.failure().empty() || auditor.Unfinished().empty(); });
  const JobStatus ending = Ledger(world.store, kStateUrl).ReadEnding(job.id).value_or(JobStatus());
  if (ending.state() != JobStatus::COMMITTED) world.Fail("no commit: " + ending.failure().message());
  world.CrashAll();

  figures.failure = world.failure();
  figures.seconds = world.timeline.now() - kSubmitSeconds;
  figures.scoring_seconds = ending.report().scoring_seconds();
  for (const Address& worker : workers) {
    figures.busy_share += world.at(worker).busy_seconds / figures.seconds / scale.workers;
  }
  figures.shipped_bytes = world.shipped_bytes;
  figures.store_bytes = world.store_bytes;
  figures.slow_shard_bytes = world.slow_shard_bytes;
  figures.slow_downs = world.slow_downs;
  if (!meter.efforts().empty()) figures.effort = meter.efforts().begin()->second;
  figures.counters = ending.report().counters();
  figures.timeline.assign(ending.report().timeline().begin(), ending.report().timeline().end());
  figures.shuffled_per_k = static_cast<double>(figures.counters.shuffled_candidates()) /
                           static_cast<double>(job.queries.Rows().size()) / StandIn::kK;
  for (const auto& [block, its_owners] : owners) figures.blocks_redone += its_owners.size() - 1;
  figures.leader_messages_per_second = static_cast<double>(world.at("leader").messages) / figures.seconds;
  figures.leader_busy_share = world.at("leader").message_core_seconds / figures.seconds;
  figures.takeovers = world.store.List(std::string(kStateUrl) + "/epochs").size() - 1;
  figures.sat_out = ending.report().sat_out_size();
  figures.copies_for_slow_holders = slow_holders.copies();
  figures.tiles_lost = slow_holders.lost_tiles();
  figures.tiles_from_slow_holders = slow_holders.tiles();
  return figures;
}

Figures RunWithSlowStore(Scale scale, bool has_equal_workers) {
  scale.has_equal_workers = has_equal_workers;
  const Figures calm = RunAtScale(scale);
  Figures slow = RunAtScale(scale, Blow::kSlowStore);
  if (!slow.failure.empty()) return slow;
  if (slow.seconds > kSlowStoreFactor * calm.seconds) {
    slow.failure = "a slow store costs more than its share";
  } else if (slow.counters.tasks_redone() > 0) {
    slow.failure = "a slow store causes tasks to be redone";
  } else if (slow.counters.stripes_reloaded() > slow.copies_for_slow_holders) {
    slow.failure = "a slow store causes extra copies";
  }
  return slow;
}

std::string CheckLostQuarter(const Scale& scale, const Figures& figures) {
  if (!figures.failure.empty()) return figures.failure;
  if (figures.takeovers > 0) return "the leader changes";
  if (figures.sat_out > 0) return "a sound worker sits out";
  return figures.counters.workers_lost() > scale.workers / 4 ? "a sound worker is lost" : "";
}

std::string CheckTextJob(const Figures& calm) {
  if (!calm.failure.empty()) return calm.failure;
  return calm.effort.ExcessOver({.stops = 2.5, .copies = 2, .reads = 1});
}

std::string CheckGracefulStop(const Figures& stopped) {
  if (!stopped.failure.empty()) return stopped.failure;
  if (stopped.blocks_redone > 0) return "a graceful stop loses blocks";
  return stopped.counters.tiles_redone() > stopped.tiles_from_slow_holders ? "a graceful stop loses tiles"
                                                                           : "";
}

}  // namespace nearjoin::sim
