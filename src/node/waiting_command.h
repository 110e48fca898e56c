// Lets a retry take the place in the order of an earlier command for the same job, which was not accepted. No
// leader may have heard that command, so it leaves its time in the name of a note. The one in its home
// reaches containers that share that, and the one in shared memory all users of the machine. They stay until
// the job is accepted, or for a week. While it lives, an abstract socket reaches its network namespace too.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "plan/job.pb.h"

namespace nearjoin {

class WaitingCommand {
 public:
  // The cluster's `key` keeps other users from forging a name, so without one only the home counts.
  WaitingCommand(const std::string& job_id, const JobSpec& spec, const std::string& key = "");
  ~WaitingCommand();
  WaitingCommand(const WaitingCommand&) = delete;
  WaitingCommand& operator=(const WaitingCommand&) = delete;

  // How long ago the first of those commands began.
  double AgeSeconds() const;

  // The job's records have its turn now.
  void NoteAcceptance() const;
  // It takes no place, but an earlier command keeps its own.
  void NoteRefusal() const;

 private:
  void LeaveNote(const std::filesystem::path& folder, const std::string& key);
  std::string SignedName(const std::string& key, const std::string& time) const;
  // Whether that is a name for this job. `age_us` counts if its time is by another clock.
  bool Follow(const std::string& name, const std::string& key, int64_t age_us);

  const int64_t began_us_;
  const std::string clock_;
  const std::string job_;
  int64_t head_start_us_ = 0;
  int socket_ = -1;
  std::vector<std::filesystem::path> own_notes_;
  std::vector<std::filesystem::path> earlier_notes_;
};

}  // namespace nearjoin
