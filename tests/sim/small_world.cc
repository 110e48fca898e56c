#include "sim/small_world.h"

#include "cluster/nodes.h"
#include "plan/folders.h"
#include "sim/janitor.h"
#include "sim/judge.h"
#include "sim/reference.h"

namespace nearjoin::sim {
namespace {

void AddWorker(World& world, const Address& address, const std::vector<Address>& coordinators,
               std::optional<double> start_seconds) {
  world.Add({address, [=](Runtime& runtime) { return MakeWorker(runtime, {coordinators, 1, kWorkerBytes}); }},
            start_seconds);
}

}  // namespace

Weather DrawFairWeather(Dice& dice) {
  return {.message_seconds = dice.LogReal(1e-4, 0.01),
          .store_seconds = dice.LogReal(1e-3, 0.02),
          .compute_seconds = dice.LogReal(0.003, 0.1)};
}

Cast AddCluster(World& world, const std::string& name, const std::string& state_url) {
  Cast cast;
  for (int left = world.dice.Int(1, 2); left > 0; --left) {
    world.Add({.address = cast.coordinators.emplace_back(std::format("{}c{}", name, left)),
               .make_node = [=](Runtime& runtime) { return MakeCoordinator(runtime, {state_url}); }},
              0);
  }
  for (int left = world.dice.Int(1, 2); left > 0; --left)
    AddWorker(world, cast.workers.emplace_back(std::format("{}w{}", name, left)), cast.coordinators, 0);
  return cast;
}

std::vector<Address> AddLocalNodes(World& world, const std::string& host, const JobSpec& spec,
                                   std::optional<double> start_seconds) {
  const auto make_coordinator = [&spec](Runtime& runtime) {
    return MakeCoordinator(runtime, {.state_url = LocalStateUrl(spec), .alone = true, .expected_workers = 1});
  };
  world.Add({host + "c", make_coordinator}, start_seconds);
  AddWorker(world, host + "w", {host + "c"}, start_seconds);
  return {host + "c", host + "w"};
}

bool AddJanitor(World& world, const std::vector<std::string>& outputs) {
  const Janitor::Chores chores{.state_url = kStateUrl,
                               .outputs = outputs,
                               .retention_ms = world.dice.Chance(0.3) ? 86'400'000 : 0,
                               .pause_seconds = world.dice.LogReal(0.1, 3),
                               .may_be_refused = true};
  world.Add({kJanitor, [chores](Runtime& runtime) { return std::make_unique<Janitor>(runtime, chores); }}, 0);
  return chores.retention_ms == 0;
}

Job DrawSmallJoin(World& world, const std::string& out, double partition_share) {
  Dice& dice = world.dice;
  Job job;
  do {
    job = DrawJob(dice, "first", out, /*approx_share=*/0);
  } while (!RightAnswer(job) || !job.spec.index().empty() || !job.spec.exclude().empty());
  job.spec.clear_tuning();
  job.spec.mutable_tuning()->set_block_rows(dice.Int(10, 40));
  job.spec.mutable_tuning()->set_opens_on_workers(dice.Chance(0.2));
  job.spec.set_allow_empty(true);
  job.spec.set_single_file(out.ends_with(".parquet"));
  if (!job.spec.single_file() && dice.Chance(partition_share)) job.spec.mutable_partition()->set_key("day");
  job.base.Write(world.store);
  return job;
}

Job NextVariant(World& world, Job& model, const std::string& name) {
  Revise(world.dice, model.queries);
  Job job = model;
  job.id = name;
  job.queries.url = std::format("{}/{}/queries", kInputsUrl, name);
  job.spec.mutable_queries()->set_url(job.queries.url);
  if (job.spec.has_partition()) job.spec.mutable_partition()->set_value(world.dice.Pick({"a", "b"}));
  job.queries.Write(world.store);
  return job;
}

}  // namespace nearjoin::sim
