// What the parts of a worker share while it works on one run of a job.
#pragma once

#include <cmath>
#include <map>
#include <memory>

#include "cluster/guarded_store.h"
#include "cluster/latency.h"
#include "cluster/worker/calls.h"
#include "cluster/worker/store_gate.h"
#include "cluster/worker/troubles.h"
#include "cluster/worker/turnstile.h"
#include "join/crowding.h"
#include "join/many_matches.h"
#include "work/step_kind.h"
#include "work/work.h"

namespace nearjoin {

struct JobContext {
  JobContext(Runtime& runtime, std::string plan_id, const std::function<void()>& report_now)
      : runtime(runtime),
        report_now(report_now),
        troubles(runtime, report_now),
        peers(runtime, std::move(plan_id)),
        calls(runtime, peers, OnError()),
        store_gate(runtime, report_now) {}

  Runtime& runtime;
  std::function<void()> report_now;  // Something changed that the leader waits for.
  // See Assignment::OnCrowded.
  std::function<bool(TaskId, const Error&)> on_crowded = [](TaskId, const Error&) { return false; };
  Troubles troubles;
  Peers peers;
  Calls calls;
  StoreGate store_gate;
  Turnstile busy_blocks{runtime, SIZE_MAX};  // Those that are being opened, routed or merged.
  // For the tile batches that go ahead, each of which has one piece on its way: to all holders, and to each.
  Turnstile tile_batches_ahead{runtime, 8};
  std::map<Address, Turnstile> tile_batches_ahead_to;
  Turnstile taking_queries{runtime, 1};  // Those that a streamed base meets.
  Turnstile lone_queries{runtime, 1};    // Those that pass a block's bounds by themselves.
  bool store_is_busy = false;
  bool loses_blocks = false;

  std::shared_ptr<GuardedStore> store;
  // All background work holds on to this, and so to the plan and the store.
  std::shared_ptr<const Work> work;
  Counters counters;
  Latency tile_latency;  // From sending a tile to its result.
  Latency tile_scoring;  // The part of that in which its holder scored it.
  // By holder: how long its latest parked tiles were due, and when the last of them left.
  std::map<Address, std::pair<Latency, double>> parked_waits;

  const Plan& plan() const { return work->plan(); }
  const Layout& layout() const { return plan().layout(); }
  const RouteTable& routes() const { return peers.routes(); }
  // In core-seconds, as Runtime::Spawn takes it.
  double Cost(double worker_seconds) const { return worker_seconds * plan().fleet().threads(); }

  void CountReads(const Counters& more) {
    counters.set_bytes_read(counters.bytes_read() + more.bytes_read());
    counters.set_bytes_from_cache(counters.bytes_from_cache() + more.bytes_from_cache());
  }

  Scope::OnError OnError(std::optional<TaskId> task = {}) {
    return [this, task](const Error& error) {
      if (!(task && IsCrowdedError(error) && on_crowded(*task, error))) troubles.Note(error, task);
    };
  }
};

}  // namespace nearjoin
