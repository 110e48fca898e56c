// One life of a node on a simulated machine: the Runtime that the real coordinator and worker run on.
#pragma once

#include <deque>
#include <list>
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
  void Deliver(const Address& from, Message message);
  // Stops the loop and all spawned work. Pauses nest.
  void Pause() { ++pauses_; }
  void Resume();
  // Spawned work does nothing more to the store.
  void Crash();

  // From spawned work: lets virtual time pass. Throws if the process dies meanwhile.
  void Sleep(double seconds);

  const Address& address() const override { return machine_.address; }
  double Now() override { return boot_clock_ + world_.timeline.now() * machine_.clock_rate; }
  int64_t WallMicros() override;
  uint64_t Random() override { return world_.dice.Next(); }
  void Send(const Address& to, Message message) override { world_.Send(machine_, to, std::move(message)); }
  void After(double seconds, std::function<void()> callback) override;
  void Spawn(Lane lane, double cost, std::function<void()> work,
             std::function<void(const std::optional<Error>&)> done) override;
  Store& store() override { return store_; }
  Pool& pool() override { return inline_pool_; }
  Pool& store_pool() override { return inline_pool_; }

 private:
  struct Work {
    Lane lane;
    double cost;
    std::function<void()> run;
    std::function<void(const std::optional<Error>&)> done;
  };

  // Runs `action` if the process still lives then, and not before it is resumed.
  void Post(double seconds, std::function<void()> action);
  void Perform(std::function<void()> action);
  void Launch(Work work);
  void Execute(Work& work);
  void SwitchTo(Fiber& fiber);

  World& world_;
  Machine& machine_;
  double boot_clock_;
  StoreLink store_;
  Pool inline_pool_;
  std::unique_ptr<Node> node_;
  bool dead_ = false;
  int pauses_ = 0;
  std::vector<std::function<void()>> backlog_;  // Due during a pause.
  std::list<Fiber> fibers_;
  Fiber* running_ = nullptr;
  // The compute lane runs one piece of work at a time, on all threads.
  bool computing_ = false;
  std::deque<Work> compute_queue_;
};

}  // namespace nearjoin::sim
