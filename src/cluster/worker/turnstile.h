// Lets only so many pieces of work be under way at once, in the order in which they came.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "cluster/scope.h"

namespace nearjoin {

class Turnstile {
 public:
  // The work is over when the last copy is destroyed. That must be on the loop, and before the turnstile is.
  using Turn = std::shared_ptr<void>;

  Turnstile(Runtime& runtime, size_t width) : free_(width), scope_(runtime) {}

  // Calls `begin` when its turn has come, perhaps at once, unless `owner` is destroyed first.
  void Enter(const Scope& owner, std::function<void(Turn)> begin) {
    waiting_.emplace_back(owner.life(), std::move(begin));
    Admit();
  }

 private:
  void Admit() {
    while (free_ > 0 && !waiting_.empty()) {
      const auto [life, begin] = std::move(waiting_.front());
      waiting_.pop_front();
      if (!*life) continue;
      --free_;
      begin(Turn(this, [this](void* /*self*/) {
        ++free_;
        if (!waiting_.empty()) scope_.After(0, [this] { Admit(); });
      }));
    }
  }

  size_t free_;
  std::deque<std::pair<Life, std::function<void(Turn)>>> waiting_;
  Scope scope_;
};

}  // namespace nearjoin
