// When each holder will be done, once the holders of each stripe have evened out its work among them.
#pragma once

#include <cstdint>
#include <unordered_map>
#include <vector>

#include "cluster/runtime.h"

namespace nearjoin {

class WorkLeft {
 public:
  explicit WorkLeft(size_t stripes) : shares_(stripes) {}
  WorkLeft(const WorkLeft&) = delete;

  // The worker holds the stripe, and would take so long for all of its work. That is above 0.
  void Add(const Address& worker, uint32_t stripe, double seconds);
  // Work that no other worker can take.
  void Delay(const Address& worker, double seconds) { ends_[worker] += seconds; }
  void EvenOut();
  void EvenOut(uint32_t stripe);

  double Of(const Address& worker) const { return ends_.contains(worker) ? ends_.at(worker) : 0; }
  // What the quickest of its holders would take alone. Infinite if the stripe has no work.
  double SecondsOf(uint32_t stripe) const;
  // 0 if it has none.
  double EndOf(uint32_t stripe) const;
  // How much sooner its holders would end beside one more, which is free from `start` on.
  double GainOfCopy(uint32_t stripe, double start) const;

 private:
  struct Share {
    double* end;
    double seconds_for_all;
    double seconds = 0;
  };
  // When a holder would be done without the stripe, and its seconds for all of it.
  using Capacity = std::pair<double, double>;

  static double EndAmong(std::vector<Capacity> capacities);
  std::vector<Capacity> CapacitiesFor(uint32_t stripe) const;

  std::unordered_map<Address, double> ends_;
  std::vector<std::vector<Share>> shares_;
};

}  // namespace nearjoin
