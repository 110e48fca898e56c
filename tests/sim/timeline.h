// Virtual time: a queue of events, with a digest and an optional trace of what they did.
#pragma once

#include <algorithm>
#include <bit>
#include <format>
#include <functional>
#include <ostream>
#include <string>
#include <tuple>
#include <vector>

#include "base/hash.h"

namespace nearjoin::sim {

class Timeline {
 public:
  explicit Timeline(std::ostream* trace) : trace_(trace) {}

  double now() const { return now_; }

  void After(double seconds, std::function<void()> action) {
    events_.push_back({now_ + seconds, ++posted_, std::move(action)});
    std::ranges::push_heap(events_, std::greater<>(), &Event::Order);
  }

  // Returns false if `deadline` came first.
  bool RunUntil(double deadline, const std::function<bool()>& done) {
    while (!done()) {
      if (events_.empty() || events_.front().time > deadline) {
        now_ = deadline;
        return false;
      }
      std::ranges::pop_heap(events_, std::greater<>(), &Event::Order);
      const Event event = std::move(events_.back());
      events_.pop_back();
      now_ = event.time;
      event.action();
    }
    return true;
  }

  void RunFor(double seconds) {
    RunUntil(now_ + seconds, [] { return false; });
  }

  // Drops the events, with all that they hold.
  void Clear() { events_.clear(); }

  // Two runs with one digest did the same things at the same times.
  uint64_t digest() const { return digest_; }
  void Digest(uint64_t fact) { digest_ = Hash(fact ^ std::bit_cast<uint64_t>(now_), digest_); }

  bool tracing() const { return trace_ != nullptr; }
  template <typename... Arguments>
  void Trace(std::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!tracing()) return;
    *trace_ << std::format("{:9.4f} ", now_) << std::format(format, std::forward<Arguments>(arguments)...)
            << '\n';
  }

 private:
  struct Event {
    double time;
    uint64_t number;
    std::function<void()> action;
    std::pair<double, uint64_t> Order() const { return {time, number}; }
  };

  std::ostream* trace_;
  std::vector<Event> events_;
  double now_ = 0;
  uint64_t posted_ = 0;
  uint64_t digest_ = 0;
};

}  // namespace nearjoin::sim
