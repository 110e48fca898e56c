// Which workers hold which stripes of one pass.
//
// Each stripe first gets the copies that its predicted load calls for. Later it gets one more for a holder
// that holds the job up with it (see HoldUps), once for each, and for a load that is late.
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

#include "cluster/coordinator/hold_ups.h"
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

  struct Outlook {
    struct OfWorker {
      double idle_share = 0;
      double slowness = 1;     // The CPU time that it has had work for, over what it got.
      bool lacks_cpu = false;  // That has lasted.
    };
    std::vector<HoldUps::Case> cases;
    std::map<Address, OfWorker> workers;
    bool most_blocks_are_to_come = false;
    bool awaits_store = false;       // No load is late meanwhile.
    bool readers_lack_rows = false;  // To gather a stripe, chunks would have to be read again.
  };
  // Returns the stripes that got copies.
  std::vector<uint32_t> Relieve(const Outlook& outlook, double now);
  // A copy that is to relieve this holder is loading.
  bool AwaitsHelp(const Address& holder, double now) const;
  double relief_seconds() const { return relief_seconds_; }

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
  // For loading again the stripes that only this worker has.
  double SecondsToReplace(const Address& worker) const;
  // Copies made after the first placement.
  uint32_t reloads() const { return reloads_; }

 private:
  struct Copy {
    double since = 0;  // When it was assigned, or became ready.
    bool ready = false;
    bool is_relief = false;
    bool is_repair = false;  // The stripe had no copy that was ready.
    Address helper;          // Whose copy was ordered to relieve this one.
    std::vector<Address> sources;
  };

  // Those that may load a further copy, one each, with the best first.
  struct Takers {
    std::set<std::pair<double, Address>> workers;
    int64_t most_copies = 0;
  };

  bool IsReady(uint32_t index) const;
  void Assign(const Address& worker, uint32_t index, double now);
  void CallOffRepairs(const Address& returner);
  void FillCacheOwners(double now);
  void FillInRotation(double now);
  bool CameWithAHolder(const Address& worker, uint32_t index) const;
  double MostLoadOfCopy() const;
  void Fill(double now, bool parts_cohorts);
  // Makes room for a stripe, if need be by dropping the least needed of those that another worker has ready.
  // One relief does not undo another.
  bool MakeRoom(const Address& worker, bool is_for_relief = false);
  // Gives the stripe a copy on the first taker that has room, and returns that one. If it spares the
  // holders, the rows do not come from them.
  const Address* AddRelief(uint32_t index, Takers& takers, bool spares_holders, double now);
  // A holder that gets far less CPU time than most will hold the job up, so its predicted loads are raised.
  void NoteSlowness(const Outlook& outlook);
  // The stripes that would end last go first, and each may get twice its copies.
  bool EasePredictedLoads(double now);
  double LateLoadSeconds() const;
  // It is loading, and not yet given up.
  bool IsDue(const Copy& copy, double now) const;
  // The copy that was ordered to relieve this holder of the stripe. Null if there is none.
  const Copy* HelpFor(const Address& holder, uint32_t index) const;
  void RelieveLateLoads(Takers& takers, double now);
  void RelieveHolder(const HoldUps::Case& held_up, Takers& takers, bool spares_holders, double now);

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
  std::set<Address> relieved_;          // They take no relief copies.
  std::set<Address> returned_;          // They have brought stripes back while those were being repaired.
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
