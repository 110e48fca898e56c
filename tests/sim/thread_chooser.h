// The product has one Chooser, but each thread runs a world of its own. While one of these lives, it gets the
// choices of its thread, and by default passes them on to the one that was made before it.
#pragma once

#include <mutex>
#include <utility>

#include "base/choices.h"

namespace nearjoin::sim {

class ThreadChooser : public Chooser {
 public:
  ThreadChooser() : outer_(std::exchange(innermost, this)) {
    static Switchboard switchboard;
    static std::mutex mutex;
    if (const std::lock_guard lock(mutex); installed != &switchboard) installed = &switchboard;
  }
  ThreadChooser(const ThreadChooser&) = delete;
  ~ThreadChooser() override { innermost = outer_; }

  bool Choose(std::string_view name, Scope scope, bool usual) override {
    return outer_ != nullptr ? outer_->Choose(name, scope, usual) : usual;
  }
  uint64_t Size(std::string_view name, uint64_t least, uint64_t usual) override {
    return outer_ != nullptr ? outer_->Size(name, least, usual) : usual;
  }
  void Note(std::string_view shortcut) override {
    if (outer_ != nullptr) outer_->Note(shortcut);
  }

 private:
  struct Switchboard final : Chooser {
    bool Choose(std::string_view name, Scope scope, bool usual) override {
      return innermost != nullptr ? innermost->Choose(name, scope, usual) : usual;
    }
    uint64_t Size(std::string_view name, uint64_t least, uint64_t usual) override {
      return innermost != nullptr ? innermost->Size(name, least, usual) : usual;
    }
    void Note(std::string_view shortcut) override {
      if (innermost != nullptr) innermost->Note(shortcut);
    }
  };

  static inline thread_local ThreadChooser* innermost = nullptr;
  ThreadChooser* outer_;
};

}  // namespace nearjoin::sim
