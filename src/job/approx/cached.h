#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <utility>

namespace nearjoin {

// A value that an earlier step stored, loaded on first use. No lock may be held across a store call, so
// several threads may load it at once; the first to finish wins.
template <typename Value>
class Cached {
 public:
  explicit Cached(std::function<Value()> load) : load_(std::move(load)) {}

  const Value& operator*() const {
    {
      const std::lock_guard lock(mutex_);
      if (value_) return *value_;
    }
    auto loaded = std::make_unique<const Value>(load_());
    const std::lock_guard lock(mutex_);
    if (!value_) value_ = std::move(loaded);
    return *value_;
  }
  const Value* operator->() const { return &**this; }

 private:
  std::function<Value()> load_;
  mutable std::mutex mutex_;
  mutable std::unique_ptr<const Value> value_;
};

}  // namespace nearjoin
