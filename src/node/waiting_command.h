// Lets a retry take the place in the order of a command that still waits for the same job's acceptance. No
// leader may have heard that command, so it leaves a note on its own machine, which counts while it holds the
// lock.
#pragma once

#include <filesystem>
#include <string>

#include "plan/job.pb.h"

namespace nearjoin {

class WaitingCommand {
 public:
  // `job` names the cluster and the job's id. With no `folder` to write in, a command has only its own time.
  WaitingCommand(const std::filesystem::path& folder, const std::string& job, const JobSpec& spec);
  ~WaitingCommand();
  WaitingCommand(const WaitingCommand&) = delete;
  WaitingCommand& operator=(const WaitingCommand&) = delete;

  // How long before this one the first of those commands began.
  double head_start_seconds() const { return head_start_seconds_; }

 private:
  std::filesystem::path note_;
  int lock_ = -1;
  double head_start_seconds_ = 0;
};

}  // namespace nearjoin
