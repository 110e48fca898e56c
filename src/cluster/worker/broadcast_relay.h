// Adopts each broadcast, in the order of their steps. Broadcasts come down the relay tree and not through the
// store, which is busiest with reading the inputs at that time.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "cluster/worker/gather.h"
#include "cluster/worker/relay.h"

namespace nearjoin {

class BroadcastRelay {
 public:
  // `kept` has the broadcasts of an earlier job whose stripes have the same name. Each counts only once this
  // job's own has come, and is the same.
  BroadcastRelay(JobContext& context, Broadcasts kept);

  const Broadcasts& broadcasts() const { return broadcasts_; }
  // For a task of that kind, which need not make a broadcast again that was kept.
  Broadcasts BroadcastsFor(Step::Kind kind) const;
  Broadcasts ToKeep() const;
  bool Has(std::optional<uint32_t> step) const { return !step || !next_ || *step < *next_; }
  // Calls back, perhaps at once, when the broadcasts reach that step, unless `scope` is destroyed first.
  void When(std::optional<uint32_t> step, const Scope& scope, std::function<void()> callback);
  // See MakePartition.
  const std::shared_ptr<const Partition>& partition();

  void OnQuestion(const Caller& caller, uint32_t step, uint32_t piece) {
    relays_.at(step).OnQuestion(caller, piece);
  }
  // `made` names the steps whose broadcasts are to be had.
  void NoteMade(const google::protobuf::RepeatedField<uint32_t>& made);
  void Tick();

 private:
  Detached Follow();
  void Await(std::optional<uint32_t> step);

  JobContext& context_;
  Broadcasts kept_;  // Emptied if one differs, since the later ones rest on it.
  Broadcasts broadcasts_;
  std::shared_ptr<const Partition> partition_;
  std::optional<uint32_t> next_;  // The step whose broadcast is awaited.
  std::map<uint32_t, Relay> relays_;
  std::vector<uint32_t> made_;
  std::optional<Gather> gather_;
  Future<Batch>::Promise on_arrival_;
  std::multimap<uint32_t, std::function<void()>> waiters_;
  Scope scope_;
};

}  // namespace nearjoin
