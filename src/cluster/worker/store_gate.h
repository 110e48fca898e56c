// Holds a worker's reads to the slots that the leader grants it, out of those of the whole fleet.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <utility>

#include "cluster/scope.h"

namespace nearjoin {

class StoreGate {
 public:
  // `on_demand_change` is called when the worker needs a first slot, or has no more use for any.
  StoreGate(Runtime& runtime, std::function<void()> on_demand_change)
      : runtime_(runtime), on_demand_change_(std::move(on_demand_change)), scope_(runtime) {}

  // Like Scope::Persist, but each try waits for a free slot first.
  template <typename Work, typename Done>
  void Persist(Scope& owner, double cost, const Work& work, const Done& done, const Scope::OnError& failed) {
    Queue(reads_, owner, cost, work, done, failed);
  }
  // A write needs no slot. A worker's few blocks bound those, and each would wait for a trip to the leader.
  template <typename Work, typename Done>
  void Write(Scope& owner, double cost, const Work& work, const Done& done, const Scope::OnError& failed) {
    Queue(writes_, owner, cost, work, done, failed);
  }

  // No call passes until the worker has shown that it sees the job's stores. The first to wait calls `check`.
  void OpenAfter(std::function<void()> check) { check_ = std::move(check); }
  void Check() {
    if (check_) std::exchange(check_, nullptr)();
  }
  void Open() {
    is_open_ = true;
    check_ = nullptr;
    overloads_before_ = runtime_.store().TimesOverloaded();
    StartMore();
    if (has_waiting()) on_demand_change_();
  }
  bool is_open() const { return is_open_; }
  bool has_waiting() const { return !reads_.waiting.empty() || !writes_.waiting.empty(); }

  void SetSlots(uint32_t slots) {
    reads_.slots = slots;
    StartMore();
  }

  // For how long some call has been under way, or has waited for a slot.
  double seconds_in_use() const { return seconds_in_use_ + (in_use_ ? runtime_.Now() - noted_at_ : 0); }

  StoreUse Describe() const {
    StoreUse use = use_;
    use.set_slots_wanted(reads_.running + reads_.waiting.size());
    use.set_overloads(runtime_.store().TimesOverloaded() - overloads_before_);
    return use;
  }

 private:
  struct Line {
    uint32_t slots = 0;
    uint32_t running = 0;
    std::deque<std::pair<Life, std::function<void()>>> waiting;
  };

  template <typename Work, typename Done>
  void Queue(Line& line, Scope& owner, double cost, const Work& work, const Done& done,
             const Scope::OnError& failed) {
    const auto start = [=, this, &line, life = owner.life()](const Scope::OnError& on_error) {
      scope_.Try(
          Scope::Lane::kStore, cost,
          [life, work] {
            return *life ? std::optional<decltype(work())>(std::in_place, work()) : std::nullopt;
          },
          [=, this, &line, began = runtime_.Now()](std::optional<decltype(work())> result) {
            use_.set_calls(use_.calls() + 1);
            use_.set_seconds(use_.seconds() + runtime_.Now() - began);
            if (*life) done(std::move(*result));
            Release(line);
          },
          [=, this, &line](const Error& error) {
            if (*life) on_error(error);
            Release(line);
          });
    };
    owner.Retry(
        [this, &line, start, life = owner.life()](const Scope::OnError& on_error) {
          line.waiting.emplace_back(life, std::bind_front(start, on_error));
          Check();
          StartMore();
          if (is_open_ && line.slots == 0 && line.waiting.size() == 1) on_demand_change_();
        },
        failed);
  }

  void Release(Line& line) {
    --line.running;
    StartMore();
    if (line.running == 0 && &line == &reads_) on_demand_change_();
  }

  void StartMore() {
    for (Line* line : {&reads_, &writes_}) {
      std::erase_if(line->waiting, [](const auto& waiting) { return !*waiting.first; });
      for (; is_open_ && !line->waiting.empty() && line->running < line->slots; line->waiting.pop_front()) {
        ++line->running;
        line->waiting.front().second();
      }
    }
    seconds_in_use_ = seconds_in_use();
    noted_at_ = runtime_.Now();
    in_use_ = reads_.running + writes_.running > 0 || has_waiting();
  }

  Runtime& runtime_;
  std::function<void()> on_demand_change_;
  std::function<void()> check_;
  bool is_open_ = false;
  Line reads_;
  Line writes_{.slots = UINT32_MAX};
  bool in_use_ = false;
  double noted_at_ = 0;
  double seconds_in_use_ = 0;  // Until then.
  StoreUse use_;
  uint64_t overloads_before_ = 0;
  Scope scope_;
};

}  // namespace nearjoin
