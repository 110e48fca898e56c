// The records of jobs in the shared store. docs/formats.md gives the layout.
//
// What decides is written once, by put-if-absent, and every writer goes on with the winner: the request, each
// revision, the outcome and the ending. Progress and the history only save time or inform, and may be lost. A
// write may land long after its job has ended and its id is used again, so a record counts only for the job
// run that it names.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/pool.h"
#include "plan/folders.h"
#include "plan/records.h"
#include "store/store.h"

namespace nearjoin {

inline constexpr const char* kAttemptsFolder = "attempts";  // Working files of release 0.3.0.

// Who saves a record of progress, and why.
struct ProgressStamp {
  uint64_t epoch = 0;
  bool gives_way = false;  // The job leaves its crew unfinished.
};

// Every method may be repeated, and may race with any other on any node.
class Ledger {
 public:
  Ledger(Store& store, std::string state_url) : store_(store), state_url_(std::move(state_url)) {}

  // Stores and queues the plan, unless its job id has one already. Returns the one that counts.
  Plan Accept(const Plan& plan) const;
  // Stores the plan in the same way, as that of a job which has ended.
  void AcceptEnded(const Plan& plan, const JobStatus& ending) const;
  bool IsQueued(const Plan& plan) const;
  // False if its id no longer has that run's plan.
  bool Requeue(const Plan& plan) const;
  std::vector<std::string> QueuedJobs() const;
  // All that have any record, if only the queue's copy of a plan.
  std::set<std::string> KnownJobs() const;
  // Those that an earlier release accepted, whose markers do not show their turns.
  std::vector<std::string> OlderQueuedJobs() const;
  // If the job was accepted with an opening or without steps, this is its current plan.
  std::optional<Plan> ReadPlan(const std::string& job_id) const;
  // The current plan, if that is a later one than this. A revision may land long after its author has given
  // it up or been deposed. So the current plan is that of the latest progress, and only without any the last
  // stored.
  std::optional<Plan> ReadRevised(const Plan& plan) const;
  // For a worker. Throws kInput if there is no such run.
  Plan ReadRun(const std::string& job_id, const std::string& run_id) const;
  // Throws the same unless the job is there, which takes no reading of its plan.
  void RequireJob(const std::string& job_id) const;
  // Of a real plan or a revision. The first to be stored for its run counts.
  void StoreOpened(const Plan& plan) const;
  // Stores a revision under the first number, from its own on, that no other has. Returns it as stored.
  Plan StoreRevision(Plan plan) const;

  // A retry may wait for fewer workers than the request did.
  void LowerMinWorkers(const Plan& plan, uint32_t workers) const;
  uint32_t ReadMinWorkers(const Plan& plan) const;

  // Keeps the place of a command that is not accepted yet, until a job with its id has ended.
  void NoteTry(const std::string& job_id, const JobSpec& spec, uint64_t name, int64_t waited_us) const;
  // At least so long ago did the first of them begin, by the store's clock. 0 if there is none.
  int64_t AgeOfFirstTry(const std::string& job_id, uint64_t name,
                        const std::function<bool(const JobSpec&)>& is_same_job) const;

  // `name` is unique to the call. Leaves nothing if the job has ended, as after a pause or a slow write.
  void SaveProgress(const std::string& job_id, const std::string& run_id, uint64_t name, Progress progress,
                    ProgressStamp stamp = {}) const;
  // Whether the job had a crew when its progress was last saved.
  bool WasRunning(const Plan& plan) const;
  // All the receipts that were saved, and the latest report.
  Progress ReadProgress(const Plan& plan, Pool& store_pool) const;

  // The first outcome and the first ending to be stored for a run win. Each method returns the winner.
  // Those that another run left under the same id do not count, and nor does an ending that is damaged.
  Outcome Decide(const Outcome& proposal) const;
  JobStatus End(const JobStatus& proposal) const;
  std::optional<Outcome> ReadOutcome(const Plan& plan) const;
  std::optional<JobStatus> ReadEnding(const Plan& plan) const;
  // Of the run whose plan is stored under this id or, if there is none, of any.
  std::optional<Outcome> ReadOutcome(const std::string& job_id) const;
  std::optional<JobStatus> ReadEnding(const std::string& job_id) const;

  // A late deletion of an earlier job's records may take those of the next with its id. So the request and
  // the ending of a job get a copy, under a name that no other run has.
  void CopyIfEnded(const Plan& plan) const;
  // Such a copy alone holds the id of a run that has no other records here.
  void CopyEnding(const JobSpec& spec, const JobStatus& ending) const;
  std::optional<std::pair<Plan, JobStatus>> ReadEndedCopy(const std::string& job_id) const;

  // When the last job was submitted that an earlier release let replace this .parquet output. 0 if none was.
  int64_t LatestClaim(const std::string& out) const;

  // A history only informs, so one that is damaged counts as empty.
  void SaveHistory(History history) const;
  History ReadHistory() const;
  // Changes whenever it is saved.
  std::string HistoryVersion() const;

  // Of a job that has ended. Retire does both of the others.
  void Retire(const std::string& job_id) const;
  void DeleteWorkingFiles(const std::string& job_id) const;
  void Dequeue(const std::string& job_id) const;
  // Deletes the working files, if the job that now has this id has ended.
  void DeleteLateFiles(const std::string& job_id) const;
  // Deletes the records too, but for the list of skipped rows.
  void Forget(const std::string& job_id) const;
  // Forgets a job that ended long ago, given the files by which that was judged. Any that have been
  // written since are another job's, and stay.
  void Expire(const std::string& job_id, std::span<const ObjectInfo> files) const;

 private:
  void PutInQueue(const std::string& job_id, const std::string& copy_of_plan) const;
  bool ReadRequest(const std::string& job_id, google::protobuf::Message& plan) const;
  bool RestorePlan(const std::string& job_id) const;
  std::vector<std::string> ListQueue(bool only_older) const;
  std::optional<Plan> ReadNext(const Plan& plan) const;
  bool StoreIfFirst(Plan& plan) const;
  template <typename Record>
  std::optional<Record> Read(const std::string& job_id, const char* name) const;
  template <typename Record>
  Record WriteOnce(const std::string& job_id, const char* name, Record record) const;
  template <typename Record>
  std::optional<Record> ReadOfRun(const std::string& job_id, const char* stem, const Plan* plan) const;
  template <typename Record>
  Record WriteOnceForRun(const char* stem, const Record& record) const;

  Store& store_;
  std::string state_url_;
};

}  // namespace nearjoin
