// The one host of this process, and the client that a command talks through.
#pragma once

#include "cli/options.h"
#include "node/client.h"
#include "node/cluster_access.h"
#include "node/host.h"

namespace nearjoin {

// Only the next one destroys it, so that neither Ctrl-C nor an error has to wait for running work.
Host& StartHost(const HostOptions& options);

MachineSettings WithDefaults(MachineSettings settings);
// Also prepares the process to keep within them.
MachineSettings ClaimMachine(MachineSettings settings);

// With both, Ctrl-C throws Interrupted from the client's calls.
Client ConnectToCluster(const ClusterSettings& settings);
// Runs a coordinator and a worker in this process. `out` is how the command has named the spec's output.
Client StartInProcess(const JobSpec& spec, const std::string& out, const MachineSettings& settings,
                      std::optional<double> patience_seconds);

}  // namespace nearjoin
