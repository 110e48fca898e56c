#include "node/local_cluster.h"

#include <spdlog/fmt/ranges.h>
#include <sys/file.h>
#include <sys/wait.h>

#include <algorithm>
#include <chrono>
#include <format>
#include <fstream>
#include <nlohmann/json.hpp>
#include <optional>
#include <random>
#include <thread>

#include "node/client.h"
#include "node/cluster_access.h"
#include "node/machine.h"
#include "node/processes.h"
#include "store/posix_files.h"

namespace nearjoin {
namespace {

namespace fs = std::filesystem;
using asio::ip::tcp;
using namespace std::chrono_literals;

constexpr auto kStartTimeout = 180s;

struct LocalNode {
  std::string role;
  pid_t pid = 0;
  Command command;
};

// The contents of cluster.json.
struct LocalCluster {
  std::string address;
  std::vector<LocalNode> nodes;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalNode, role, pid, command)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalCluster, address, nodes)

bool IsNodeCommand(const Command& command) {
  return command.size() > 3 && (command[1] == "coordinator" || command[1] == "worker") &&
         command[2] == "--dir";
}

fs::path NodeFolder(const LocalNode& node) { return node.command[3]; }

// The folder that the cluster was started in.
fs::path FolderOfCluster(const LocalCluster& cluster) {
  return NodeFolder(cluster.nodes.front()).parent_path();
}

std::optional<LocalCluster> ReadCluster(const fs::path& folder) {
  const fs::path file = folder / kClusterFileName;
  if (!fs::exists(file)) return std::nullopt;
  const auto foreign = [&] {
    return Error(ErrorKind::kUsage, std::format("{} is not from `nearjoin cluster up`", file.string()),
                 "choose another --dir");
  };
  try {
    auto cluster = nlohmann::json::parse(std::ifstream(file)).get<LocalCluster>();
    if (cluster.nodes.empty() || !std::ranges::all_of(cluster.nodes, IsNodeCommand, &LocalNode::command))
      throw foreign();
    return cluster;
  } catch (const nlohmann::json::exception&) {
    throw foreign();
  }
}

// Whether the cluster that `folder` describes is still another folder's. A folder that was moved takes its
// cluster along.
bool IsCopy(const LocalCluster& cluster, const fs::path& folder) {
  if (std::error_code gone; fs::equivalent(FolderOfCluster(cluster), folder, gone)) return false;
  try {
    const std::optional<LocalCluster> original = ReadCluster(FolderOfCluster(cluster));
    return original && original->address == cluster.address;
  } catch (const std::exception&) {
    return true;  // Such as another user's, which we may not read.
  }
}

std::vector<pid_t> RunningProcesses(const LocalCluster& cluster, const fs::path& folder) {
  std::vector<Command> commands;
  commands.reserve(cluster.nodes.size());
  for (const LocalNode& node : cluster.nodes) commands.push_back(node.command);
  const auto file = posix::StatusOf(folder / kClusterFileName);
  return FindProcesses(commands, file ? file->st_uid : geteuid());
}

// Makes starts and stops in one folder take turns, so that cluster.json names every node that runs.
class FolderLock {
 public:
  explicit FolderLock(const fs::path& folder) : folder_(folder, O_RDONLY) {
    if (!folder_.is_open() || flock(folder_.fd(), LOCK_EX) != 0) posix::Fail("lock", folder);
  }

