// The state of every task of one job: which have receipts, which are leased, and where their products are.
//
// A task is open until it has a receipt, unless nothing needs it yet. It opens again if its product is lost,
// and then keeps its receipt. If its parts are missing, it loses the receipt too. Only the Scheduler changes
// the board.
//
// - A task's first receipt is the one that counts, so the result has the parts of one attempt at each task.
// - A step starts once those that it comes after have finished. A lost product does not undo that: the steps
//   that rest on it are stalled. Once its own step has finished, it is made again only if a worker wants it.
// - The blocks of only one pass are leased at a time, since a change of pass loads other stripes on every
//   worker. So a block that has lost its answers of an earlier pass is put off until the others have ended
//   their step, and all such blocks then go back together.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <unordered_map>
#include <utility>
#include <vector>

#include "cluster/coordinator/leases.h"
#include "cluster/task_id.h"

namespace nearjoin {

class TaskBoard {
 public:
  // The plan outlives it. `is_warm`: workers still hold every stripe.
  TaskBoard(const Plan& plan, bool is_warm, std::map<TaskId, Receipt> resumed);

  const std::map<TaskId, Receipt>& receipts() const { return receipts_; }
  bool IsFinished(uint32_t step) const { return finished_[step]; }
  // It has finished, and none of its tasks is being done again.
  bool IsSettled(uint32_t step) const { return finished_[step] && leases_[step].done(); }
  // Something that it comes after, however far back, is being made again.
  bool IsStalled(uint32_t step) const { return stalled_[step]; }
  bool IsNeeded(uint32_t step) const { return needed_[step]; }
  // It is open, or will be once the other blocks have ended their step.
  bool IsDue(TaskId task) const { return leases_[task.step].IsOpen(task.index) || IsPutOff(task); }
  bool done() const { return std::ranges::count(finished_, false) == 0; }
  // The steps whose tasks can be leased now, in order.
  const std::vector<uint32_t>& active() const { return active_; }
  // The pass whose stripes are needed now, or next.
  std::optional<uint32_t> pass() const { return pass_; }
  uint32_t repeats() const;

  Leases& LeasesOf(uint32_t step) { return leases_[step]; }
  const Leases& LeasesOf(uint32_t step) const { return leases_[step]; }
  std::vector<TaskId> TasksOf(const Address& worker) const;
  bool HasRoomForProduct(const Address& worker, uint32_t step) const;
  const std::vector<TaskId>& ProductsOf(const Address& worker) const;
  // Those that another worker had first, in steps where they take up room. Nobody is sent to fetch them.
  const std::set<TaskId>& SparesOf(const Address& worker) { return spares_of_[worker]; }
  // Those with far more tasks waiting beside their products than the others have.
  std::set<Address> Laggards(const std::set<Address>& crew) const;
  // Null if nobody has it in memory.
  const Address* KeeperOf(TaskId task) const;
  // Whether some task of the step would have to run again if all its products were wanted.
  bool LacksProducts(uint32_t step) const;
  // The tasks whose keepers have changed since the last call.
  std::set<TaskId> TakeMoved() { return std::exchange(moved_, {}); }

  // Returns the workers that had the task. A task's first receipt is the one that counts.
  std::vector<Address> Finish(const Address& worker, const Receipt& receipt, double now);
  void NoteProducts(const Address& worker, const std::vector<TaskId>& products);  // In order.
  void ReleaseTasks(const Address& worker, bool keeps_blocks = false);
  // Returns the tasks that the worker had.
  std::vector<TaskId> Remove(const Address& worker);

  // If this makes a stored product's task run again, it returns how often that has been missing. Otherwise 0.
  uint32_t NoteWant(const Want& want, double now);
  void Reopen(TaskId task, size_t workers = 1);
  // The task is done again, and whoever then has its product takes over from the present keeper.
  void Move(TaskId task);
  // What the receipt reports is not in the store. Returns how often that has been so.
  uint32_t Revoke(TaskId task);

 private:
  void Refresh();
  bool IsPutOff(TaskId task) const;
  void MakeAgain(TaskId task);

  const Plan& plan_;
  std::map<TaskId, Receipt> receipts_;
  std::vector<Leases> leases_;
  std::vector<bool> needed_;
  std::vector<bool> finished_;
  std::vector<bool> stalled_;
  std::vector<uint32_t> open_steps_;
  std::vector<uint32_t> active_;
  std::optional<uint32_t> pass_;
  uint32_t pass_step_ = 0;                                        // The first open one in that pass.
  std::map<uint32_t, std::set<TaskId>> put_off_;                  // By the step that they wait for.
  std::map<TaskId, std::vector<Address>> keepers_;                // Any but the first have spare copies.
  std::unordered_map<Address, std::vector<TaskId>> products_of_;  // In order.
  std::unordered_map<Address, std::set<TaskId>> spares_of_;
  std::map<std::pair<uint32_t, Address>, uint32_t> copies_;  // By step and keeper.
  std::set<TaskId> moved_;
  std::set<TaskId> to_move_;
  std::map<uint32_t, std::set<uint32_t>> perhaps_lost_;  // By step: closed tasks that may have no keeper.
  std::map<TaskId, double> stored_at_;
  std::map<TaskId, uint32_t> times_missing_;
};

}  // namespace nearjoin
