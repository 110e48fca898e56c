#pragma once

#include <compare>
#include <cstdint>

#include "plan/plan.pb.h"

namespace nearjoin {

// A Task as an ordered value: earlier work comes first.
struct TaskId {
  uint32_t step = 0;
  uint32_t index = 0;

  static TaskId Of(const Task& task) { return {task.step(), task.index()}; }

  Task ToProto() const {
    Task task;
    task.set_step(step);
    task.set_index(index);
    return task;
  }

  auto operator<=>(const TaskId&) const = default;
};

}  // namespace nearjoin
