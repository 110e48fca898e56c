// The jobs that the leader knows of: those accepted and not ended, and the latest that have ended.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "cluster/scope.h"
#include "plan/plan.pb.h"

namespace nearjoin {

struct QueuedJob {
  const std::string& id() const { return plan->job_id(); }
  // The lower goes first.
  auto place() const { return std::pair(-int64_t{plan->schedule().priority()}, plan->submitted_us()); }
  void NoteLastingFault(double now) {
    if (!stuck_since) stuck_since = now;
    tried_at = now;
  }

  std::shared_ptr<const Plan> plan;
  JobStatus figures;  // The last known figures, which are reported while the job has no scheduler.
  bool is_new =
      false;  // This leader stored its plan and has not tried to start it, so nothing has been done.
  bool is_just_opened = false;  // The same for the real plan, which its workers stored.
  bool is_ending = false;
  bool is_cancelled = false;  // A client has asked for that.
  bool has_seen_output = false;
  std::string store_fault;  // The latest fault that held up its start or its ending.
  // Set while a lasting fault holds it up. Other jobs then go first, and another coordinator may take over.
  std::optional<double> stuck_since;
  double tried_at = 0;
};

class JobQueue {
 public:
  explicit JobQueue(Runtime& runtime) : runtime_(runtime), scope_(runtime) {}

  struct Hooks {
    std::function<std::string()> running;                        // The id of that job, if any.
    std::function<void(QueuedJob&, const Outcome&)> on_decided;  // By some other leader.
    std::function<void(const std::string&)> note;
  };
  // Keeps looking in the store for the jobs of earlier leaders, and for what a rival accepts or decides.
  void Follow(std::string state_url, Hooks hooks);
  // False until the first look has succeeded.
  bool is_known() const { return is_known_; }

  QueuedJob& Add(Plan plan);
  QueuedJob* Find(const std::string& job_id);
  const JobStatus* FindEnded(const std::string& job_id) const;
  // The first job in line that is not stuck, or else a stuck one that is due for another try. One that
  // `is_under_way` goes on, whatever its priority.
  QueuedJob* Next(const std::function<bool(const Plan&)>& is_under_way);

  // Takes the job off the queue, once its ending is stored. The store's queue has it until `Forget`.
  void Close(const JobStatus& ending);
  void Forget(const std::string& job_id) { closed_.erase(job_id); }

  const std::map<std::string, QueuedJob>& jobs() const { return jobs_; }

 private:
  void Poll();

  Runtime& runtime_;
  std::string state_url_;
  Hooks hooks_;
  bool is_known_ = true;
  std::map<std::string, QueuedJob> jobs_;
  std::set<std::string> closed_;
  std::deque<JobStatus> ended_;
  Scope scope_;
};

}  // namespace nearjoin
