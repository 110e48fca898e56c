// For how long a job that made no progress stands back.
//
// Each try costs other jobs what their workers hold. So a rest is as long as the job has been stuck, and its
// tries take an ever smaller share of the time. Two jobs on a store that is only slow get ever longer turns.
#pragma once

#include <algorithm>
#include <optional>

#include "cluster/timeouts.h"

namespace nearjoin {

class Rests {
 public:
  // No tasks are counted if the job failed to start, which has cost no worker anything.
  void Begin(double now, std::optional<int> finished_tasks) {
    if (finished_tasks && finished_tasks != finished_tasks_) {
      finished_tasks_ = finished_tasks;
      stuck_since_ = now;
    }
    began_ = now;
    seconds_left_ = seconds_ = std::max(kBehindSeconds, finished_tasks ? now - stuck_since_ : 0);
  }
  // Failing jobs do not count, or a few could take all turns.
  void NoteSoundWork(double seconds) { seconds_left_ -= seconds; }

  double began() const { return began_; }
  // It goes after all others, whatever its priority.
  bool goes_last() const { return seconds_left_ > 0; }
  // No other stuck job gives way to it.
  bool HasJustTried(double now) const { return now - began_ < seconds_; }

 private:
  std::optional<int> finished_tasks_;  // When it last left its workers.
  double stuck_since_ = 0;
  double began_ = 0;
  double seconds_ = 0;
  double seconds_left_ = 0;
};

}  // namespace nearjoin
