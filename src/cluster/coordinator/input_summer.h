// Takes the checksums of job/input_sums.h, for as long as a job waits.
#pragma once

#include <functional>
#include <memory>

#include "cluster/scope.h"
#include "plan/plan.pb.h"

namespace nearjoin {

class InputSummer {
 public:
  InputSummer(Runtime& runtime, std::function<bool(const Plan&)> is_waiting)
      : runtime_(runtime), is_waiting_(std::move(is_waiting)) {}

  // Ends once small inputs are done, or after a moment. The rest follows, for one job at a time.
  Future<> Begin(std::shared_ptr<const Plan> plan);

 private:
  Detached Run(std::shared_ptr<const Plan> plan, std::function<void()> on_begun);

  Runtime& runtime_;
  std::function<bool(const Plan&)> is_waiting_;
  bool is_busy_ = false;
  Scope scope_{runtime_};
};

}  // namespace nearjoin
