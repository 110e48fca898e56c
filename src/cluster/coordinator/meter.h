// The figures of a running job: its progress, and its report.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/coordinator/task_board.h"
#include "job/forecast.h"
#include "job/timeline.h"

namespace nearjoin {

class Meter {
 public:
  // `earlier` is the report that the leader before this one last saved, if there was one.
  Meter(const Plan& plan, const std::optional<Report>& earlier, double age_seconds, double now);

  void CountResumed(const Receipt& receipt);
  void CountFinished(const FinishedTask& finished);
  void CountHeartbeat(const Address& worker, const Heartbeat& heartbeat, double now);
  void CountLoss() { counters_.set_workers_lost(counters_.workers_lost() + 1); }
  uint64_t losses() const { return counters_.workers_lost(); }
  void Observe(const TaskBoard& board, bool loading, uint32_t workers, double now);
  double SecondsLeft() const { return forecast_.SecondsLeft(); }

  void Describe(JobStatus& status, double now) const;

 private:
  struct WorkerFigures {
    Counters counters;
    double busy_seconds = 0;
    double finished_at = 0;
    double heard_at = 0;
    uint64_t store_calls = 0;
  };

  const Plan& plan_;
  double submitted_at_;
  Timeline timeline_;
  Forecast forecast_;
  // The timeline as it was at the last two looks, which tells what the job has waited for lately.
  std::vector<Phase> older_phases_ = timeline_.phases();
  std::vector<Phase> newer_phases_ = timeline_.phases();
  double looked_at_;
  double store_answered_at_;
  uint32_t resumed_ = 0;
  Counters counters_;
  std::map<int, uint64_t> tile_histogram_;     // By logarithm of the time.
  std::map<uint64_t, WorkerFigures> workers_;  // By incarnation, so that a restart loses no figures.
};

}  // namespace nearjoin
