// What goes wrong on a worker during one run, as its heartbeats tell it.
#pragma once

#include <map>
#include <optional>

#include "cluster/runtime.h"
#include "cluster/task_id.h"

namespace nearjoin {

class Troubles {
 public:
  Troubles(Runtime& runtime, std::function<void()> report_now)
      : runtime_(runtime), report_now_(std::move(report_now)) {}

  // `task` names a task that another worker can run, to tell whether the job or this worker is at fault.
  void Note(const Error& error, std::optional<TaskId> task = {});
  // The same for an error that says nothing about the worker's use to its peers.
  void NoteFailedTest(const Error& error) { Record(error, {}); }
  void set_only_serves(bool only_serves) { fails_to_serve_ &= only_serves_ = only_serves; }
  // Reports that a task's product is lost or damaged. With no task, any product of the step may be. The
  // report lapses unless the call is repeated.
  void Want(uint32_t step, std::optional<uint32_t> task);

  void Describe(Heartbeat& heartbeat) const;

 private:
  void Record(const Error& error, std::optional<TaskId> task);

  Runtime& runtime_;
  std::function<void()> report_now_;
  std::optional<Failure> failure_;
  std::optional<TaskId> failed_task_;
  std::string trouble_;
  std::string logged_;
  double first_trouble_at_ = 0;
  double last_trouble_at_ = 0;
  std::map<std::pair<uint32_t, std::optional<uint32_t>>, double> wanted_at_;
  bool only_serves_ = false;
  bool fails_to_serve_ = false;
};

}  // namespace nearjoin
