// Runs the simulator by hand. docs/simulator.md says how.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <format>
#include <iostream>

#include "sim/scenario.h"

namespace nearjoin::sim {
namespace {

int Replay(uint64_t seed) {
  spdlog::set_pattern("          log: %v");
  const Verdict verdict = RunSeed(seed, &std::cout);
  std::cout << std::format("seed {}: {}\n", seed, verdict.failure.empty() ? "passes" : verdict.failure);
  return verdict.failure.empty() ? 0 : 1;
}

int Search(uint64_t first, uint64_t count, size_t enough_failures) {
  const Tally tally = RunSeeds(first, count, enough_failures);
  for (const auto& [seed, failure] : tally.failures)
    std::cout << std::format("seed {} fails {}\n", seed, failure);
  for (const auto& [ending, jobs] : tally.endings) std::cout << std::format("{:>9} {}\n", jobs, ending);
  std::cout << std::format("The longest recovery took {:.1f} s, with seed {}.\n",
                           tally.longest_recovery_seconds, tally.slowest_seed);
  return tally.failures.empty() ? 0 : 1;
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

  CLI11_PARSE(app, argc, argv);
  return *search ? Search(seed, count, enough_failures) : Replay(seed);
}