 private:
  const posix::Descriptor folder_;
};

size_t StopNodes(const LocalCluster& cluster, const fs::path& folder) {
  const std::vector<pid_t> processes = RunningProcesses(cluster, folder);
  if (!processes.empty() && IsCopy(cluster, folder)) {
    throw Error(ErrorKind::kUsage,
                std::format("{} is a copy: the nodes that it names belong to {}", folder.string(),
                            FolderOfCluster(cluster).string()),
                "to stop them, give that folder as --dir");
  }
  KillProcesses(processes);
  for (const Address& coordinator : ParseAddresses(cluster.address))
    ForgetCredentials(coordinator, FolderOfCluster(cluster) / kCredentialsFolderName);
  return processes.size();
}

// Free ports, kept from other programs until the nodes listen on them. They lie below the range that
// Linux gives to outgoing connections, so that a node that restarts finds its port still free.
class PortReservations {
 public:
  explicit PortReservations(const std::string& host) : host_(host) {
    asio::error_code error;
    const auto endpoints = tcp::resolver(loop_).resolve(host, "0", error);
    if (error)
      throw Error(ErrorKind::kUsage, std::format("cannot find the host '{}': {}", host, error.message()));
    address_ = endpoints.begin()->endpoint().address();
  }

  Address Take() {
    asio::error_code error;
    for (int attempt = 0; attempt < 1000; ++attempt) {
      const tcp::endpoint endpoint(address_, ports_(random_));
      tcp::acceptor socket(loop_, endpoint.protocol());
      if (socket.bind(endpoint, error)) continue;
      // Because this is set after binding, the node can take the port, but another search for free ports
      // cannot.
      socket.set_option(tcp::acceptor::reuse_address(true));
      fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
      held_.push_back(std::move(socket));
      return HostPort{host_, endpoint.port()}.ToString();
    }
    throw Error(ErrorKind::kUnavailable, std::format("cannot listen on {}: {}", host_, error.message()));
  }

 private:
  asio::io_context loop_;
  const std::string host_;
  asio::ip::address address_;
  std::random_device random_;
  std::uniform_int_distribution<uint16_t> ports_{20000, 32000};
  std::vector<tcp::acceptor> held_;
};

LocalCluster LayOutNodes(const LocalClusterOptions& options, PortReservations& ports) {
  LocalCluster cluster;
  const auto add = [&](const std::string& role, uint32_t number, const Address& address, Command rest) {
    Command command = {fs::read_symlink("/proc/self/exe"),
                       role,
                       "--dir",
                       options.folder / std::format("{}-{}", role, number),
                       "--listen",
                       address,
                       "--credentials",
                       options.folder / kCredentialsFolderName / kNodeCredentialsName};
    for (const std::string& root : options.served) rest.insert(rest.end(), {"--serve", root});
    command.insert(command.end(), rest.begin(), rest.end());
    cluster.nodes.push_back({.role = role, .command = std::move(command)});
  };
  std::vector<Address> coordinators;
  for (uint32_t number = 0; number <= options.standbys; ++number) {
    coordinators.push_back(ports.Take());
    add("coordinator", number, coordinators.back(),
        {"--state", options.state_url, "--expect-workers", std::to_string(options.workers), "--page",
         ports.Take()});
  }
  cluster.address = fmt::to_string(fmt::join(coordinators, ","));
  for (uint32_t number = 0; number < options.workers; ++number) {
    add("worker", number, ports.Take(),
        {"--cluster", cluster.address, "--threads", std::to_string(options.threads), "--memory",
         std::to_string(options.memory_bytes), "--scratch", options.scratch.folder, "--scratch-size",
         std::to_string(options.scratch.most_bytes.value_or(0))});
    if (options.cache.most_bytes == 0) continue;
    Command& command = cluster.nodes.back().command;
    command.insert(command.end(), {"--cache", options.cache.folder, "--cache-size",
                                   std::to_string(options.cache.most_bytes)});
  }
  return cluster;
}

// Passes on the last error in the node's log.
void ThrowIfExited(const LocalNode& node) {
  int status = 0;
  if (waitpid(node.pid, &status, WNOHANG) != node.pid) return;
  const fs::path log = NodeFolder(node) / kNodeLogName;
  std::string cause = "it ended";
  std::ifstream lines(log);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("error: ")) cause = line.substr(line.find(' ') + 1);
  }
  const int code = WIFEXITED(status) ? WEXITSTATUS(status) : 0;
  throw Error(static_cast<ErrorKind>(std::clamp(code, 1, static_cast<int>(ErrorKind::kUnavailable))),
              std::format("a {} did not start: {}", node.role, cause), std::format("see {}", log.string()));
}

