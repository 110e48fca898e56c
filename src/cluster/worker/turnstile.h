// Lets only so many pieces of work be under way at once, in the order in which they came. Urgent ones go
// before the others.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "cluster/scope.h"

namespace nearjoin {

class Turnstile {
 public:
  // The work is over when the last copy is destroyed, which must be on the loop.
  using Permit = std::shared_ptr<void>;

  Turnstile(
      Runtime& runtime, size_t width, std::function<void()> on_idle = [] {})
      : runtime_(runtime), width_(width), on_idle_(std::move(on_idle)) {}

  // Calls `begin` when its turn has come, perhaps at once, unless `owner` is destroyed first.
  void Enter(const Scope& owner, std::function<void(Permit)> begin, bool is_urgent = false) {
    waiting_.emplace(is_urgent ? waiting_.begin() + urgent_++ : waiting_.end(), owner.life(),
                     std::move(begin));
    SetWidth(width_);
  }

  void SetWidth(size_t width) {
    for (width_ = width; !waiting_.empty() && (running_ < width_ || !*waiting_.front().first);) {
      const auto [life, begin] = std::move(waiting_.front());
      waiting_.pop_front();
      if (urgent_ > 0) --urgent_;
      if (!*life) continue;
      ++running_;
      begin(Permit(this, [this, life = scope_.life()](void* /*self*/) { *life ? Leave() : void(); }));
    }
    seconds_in_use_ = seconds_in_use();
    in_use_since_ = demand() > 0 ? std::optional(runtime_.Now()) : std::nullopt;
  }

  size_t width() const { return width_; }
  size_t demand() const { return running_ + waiting_.size(); }
  // For how long some work has been under way, or has waited.
  double seconds_in_use() const {
    return seconds_in_use_ + (in_use_since_ ? runtime_.Now() - *in_use_since_ : 0);
  }

 private:
  void Leave() {
    --running_;
    scope_.After(0, [this] {
      SetWidth(width_);
      if (running_ == 0) on_idle_();
    });
  }

  Runtime& runtime_;
  size_t width_;
  std::function<void()> on_idle_;
  size_t running_ = 0;
  std::deque<std::pair<Life, std::function<void(Permit)>>> waiting_;
  ptrdiff_t urgent_ = 0;  // The first of those.
  double seconds_in_use_ = 0;
  std::optional<double> in_use_since_;
  Scope scope_{runtime_};
};

}  // namespace nearjoin
