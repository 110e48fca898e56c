// Lets a retry take the place in the order of a command that still waits for the same job's acceptance. No
// leader may have heard that command, so it shows its time to all users of its machine, in the name of an
// abstract socket. That lasts through a pause, and goes with the process.
#pragma once

#include <string>

namespace nearjoin {

class WaitingCommand {
 public:
  // `key` is the cluster's, and keeps others from forging a name. `job` tells its jobs apart.
  WaitingCommand(const std::string& key, const std::string& job);
  ~WaitingCommand();
  WaitingCommand(const WaitingCommand&) = delete;
  WaitingCommand& operator=(const WaitingCommand&) = delete;

  // How long before this one the first of those commands began.
  double head_start_seconds() const { return head_start_seconds_; }

 private:
  int socket_;
  double head_start_seconds_ = 0;
};

}  // namespace nearjoin
