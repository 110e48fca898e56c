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
  static TaskId Unpack(uint64_t packed) {
    return {static_cast<uint32_t>(packed >> 32), static_cast<uint32_t>(packed)};
  }

  uint64_t Packed() const { return uint64_t{step} << 32 | index; }
  Task ToProto() const {
    Task task;
    task.set_step(step);
    task.set_index(index);
    return task;
  }

  auto operator<=>(const TaskId&) const = default;
};

}  // namespace nearjoin
