// Which workers hold which stripes of one pass.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/runtime.h"

namespace nearjoin {

class Placement {
 public:
  Placement(const Layout& layout, uint32_t pass, uint64_t seed);

  // Adds a worker with what it says it holds, as after a takeover or a healed partition.
  void Add(const Address& worker, const Heartbeat& heartbeat, double now);
  void Remove(const Address& worker);
  void NoteReady(const Address& worker, uint32_t stripe, double now);

  // Gives new workers their stripes, and poor stripes more copies.
  void Repair(double now);
  // Adds a copy of the stripe that an idle worker waits for, best on that worker, unless one is on its way.
  bool Relieve(const Address& worker, uint32_t stripe, double now);

  void FillOrders(const Address& worker, Orders& orders) const;
  const Routes& routes();

  uint32_t pass() const { return pass_; }
  // Every stripe has a copy that is ready.
  bool Ready() const;
  // Copies made after the first placement.
  uint32_t reloads() const { return reloads_; }

 private:
  struct Copy {
    double assigned_at = 0;
    bool ready = false;
    std::vector<Address> sources;
  };

  void Assign(const Address& worker, uint32_t index, double now);
  void Drop(const Address& worker, uint32_t index);
  void Fill(const Address& worker, double now);
  bool AddCopy(uint32_t index, double now);
  // Makes room for one more stripe, if need be by dropping one with at least `spare` other copies ready.
  bool MakeRoom(const Address& worker, size_t spare);

  Layout layout_;
  uint32_t pass_;
  uint32_t first_stripe_;
  uint64_t seed_;
  std::vector<std::map<Address, Copy>> copies_;  // By index within the pass.
  std::map<Address, std::set<uint32_t>> held_;
  std::optional<Routes> routes_;  // Empty after any change.
  bool needs_repair_ = true;
  bool placed_ = false;
  uint32_t reloads_ = 0;
  double load_seconds_;  // Of recent copies.
};

}  // namespace nearjoin
