// When each part of a job ran, and what the workers' time in it went to. Times are seconds since the submit.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "plan/plan.pb.h"

namespace nearjoin {

// Seconds since the client submitted the job, by a wall clock.
double AgeOf(const Plan& plan, int64_t now_us);

// All the workers' time that went to the phase.
double WorkerSeconds(const Phase& phase);

class Timeline {
 public:
  // What a worker has done in a job so far, and what it is at.
  struct Effort {
    std::string address;
    Clocks clocks;
    double tile_seconds = 0;
    std::set<uint32_t> steps;  // Of its tasks.
    bool loads = false;
  };

  // The job starts now, or goes on from the `earlier` report. The plan outlives it.
  Timeline(const Plan& plan, const Report& earlier, double now);

  // Tasks of these `steps` can run now. Those that meet stripes begin once none is `loading`.
  void Observe(std::span<const uint32_t> steps, bool loading, double now);
  // Shares the time since the worker's last call among the phases that it had work in, or else among all.
  void Count(uint64_t worker, Effort effort, double now);

  const std::vector<Phase>& phases() const { return phases_; }
  // Sets the timeline, and the times that follow from it.
  void Describe(Report& report, double now) const;

 private:
  void Open(Phase::Kind kind, uint32_t step, double now);

  const Plan& plan_;
  const bool is_resumed_;
  std::vector<Phase> phases_;
  std::map<size_t, std::set<uint64_t>> workers_of_phase_;
  std::map<uint64_t, Effort> efforts_;
};

// Ends the phases of an earlier plan, whose steps lose their numbers.
Report AfterRevision(Report report);
// Turns the steps that opened the inputs into part of the admission, so that the real plan can go on from
// them.
Report AfterOpening(Report report);

// Closes the report's timeline with a commit that ended `now`, unless it is closed. A job that never started
// was queued until then.
void AddCommit(Report& report, double now);

}  // namespace nearjoin
