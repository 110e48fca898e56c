#include <spdlog/fmt/ranges.h>

#include <filesystem>

#include "cli/commands.h"
#include "cli/options.h"
#include "node/local_cluster.h"

namespace nearjoin {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kMaxLocalWorkers = 4096;
constexpr uint32_t kMaxStandbys = 8;

struct UpSettings {
  LocalClusterOptions cluster;
  MachineSettings machine;
};

struct FolderSettings {
  fs::path folder;
  std::string address;
};

void Up(UpSettings& settings, Console& console) {
  settings.cluster.threads = settings.machine.threads;
  settings.cluster.memory_bytes = settings.machine.memory_bytes;
  settings.cluster.scratch = settings.machine.scratch;
  const ClusterStatus status = StartLocalCluster(settings.cluster);
  const std::string file = settings.cluster.folder / kClusterFileName;
  const ClusterAccess access = FindCluster(file, {});
  const std::string address = fmt::to_string(fmt::join(access.coordinators, ","));
  console.Record({{"address", address},
                  {"cluster_file", file},
                  {"workers", settings.cluster.workers},
                  {"page_url", status.page_url()}});
  console.Say("The cluster is up at {}. Workers: {}. Threads each: {}. Memory each: {}.", address,
              settings.cluster.workers, status.workers(0).threads(),
              FormatBytes(status.workers(0).memory_bytes()));
  console.Say("Run jobs on it with --cluster {}", file);
  console.Say("Status page: {} (it asks for the token in {})", status.page_url(),
              (settings.cluster.folder / kCredentialsFolderName / kPageTokenName).string());
}

void Down(FolderSettings& settings, Console& console) {
  const size_t stopped = StopLocalCluster(settings.folder);
  console.Record({{"stopped", stopped}});
  console.Say("The cluster is down. Processes stopped: {}.", stopped);
}

void MakeCredentials(FolderSettings& settings, Console& console) {
  if (!settings.address.empty()) ParseAddresses(settings.address);
  CreateCredentials(settings.folder, settings.address);
  const auto announce = [&](const char* field, const char* name, const char* purpose) {
    const std::string file = settings.folder / name;
    console.Record({{field, file}});
    console.Say("Wrote {} for {}.", file, purpose);
  };
  announce("node", kNodeCredentialsName, "coordinators and workers");
  announce("client", kClientCredentialsName, "whoever runs jobs");
  announce("page_token", kPageTokenName, "whoever reads the status page or the metrics");
  announce("page_certificate", kPageCertificateName, "checking the status page's identity");
}

}  // namespace

void AddClusterCommands(CLI::App& app, Console& console) {
  CLI::App& cluster = *app.add_subcommand("cluster", "Start or stop a cluster on this machine");
  cluster.require_subcommand(1);

  const auto up =
      AddCommand(cluster, "up", "Start a process for each node, and return once all are ready", console, Up);
  LocalClusterOptions& options = up.settings.cluster;
  up.app.add_option("--workers", options.workers, "How many workers")
      ->transform(WholeNumber(1, kMaxLocalWorkers))
      ->type_name("N")
      ->required();
  up.app.add_option("--dir", options.folder, "For cluster.json, the credentials and the nodes' logs")
      ->type_name("DIR")
      ->required();
  up.app
      .add_option("--standbys", options.standbys, "Further coordinators, to take over if the leader is lost")
      ->transform(WholeNumber(0, kMaxStandbys))
      ->type_name("N");
  up.app.add_option("--state", options.state_url, "Where job records are kept (default: DIR/state)")
      ->transform(RecordedUrl())
      ->type_name("URL");
  up.app.add_option("--host", options.host, "The address that the nodes listen on")
      ->type_name("HOST")
      ->capture_default_str();
  AddServeOption(up.app, options.served);
  AddMachineOptions(up.app, up.settings.machine, "of each worker");
  AddCacheOptions(up.app, options.cache, "of each worker");
  up.app.footer("By default, the workers share this machine's cores, memory and scratch equally.");

  const auto down =
      AddCommand(cluster, "down", "Stop every node, also those started again by hand", console, Down);
  down.app.add_option("--dir", down.settings.folder, "As given to `cluster up`")
      ->type_name("DIR")
      ->required();

  const auto credentials = AddCommand(
      app, "credentials", "Make the secrets for a cluster of several machines", console, MakeCredentials);
  credentials.app.add_option("--out", credentials.settings.folder, "The folder to write them in")
      ->type_name("DIR")
      ->required();
  credentials.app
      .add_option("--address", credentials.settings.address,
                  "The coordinators, so that the files can also serve as --cluster")
      ->type_name("HOST:PORT,...");
}

}  // namespace nearjoin
