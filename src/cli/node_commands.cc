#include <absl/debugging/failure_signal_handler.h>
#include <spdlog/spdlog.h>

#include <chrono>
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <map>

#include "cli/commands.h"
#include "cli/connect.h"
#include "cli/options.h"
#include "cluster/nodes.h"
#include "monitor/page_server.h"
#include "node/local_cluster.h"
#include "node/machine.h"
#include "store/deadline.h"
#include "store/served_roots.h"

namespace nearjoin {
namespace {

// The coordinator computes little, but plans and recovers with many calls to the store at once.
constexpr uint32_t kCoordinatorThreads = 16;
constexpr uint64_t kMinQueueBytes = 64 * kMiB;

struct NodeSettings {
  std::string listen;
  std::string advertise;
  std::string credentials;
  std::vector<std::string> served;
  std::filesystem::path folder;
  CacheOptions cache;
  bool verbose = false;
  uint32_t hand_over_seconds = 25;  // Kubernetes kills a pod 30 s after its SIGTERM, unless told otherwise.
};

struct CoordinatorSettings {
  NodeSettings node{.listen = "127.0.0.1:7700"};
  std::string state_url;
  std::string page;
  std::string page_certificate;
  std::string page_key;
  uint32_t expected_workers = 0;
};

struct WorkerSettings {
  NodeSettings node{.listen = "127.0.0.1:0"};
  std::string cluster;
  std::string health;
  MachineSettings machine;
};

void LogFatalSignals() {
  absl::InstallFailureSignalHandler({});
  // Abseil's handler serves any signal. One that is ignored, as under nohup, stays so.
  struct sigaction logged{};
  sigaction(SIGABRT, nullptr, &logged);
  for (const int number : {SIGHUP, SIGQUIT, SIGXCPU}) {
    if (std::signal(number, SIG_IGN) != SIG_IGN) sigaction(number, &logged, nullptr);
  }
}

Host& StartNodeHost(const NodeSettings& settings, const Keys& keys, const MachineSettings& machine) {
  LogFatalSignals();
  if (keys.node.empty()) {
    throw Error(ErrorKind::kUsage, "a node cannot start with a client's credentials",
                std::format("give --credentials the file {}", kNodeCredentialsName));
  }
  TransportOptions network{.keys = keys,
                           .listen = HostPort::Parse(settings.listen),
                           .queue_bytes = std::max(kMinQueueBytes, machine.memory_bytes / 4)};
  if (!settings.advertise.empty()) {
    const bool has_port =
        settings.advertise.find(':') != std::string::npos && !settings.advertise.ends_with(']');
    network.advertise = HostPort::Parse(has_port ? settings.advertise : settings.advertise + ":0");
  }
  if (!network.listen->IsLoopback() && settings.served.empty()) {
    throw Error(
        ErrorKind::kUsage, std::format("a node that listens on {} needs --serve", settings.listen),
        "name each folder or bucket that clients' jobs may read and write, as in --serve s3://vectors");
  }
  SetDeadlines(Deadlines::kOnAll);
  Host& host = StartHost({.threads = machine.threads,
                          .scratch = machine.scratch,
                          .cache = WithDefaults(settings.cache),
                          .served = settings.served,
                          .network = network,
                          .work_gives_way = true});
  host.DrainOnSigterm(std::chrono::seconds(settings.hand_over_seconds));
  return host;
}

const Pulse& StartPulse(Host& host) {
  static Pulse pulse;
  host.Add("pacemaker", [](Runtime& runtime) { return MakePacemaker(runtime, pulse); });
  return pulse;
}

// Other workers come and go, and the coordinator reports those. A worker with no coordinator must say so
// itself.
void WarnOfUnreachable(Host& host, const std::vector<Address>& coordinators) {
  std::map<Address, std::chrono::steady_clock::time_point> next_warning;
  for (const Address& coordinator : coordinators) next_warning[coordinator];
  host.OnConnectionLoss([next_warning](const Address& peer, const Error& cause) mutable {
    const auto now = std::chrono::steady_clock::now();
    const auto next = next_warning.find(peer);
    if (next == next_warning.end() || now < next->second)
      return spdlog::debug("no connection to {}: {}", peer, cause.what());
    next->second = now + std::chrono::minutes(1);
    spdlog::warn("no connection to the coordinator at {}: {}; trying again", peer, cause.what());
  });
}

void StartLog(const NodeSettings& settings) {
  SetUpLogging(LogStyle::kNode, settings.verbose);
  if (settings.folder.empty()) return;
  std::filesystem::create_directories(settings.folder);
  const std::filesystem::path log = settings.folder / kNodeLogName;
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(log.c_str(), "a"), std::fclose);
  if (!file || dup2(fileno(file.get()), STDERR_FILENO) < 0) {
    throw Error(ErrorKind::kInput, std::format("cannot write {}", log.string()));
  }
}

std::string ReadText(const std::string& file) {
  std::ifstream stream(file);
  return {std::istreambuf_iterator<char>(stream), {}};
}

// Returns its URL. It is served for as long as the process lives.
std::string StartPage(const CoordinatorSettings& settings, const Credentials& credentials, Host& host,
                      const Board& board) {
  PageOptions options{HostPort::Parse(settings.page.empty() ? settings.node.listen : settings.page),
                      credentials.page_token, credentials.page_certificate};
  if (settings.page.empty() && options.listen.port != 0) ++options.listen.port;
  if (!settings.page_certificate.empty())
    options.certificate = {ReadText(settings.page_certificate), ReadText(settings.page_key)};
  static PageServer server(options, StartPulse(host), board);
  return server.Url(HostPort::Parse(host.address()).host);
}

void RunCoordinator(const CoordinatorSettings& settings) {
  const Credentials credentials = ReadCredentials(settings.node.credentials);
  const NodeSettings& node = settings.node;
  // Workers write there too, and they are started with the same roots.
  ServedRoots(node.served).CheckWrite(settings.state_url + "/jobs");
  Host& host = StartNodeHost(node, credentials.keys,
                             ClaimMachine({.threads = std::min(AvailableCores(), kCoordinatorThreads)}));
  static Board board;
  const std::string page_url = StartPage(settings, credentials, host, board);
  StartLog(node);
  spdlog::info("coordinator at {}, with its records in {} and its page at {}", host.address(),
               settings.state_url, page_url);
  host.Add(host.address(), [&](Runtime& runtime) {
    return MakeCoordinator(runtime, {.state_url = settings.state_url,
                                     .page_url = page_url,
                                     .expected_workers = settings.expected_workers});
  });
  host.Add("surveyor", [&](Runtime& runtime) { return MakeSurveyor(runtime, host.address(), board); });
  host.RunUntilDrained();
}

void RunWorker(const WorkerSettings& settings) {
  const ClusterAccess access = FindCluster(settings.cluster, settings.node.credentials);
  const MachineSettings machine = ClaimMachine(settings.machine);
  Host& host = StartNodeHost(settings.node, access.credentials.keys, machine);
  if (!settings.health.empty()) {
    static PageServer server(HostPort::Parse(settings.health), StartPulse(host));
  }
  StartLog(settings.node);
  WarnOfUnreachable(host, access.coordinators);
  spdlog::info("worker at {}, with {} threads and {}", host.address(), machine.threads,
               FormatBytes(machine.memory_bytes));
  host.Add(host.address(), [&](Runtime& runtime) {
    return MakeWorker(runtime, {.coordinators = access.coordinators,
                                .threads = machine.threads,
                                .memory_bytes = machine.memory_bytes});
  });
  host.RunUntilDrained();
}

template <typename Settings>
Subcommand<Settings> AddNodeCommand(CLI::App& app, const std::string& name, const std::string& description,
                                    void (*run)(const Settings&)) {
  const auto settings = std::make_shared<Settings>();
  NodeSettings& node = settings->node;
  CLI::App& command = *app.add_subcommand(name, description);
  command.add_option("--listen", node.listen, "Where to listen; port 0 takes any free one")
      ->type_name("HOST:PORT")
      ->capture_default_str();
  command
      .add_option("--advertise", node.advertise,
                  "Where other nodes reach this one (default: --listen, with the host name for 0.0.0.0)")
      ->type_name("HOST[:PORT]");
  AddServeOption(command, node.served);
  command.add_option("--dir", node.folder, "Log to DIR/node.log, not to standard error")->type_name("DIR");
  command.add_flag("-v,--verbose", node.verbose, "Log each step");
  AddCredentialsOption(command, node.credentials);
  command.callback([settings, run] { run(*settings); });
  return {command, *settings};
}

}  // namespace

