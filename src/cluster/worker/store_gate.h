// Holds a worker's reads to the permits that the leader grants it, out of those of the whole fleet.
#pragma once

#include "cluster/worker/turnstile.h"

namespace nearjoin {

class StoreGate {
 public:
  // `on_demand_change` is called when the worker needs a first permit, or has no more use for any.
  StoreGate(Runtime& runtime, std::function<void()> on_demand_change)
      : runtime_(runtime), on_demand_change_(std::move(on_demand_change)) {}

  // Like Scope::Persist, but each try waits for a free permit first, unless the worker's cache can serve it.
  void Persist(Scope& owner, double cost, const auto& work, const auto& done, const Scope::OnError& failed,
               bool is_cached = false) {
    Queue(is_cached ? writes_ : reads_, owner, cost, work, done, failed);
  }
  // A write needs no permit. A worker's few blocks bound those, and each would wait for a trip to the leader.
  void Write(Scope& owner, double cost, const auto& work, const auto& done, const Scope::OnError& failed) {
    Queue(writes_, owner, cost, work, done, failed);
  }

  // No call passes until the worker has shown that it sees the job's stores. Each that waits calls `check`.
  void OpenAfter(std::function<void()> check) { check_ = std::move(check); }
  void Open() {
    overloads_before_ = runtime_.store().TimesOverloaded();
    writes_.SetWidth(SIZE_MAX);
    SetPermits(permits_);
    if (reads_.demand() > permits_) on_demand_change_();
  }
  bool is_open() const { return writes_.width() > 0; }

  void SetPermits(uint32_t permits) {
    permits_ = permits;
    reads_.SetWidth(is_open() ? permits : 0);
  }

  double seconds_in_use() const { return reads_.seconds_in_use() + writes_.seconds_in_use(); }

  StoreUse Describe() const {
    StoreUse use = use_;
    use.set_permits_wanted(reads_.demand());
    use.set_overloads(runtime_.store().TimesOverloaded() - overloads_before_);
    return use;
  }

 private:
  void Queue(Turnstile& line, Scope& owner, double cost, const auto& work, const auto& done,
             const Scope::OnError& failed) {
    const auto attempt = [=, this, &line, &owner](const Scope::OnError& on_error) {
      line.Enter(owner, [=, this, &line, &owner](const Turnstile::Permit& permit) {
        const auto count = [this, &line, done, permit, began = runtime_.Now()](auto result) {
          if (&line == &reads_) use_.set_has_read(true);
          use_.set_calls(use_.calls() + 1);
          use_.set_seconds(use_.seconds() + runtime_.Now() - began);
          done(std::move(result));
        };
        owner.Try(Scope::Lane::kStore, cost, work, count, on_error);
      });
      if (!is_open()) return check_();
      if (line.width() == 0 && line.demand() == 1) on_demand_change_();
    };
    owner.Retry(attempt, failed);
  }

  Runtime& runtime_;
  std::function<void()> on_demand_change_;
  std::function<void()> check_;
  uint32_t permits_ = 0;
  Turnstile reads_{runtime_, 0, on_demand_change_};
  Turnstile writes_{runtime_, 0};
  StoreUse use_;
  uint64_t overloads_before_ = 0;
};

}  // namespace nearjoin
