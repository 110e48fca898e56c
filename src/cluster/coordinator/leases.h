// Who works on which task of one step.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/runtime.h"

namespace nearjoin {

class Leases {
 public:
  // `unfinished` are the indexes of the step's tasks that have no receipt.
  Leases(const Step& step, std::set<uint32_t> unfinished);

  // Takes over a task that the worker is running already.
  void Adopt(const Address& worker, uint32_t task, double now);
  // Gives the worker one more task, if it has room: a fresh one, or else one that is late elsewhere.
  bool Grant(const Address& worker, double now);
  // A worker that cannot reach the store or its peers is not waited for, if another can.
  void NoteTrouble(const Address& worker, bool in_trouble);
  // Returns the workers that had it.
  std::vector<Address> Finish(uint32_t task, double now);
  // Returns the tasks that the worker had.
  std::set<uint32_t> Release(const Address& worker);

  const std::set<uint32_t>& TasksOf(const Address& worker) { return tasks_of_[worker]; }
  bool done() const { return fresh_.empty() && leased_.empty(); }
  // Leases after a task's first.
  uint32_t repeats() const { return repeats_; }

 private:
  struct Lease {
    std::set<Address> workers;
    double latest_at = 0;
  };

  void Give(const Address& worker, uint32_t task, double now);
  std::optional<uint32_t> FindLate(const Address& worker, double now);

  Step step_;
  std::set<uint32_t> fresh_;
  std::set<uint32_t> given_;
  std::map<uint32_t, Lease> leased_;
  std::map<Address, std::set<uint32_t>> tasks_of_;
  std::optional<double> usual_seconds_;
  std::set<Address> in_trouble_;
  std::array<double, 2> nothing_late_until_{};  // For workers in trouble, and for sound ones.
  uint32_t repeats_ = 0;
};

}  // namespace nearjoin
