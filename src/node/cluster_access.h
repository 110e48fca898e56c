// How a client or a worker finds the coordinators, and the credentials to call them with.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/runtime.h"
#include "node/credentials.h"

namespace nearjoin {

// What `cluster up` leaves in its folder.
inline constexpr const char* kClusterFileName = "cluster.json";
inline constexpr const char* kCredentialsFolderName = "credentials";

inline constexpr const char* kCredentialsVariable = "NEARJOIN_CREDENTIALS";

struct ClusterAccess {
  std::vector<Address> coordinators;
  Credentials credentials;
};

// `cluster` is a list of addresses, a credentials file that has one, or the file or folder of a local
// cluster. Without `credentials_file`, they come from that same place, the environment, or those remembered
// below.
ClusterAccess FindCluster(const std::string& cluster, const std::string& credentials_file);

// For node/waiting_command.h.
std::filesystem::path WaitingCommandsFolder();

// Lets this user's clients reach a local cluster by its address alone.
void RememberCredentials(const Address& coordinator, const std::filesystem::path& folder);
void ForgetCredentials(const Address& coordinator, const std::filesystem::path& folder);

}  // namespace nearjoin
