// Picks one coordinator to lead, through a record in the store that the leader keeps changing.
//
// A coordinator stands by, or leads in one epoch. Only this class changes that. A standby claims the next
// epoch if the record stands still, if it hears over twice as many workers as the leader, or to take over a
// job on which the leader is stuck. A leader steps down when it learns of a later epoch, finds another state
// folder, or may no longer read its own.
//
// - Each epoch is claimed with put-if-absent, so it has one leader. A restart claims a new one.
// - A deposed leader goes on until it learns of that, so two may lead at once. That only wastes work, since
//   each decision about a job is a record that is written once (job/ending_rules.h).
//
// A leader that has long had no job rests: it seldom writes the record, so its standbys go by its answers to
// their pings. A broken link may then depose it, which costs nothing.
#pragma once

#include <functional>
#include <optional>

#include "cluster/coordinator/second_opinions.h"

namespace nearjoin {

// False once a later epoch has been claimed.
bool IsLatestEpoch(Store& store, const std::string& state_url, uint64_t epoch);

class Election {
 public:
  // It tells the roster how many workers to expect. `on_change` gets the epoch on gaining the lead, and
  // nothing on losing it.
  Election(GuardedRuntime& runtime, const std::string& state_url, Roster& roster, SecondOpinions& opinions,
           std::function<void(std::optional<uint64_t>)> on_change);

  // Standbys ping the leader, since a busy store may hold up the record that shows it to be alive.
  // `stuck` is a job that this leader cannot get on with, if any. A standby that sees its output takes over.
  // So does one that gets an answer from a share which hangs for the leader.
  // A leader pings the one before it, with its epoch, since that one may be cut off from the store.
  void OnPing(const Address& from, const Ping& ping, const Plan* stuck);
  void OnPlea(const Address& leader, const Plea& plea);

  // Takes the lead at its next look at the record. False if it hears too few workers for that.
  bool Relieve();

  // False if a standby may have taken over since this coordinator last read the record.
  bool is_sure() const { return runtime_.Now() - read_at_ < kTakeOverSeconds - 2 * kRenewSeconds; }
  // A leader that is cut off from the store and from its successor may still hear a worker of that one.
  void OnWorkerFollows(uint64_t epoch);

  void StayAwake() { awake_at_ = runtime_.Now(); }

  // Why this coordinator cannot use the state folder just now, if that is so.
  const std::optional<Error>& fault() const {
    return opinions_.state_fault() ? opinions_.state_fault() : fault_;
  }

 private:
  Detached Run();
  // Reads the record, and returns the epoch in which this coordinator should lead, if any.
  Future<std::optional<uint64_t>> Consider();
  // Writes as the leader does, with no effect. False if the store says "slow down".
  Future<bool> StoreTakesWrites();
  bool MayRest() const;
  // False if another has claimed the epoch.
  Future<bool> Write(uint64_t epoch);
  void Become(std::optional<uint64_t> epoch);
  void PingRival();
  Detached LookInto(Plea plea);

  GuardedRuntime& runtime_;
  std::string state_url_;
  Roster& roster_;
  SecondOpinions& opinions_;
  std::function<void(std::optional<uint64_t>)> on_change_;
  std::optional<uint64_t> epoch_;  // While leading.
  Leadership seen_;
  double read_at_ = 0;
  double seen_at_ = 0;               // When the record last changed.
  double slowest_call_seconds_ = 0;  // It counts calls since the record changed.
  double unfit_until_ = 0;           // By the leader's own word.
  double awake_at_ = 0;
  bool was_deposed_at_rest_ = false;
  Address predecessor_;
  bool is_looking_ = false;  // Into a plea.
  bool has_failed_to_look_ = false;
  int failed_rounds_ = 0;  // In a row.
  double outnumbered_since_ = runtime_.Now();
  double may_relieve_at_ = 0;  // For the sake of a plea.
  // The last stuck job for whose sake it took over, and for how long it will not do so again.
  struct {
    std::string marker_url;
    double at = 0;
    double pause = 0;
  } relieved_;
  bool will_relieve_ = false;
  std::optional<Error> fault_;
  Scope scope_{runtime_};
};

}  // namespace nearjoin
