// Which workers hold which stripes of one pass.
#pragma once

#include <cmath>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "cluster/runtime.h"

namespace nearjoin {

class StripeCopies {
 public:
  StripeCopies(const Layout& layout, uint32_t pass, uint64_t seed);

  // Adds a worker with what it says it holds, as after an earlier job, a takeover or a healed partition.
  void Add(const Address& worker, const Heartbeat& heartbeat, double now);
  void Remove(const Address& worker);
  // The worker goes on serving its ready stripes, but others get copies as if it were gone.
  void Retire(const Address& worker);
  void NoteReady(const Address& worker, uint32_t stripe, double now);
  // Repairs give slow workers less to do. The stripes of one that falls far behind get copies as if it were
  // lost.
  void NoteScored(const Address& worker, uint64_t pairs, double busy_seconds);
  // The pairs of one step cost more than those of another.
  void ForgetSpeeds() {
    scored_.clear();
    speeds_.clear();
    stragglers_.clear();
  }
  // Neighbours in this order are placed together, since a query is sent once to a holder of several stripes.
  void Group(std::span<const uint32_t> stripes);
  // Call this once holders can begin to load.
  void StartLoading(double now);
  // Takes the predicted shares of the work, of the stripes of all passes. They are equal until then.
  void Weigh(std::span<const float> loads);
  // Gives new workers their stripes, and more copies to stripes that have too few for their load.
  // Under churn it waits a moment for a replacement. Workers that came together then tend to go together, so
  // they get different stripes if they can. If loading takes half of their lives, they get fewer.
  void Repair(double now, bool is_churned = false);

  // Takes each worker's Heartbeat::waits. A stripe is also waited for while most workers are idle, and none
  // of its holders. If that lasts far longer than is usual, it gets twice its copies, if need be in the place
  // of those that are least needed. Returns those stripes.
  using Waits = std::map<uint32_t, double>;
  std::vector<uint32_t> Relieve(const std::map<Address, Waits>& waits, const std::set<Address>& idle,
                                double now);

  void FillOrders(const Address& worker, Orders& orders) const;
  // The workers that have gained or dropped a copy since the last call.
  std::set<Address> TakeChanged() { return std::exchange(changed_, {}); }
  // Of every stripe, ready or not.
  std::map<uint32_t, std::vector<Address>> Holders() const;
  // Changes whenever those do.
  uint64_t version() const { return version_; }

  uint32_t pass() const { return pass_; }
  bool is_loading() const { return is_loading_; }
  // Every stripe has a copy that is ready, on a worker that stays.
  bool Ready() const;
  std::vector<uint32_t> Unready() const;                           // The stripes that have none.
  uint64_t readiness() const { return version_ + copies_built_; }  // Changes whenever they do.
  // Copies made after the first placement.
  uint32_t reloads() const { return reloads_; }

 private:
  struct Copy {
    double since = 0;  // When it was assigned, or became ready.
    bool ready = false;
    bool is_repair = false;  // Made after the first placement.
    bool is_relief = false;
    std::vector<Address> sources;
  };

  bool IsReady(uint32_t index) const;
  void Assign(const Address& worker, uint32_t index, double now);
  void FillHomes(double now);
  bool CameWithAHolder(const Address& worker, uint32_t index) const;
  void Fill(double now, bool parts_cohorts);
  // On one of the workers that `burdens` names. Given the `laggards`, it may leave another stripe with just
  // one copy, if neither worker is among them.
  bool AddCopy(uint32_t index, double now, const std::map<Address, double>& burdens,
               const std::set<Address>* laggards = nullptr);
  // Of the worker's stripes, the one whose other ready copies would have the least load without it, and that
  // load. The copies of the `ignored` holders do not count.
  std::pair<double, uint32_t> LeastNeeded(const Address& worker, const std::set<Address>& ignored) const;
  // Makes room for one more stripe, if need be by dropping that one.
  bool MakeRoom(const Address& worker, double most_load, const std::set<Address>& ignored = {});
  // The time that each worker needs for its work, as a multiple of the mean, once claims have evened it out.
  std::map<Address, double> Burdens() const;
  void NoteIdle(const std::set<Address>& idle, double now);
  // It is loading, and not yet late.
  bool NeedsTime(uint32_t index, const Copy& copy, double now) const;
  // The stripes that need relief, by their longest wait.
  std::multimap<double, uint32_t, std::greater<>> Overdue(const std::map<Address, Waits>& waits, double usual,
                                                          double now);
  double MeanSpeed() const;
  bool EaseBurdens(double now);

  Layout layout_;
  uint32_t pass_;
  uint32_t first_stripe_;
  uint64_t seed_;
  std::vector<std::map<Address, Copy>> copies_;  // By index within the pass.
  std::vector<double> loads_;
  std::map<uint32_t, std::vector<uint32_t>> groups_;  // Of each index.
  std::map<Address, std::set<uint32_t>> held_;
  std::map<Address, std::set<uint32_t>> retiring_;
  std::map<Address, std::pair<uint64_t, double>> scored_;  // When each speed was last measured.
  std::map<Address, double> speeds_;
  std::set<Address> stragglers_;              // Far slower than the mean, when they were last measured.
  std::map<Address, double> worst_backlogs_;  // Of those that have been far behind.
  std::map<uint32_t, double> behind_since_;   // By index.
  std::set<Address> changed_;
  uint64_t version_ = 0;
  uint64_t copies_built_ = 0;
  mutable std::optional<uint64_t>
      ready_in_version_;  // Every heartbeat asks, and there are thousands of stripes.
  bool needs_repair_ = true;
  bool lacks_room_ = false;  // For a stripe with no copy. There may be some once other copies are ready.
  bool is_loading_ = false;
  bool placed_ = false;
  size_t placed_among_ = 0;  // Workers, at the last repair.
  bool awaits_replacement_ = false;
  double lost_at_ = -INFINITY;
  std::map<Address, double> joined_at_;
  double leaver_joined_at_ = -INFINITY;  // Of the worker that left last.
  bool are_lives_short_ = false;
  uint32_t reloads_ = 0;
  std::vector<double> blocking_since_;  // By index.
  double load_seconds_;                 // Of recent copies.
  double relief_seconds_ =
      0;  // Likewise. A stripe must be behind for as long, or its copy would come too late.
  bool are_many_loading_ = false;
};

}  // namespace nearjoin
