// A cluster on this machine: a process for each node, described by FOLDER/cluster.json.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "cluster/client.pb.h"
#include "node/machine.h"

namespace nearjoin {

inline constexpr const char* kNodeLogName = "node.log";

struct LocalClusterOptions {
  std::filesystem::path folder;
  uint32_t workers = 1;
  uint32_t standbys = 0;
  uint32_t threads = 0;       // Of each worker. 0 shares the machine out.
  uint64_t memory_bytes = 0;  // Of each worker. 0 shares the machine out.
  ScratchOptions scratch;
  CacheOptions cache;
  std::string state_url;  // Empty: in the folder.
  std::string host = "127.0.0.1";
  std::vector<std::string> served;
};

// Returns once every worker has registered. If that fails, no node is left running.
// The jobs and the credentials of an earlier cluster in the same folder carry over.
ClusterStatus StartLocalCluster(LocalClusterOptions options);

// Returns how many processes it stopped. It first waits for any start that is under way in the folder.
size_t StopLocalCluster(const std::filesystem::path& folder);

}  // namespace nearjoin
