// Runs the simulator by hand. README.md says how.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <format>
#include <iostream>

#include "base/pool.h"
#include "sim/endings.h"
#include "sim/retries.h"
#include "sim/scale.h"
#include "sim/scenario.h"

namespace nearjoin::sim {
namespace {

using Run = std::function<Verdict(uint64_t seed, std::ostream* trace)>;

int Replay(uint64_t seed, const Run& run) {
  spdlog::set_pattern("          log: %v");
  const Verdict verdict = run(seed, &std::cout);
  std::cout << std::format("seed {}: {}\n", seed, verdict.failure.empty() ? "passes" : verdict.failure);
  return verdict.failure.empty() ? 0 : 1;
}

int Search(uint64_t first, uint64_t count, size_t enough_failures, const Run& run) {
  const Tally tally =
      RunSeeds(first, count, enough_failures, [&](uint64_t seed) { return run(seed, nullptr); });
  for (const auto& [seed, failure] : tally.failures)
    std::cout << std::format("seed {} fails {}\n", seed, failure);
  for (const auto& [ending, jobs] : tally.endings) std::cout << std::format("{:>9} {}\n", jobs, ending);
  std::cout << std::format("The longest that a healed core waited was {:.1f} s, with seed {}.\n",
                           tally.longest_waiting_seconds, tally.slowest_seed);
  return tally.failures.empty() ? 0 : 1;
}

int Measure(const Scale& scale, const std::string& only) {
  struct Trial {
    const char* name;
    Blow blow;
    double share;
    Figures figures;
  };
  std::vector<Trial> trials{{"undisturbed", Blow::kNone, 0},
                            {"a quarter die at 75%", Blow::kKillQuarter, 0.75},
                            {"or fall silent at 75%", Blow::kSilenceQuarter, 0.75},
                            {"a quarter stop at 50%", Blow::kStopQuarter, 0.5},
                            {"all restart at 50%", Blow::kRestartWorkers, 0.5},
                            {"the leader dies at 50%", Blow::kKillLeader, 0.5},
                            {"one pauses at 25%", Blow::kPauseWorker, 0.25},
                            {"one stutters from 25%", Blow::kStutteringWorker, 0.25},
                            {"turns of 6 s from 25%", Blow::kPausesInTurn, 0.25},
                            {"one is 10x slow at 25%", Blow::kSlowWorker, 0.25},
                            {"one has a third of a core", Blow::kThrottleWorker, 0},
                            {"the store is 10x slow", Blow::kSlowStore, 0}};
  std::erase_if(trials, [&](const Trial& trial) {
    return trial.blow != Blow::kNone && !only.empty() &&
           std::string_view(trial.name).find(only) == std::string::npos;
  });
  Pool(trials.size()).ParallelFor(trials.size(), [&](size_t index) {
    auto& [name, blow, share, run] = trials[index];
    run = blow == Blow::kSlowStore ? RunWithSlowStore(scale) : RunAtScale(scale, blow, share);
  });

  const Figures& calm = trials.front().figures;
  for (auto& [name, blow, share, run] : trials) {
    if (blow == Blow::kKillQuarter || blow == Blow::kSilenceQuarter)
      run.failure = CheckLostQuarter(scale, run);
    if (blow == Blow::kNone && scale.is_text) run.failure = CheckTextJob(run);
    if (blow == Blow::kStopQuarter) run.failure = CheckGracefulStop(run);
  }
  std::cout << std::format(
      "{} stripes of {} in {} copies, blocks of {}, tiles of {:.0f} ms\n"
      "scoring takes {:.1f} s, at {:.0f}% of the workers' speed; they are busy {:.0f}% of the whole job\n"
      "the leader sends and receives {:.0f} messages a second, with {:.0f}% of its core\n",
      calm.layout.stripes(), calm.layout.exchanges_base() ? "lists" : "chunks", calm.layout.copies(),
      calm.layout.block_rows(), 1000 * calm.layout.tile_seconds(), calm.scoring_seconds,
      100 * calm.ideal_seconds / calm.scoring_seconds, 100 * calm.busy_share, calm.leader_messages_per_second,
      100 * calm.leader_busy_share);
  if (scale.shards > 1)
    std::cout << std::format("the slow shard carries {:.2f} GB\n", calm.slow_shard_bytes / 1e9);
  for (const auto& [name, blow, share, run] : trials) {
    std::cout << std::format(
        "{:<24}{:7.1f} s {:5.2f}x {:5.1f} k {:6} tiles, {} blocks and {} tasks in all redone, {} reloads, "
        "{:.0f} GB shipped, {:.0f} GB to and from the store, {} slow-downs {}\n",
        name, run.seconds, run.seconds / calm.seconds, run.shuffled_per_k, run.counters.tiles_redone(),
        run.blocks_redone, run.counters.tasks_redone(), run.counters.stripes_reloaded(),
        run.shipped_bytes / 1e9, run.store_bytes / 1e9, run.slow_downs, run.failure);
    std::cout << std::format("  {} tiles; {}\n", run.counters.tiles(), run.effort.ToString());
    for (const auto& [kind, count] : run.messages)
      std::cout << std::format("  {:8} for each worker: {}\n", count / scale.workers, kind);
    for (const Phase& phase : scale.probes ? run.timeline : std::vector<Phase>())
      std::cout << std::format("  {:6.1f} to {:6.1f} s  {}\n", phase.began_seconds(), phase.ended_seconds(),
                               phase.activity());
  }
  return std::ranges::all_of(trials, [](const Trial& trial) { return trial.figures.failure.empty(); }) ? 0
                                                                                                       : 1;
}

}  // namespace
}  // namespace nearjoin::sim