void AddNodeCommands(CLI::App& app) {
  const auto coordinator =
      AddNodeCommand(app, "coordinator", "Run a coordinator, as leader or standby", RunCoordinator);
  coordinator.app.get_option("--credentials")->envname(kCredentialsVariable)->required();
  coordinator.app
      .add_option("--state", coordinator.settings.state_url,
                  "Where job records are kept, in the shared store")
      ->transform(RecordedUrl())
      ->type_name("URL")
      ->required();
  coordinator.app
      .add_option("--expect-workers", coordinator.settings.expected_workers,
                  "After its start, plan jobs once so many have connected, and do not listen 2 s for more")
      ->transform(WholeNumber())
      ->type_name("N");
  coordinator.app
      .add_option("--page", coordinator.settings.page,
                  "Where to serve the status page and the metrics (default: the port after --listen)")
      ->type_name("HOST:PORT");
  const auto add_pem = [&](const char* name, std::string& file, const char* help) {
    return coordinator.app.add_option(name, file, help)
        ->check(CLI::ExistingFile.description(""))
        ->type_name("FILE");
  };
  CLI::Option* certificate = add_pem("--page-cert", coordinator.settings.page_certificate,
                                     "A PEM certificate chain for the page (default: the self-signed one)");
  CLI::Option* key = add_pem("--page-key", coordinator.settings.page_key, "The PEM key of --page-cert");
  certificate->needs(key);
  key->needs(certificate);

  const auto worker = AddNodeCommand(app, "worker", "Run a worker", RunWorker);
  worker.app
      .add_option("--cluster", worker.settings.cluster,
                  "Every coordinator as HOST:PORT,..., or a credentials file with an address")
      ->type_name("ADDRESS")
      ->required();
  worker.app
      .add_option("--health", worker.settings.health, "Where to answer GET /healthz (default: nowhere)")
      ->type_name("HOST:PORT");
  worker.app
      .add_option("--hand-over", worker.settings.node.hand_over_seconds,
                  "After SIGTERM, exit within this time, even if work is left")
      ->transform(Duration())
      ->type_name("TIME")
      ->capture_default_str();
  AddMachineOptions(worker.app, worker.settings.machine, "of this worker");
  AddCacheOptions(worker.app, worker.settings.node.cache, "of this worker");
}

}  // namespace nearjoin
