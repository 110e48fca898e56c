// The Routes that workers are told. A large fleet gets changes in batches, since each goes to every worker.
#pragma once

#include <optional>
#include <set>

#include "cluster/coordinator/placement.h"
#include "cluster/coordinator/task_board.h"

namespace nearjoin {

class RouteBook {
 public:
  explicit RouteBook(const Plan& plan) : plan_(plan) {}

  // Gives the worker what its heartbeat shows that it lacks.
  void FillOrders(const Heartbeat& heartbeat, Orders& orders) const;
  void NoteCrewChanged() { is_stale_ = true; }
  // The next update is made at once, as when the pass has changed or a step has finished.
  void Hurry() {
    due_at_ = 0;
    is_stale_ = true;
  }
  // Returns true if every worker should hear of a change now. Where the products of a step that has just
  // finished are is not such news, since those who need it get it with their tasks.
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
