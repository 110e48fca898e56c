#include "sim/scale.h"

#include "base/arithmetic.h"
#include "cluster/nodes.h"
#include "job/ledger.h"
#include "planner/cost_model.h"
#include "sim/edited_plan.h"
#include "sim/oracle.h"
#include "sim/process.h"
#include "sim/user.h"

namespace nearjoin::sim {
namespace {

constexpr uint32_t kK = 20;
constexpr double kSubmitSeconds = 10;  // When all workers have joined.
constexpr double kLongestSeconds = 3600;
// Each chunk holds k rows, so that in a sorted base any one of them can replace a query's whole list.
constexpr int kRowsPerStripe = 4 * kK;
constexpr int kClusters = 100;

Table ClusteredTable(Dice& dice, const std::string& url, int rows, bool sorted) {
  constexpr int kDims = 4;
  constexpr int kFileRows = 4000;
  Table table{.url = url, .row_group_rows = 400};
  table.files.resize(DivideUp(rows, kFileRows));
  for (int number = 0; number < rows; ++number) {
    Dice centre(sorted ? int64_t{number} * kClusters / rows : dice.Int(0, kClusters - 1));
    Row& row = table.files[number / kFileRows].emplace_back(Row{.id = int64_t{number}});
    for (int dim = 0; dim < kDims; ++dim) {
      row.vector.push_back(static_cast<float>(centre.Real(-1, 1) + dice.Real(-0.05, 0.05)));
    }
  }
  return table;
}

// One query stands for each block of the real job.
Job StandIn(Dice& dice, const Scale& scale, const Layout& real) {
  Job job{.id = "job",
          .queries = ClusteredTable(dice, "/in/queries", DivideUp(scale.queries, real.block_rows()), false),
          .base = ClusteredTable(dice, "/in/base", real.stripes() * real.passes() * kRowsPerStripe,
                                 scale.sorted)};
  job.spec.mutable_queries()->set_url(job.queries.url);
  job.spec.mutable_base()->set_url(job.base.url);
  job.spec.set_out("/out");
  job.spec.set_k(kK);
  job.spec.set_metric(JobSpec::L2);
  Tuning& tuning = *job.spec.mutable_tuning() = scale.tuning;
  tuning.set_stripes(real.stripes());
  tuning.set_copies(real.copies());
  tuning.set_passes(real.passes());
  tuning.set_block_rows(1);
  return job;
}

void GiveRealCosts(const Layout& real, Plan& plan) {
  const Layout tiny = std::exchange(*plan.mutable_layout(), real);
  plan.mutable_layout()->set_block_rows(tiny.block_rows());
  plan.mutable_layout()->set_id_partitions(tiny.id_partitions());
  for (Step& step : *plan.mutable_steps()) {
    if (!step.scores_blocks()) continue;
    step.set_tasks_per_worker(real.blocks_per_worker());
    step.set_task_seconds(real.tile_seconds() * real.stripes());
  }
}

void Strike(World& world, Blow blow, std::vector<Address> workers) {
  world.dice.Shuffle(workers);
  switch (blow) {
    case Blow::kNone:
      break;
    case Blow::kKillQuarter:
      for (size_t victim = 0; victim < workers.size() / 4; ++victim) world.Crash(workers[victim]);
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
    case Blow::kSlowWorker:
      world.at(workers.front()).speed /= 10;
      break;
  }
}

}  // namespace

Figures RunAtScale(const Scale& scale, Blow blow, double share) {
  const JobShape shape{.queries = scale.queries, .base_rows = scale.base_rows, .dims = 64, .k = kK};
  Figures figures{.layout = Predict(shape, FleetOf(scale.workers), scale.tuning).layout};
  const Layout& layout = figures.layout;

  World world(scale.seed, nullptr);
  world.weather = {.message_seconds = 0.001, .store_seconds = 0.02};
  Auditor auditor(world);
  const Job job = StandIn(world.dice, scale, layout);
  job.queries.Write(world.store);
  job.base.Write(world.store);
  auditor.Expect(job, Solve(job.spec, job.queries, job.base));

  const std::vector<Address> coordinators{"leader", "standby"};
  for (const Address& address : coordinators) {
    world.Add({address, [](Runtime& runtime) { return MakeCoordinator(runtime, {kStateUrl}); }},
              address == "leader" ? 0 : 2);
  }
  std::vector<Address> workers;
  double total_speed = 0;
  for (uint32_t number = 0; number < scale.workers; ++number) {
    const double speed = world.dice.Real(2.0 / 3, 4.0 / 3) / (world.dice.Chance(0.02) ? 2 : 1);
    total_speed += speed;
    world.Add(
        {.address = workers.emplace_back(std::format("w{}", number)),
         .make_node = [&](Runtime& runtime) { return MakeWorker(runtime, {coordinators, 1, kWorkerBytes}); },
         .speed = speed},
        world.dice.Real(2, 4));
  }
  world.timeline.RunFor(kSubmitSeconds);

  AcceptEdited(world, job, scale.workers, std::bind_front(GiveRealCosts, layout));
  world.Add({"user",
             [&](Runtime& runtime) {
               return std::make_unique<User>(runtime, auditor, job, coordinators, User::Habits());
             }},
            0);
  const auto blocks = static_cast<double>(job.queries.Rows().size());
  figures.ideal_seconds = blocks * layout.stripes() * layout.passes() * layout.tile_seconds() / total_speed;
  world.timeline.After(share * figures.ideal_seconds, [&] { Strike(world, blow, workers); });
  world.at("leader").messages = 0;
  world.timeline.RunUntil(kLongestSeconds,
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
  figures.counters = ending.report().counters();
  figures.shuffled_per_k = static_cast<double>(figures.counters.shuffled_candidates()) / blocks / kK;
  figures.leader_messages_per_second = static_cast<double>(world.at("leader").messages) / figures.seconds;
  return figures;
}

}  // namespace nearjoin::sim
