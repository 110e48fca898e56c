// The two kinds of node. Both are state machines that touch the world only through a Runtime.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "cluster/runtime.h"

namespace nearjoin {

struct CoordinatorOptions {
  std::string state_url;
  // For a job without a cluster. The coordinator leads at once, and runs only what it is asked to.
  // A Submit with no job id takes up an interrupted job with the same options and inputs, if there is one.
  bool alone = false;
  std::string link;      // As in CommitOptions.
  std::string page_url;  // Passed on to clients.
  // Once this many workers have connected, jobs are planned without waiting for more. 0 means unknown.
  uint32_t expected_workers = 0;
};

struct WorkerOptions {
  std::vector<Address> coordinators;
  uint32_t threads = 1;
  uint64_t memory_bytes = 0;
};

std::unique_ptr<Node> MakeCoordinator(Runtime& runtime, CoordinatorOptions options);
std::unique_ptr<Node> MakeWorker(Runtime& runtime, WorkerOptions options);

}  // namespace nearjoin
