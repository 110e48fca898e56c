// What goes wrong on a worker during one run, as its heartbeats tell it.
#pragma once

#include <cmath>
#include <map>
#include <optional>

#include "cluster/runtime.h"
#include "cluster/scope.h"
#include "cluster/task_id.h"
#include "cluster/timeouts.h"

namespace nearjoin {

class Troubles {
 public:
  // Passing errors that have followed each other closely.
  struct Spell {
    double first_at = 0;
    double last_at = -INFINITY;
  };

  Troubles(Runtime& runtime, std::function<void()> report_now)
      : runtime_(runtime), report_now_(std::move(report_now)) {}

  // `task` names a task that another worker can run, to tell whether the job or this worker is at fault.
  void Note(const Error& error, std::optional<TaskId> task = {});
  // Notes an error that says nothing about the worker's use to its peers.
  void NoteFailedTest(const Error& error) { Record(error, {}); }
  // The job's files are not there. The worker sits out at once if others see them, but the error is a lasting
  // one only once it has gone on for some seconds. False from then on.
  bool NoteAbsence(const Error& error);
  void set_only_serves(bool only_serves) { fails_to_serve_ &= only_serves_ = only_serves; }
  // Reports that a task's product is lost or damaged. With no task, any product of the step may be. The
  // report lapses unless the call is repeated, and ends with the `asker`, if there is one.
  void Want(uint32_t step, std::optional<uint32_t> task, Life asker = nullptr);

  Spell spell() const { return spell_; }
  // The next error may continue the spell of an earlier revision.
  void GoOnFrom(Spell spell) { spell_ = spell; }

  void Describe(Heartbeat& heartbeat) const;

 private:
  struct Wanted {
    double at = 0;
    Life asker;

    bool HasLapsed(double now) const { return now - at > kWantLastsSeconds || (asker && !*asker); }
  };

  void Record(const Error& error, std::optional<TaskId> task);

  Runtime& runtime_;
  std::function<void()> report_now_;
  std::optional<Failure> failure_;
  std::optional<TaskId> failed_task_;
  std::string trouble_;
  std::string logged_;
  Spell spell_;
  double absent_since_ = INFINITY;
  std::map<std::pair<uint32_t, std::optional<uint32_t>>, Wanted> wanted_;
  bool only_serves_ = false;
  bool fails_to_serve_ = false;
};

}  // namespace nearjoin
