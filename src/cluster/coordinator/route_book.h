// The Routes that workers are told. Every change goes to all of them, so a large fleet gets changes in
// batches.
#pragma once

#include <optional>
#include <set>

#include "cluster/coordinator/placement.h"
#include "cluster/coordinator/task_board.h"

namespace nearjoin {

class RouteBook {
 public:
  explicit RouteBook(const Plan& plan) : plan_(plan) {}

  const Routes& routes() const { return routes_; }
  // The next update is made at once, as when the crew or the pass has changed, or a step has finished.
  void Hurry() {
    due_at_ = 0;
    is_stale_ = true;
  }
  // Returns true if the routes have changed.
  bool Update(const std::set<Address>& crew, const TaskBoard& board,
              const std::optional<Placement>& placement, double now);

 private:
  const Plan& plan_;
  Routes routes_;
  std::pair<uint64_t, uint64_t> versions_;  // Of the board and the placement.
  bool is_stale_ = true;
  double due_at_ = 0;
  double refill_at_ = 0;
};

}  // namespace nearjoin
