#include <absl/time/clock.h>

#include "cli/commands.h"
#include "cli/connect.h"
#include "cli/deadline.h"
#include "cli/options.h"
#include "cli/spec_options.h"
#include "plan/spec.h"
#include "planner/experience.h"
#include "planner/explain.h"

namespace nearjoin {
namespace {

constexpr uint32_t kStoreThreads = 32;

struct ExplainSettings {
  JobSpec spec;
  uint64_t query_rows = 0;
  uint64_t base_rows = 0;
  uint32_t dims = 0;
  uint32_t workers = 0;  // Not given.
  std::optional<double> deadline_seconds;
  MachineSettings machine;
  ClusterSettings cluster;
  Speeds speeds{0, 0, 0};  // Those that the user stated.
};

Speeds FindSpeeds(const ExplainSettings& settings, const Fleet& fleet) {
  Speeds speeds = SpeedsOf(fleet, settings.spec);
  for (const auto speed : {&Speeds::core_ops, &Speeds::network_bytes, &Speeds::store_bytes}) {
    if (settings.speeds.*speed > 0) speeds.*speed = settings.speeds.*speed;
  }
  return speeds;
}

Plan FindJob(const ExplainSettings& settings, const Fleet& fleet) {
  // The checks of a real join, with stand-ins for the places that were not named.
  JobSpec checked;
  checked.set_out("OUT");
  checked.mutable_queries()->set_url("QUERIES");
  checked.mutable_base()->set_url("BASE");
  checked.MergeFrom(settings.spec);
  ValidateSpec(checked);
  const uint32_t used_dims = settings.spec.base().use_dims();
  if (settings.dims > 0 && used_dims > settings.dims)
    throw Error(ErrorKind::kUsage, "--use-dims is more than --dims");
  if (settings.dims > 0)
    return JobOfSizes(settings.spec, settings.query_rows, settings.base_rows,
                      used_dims > 0 ? used_dims : settings.dims);
  if (settings.spec.base().url().empty()) {
    throw Error(ErrorKind::kUsage, "there is no job to explain",
                "give --queries and --base, or --query-rows, --base-rows and --dims");
  }
  Pool pool(kStoreThreads);
  return JobOfTables(*OpenStore(), settings.spec, fleet, pool);
}

Fleet FindFleet(const ExplainSettings& settings) {
  if (!settings.cluster.cluster.empty()) {
    Fleet fleet = ConnectToCluster(settings.cluster).Survey().fleet();
    if (fleet.workers() == 0) throw Error(ErrorKind::kUnavailable, "the cluster has no workers to plan for");
    return fleet;
  }
  const MachineSettings machine = WithDefaults(settings.machine);
  Fleet fleet;
  fleet.set_workers(std::max(settings.workers, 1U));
  fleet.set_threads(machine.threads);
  fleet.set_memory_bytes(machine.memory_bytes);
  fleet.set_scratch_bytes(machine.scratch.most_bytes.value_or(0));
  return fleet;
}

Json TableJson(const Snapshot& table) {
  return {{"is_empty", table.rows() == 0},
          {"has_ids", table.has_ids()},
          {"version", table.has_table_version() ? Json(table.table_version()) : Json()}};
}

void Explain(ExplainSettings& settings, Console& console) {
  SettleDedup(settings.spec);
  Fleet fleet = FindFleet(settings);
  const Speeds speeds = FindSpeeds(settings, fleet);
  const Plan job = FindJob(settings, fleet);
  if (settings.deadline_seconds && settings.workers == 0)
    fleet.set_workers(FewestWorkersWithin(*settings.deadline_seconds, job, fleet, speeds));
  const auto [shape, prediction, plan] = ExplainJob(job, fleet, speeds);
  const bool wants_all = settings.spec.k() == kEveryMatch;
  const Layout& layout = prediction.layout;
  console.Record({{"queries", shape.queries},
                  {"base_rows", shape.base_rows},
                  {"dims", shape.dims},
                  {"k", wants_all ? Json("all") : Json(settings.spec.k())},
                  {"query_table", TableJson(plan.queries())},
                  {"base_table", TableJson(plan.base())},
                  {"seconds", prediction.seconds()},
                  {"seconds_with_loss", prediction.seconds_with_loss()},
                  {"loading_seconds", prediction.loading_seconds},
                  {"scoring_seconds", prediction.scoring_seconds},
                  {"committing_seconds", prediction.committing_seconds},
                  {"worker_memory_bytes", prediction.memory_bytes},
                  {"worker_scratch_bytes", prediction.scratch_bytes},
                  {"worker_store_bytes", prediction.store_bytes},
                  {"worker_network_bytes", prediction.network_bytes},
                  {"fleet", JsonOf(fleet)},
                  {"layout", JsonOf(layout)}});
  console.Say("Job:         {} queries x {} base rows x {} dims, k = {}", FormatCount(shape.queries),
              FormatCount(shape.base_rows), shape.dims,
              wants_all ? "all" : std::to_string(settings.spec.k()));
  console.Say("Workers:     {}, each with {} threads and {}", FormatCount(fleet.workers()), fleet.threads(),
              FormatBytes(fleet.memory_bytes()));
  if (layout.most_workers() > 0)
    console.Say("             {} of them take part, since more would slow the job",
                FormatCount(layout.most_workers()));
  console.Say("Plan:        passes: {}, stripes: {}, copies of each: {}, queries in a block: {}",
              layout.passes(), layout.stripes(), layout.copies(), FormatCount(layout.block_rows()));
  console.Say("Each worker: needs {} of memory and {} of scratch, reads {} from the store and {} from peers",
              FormatBytes(prediction.memory_bytes), FormatBytes(prediction.scratch_bytes),
              FormatBytes(prediction.store_bytes), FormatBytes(prediction.network_bytes));
  console.Say("Predicted:   {} (loading {}, scoring {}, committing {})", FormatSeconds(prediction.seconds()),
              FormatSeconds(prediction.loading_seconds), FormatSeconds(prediction.scoring_seconds),
              FormatSeconds(prediction.committing_seconds));
  if (fleet.workers() >= 4) {
    console.Say("             {} if a quarter of the workers die at the start",
                FormatSeconds(prediction.seconds_with_loss()));
  }
  if (settings.deadline_seconds) {
    console.Say("Deadline:    in {}, which it would {}", FormatSeconds(*settings.deadline_seconds),
                prediction.seconds_with_loss() <= *settings.deadline_seconds ? "meet" : "miss");
  }
  const bool may_prune = !settings.spec.approx() && !settings.spec.tuning().no_prune();
  if (may_prune && speeds.core_ops == Speeds().core_ops) {
    console.Say("That assumes no pruning, and clustered data can score 30 times as fast. To count it, give");
    console.Say("--core-speed, or the --cluster that has joined this base before.");
  }
}

void AddSizeOptions(CLI::App& command, ExplainSettings& settings) {
  const auto add = [&](const char* name, auto& field, const char* help) {
    return command.add_option(name, field, help)->type_name("N")->group("Stated sizes, in place of tables");
  };
  CLI::Option* queries = add("--query-rows", settings.query_rows, "Such as 120M")->transform(Count());
  CLI::Option* base = add("--base-rows", settings.base_rows, "Such as 1.5B")->transform(Count());
  CLI::Option* dims =
      add("--dims", settings.dims, "Of float32 vectors, or their bits")->transform(AtLeastOne());
  queries->needs(dims);
  base->needs(dims);
  dims->needs(queries, base)->excludes("--queries", "--base", "--table");
  command.get_option("--queries")->needs("--base");
  command.get_option("--base")->needs("--queries");
}

void AddFleetOptions(CLI::App& command, ExplainSettings& settings) {
  command.add_option("--workers", settings.workers, "How many workers (default: 1)")
      ->transform(WholeNumber(1, kMaxWorkers))
      ->type_name("N")
      ->group("Running");
  command
      .add_option_function<std::string>(
          "--deadline",
          [&settings](const std::string& text) {
            const absl::Time now = absl::Now();
            settings.deadline_seconds =
                absl::ToDoubleSeconds(ParseDeadline(text, now, absl::LocalTimeZone()) - now);
          },
          "Without --workers, find the fewest that would end by then with a quarter lost, such as 4h or "
          "06:00")
      ->type_name("TIME")
      ->group("Running");
  AddMachineOptions(command, settings.machine, "of each worker");
  AddClusterOptions(command, settings.cluster)
      ->excludes("--workers", "--threads", "--memory", "--scratch", "--scratch-size");
  const auto add_speed = [&](const char* name, double Speeds::* speed, const char* help) {
    command
        .add_option(
            name, settings.speeds.*speed,
            std::format("{} (default: as the cluster has shown, or {})", help, FormatRate(Speeds().*speed)))
        ->transform(Count())
        ->check(AtLeastOne())
        ->type_name("N")
        ->group("Speeds");
  };
  add_speed("--core-speed", &Speeds::core_ops, "Operations a second on one core, at 2 x dims a pair");
  add_speed("--network-speed", &Speeds::network_bytes, "Bytes a second into one worker");
  add_speed("--store-speed", &Speeds::store_bytes, "Bytes a second out of the whole store");
}

}  // namespace

void AddExplainCommand(CLI::App& app, Console& console) {
  const auto explain = AddCommand(app, "explain", "Show a join's plan and predicted time, without running it",
                                  console, Explain);
  AddJoinOptions(explain.app, explain.settings.spec);
  AddDedupInPlaceOfJoin(explain.app, explain.settings.spec);
  AddSizeOptions(explain.app, explain.settings);
  AddFleetOptions(explain.app, explain.settings);
}

}  // namespace nearjoin
