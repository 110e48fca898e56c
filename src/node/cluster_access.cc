#include "node/cluster_access.h"

#include <spdlog/spdlog.h>
#include <uv.h>

#include <array>
#include <climits>
#include <cstdlib>
#include <format>
#include <fstream>
#include <nlohmann/json.hpp>

#include "net/address.h"

namespace nearjoin {
namespace {

namespace fs = std::filesystem;

fs::path StateHome() {
  const char* chosen = std::getenv("XDG_STATE_HOME");
  if (chosen != nullptr && *chosen != '\0') return chosen;
  std::array<char, PATH_MAX> home{};
  size_t size = home.size();
  uv_os_homedir(home.data(), &size);
  return fs::path(home.data()) / ".local/state";
}

// A symbolic link to the credentials folder of the local cluster that has this port.
fs::path LinkFor(const Address& coordinator) {
  return StateHome() / "nearjoin/clusters" / std::to_string(HostPort::Parse(coordinator).port);
}

ClusterAccess FindByAddress(const std::string& addresses, const std::string& credentials_file) {
  const std::vector<Address> coordinators = ParseAddresses(addresses);
  if (!credentials_file.empty()) return {coordinators, ReadCredentials(credentials_file)};
  const char* named = std::getenv(kCredentialsVariable);
  if (named != nullptr && *named != '\0') return {coordinators, ReadCredentials(named)};
  const fs::path remembered = LinkFor(coordinators.front()) / kNodeCredentialsName;
  if (std::error_code unreadable; fs::exists(remembered, unreadable)) {
    return {coordinators, ReadCredentials(remembered)};
  }
  throw Error(
      ErrorKind::kUsage,
      std::format("there are no credentials for {}, and no local cluster of yours is up there", addresses),
      "give --credentials or set NEARJOIN_CREDENTIALS, or give --cluster the path of cluster.json");
}

}  // namespace

ClusterAccess FindCluster(const std::string& cluster, const std::string& credentials_file) {
  std::error_code missing;
  const fs::path file =
      fs::is_directory(cluster, missing) ? fs::path(cluster) / kClusterFileName : fs::path(cluster);
  if (!fs::exists(file, missing)) {
    if (cluster.find('/') == std::string::npos && file.extension() != ".json") {
      return FindByAddress(cluster, credentials_file);
    }
    throw Error(
        ErrorKind::kUsage, std::format("cannot read {}", file.string()),
        "give --cluster a HOST:PORT, a credentials file, or the cluster.json from `nearjoin cluster up`");
  }
  const auto json = nlohmann::json::parse(std::ifstream(file), nullptr, /*allow_exceptions=*/false);
  const bool is_local = json.contains("nodes") && json.contains("address") && json["address"].is_string();
  const std::string address = is_local ? json["address"].get<std::string>() : ReadCredentials(file).address;
  if (address.empty()) {
    throw Error(ErrorKind::kUsage, std::format("{} does not say where the cluster is", file.string()),
                "give --cluster the coordinators' addresses, and this file as --credentials");
  }
  if (!credentials_file.empty()) return FindByAddress(address, credentials_file);
  if (!is_local) return FindByAddress(address, file);
  // A copy of cluster.json has no credentials beside it.
  const fs::path beside = file.parent_path() / kCredentialsFolderName / kNodeCredentialsName;
  return FindByAddress(address, fs::exists(beside, missing) ? beside : fs::path());
}

fs::path WaitingCommandsFolder() { return StateHome() / "nearjoin/waiting"; }

void RememberCredentials(const Address& coordinator, const fs::path& folder) {
  const fs::path link = LinkFor(coordinator);
  try {
    fs::create_directories(link.parent_path());
    fs::remove(link);
    fs::create_directory_symlink(folder, link);
  } catch (const fs::filesystem_error& error) {
    spdlog::warn("cannot write {} ({}), so --cluster will need the path of cluster.json", link.string(),
                 error.code().message());
  }
}

void ForgetCredentials(const Address& coordinator, const fs::path& folder) {
  const fs::path link = LinkFor(coordinator);
  std::error_code already_gone;
  if (fs::read_symlink(link, already_gone) == folder) fs::remove(link, already_gone);
}

}  // namespace nearjoin
