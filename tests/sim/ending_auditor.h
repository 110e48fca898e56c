// Holds runs to the six promises about endings, while their output and records are restored, moved, deleted
// or out of sight.
//
// 1. A run that is reported as committed is in its output's history once.
// 2. One that is reported as cancelled, failed or superseded is in none, and no answer changes.
// 3. No run replaces the result of a later job.
// 4. No file is deleted that a reader or a run still needs.
// 5. Nothing hangs.
// 6. An ending is unknown only if its proof is gone.
//
// A run's home is the folder that got its marker. An answer may change only if a restore took all its
// records.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "plan/plan.pb.h"
#include "sim/judge.h"
#include "sim/output_history.h"
#include "sim/workload.h"
#include "sim/world.h"

namespace nearjoin::sim {

class EndingAuditor final : public Judge, public OutputJudge {
 public:
  // All jobs write `out`. In a calm run, no node is restarted but for a restore, and the store always
  // answers.
  EndingAuditor(World& world, std::string out, bool is_calm);

  void Expect(const Job& job, std::vector<Match> rows, bool is_local);
  void LetCleanGiveUpJobs() { clean_gives_up_ = true; }

  void OnChange(WatchedStore& folder, const std::string& url, WatchedStore::Change change) override;
  void NoteHidden() override;
  void NoteShown() override;
  void NoteDeleted() override;
  void NoteRestore(bool of_state, const WatchedStore* source, WatchedStore* copy);

  // Of a command without a cluster.
  void NoteRerun(const std::string& job_id);
  void NoteSubmit(const std::string& job_id) override;
  void NoteCancel(const std::string& job_id) override;
  void Hear(const Address& from, const std::string& job_id, const Response& response,
            bool was_accepted) override;
  bool Accepted(const std::string& job_id) const override { return jobs_.at(job_id).is_accepted; }
  double TrueSeconds() const override { return world_.timeline.now(); }

  // The cluster's runs that must end although nobody asks, and have not.
  std::vector<std::string> Overdue() const;
  void ForgetLastAnswers();
  // Since then, its client has heard an ending, a refusal, or an "unknown" that is allowed.
  bool IsAnswered(const std::string& job_id) const;
  std::string LastAnswer(const std::string& job_id) const;
  bool HasCommitted(const std::string& job_id) const;

  // The situations that this run has reached.
  const std::set<std::string>& reached() const { return reached_; }

 private:
  struct Command {
    std::string partition;
    std::vector<Match> rows;
    bool is_local = false;
    bool is_submitted = false;
    bool is_accepted = false;
    bool is_cancelled = false;
    bool may_be_lost = false;       // A restore has taken its plan.
    bool met_upheaval = false;      // The output was hidden, deleted or restored since it was first sent.
    int crashes_before = 0;         // Of workers.
    std::set<std::string> earlier;  // The runs that were acknowledged before it was first sent.
    std::optional<Response> last_answer;
  };

  struct Run {
    WatchedStore* home = nullptr;
    std::string marker_url;
    int64_t turn = 0;
    int64_t pinned_version = -1;
    std::set<std::string> parts;  // The names of those that it has proposed to commit.
    bool is_acknowledged = false;
    bool has_had_verdict = false;
    bool ended_blind = false;   // On its outcome alone, while the output may have been out of reach.
    bool was_restored = false;  // Its records, its output or both.
    bool lost_files = false;    // Its output was restored.
    bool lost_commit = false;   // With that.
    bool was_given_up = false;  // By `clean`.
    bool is_unqueued = false;   // A restore has left it out of the queue.
    std::optional<JobStatus::State> told;
    bool reason_may_change = false;  // Among those that change no row.
  };

  void OnRecord(WatchedStore& folder, const std::string& url);
  void CheckCommit(WatchedStore& folder);
  void CheckDeletion(WatchedStore& folder, const std::string& url);
  void CheckEnding(const Command& job, const JobStatus& status);
  void ReviseAnswer(const std::string& run_id, Run& run);
  // Of a record that bears on its fate.
  void NoteWriter(Run& run) const;
  void NoteUpheaval();
  void ReachIfHidden(const std::string& situation);

  const Command& JobOf(const std::string& run_id) const;
  OutputHistory::Commit CommitOf(const std::string& run_id) const;
  // The state in its outcome, ending or verdict, if that is stored.
  std::optional<JobStatus::State> Recorded(const std::string& run_id, const std::string& stem) const;
  std::optional<JobStatus::State> VerdictOf(const std::string& run_id) const;
  bool MayStillCommit(const std::string& run_id) const;
  bool MayBeUnknown(const std::string& run_id) const;
  bool is_file() const { return out_.ends_with(".parquet"); }

  World& world_;
  const std::string out_;
  const bool is_calm_;
  bool clean_gives_up_ = false;
  bool any_restore_ = false;
  int epochs_ = 0;
  int hidden_ = 0;
  std::map<std::string, Command> jobs_;
  std::map<std::string, Run> runs_;
  std::set<std::string> reached_;
};

}  // namespace nearjoin::sim
