// A Runtime for short scenario tests. Nothing happens until the test says so: it reads what the node sent,
// lets time pass, and finishes or fails spawned work, in whatever order its story needs.
#pragma once

#include <deque>
#include <limits>
#include <map>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "cluster/runtime.h"
#include "support/memory_disk.h"

namespace nearjoin {

class ScriptedRuntime final : public Runtime {
 public:
  struct Sent {
    Address to;
    Message message;
  };

  // Several runtimes may share a store. It must outlive them.
  ScriptedRuntime(Address address, Store& store) : address_(std::move(address)), store_(store) {}

  // What the node has sent since the last call, oldest first.
  std::vector<Sent> TakeSent() { return std::exchange(sent_, {}); }

  // Runs the timers that fall due, in order, also those that they set. Spawned work stays as it is.
  void Advance(double seconds) {
    const double until = now_ + seconds;
    while (!timers_.empty() && timers_.begin()->first <= until) {
      const auto timer = timers_.extract(timers_.begin());
      now_ = timer.key();
      timer.mapped()();
    }
    now_ = until;
  }

  size_t pending_work() const { return work_.size(); }

  // Runs the oldest piece of spawned work, and tells the node how it went.
  void RunNextWork() {
    const Work work = TakeWork();
    std::optional<Error> error;
    try {
      work.run();
    } catch (const std::exception& exception) {
      error = Error::From(exception);
    }
    work.done(error);
  }

  // Tells the node that the oldest piece of spawned work threw `error`, without running it.
  void FailNextWork(const Error& error) { TakeWork().done(error); }

  // Runs all spawned work and all timers that are due now, until the node waits for time or a message.
  void Settle() {
    for (Advance(0); !work_.empty(); Advance(0)) RunNextWork();
  }

  // Some bytes have just come from `peer`.
  void Hear(const Address& peer) { heard_at_[peer] = now_; }
  void Close(const Address& peer) { heard_at_.erase(peer); }

  const Address& address() const override { return address_; }
  double Now() override { return now_; }
  int64_t WallMicros() override { return static_cast<int64_t>(now_ * 1e6); }
  uint64_t Random() override { return Hash(address_, ++rolls_); }
  void Send(const Address& to, Message message) override { sent_.push_back({to, std::move(message)}); }
  CpuSeconds Cpu() override { return cpu; }
  double SilentFor(const Address& peer) override {
    if (before_look) before_look(peer);
    const auto heard = heard_at_.find(peer);
    return heard == heard_at_.end() ? std::numeric_limits<double>::infinity() : now_ - heard->second;
  }
  void After(double seconds, std::function<void()> callback) override {
    timers_.emplace(now_ + seconds, std::move(callback));
  }
  void Spawn(Lane /*lane*/, double /*cost*/, std::function<void()> work,
             std::function<void(const std::optional<Error>&)> done) override {
    work_.push_back({std::move(work), std::move(done)});
  }
  Store& store() override { return store_; }
  Scratch& scratch() override { return scratch_; }
  Pool& pool() override { return inline_pool_; }
  Pool& store_pool() override { return inline_pool_; }

  CpuSeconds cpu;
  std::function<void(const Address&)> before_look;  // At a peer's silence, which a network thread may end.

 private:
  struct Work {
    std::function<void()> run;
    std::function<void(const std::optional<Error>&)> done;
  };

  Work TakeWork() {
    Require(!work_.empty(), "the node to have spawned work");
    Work work = std::move(work_.front());
    work_.pop_front();
    return work;
  }

  Address address_;
  Store& store_;
  Scratch scratch_{std::make_unique<MemoryDisk>(), uint64_t{1} << 36};
  Pool inline_pool_;
  double now_ = 1000;  // Long after any time that a node starts with as "never".
  uint64_t rolls_ = 0;
  std::vector<Sent> sent_;
  std::multimap<double, std::function<void()>> timers_;
  std::deque<Work> work_;
  std::map<Address, double> heard_at_;
};

}  // namespace nearjoin
