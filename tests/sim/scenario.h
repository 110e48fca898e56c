// One run of the simulator: a seed picks a cluster, its jobs and its faults.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <ostream>
#include <string>
#include <vector>

#include "sim/hazard.h"

namespace nearjoin::sim {

struct Verdict {
  std::string failure;  // Empty if every promise held.
  uint64_t digest = 0;
  std::vector<std::string> endings;
  double waiting_seconds = 0;  // From healing the core to the last job's end, less what the workers computed.
};

// With `only`, the run has a cluster and that one hazard, whatever the seed would draw.
Verdict RunSeed(uint64_t seed, std::ostream* trace = nullptr, std::optional<Hazard> only = {});

// For a test that names a seed: it draws nothing that was added since. It fails unless its hazards, nodes and
// jobs have the digest `draws`, since it would then test something else. A seed that needs what was added
// keeps that with `draws_aside`.
Verdict RunPinnedSeed(uint64_t seed, uint64_t draws, bool draws_aside = false);

struct Tally {
  std::map<uint64_t, std::string> failures;  // By seed.
  std::map<std::string, uint64_t> endings;
  double longest_waiting_seconds = 0;
  uint64_t slowest_seed = 0;
};

// On all cores. It starts no more seeds once `enough_failures` have failed.
Tally RunSeeds(uint64_t first, uint64_t count, size_t enough_failures,
               const std::function<Verdict(uint64_t)>& run);
Tally RunSeeds(uint64_t first, uint64_t count, size_t enough_failures, std::optional<Hazard> only = {});

}  // namespace nearjoin::sim
