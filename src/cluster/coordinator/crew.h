// Decides which workers take part in one job. A living worker that the job is given is one of these:
//
// - A member gets tasks and stripes. One that lacks only the store gets no tasks, but still serves its rows.
// - A spare is sound, but the plan needs no more members.
// - An ailing worker stands by for as long as Health says, and keeps what it holds for its return.
// - A barred worker is out until it restarts. It is too small, is draining, or has met a lasting error.
//
// Only Review makes members. It takes an ailing worker if there would otherwise be too few for the plan, and
// may recall one that has failed at a task. An error is blamed on the machine that reports it until more than
// a few have met it, or too few are left. That keeps one bad machine from failing the job.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <vector>

#include "cluster/coordinator/health.h"
#include "cluster/coordinator/roster.h"

namespace nearjoin {

class Crew {
 public:
  struct Changes {
    std::vector<Address> joined;
    std::vector<Address> left;
    std::vector<Address> turned;  // Members for which OnlyServes has changed.
  };

  // The plan and the roster outlive it. `note` takes an event for people. It chooses among the workers that
  // `is_given` accepts, which may change.
  Crew(const Plan& plan, const Roster& roster, std::function<void(const std::string&)> note,
       std::function<bool(const Address&)> is_given)
      : plan_(plan), roster_(roster), note_(std::move(note)), is_given_(std::move(is_given)) {}

  const std::set<Address>& members() const { return members_; }
  // Since when the worker's process is known to have run.
  double UpSince(const Address& worker) const { return records_.at(worker).up_since; }

  uint32_t planned() const { return plan_.fleet().workers(); }
  // It is no member, but may soon be one again.
  bool StandsBy(const Address& worker) const;
  // It is a member that sits out. It gets no work, but its rows need no store, and are dear to make again.
  bool OnlyServes(const Address& worker) const { return only_serving_.contains(worker); }
  // Such a member keeps the stripes that come from caches, since any other would have to read the store.
  bool GivesUpStripes(const Address& worker) const {
    return OnlyServes(worker) && !LoadsWithoutStore(worker);
  }
  size_t CountFullMembers() const { return members_.size() - only_serving_.size(); }

  const Health& health() const { return health_; }
  // What the worker says about this job.
  const Heartbeat& HeartbeatOf(const Address& worker) const;

  // It takes part, and nothing is known to hold it up.
  bool IsWorking(const Address& worker) const;
  // It is barred or ailing. The count is of those that the job is given.
  bool IsOut(const Address& worker) const;
  size_t CountOut() const;
  size_t CountBarred() const;
  bool HasSatOut(const Address& worker) const {
    return records_.contains(worker) && !records_.at(worker).cause.empty();
  }
  // Whether the members are too few to finish the job.
  bool IsShort() const;
  // The living workers that have neither failed nor are in trouble, however small they are.
  std::vector<Machine> SoundMachines() const;
  bool HasFailed(const Address& worker) const {
    return records_.contains(worker) && records_.at(worker).failure;
  }
  // A worker that was called back after it failed at a task leaves that step to the others.
  bool MayWorkAt(const Address& worker, uint32_t step) const {
    return records_.at(worker).failed_step != step && !OnlyServes(worker);
  }

  // Returns true if it was a member.
  bool NoteLost(const Address& worker) {
    only_serving_.erase(worker);
    return members_.erase(worker) > 0;
  }
  // `step` is that of the task which failed, and nothing if the worker failed to start the job.
  void NoteFailure(const Address& worker, const Failure& failure, std::optional<uint32_t> step = {});
  // The job has run for so long. If that is far too long, a small crew takes spare workers.
  void NoteDelay(double seconds, double predicted);
  // Every task is finished. A worker that still waits for its first read has left its share to the others.
  void NoteAllDone();
  // A worker that was asked to stop has handed over its work.
  void Dismiss(const Address& worker) { records_.at(worker).is_barred = true; }

  // Decides afresh who takes part. See Health::Review and SuspectTasks::WantsWitness.
  Changes Review(double now, bool store_works, bool wants_witness = false);

  // Returns the job's failure once so many machines have failed that the job must be at fault, or cannot run
  // on the rest.
  std::optional<Failure> Verdict(double now) const;
  // Adds every worker that has sat out, unless the report names it already.
  void Describe(Report& report) const;

 private:
  struct Record {
    uint64_t incarnation = 0;
    double up_since = 0;
    bool is_barred = false;  // Until it restarts.
    std::string cause;       // For which it last sat out.
    std::optional<Failure> failure;
    double sound_at = 0;  // When it was last seen without one.
    std::optional<uint32_t> failed_step;
    bool may_be_recalled = false;
  };

  // The living workers that it is given.
  auto Given() const {
    return roster_.members() | std::views::filter([this](const auto& each) {
             return each.second.alive && is_given_(each.first);
           });
  }
  size_t CountGiven() const { return std::ranges::distance(Given()); }
  void Examine(const Address& worker, const Heartbeat& latest, double now);
  void Name(const Address& worker, const std::string& cause);
  void Bar(const Address& worker, const std::string& cause);
  size_t Fewest() const { return std::max(plan_.layout().fewest_workers(), 1U); }
  // How many living workers lack the memory or the scratch for the plan.
  size_t LeftOut() const;
  bool IsHeldUp(const Address& worker) const;
  bool LoadsWithoutStore(const Address& worker) const {
    return !plan_.layout().homes().empty() && !HeartbeatOf(worker).loads_from_store();
  }
  bool CanStillServe(const Address& worker) const;
  void WeighOthers(double now);
  void Recall(size_t wanted);
  std::set<Address> Choose(const std::vector<Address>& able) const;

  const Plan& plan_;
  const Roster& roster_;
  std::function<void(const std::string&)> note_;
  std::function<bool(const Address&)> is_given_;
  std::map<Address, Record> records_;
  Health health_;
  std::map<Address, std::string> ailing_;
  std::map<Address, std::string> idle_misfits_;  // Also those among another job's workers.
  Address witness_;
  size_t helpers_ = 0;  // Beyond those that the plan wants.
  // Those that have not failed. Asking the planner is dear.
  struct Others {
    bool await_a_plan = false;
    double known_until = 0;
  };
  Others others_;
  std::set<Address> members_;
  std::set<Address> only_serving_;
};

}  // namespace nearjoin