ClusterStatus AwaitWorkers(const LocalCluster& cluster, const LocalClusterOptions& options) {
  const ClusterAccess access = FindCluster(options.folder, {});
  Host host({.network = TransportOptions{.keys = access.credentials.keys}});
  host.InterruptOnCtrlC();
  Client client(host, {.coordinators = access.coordinators, .patience_seconds = 0.2});
  std::string obstacle;
  for (const auto deadline = std::chrono::steady_clock::now() + kStartTimeout;
       std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(20ms)) {
    std::ranges::for_each(cluster.nodes, ThrowIfExited);
    try {
      ClusterStatus status = client.Survey();
      const uint32_t alive = std::ranges::count_if(status.workers(), &WorkerStatus::alive);
      if (alive >= options.workers) return status;
      obstacle = std::format("{} of {} workers have registered", alive, options.workers);
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::kUnavailable) throw;
      obstacle = error.what();
    }
  }
  throw Error(ErrorKind::kUnavailable, std::format("the cluster did not start: {}", obstacle),
              std::format("see {}", (NodeFolder(cluster.nodes.front()) / kNodeLogName).string()));
}

}  // namespace

ClusterStatus StartLocalCluster(LocalClusterOptions options) {
  options.folder = fs::weakly_canonical(fs::absolute(options.folder));
  if (options.memory_bytes == 0) options.memory_bytes = DefaultMemoryBytes() / options.workers;
  if (options.threads == 0)
    options.threads = DefaultThreads(AvailableCores() / options.workers, options.memory_bytes);
  options.scratch = WithDefaults(options.scratch, options.workers);
  options.cache = WithDefaults(options.cache, options.workers);
  if (options.state_url.empty()) options.state_url = options.folder / "state";
  if (!options.served.empty()) options.served.push_back(options.state_url);
  RaiseOpenFileLimit();
  PortReservations ports(options.host);
  LocalCluster cluster = LayOutNodes(options, ports);
  const fs::path credentials = options.folder / kCredentialsFolderName;
  fs::create_directories(options.folder);
  const FolderLock lock(options.folder);
  if (const auto earlier = ReadCluster(options.folder);
      earlier && !IsCopy(*earlier, options.folder) && !RunningProcesses(*earlier, options.folder).empty()) {
    throw Error(ErrorKind::kUsage, std::format("a cluster is already running in {}", options.folder.string()),
                "stop it with `nearjoin cluster down`, or choose another --dir");
  }

  if (!fs::exists(credentials)) CreateCredentials(credentials, {});
  const auto save = [&] {
    OpenStore()->Put(options.folder / kClusterFileName, nlohmann::json(cluster).dump(2) + "\n");
  };
  // Saved first as well, so that `cluster down` can find the nodes however this process ends.
  save();
  try {
    for (LocalNode& node : cluster.nodes) {
      fs::create_directories(NodeFolder(node));
      node.pid = StartDetached(node.command, NodeFolder(node) / kNodeLogName);
    }
    save();
    for (const Address& coordinator : ParseAddresses(cluster.address))
      RememberCredentials(coordinator, credentials);
    return AwaitWorkers(cluster, options);
  } catch (...) {
    StopNodes(cluster, options.folder);
    throw;
  }
}

size_t StopLocalCluster(const fs::path& folder) {
  if (fs::is_directory(folder)) {
    const FolderLock lock(folder);
    if (const auto cluster = ReadCluster(folder)) return StopNodes(*cluster, folder);
  }
  throw Error(ErrorKind::kUsage, std::format("{} has no {}", folder.string(), kClusterFileName),
              "give --dir the same folder as for `nearjoin cluster up`");
}

}  // namespace nearjoin
