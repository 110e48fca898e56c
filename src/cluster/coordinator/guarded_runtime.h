// The runtime that all parts of a coordinator get, so that none can reach the store past its guard.
#pragma once

#include "cluster/guarded_store.h"
#include "cluster/runtime.h"

namespace nearjoin {

class GuardedRuntime final : public Runtime {
 public:
  // It is given each callback to run.
  using Runner = std::function<void(const std::function<void()>&)>;

  GuardedRuntime(Runtime& runtime, std::string state_url)
      : runtime_(runtime), store_(std::make_shared<GuardedStore>(runtime.store(), std::move(state_url))) {}
  // For one job's share of the loop.
  GuardedRuntime(const GuardedRuntime& whole, Runner run)
      : runtime_(whole.runtime_), store_(whole.store_), run_(std::move(run)) {}

  GuardedStore& store() override { return *store_; }

  const Address& address() const override { return runtime_.address(); }
  double Now() override { return runtime_.Now(); }
  int64_t WallMicros() override { return runtime_.WallMicros(); }
  uint64_t Random() override { return runtime_.Random(); }
  CpuSeconds Cpu() override { return runtime_.Cpu(); }
  void Send(const Address& to, Message message) override { runtime_.Send(to, std::move(message)); }
  double SilentFor(const Address& peer) override { return runtime_.SilentFor(peer); }
  void After(double seconds, std::function<void()> callback) override {
    runtime_.After(seconds, std::bind_front(run_, std::move(callback)));
  }
  void Spawn(Lane lane, double cost, std::function<void()> work,
             std::function<void(const std::optional<Error>&)> done) override {
    runtime_.Spawn(lane, cost, std::move(work),
                   [run = run_, done = std::move(done)](const std::optional<Error>& error) {
                     run([&] { done(error); });
                   });
  }
  Scratch& scratch() override { return runtime_.scratch(); }
  Pool& pool() override { return runtime_.pool(); }
  Pool& store_pool() override { return runtime_.store_pool(); }

 private:
  Runtime& runtime_;
  std::shared_ptr<GuardedStore> store_;
  Runner run_ = [](const std::function<void()>& callback) { callback(); };
};

}  // namespace nearjoin
