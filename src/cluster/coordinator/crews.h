// Which jobs run, and which workers each is given. It ranks the queue's jobs, and leaves the sums to
// shares.h.
#pragma once

#include <map>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "cluster/coordinator/job_runner.h"
#include "cluster/coordinator/shares.h"

namespace nearjoin {

using JobRunners = std::map<std::string, JobRunner>;  // By job.

class Crews {
 public:
  struct Changes {
    std::vector<std::string> stopped;
    std::vector<std::string> started;  // In their order.
    std::set<std::string> resized;
  };

  Crews(const Roster& roster, const JobQueue& queue, const JobRunners& runners)
      : roster_(roster), queue_(queue), runners_(runners) {}

  // Divides the workers afresh. The caller then makes the runners match.
  Changes Divide(double now);
  // Empty if it is given to none.
  const std::string& JobOf(const Address& worker) const;
  // Whether another job could use this one's workers, or its turn at their rows, and is likely to do better.
  bool IsInTheWay(const QueuedJob& job, double now) const;

 private:
  // It holds from a job's start until it leaves its crew.
  struct Seat {
    int64_t priority = 0;
    uint64_t number = 0;
  };
  struct Placing {
    std::string job_id;
    double since = 0;
  };
  struct Candidate {
    const QueuedJob* job = nullptr;
    Claim claim;
  };
  using Worker = std::pair<const Address*, const Heartbeat*>;

  std::vector<Candidate> Rank(double now) const;
  // Leaves one job for the same rows, and none that must not start yet.
  void Thin(std::vector<Candidate>& line) const;
  int64_t PriorityOf(const QueuedJob& job) const;
  Claim ClaimOf(const QueuedJob& job) const;
  void Place(std::span<const Candidate> line, std::span<const size_t> shares, double now, Changes& changes);
  void Exchange(std::span<const Candidate> line, size_t rank, std::span<const Worker> workers,
                std::span<Post> posts) const;
  // The job that the worker is given to or, under a new leader, that it is still at.
  std::string HolderOf(const Address& worker, const Heartbeat& latest) const;
  double StakeOf(const Address& worker, const Heartbeat& latest, const QueuedJob& job, double now) const;
  const Scheduler* SchedulerOf(const QueuedJob& job) const;

  const Roster& roster_;
  const JobQueue& queue_;
  const JobRunners& runners_;
  std::map<std::string, Seat> seats_;
  uint64_t seats_taken_ = 0;
  std::unordered_map<Address, Placing> placings_;
  std::set<std::string> wanting_;  // The jobs that could use more workers.
};

}  // namespace nearjoin