int main(int argc, char** argv) {
  using namespace nearjoin::sim;
  CLI::App app("Runs the real coordinator and worker in a simulated world");
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();

  uint64_t seed = 0;
  uint64_t count = 1000;
  size_t enough_failures = 10;
  CLI::App* search = app.add_subcommand("search", "Run many seeds, and list those that break a promise");
  search->add_option("count", count, "How many");
  search->add_option("--first", seed, "The first seed");
  search->add_option("--failures", enough_failures, "Stop after this many");
  CLI::App* replay = app.add_subcommand("replay", "Run one seed, and print all that happens");
  replay->add_option("seed", seed)->required();
  std::map<std::string, Hazard> hazards;
  for (const auto& [hazard, name] : HazardNames()) hazards[name] = hazard;
  std::optional<Hazard> only;
  bool of_endings = false;
  bool of_retries = false;
  for (CLI::App* command : {search, replay}) {
    CLI::Option* endings = command->add_flag(
        "--endings", of_endings, "Small worlds whose output and records are restored, moved or lost");
    CLI::Option* retries = command
                               ->add_flag("--retries", of_retries,
                                          "Small worlds whose commands are killed, doubled and run again")
                               ->excludes(endings);
    command
        ->add_option_function<std::string>(
            "--hazard", [&](const std::string& name) { only = hazards.at(name); },
            "Give each seed this hazard, and no other")
        ->check(CLI::IsMember(hazards))
        ->excludes(endings)
        ->excludes(retries);
  }

  // These are the limits of the real machines that README.md describes.
  Scale scale{.link_bytes_per_second = 200e6,
              .store_bytes_per_second = 450e6,
              .store_requests = 4800,
              .message_core_seconds = 200e-6,
              .byte_core_seconds = 10e-9};
  std::string trial;
  CLI::App* measure = app.add_subcommand("scale", "Time a large cluster, undisturbed and after losses");
  measure->add_option("--workers", scale.workers)->check(CLI::PositiveNumber);
  measure->add_option("--queries", scale.queries)->check(CLI::PositiveNumber);
  measure->add_option("--base-rows", scale.base_rows)->check(CLI::PositiveNumber);
  measure->add_option("--dims", scale.dims)->check(CLI::PositiveNumber);
  measure->add_flag("--approx", scale.probes, "Queries probe, and some stripes are hot");
  measure->add_flag("--text", scale.is_text,
                    "The shape of the full text job, whose size follows the workers");
  measure->add_option("--most-chunks", scale.most_chunks, "Fewer and larger ones are quicker to simulate");
  measure->add_option("--at", scale.blow_seconds, "Every loss comes so many seconds after the submit");
  measure->add_option_function<uint32_t>("--stripes",
                                         [&](uint32_t count) { scale.tuning.set_stripes(count); });
  measure->add_option_function<uint32_t>("--copies", [&](uint32_t count) { scale.tuning.set_copies(count); });
  measure->add_flag_callback(
      "--chunks", [&] { scale.tuning.set_stripe_by(nearjoin::Tuning::CHUNKS); }, "Do not exchange the base");
  measure->add_option_function<uint32_t>("--block-rows",
                                         [&](uint32_t rows) { scale.tuning.set_block_rows(rows); });
  measure
      ->add_option("--link", scale.link_bytes_per_second, "Bytes a second each way for each machine, or inf")
      ->check(CLI::Range(1.0, kUnlimited));
  measure->add_option("--store", scale.store_bytes_per_second, "Bytes a second in all, or inf")
      ->check(CLI::Range(1.0, kUnlimited));
  measure->add_option("--store-requests", scale.store_requests, "In flight at once, or inf")
      ->check(CLI::Range(1.0, kUnlimited));
  measure->add_option("--shards", scale.shards, "Of the store")->check(CLI::PositiveNumber);
  measure->add_option("--slow-shard", scale.slow_shard_bytes_per_second, "Bytes a second of one of them")
      ->check(CLI::Range(1.0, kUnlimited));
  measure->add_option("--message-cost", scale.message_core_seconds,
                      "Core-seconds at each end; 0 makes all free");
  measure->add_option("--byte-cost", scale.byte_core_seconds, "The same for each byte");
  measure->add_option("--seconds", scale.longest_seconds, "Give up after this much virtual time");
  measure->add_option("--seed", scale.seed);
  measure->add_flag("--sorted", scale.sorted, "Sort the base by cluster");
  measure->add_flag("!--ungrouped", scale.may_group_queries, "Blocks are consecutive queries");
  measure->add_option("--only", trial, "Besides the undisturbed run, only those with this in their name");

  CLI11_PARSE(app, argc, argv);
  if (!*replay) spdlog::set_level(spdlog::level::off);
  if (*measure) return Measure(scale.is_text ? TextJobOn(scale) : scale, trial);
  const Run run = [&](uint64_t each, std::ostream* trace) {
    if (of_retries) return RunRetries(each, trace);
    return of_endings ? RunEndingsSeed(each, trace) : RunSeed(each, trace, only);
  };
  return *search ? Search(seed, count, enough_failures, run) : Replay(seed, run);
}
