// Which workers hold which stripes of one pass.
//
// Each stripe first gets the copies that its predicted load calls for. Beyond those there is one rule: a
// stripe whose holders will be done late gets another copy, if it then ends sooner. See Ease.
//
// A copy is loading until its holder reports it, and is then ready. It goes with its worker, or to make room.
//
// - No worker is given more stripes than Layout::max_stripes_per_worker, which is what the plan has room for.
// - A copy makes room only if another of its stripe is ready, so a repair cannot cause a loss.
// - No answer rests on this view, which may be old. Owners check each result by its stripe's fingerprint.
#pragma once

#include <cmath>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "cluster/coordinator/work_left.h"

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
  // Neighbours in this order are placed together, since a query is sent once to a holder of several stripes.
  // Call it after Weigh.
  void Group(std::span<const uint32_t> stripes);
  // Neighbours in this order first go to different workers, since they cost an exact join about the same.
  void Scatter(std::span<const uint32_t> stripes) { scattered_.assign(stripes.begin(), stripes.end()); }
  // Call this once holders can begin to load.
  void StartLoading(double now);
  // Takes the predicted shares of the work, of the stripes of all passes. They are equal until then.
  void Weigh(std::span<const float> loads);
  // Gives new workers their stripes, and more copies to stripes that have too few for their load.
  // Under churn it waits a moment for a replacement. Workers that came together then tend to go together, so
  // they get different stripes if they can. If loading takes half of their lives, they get fewer.
  void Repair(double now, bool is_churned = false);

  struct Backlogs {
    struct OfWorker {
      std::map<uint32_t, double> waits;  // As in Heartbeat.
      bool is_idle = false;
      double slowness = 1;     // The CPU time that it has had work for, over what it got.
      bool lacks_cpu = false;  // That has lasted.
    };
    std::map<Address, OfWorker> workers;
    double blocks_to_come = 0;       // For each that is open.
    bool awaits_store = false;       // No load is late meanwhile.
    bool readers_lack_rows = false;  // To gather a stripe, chunks would have to be read again.
  };
  // Applies the rule to the work that is really left. Returns the stripes that got copies.
  std::vector<uint32_t> Relieve(const Backlogs& backlogs, double now);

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
    bool is_relief = false;
    std::vector<Address> sources;
  };

  // All are times from now, or loads.
  struct Terms {
    double late = 0;  // An earlier end needs no copy.
    double cost = 0;  // Of a copy, for its taker.
    double least_gain = 0;
    std::set<std::pair<double, Address>> takers;  // By when each is free. Each loads one copy at a time.
    int64_t most_copies = INT64_MAX;
    bool is_relief = false;       // Otherwise the work is only predicted, and no other copy gives way.
    bool spares_holders = false;  // The rows do not come from them.
  };

  bool IsReady(uint32_t index) const;
  void Assign(const Address& worker, uint32_t index, double now);
  void FillCacheOwners(double now);
  void FillInRotation(double now);
  bool CameWithAHolder(const Address& worker, uint32_t index) const;
  double MostLoadOfCopy() const;
  void Fill(double now, bool parts_cohorts);
  // It has been relieved of about so many seconds, or more. It then takes no such work, and keeps its help.
  bool WasLate(const Address& worker, double end) const;
  // Makes room for a stripe with that end, if need be by dropping the least needed of those that another
  // worker has ready.
  bool MakeRoom(const Address& worker, double end = INFINITY);
  // Gives the stripe a copy on the first taker that has room, and returns that one.
  const Address* AddCopy(uint32_t index, double end, Terms& terms, double now,
                         const std::function<bool(double start)>& pays);
  // The rule. The stripes that end last go first, and each may get twice its copies.
  void Ease(WorkLeft& left, std::vector<uint32_t> indices, Terms& terms, double now);
  // While most blocks are yet to open, queues show little of the work. So a holder that then gets far less
  // CPU time than most has its predicted loads raised.
  void NoteSlowness(const Backlogs& backlogs);
  bool EasePredictedLoads(double now);
  double LateLoadSeconds() const;
  // It is loading, and not yet given up.
  bool IsDue(const Copy& copy, double now) const;
  void RelieveLateLoads(Terms& terms, double now);
  void RelieveBacklogs(const Backlogs& backlogs, Terms& terms, double now);

  Layout layout_;
  uint32_t pass_;
  uint32_t first_stripe_;
  uint64_t seed_;
  std::vector<std::map<Address, Copy>> copies_;  // By index within the pass.
  std::vector<double> loads_;
  std::map<uint32_t, std::vector<uint32_t>> groups_;  // Of each index.
  std::vector<uint32_t> scattered_;
  std::map<Address, std::set<uint32_t>> held_;
  std::map<Address, std::set<uint32_t>> retiring_;
  std::map<Address, double> slowness_;  // Of slow holders at their worst, against the median worker.
  std::map<Address, double> worst_ends_;
  std::map<uint32_t, double> behind_since_;  // By index.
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
  double load_seconds_;        // Of recent copies.
  double relief_seconds_;      // Of those that relieved a holder. The first ones last as long as the reading.
  double most_loaded_at_ = 0;  // When most workers last had a stripe to load, or the store held them up.
};

}  // namespace nearjoin
