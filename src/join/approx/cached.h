#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <utility>

namespace nearjoin {

// A value that an earlier step stored, loaded on first use while other threads wait. The lock is recursive
// because the simulator runs other work on the same thread inside a store call; that work loads it again.
template <typename Value>
class Cached {
 public:
  explicit Cached(std::function<Value()> load) : load_(std::move(load)) {}

  const Value& operator*() const {
    const std::lock_guard lock(mutex_);
    if (!value_) {
      auto loaded = std::make_unique<const Value>(load_());
      if (!value_) value_ = std::move(loaded);
    }
    return *value_;
  }
  const Value* operator->() const { return &**this; }

 private:
  std::function<Value()> load_;
  mutable std::recursive_mutex mutex_;
  mutable std::unique_ptr<const Value> value_;
};

}  // namespace nearjoin
