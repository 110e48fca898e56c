// Lets a retry take the place in the order of a command that still waits for the same job's acceptance. No
// leader may have heard that command, so it shows its time in two names. An abstract socket's reaches all
// users of its network namespace, and a locked file's all containers that share its home. Both count through
// a pause, and not after the process has ended.
#pragma once

#include <filesystem>
#include <string>

namespace nearjoin {

class WaitingCommand {
 public:
  // `key` is the cluster's, and keeps others from forging a name. `job` tells its jobs apart.
  WaitingCommand(const std::filesystem::path& folder, const std::string& key, const std::string& job);
  ~WaitingCommand();
  WaitingCommand(const WaitingCommand&) = delete;
  WaitingCommand& operator=(const WaitingCommand&) = delete;

  // How long before this one the first of those commands began.
  double head_start_seconds() const { return head_start_seconds_; }

 private:
  int socket_ = -1;
  std::filesystem::path note_;
  int lock_ = -1;
  double head_start_seconds_ = 0;
};

}  // namespace nearjoin
