// A worker's part in one plan of a job: it follows the latest orders, and routes its peers' messages.
//
// A worker follows the leader with the highest epoch that it hears, and has one WorkerJob at most. That first
// waits for the plan, then has begun, and is destroyed when orders name another plan or none. Only
// KeptStripes outlast it.
//
// - Only orders start tasks and stripes, and whatever they leave out is dropped.
// - It takes no peer's message about another plan, so another job's or revision's rows cannot mix in.
// - It opens its StoreGate only once it has seen the job's records and marker. Without those mounts it would
//   write to its own disk.
// - Nothing here must last, so the process may be killed at any time.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "cluster/worker/assignment.h"
#include "cluster/worker/core_watch.h"
#include "cluster/worker/holder.h"
#include "cluster/worker/scratch_watch.h"

namespace nearjoin {

// What a worker keeps from one job for the next.
struct KeptStripes {
  uint64_t name = 0;  // See Plan::stripes_name.
  Broadcasts broadcasts;
  StripesByNumber stripes;
  std::string checked_plan_id;  // While it opened that run's files, it showed that it sees the stores.
  std::optional<std::string> state_identity;  // What it found then.
  std::string troubled_job_run;               // Without its revision.
  Troubles::Spell spell;

  void Describe(Heartbeat& heartbeat) const;
};

class WorkerJob {
 public:
  struct Hooks {
    std::function<void()> report_now;
    std::function<void()> on_begun;
    std::function<bool()> is_leaving;  // Work on an earlier run is still under way.
  };

  WorkerJob(Runtime& runtime, const Orders& orders, KeptStripes kept, Hooks hooks);

  const std::string& plan_id() const { return context_.peers.plan_id(); }
  // It has the plan.
  bool has_begun() const { return context_.work != nullptr; }
  // All background work holds this, so it expires once the run and that work are over.
  std::weak_ptr<const Work> work() const { return context_.work; }
  KeptStripes Kept() const;

  void Follow(Orders orders);
  // Whether a message from a peer, or routes, are for this run and can be dealt with now.
  bool Takes(const Message& message) const;
  void Receive(const Address& from, Message message);
  void NotePong(const Address& peer) { context_.peers.NotePong(peer); }
  void Describe(Heartbeat& heartbeat) const;

 private:
  // While a job's files are opened, the stripes of an earlier job stay, since they may serve it.
  bool UsesStripes() const { return has_begun() && !context_.plan().has_opening(); }
  void ReadPlan();
  Detached Begin(Batch packed_plan);
  Detached CheckStores();
  void LookAtStores();
  Scope::OnError OnUnseenFiles(void (WorkerJob::*look)());
  void OpenGate(const std::optional<std::string>& state_identity);
  void Apply();
  bool HasRoomFor(TaskId task) const;
  void OnPeerMessage(const Address& from, PeerMessage message);
  void OnQuestion(const Address& from, const Question& question);
  void Tick();
  Detached TestStores();
  Owner* OwnerOf(const Task& task);
  Clocks ReadClocks() const;

  JobContext context_;
  Hooks hooks_;
  ScratchWatch scratch_watch_{context_.runtime.scratch()};
  CoreWatch core_watch_{context_.runtime};
  const double started_at_ = context_.runtime.Now();
  double seconds_to_begin_ = 0;
  const Runtime::CpuSeconds cpu_at_start_ = context_.runtime.Cpu();
  const uint64_t failed_reads_at_start_ = context_.runtime.scratch().failed_reads();
  KeptStripes kept_;  // Until it has begun.
  Orders orders_;
  Relay plan_relay_;  // A thousand requests for the plan would overload the store.
  std::optional<BroadcastRelay> relay_;
  std::optional<ProductStore> product_store_;
  std::optional<Holder> holder_;
  std::vector<Duty*> duties_;
  std::map<TaskId, Assignment> assignments_;
  std::vector<TaskId> declined_;
  bool is_testing_stores_ = false;
  Scope scope_;
};

}  // namespace nearjoin
