// Collects all the rows that a task needs.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "cluster/worker/inflow.h"

namespace nearjoin {

class Gather {
 public:
  // `on_done` gets a batch for each need, never from inside the constructor. It may destroy the gather.
  Gather(JobContext& context, std::vector<Need> needs, std::function<void(std::vector<Batch>)> on_done,
         std::optional<TaskId> task = {});

 private:
  struct Collection {
    std::function<Batch(const std::vector<Batch>&)> combine;
    std::vector<Batch> pieces;
    uint64_t bytes = 0;  // Of those, if the selection has a bound.
  };

  void Add(size_t need, Batch piece, size_t products);
  void Finish();

  JobContext& context_;
  std::optional<TaskId> task_;
  std::function<void(std::vector<Batch>)> on_done_;
  std::deque<Inflow> inflows_;
  std::vector<Collection> collections_;
  size_t missing_ = 0;  // Products.
  Scope scope_;
};

}  // namespace nearjoin
