// Holds commands to the manual's promises, by what their users can see: each command's answers, and the rows
// in the output. It reads no record and no marker.
//
// 1. A job that has its place before another's first command begins never replaces that one's rows.
// 2. A job is superseded only by one that may be later.
// 3. All commands of a job hear one ending. A commit shows its rows once, where its user looks, and its
// report
//    is true or absent. No other ending shows them.
// 4. Every refusal, failure, cancel and unknown ending has a cause.
// 5. Once all is healthy, a retry hears the ending, unless the job's folder may be gone.
//
// The records of a job without a cluster lie with its output, so in another folder it is another job.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "sim/judge.h"
#include "sim/tables.h"

namespace nearjoin::sim {

class CommandAuditor final : public CrashCounter, public OutputJudge {
 public:
  struct Job {
    std::string name;
    std::string id;  // Empty if its one command gives none.
    bool is_local = false;
    std::vector<Match> rows;    // They differ between jobs with other options.
    std::set<Address> writers;  // The coordinators that may publish it.
  };

  // What the world does to its jobs, apart from upheavals.
  struct Causes {
    bool storm = false;
    bool clean_gives_up = false;
    bool refused_writes = false;
  };

  CommandAuditor(World& world, std::string out) : world_(world), out_(std::move(out)) {}

  // Again for each machine that runs its commands.
  void Expect(Job job);
  // The command goes by its machine's address. Each begins once the last one there has exited or was killed.
  void NoteCommand(const Address& command, const std::string& job, bool is_link_to_nothing);
  void Hear(const Address& command, const Response& response);
  // Of a retry with all the patience that it needs, once all is healthy.
  void RequireEnding(const Address& command, const Response& last);
  void NoteDamagedPart(std::string bytes) { damaged_parts_.insert(std::move(bytes)); }
  bool MayStayUnknown(const std::string& job) const;
  // In the folder that everyone now finds.
  bool IsPublished(const std::string& job) const;

  void OnChange(WatchedStore& folder, const std::string& url, WatchedStore::Change change) override;
  void NoteHidden() override;
  void NoteShown() override;
  void NoteDeleted() override;

  // The situations that this run has reached.
  const std::set<std::string>& reached() const { return reached_; }

  Causes causes;

 private:
  // A folder for a job without a cluster, and null for a cluster's.
  using Home = const WatchedStore*;

  struct Life {
    double accepted_at = kUnlimited;
    double heard_at = kUnlimited;  // A leader has told its command to wait.
    std::optional<JobStatus::State> ending;
  };
  struct Account : Job {
    double began_at = kUnlimited;
    bool met_upheaval = false;
    bool may_lack_folder = false;
    bool named_link_to_nothing = false;
    std::map<Home, Life> lives;
  };
  struct Run {
    Account* job = nullptr;
    std::set<const WatchedStore*> views;  // What its machine has found at the output's path.
    bool met_upheaval = false;
    bool is_accepted = false;
    std::optional<Home> home;  // Unknown if its view changed before it was accepted.
  };
  struct Result {
    const WatchedStore* folder;
    const Account* job;
    std::string run_id;
  };

  void CheckOrder();
  void CheckRefusal(const Run& run, const std::string& message);
  void CheckEnding(const Run& run, const JobStatus& status);
  void CheckCommit(const Run& run, const JobStatus& status);
  bool HasCause(const Run& run, const JobStatus& status) const;
  // Whether another process has ended it, and deleted its records.
  bool WasForgotten(const Account& job, const JobStatus& status) const;
  static bool BlamesLink(const Account& job, const std::string& message);
  // Whether its cause is to be found under its id, where another job has other options.
  bool IsClash(const Account& job, const std::string& message) const;
  bool Precedes(const Account& one, const Account& other, const WatchedStore* folder) const;
  static Home HomeOf(const Account& job, const WatchedStore* folder) {
    return job.is_local ? folder : nullptr;
  }
  const WatchedStore* ViewOf(const Address& command) const;
  void NoteUpheaval();

  World& world_;
  const std::string out_;
  int hidden_ = 0;
  std::map<std::string, Account> jobs_;
  std::map<Address, Run> runs_;
  std::vector<Result> results_;           // In the order in which they were shown.
  std::set<const WatchedStore*> shares_;  // That have been at the output's path for everyone.
  std::map<const WatchedStore*, std::set<std::string>> live_files_;  // Of a table.
  std::map<std::string, std::set<Address>> deleters_;                // Of each file.
  std::set<std::string> damaged_parts_;
  std::set<std::string> reached_;
};

}  // namespace nearjoin::sim
