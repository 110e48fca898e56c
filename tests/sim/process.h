// One life of a node on a simulated machine: the Runtime that the real coordinator and worker run on.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "sim/fiber.h"
#include "sim/store_link.h"
#include "sim/world.h"

namespace nearjoin::sim {

class Process final : public Runtime {
 public:
  Process(World& world, Machine& machine);

  // `from` is a machine's own address, and so outlives the process.
  void Deliver(const Address& from, Message message, double seconds);
  // Stops the loop and all spawned work. Pauses nest.
  void Pause() { ++pauses_; }
  void Resume();
  bool is_paused() const { return pauses_ > 0; }
  // Spawned work does nothing more to the store.
  void Crash();

  // Asks the node to hand over its work, as on SIGTERM.
  void Drain(std::function<void()> done);
  bool draining() const { return draining_; }
  // Some spawned work has yet to report.
  bool has_work() const { return unreported_ > 0; }

  // From spawned work: these let virtual time pass, and throw if the process dies meanwhile.
  void Sleep(double seconds);
  // `begin` gets the function that ends the wait, for a later event to call.
  void Await(const std::function<void(std::function<void()>)>& begin);
  // Runs `step`, unless one of its waits takes longer. `on_late` is called if that wait ends after all.
  bool EndsWithin(double seconds, const std::function<void()>& step, std::function<void()> on_late);
  // How many bytes of each file this piece of work has read so far. The caller keeps the count.
  std::map<std::string, uint64_t>& BytesRead() { return bytes_read_[running_]; }

  const Address& address() const override { return machine_.address; }
  double Now() override { return boot_clock_ + world_.timeline.now() * machine_.clock_rate; }
  int64_t WallMicros() override;
  uint64_t Random() override { return world_.dice.Next(); }
  CpuSeconds Cpu() override;
  void Send(const Address& to, Message message) override { world_.Send(machine_, to, std::move(message)); }
  double SilentFor(const Address& peer) override {
    return world_.SilentFor(peer, machine_) * machine_.clock_rate;
  }
  void After(double seconds, std::function<void()> callback) override;
  void Spawn(Lane lane, double cost, std::function<void()> work,
             std::function<void(const std::optional<Error>&)> done) override;
  Store& store() override { return store_; }
  Scratch& scratch() override { return scratch_; }
  Pool& pool() override { return inline_pool_; }
  Pool& store_pool() override { return inline_pool_; }

 private:
  struct Work {
    Lane lane;
    double cost;
    std::function<void()> run;
    std::function<void(const std::optional<Error>&)> done;
  };

  struct Deadline {
    double seconds;
    std::function<void()> on_late;
  };
  struct GivenUp {};
  struct Predictions {
    // Counts one more, and compares it with the mean.
    double SizeOf(double cost);
    int count = 0;
    double seconds = 0;
  };

  // Runs `action` if the process still lives then, and not before it is resumed.
  void Post(double seconds, std::function<void()> action);
  void Perform(std::function<void()> action);
  void Launch(Work work);
  void Execute(Work& work);
  // Calls `done` once the compute lane has had so much of the core, besides what messages take.
  void Compute(double seconds, std::function<void()> done);
  void SwitchTo(Fiber& fiber);
  LinkView ViewLinks() const;

  World& world_;
  Machine& machine_;
  double boot_clock_;
  StoreLink store_;
  Scratch scratch_;
  Pool inline_pool_;
  std::unique_ptr<Node> node_;
  bool dead_ = false;
  bool draining_ = false;
  int pauses_ = 0;
  int unreported_ = 0;
  std::vector<std::function<void()>> backlog_;  // Due during a pause.
  std::list<Fiber> fibers_;
  Fiber* running_ = nullptr;
  std::map<const Fiber*, std::map<std::string, uint64_t>> bytes_read_;
  std::map<const Fiber*, Deadline> deadlines_;
  // The compute lane runs one piece of work at a time, on all threads.
  bool computing_ = false;
  std::string plan_id_;  // Of its latest orders.
  std::map<std::string, Predictions> of_run_;
  Predictions of_all_runs_;
  double computing_until_ = 0;
  double computed_seconds_ = 0;  // By then.
  std::deque<Work> compute_queue_;
};

}  // namespace nearjoin::sim
