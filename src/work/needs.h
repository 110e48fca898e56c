// What each task takes from the products of earlier steps.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "work/steps/queries.h"

namespace nearjoin {

class Needs {
 public:
  // The plan outlives it.
  explicit Needs(const Plan& plan);

  // BroadcastToRun names the last step whose broadcast a task of `step` needs before it runs. BroadcastToKeep
  // names the one that it needs before its product can be made.
  std::optional<uint32_t> BroadcastToRun(uint32_t step) const { return last_broadcasts_[step]; }
  std::optional<uint32_t> BroadcastToKeep(uint32_t step) const;

  // A block needs nothing if it has nothing to do in its pass, and then leaves no product.
  std::vector<Need> Of(const Task& task, const Broadcasts& broadcasts) const;
  // See StepKind::further_needs, which the task's kind must have.
  std::vector<Need> After(const Task& task, const Broadcasts& broadcasts,
                          const std::vector<Batch>& inputs) const;
  const BlockQueries& queries() const { return queries_; }

 private:
  const Plan& plan_;
  std::vector<std::optional<uint32_t>> last_broadcasts_;
  BlockQueries queries_;
};

}  // namespace nearjoin
