// The parts of a world in which a few tiny joins write one output.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "sim/cast.h"
#include "sim/workload.h"
#include "sim/world.h"

namespace nearjoin::sim {

inline constexpr double kJoinedSeconds = 1.5;
inline constexpr double kRecoverySeconds = 200;  // For each thing that is awaited once all is healthy.
inline constexpr double kQuietSeconds = 15;      // Longer than anything is delayed.

Weather DrawFairWeather(Dice& dice);

// Up to two coordinators and two workers, whose addresses begin with `name`.
Cast AddCluster(World& world, const std::string& name, const std::string& state_url);
// The coordinator and the worker of a command without a cluster. `spec` is read each time that they start.
std::vector<Address> AddLocalNodes(World& world, const std::string& host, const JobSpec& spec,
                                   std::optional<double> start_seconds);
// Runs `clean` in a loop, on one of these names of the output. Returns whether its retention is 0.
bool AddJanitor(World& world, const std::vector<std::string>& outputs);

// An exact join that is not at fault. Its base is written.
Job DrawSmallJoin(World& world, const std::string& out, double partition_share);
// Changes the model's queries, and returns it under this name, with those queries written.
Job NextVariant(World& world, Job& model, const std::string& name);

}  // namespace nearjoin::sim
