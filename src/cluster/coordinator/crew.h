// Decides which workers take part in one job.
//
// A bad worker is out until some time, with a cause. An error is blamed on the machine that reports it until
// other machines meet it too, so that machine is out until it restarts. It is out for a while if it keeps
// restarting, cannot exchange rows with its peers, or fares far worse than the others with the store or its
// scratch.
#pragma once

#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/coordinator/roster.h"

namespace nearjoin {

class Crew {
 public:
  struct Changes {
    std::vector<Address> joined;
    std::vector<Address> left;
  };

  // The plan and the roster outlive it. `note` takes an event for people.
  Crew(const Plan& plan, const Roster& roster, double now, std::function<void(const std::string&)> note)
      : plan_(plan), roster_(roster), started_at_(now), note_(std::move(note)) {}

  const std::set<Address>& members() const { return members_; }
  // Since when the worker's process is known to have run.
  double UpSince(const Address& worker) const { return records_.at(worker).up_since; }

  uint32_t planned() const { return plan_.fleet().workers(); }
  // It is no member, but may soon be one again.
  bool StandsBy(const Address& worker) const;

  // It is one end of a broken link, so it should find out whom else it reaches.
  bool ChecksLinks(const Address& worker) const { return link_ends_.contains(worker); }

  // It takes part, and nothing is known to hold it up.
  bool IsWorking(const Address& worker, double now) const;
  // Whether the members are too few to finish the job.
  bool IsShort(double now) const;
  // The living workers that have neither failed nor are in trouble, however small they are.
  std::vector<Machine> SoundMachines(double now) const;
  // A worker that was called back after it failed at a task leaves that step to the others.
  bool MayWorkAt(const Address& worker, uint32_t step) const {
    return records_.at(worker).failed_step != step;
  }

  // Returns true if it was a member.
  bool NoteLost(const Address& worker) { return members_.erase(worker) > 0; }
  // `step` is that of the task which failed, and nothing if the worker failed to start the job.
  void NoteFailure(const Address& worker, const Failure& failure, std::optional<uint32_t> step = {});
  // Every task is finished. A worker that still waits for its first read has left its share to the others.
  void NoteAllDone();
  // A worker that was asked to stop has handed over its work.
  void Dismiss(const Address& worker) { records_.at(worker).out_until = kUntilItRestarts; }

  // Decides afresh who takes part. `others_reach_the_store` is true if some worker has just had an answer
  // from the store, and the store is not overloaded.
  Changes Review(double now, bool others_reach_the_store);

  // Returns the job's failure once so many machines have failed that the job must be at fault, or cannot run
  // on the rest.
  std::optional<Failure> Verdict(double now) const;
  // Adds every worker that has sat out, unless the report names it already.
  void Describe(Report& report) const;

 private:
  static constexpr double kUntilItRestarts = std::numeric_limits<double>::infinity();

  using Link = std::pair<Address, Address>;  // A worker, and a peer that does not answer it.

  struct Record {
    uint64_t incarnation = 0;
    double up_since = 0;
    uint32_t quick_restarts = 0;
    uint32_t suspensions = 0;
    double out_until = 0;
    std::string cause;
    std::optional<Failure> failure;
    double sound_at = 0;  // When it was last seen without one.
    std::optional<uint32_t> failed_step;
    bool may_be_recalled = false;
    std::set<Address> broken_links;  // Every peer that it has had a broken link with in this job.
    bool was_cut_off = false;
  };

  void Examine(const Address& worker, const Heartbeat& latest, double now);
  void SitOut(const Address& worker, double until, const std::string& cause);
  void Suspend(const Address& worker, const std::string& cause, double now);
  // How many living workers have the memory for the plan, and how many lack that or the scratch.
  size_t CountFitting() const;
  size_t LeftOut() const;
  bool IsHeldUp(const Address& worker, double now) const;
  void Recall(size_t wanted);
  const Heartbeat& HeartbeatOf(const Address& worker) const;
  void SuspendSlow(const std::vector<const Address*>& able, double now);
  void NoteBrokenLinks(double now);
  // Nothing while that is not known.
  const Address* CutOffEnd(const Link& link, double seconds) const;
  void SuspendBadlyLinked(double now, size_t most);

  const Plan& plan_;
  const Roster& roster_;
  double started_at_;
  std::function<void(const std::string&)> note_;
  std::map<Address, Record> records_;
  std::set<Address> members_;
  size_t most_fitting_ = 0;  // Lately.
  double most_fitting_at_ = 0;
  size_t few_of_all_ = 0;  // Set once some are left out. It stays, since they may only be restarting.
  std::map<Link, double> broken_since_;
  std::set<Address> link_ends_;
  double store_answered_at_ = 0;
};

}  // namespace nearjoin
