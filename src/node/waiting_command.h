// Lets a retry take the place in the order of an earlier command for the same job, which was not accepted. No
// leader may have heard that command, so it leaves its time in the name of a note. The one in its home
// reaches containers that share that, and the one in shared memory all users of the machine. They stay until
// the job is accepted, or for a week. While it lives, an abstract socket reaches its network namespace too.
// Without a cluster, an output that is a link has a hidden one beside it, which reaches all who use that
// link.
#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "plan/job.pb.h"

namespace nearjoin {

struct CommandAge {
  double seconds = 0;             // Since the first command for the job began.
  double head_start_seconds = 0;  // The part of that before this one began.
};

class WaitingCommand {
 public:
  // Without an id it has no retry, and leaves no note. The cluster's `key` keeps other users from forging a
  // name, so without one only this user's notes count.
  WaitingCommand(const std::string& job_id, const JobSpec& spec, const std::string& key = "");
  ~WaitingCommand();
  WaitingCommand(const WaitingCommand&) = delete;
  WaitingCommand& operator=(const WaitingCommand&) = delete;

  CommandAge Age() const;
  // What follows counts as a retry of the command so far.
  void BeginAgain();

  // Records that any retry will find have its turn now.
  void NoteAcceptance();
  // It takes no place, but an earlier command keeps its own.
  void NoteRefusal();
  // The job's turn is an earlier command's, so this one leaves nothing in the link's folder.
  void NoteEarlierTurn();

 private:
  // False if its own note could not be left.
  bool VisitFolder(const std::filesystem::path& folder, const std::string& key, bool leaves_note,
                   const std::string& prefix = "");
  // One for each name of the job.
  std::vector<std::string> SignedNames(const std::string& key, const std::string& time) const;
  // Whether that is a name for this job. `age_us` counts if its time is by another clock.
  bool Follow(const std::string& name, const std::string& key, int64_t age_us);

  int64_t began_us_;
  const std::string clock_;
  std::set<std::string> names_of_job_;
  int64_t head_start_us_ = 0;
  std::vector<int> sockets_;
  std::vector<std::filesystem::path> own_notes_;
  std::vector<std::filesystem::path> earlier_notes_;
};

}  // namespace nearjoin
