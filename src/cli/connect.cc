#include "cli/connect.h"

#include "base/free_memory.h"
#include "base/reading_room.h"
#include "cluster/nodes.h"
#include "node/machine.h"
#include "plan/folders.h"
#include "store/deadline.h"

namespace nearjoin {

Host& StartHost(const HostOptions& options) {
  static std::optional<Host> host;
  return host.emplace(options);
}

MachineSettings WithDefaults(MachineSettings settings) {
  if (settings.memory_bytes == 0) settings.memory_bytes = DefaultMemoryBytes();
  settings.scratch = WithDefaults(settings.scratch);
  settings.memory_bytes = MemoryBeside(settings.scratch, settings.memory_bytes);
  if (settings.threads == 0) settings.threads = DefaultThreads(AvailableCores(), settings.memory_bytes);
  return settings;
}

MachineSettings ClaimMachine(MachineSettings settings) {
  settings = WithDefaults(settings);
  SetProcessMemory(settings.memory_bytes, settings.threads);
  TuneAllocators(settings.memory_bytes, settings.threads);
  ReadingRoom::SizeForPlanning(settings.memory_bytes);
  ReleaseStartUpPages();
  RaiseOpenFileLimit();
  return settings;
}

Client ConnectToCluster(const ClusterSettings& settings) {
  const ClusterAccess access = FindCluster(settings.cluster, settings.credentials);
  Host& host = StartHost({.network = TransportOptions{.keys = access.credentials.keys}});
  host.InterruptOnCtrlC();
  return {host,
          {.coordinators = access.coordinators,
           .key = access.credentials.keys.client,
           .patience_seconds = settings.patience_seconds}};
}

Client StartInProcess(const JobSpec& spec, const std::string& out, const MachineSettings& settings,
                      std::optional<double> patience_seconds) {
  const MachineSettings machine = ClaimMachine(settings);
  const Address coordinator = "coordinator";
  SetDeadlines(Deadlines::kOnBuckets);
  const std::string state_url = LocalStateUrl(spec);
  Host& host =
      StartHost({.threads = machine.threads, .scratch = machine.scratch, .held = {spec.out(), state_url}});
  host.InterruptOnCtrlC();
  host.Add(coordinator, [&](Runtime& runtime) {
    return MakeCoordinator(
        runtime,
        {.state_url = state_url, .alone = true, .link = out == spec.out() ? "" : out, .expected_workers = 1});
  });
  host.Add("worker", [&](Runtime& runtime) {
    return MakeWorker(
        runtime,
        {.coordinators = {coordinator}, .threads = machine.threads, .memory_bytes = machine.memory_bytes});
  });
  return {host, {.coordinators = {coordinator}, .in_process = true, .patience_seconds = patience_seconds}};
}

}  // namespace nearjoin
