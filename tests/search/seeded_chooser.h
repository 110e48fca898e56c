// While it lives, seeds make the process's choices of speed.
#pragma once

#include <algorithm>
#include <utility>

#include "base/choices.h"
#include "search/inputs.h"

namespace nearjoin::search {

class SeededChooser final : public Chooser {
 public:
  // Jobs with one `method_seed` must give the same rows.
  SeededChooser(uint64_t method_seed, uint64_t plan_seed, size_t dims)
      : method_seed_(method_seed), plan_seed_(plan_seed), dims_(dims), dice_(plan_seed) {
    installed = this;
  }
  SeededChooser(const SeededChooser&) = delete;
  ~SeededChooser() override { installed = nullptr; }

  bool Choose(std::string_view name, Scope scope, bool usual) override {
    Dice own(Hash(name, scope == kMethod ? method_seed_ : plan_seed_));
    if (own.Chance(0.1)) return usual;
    return (scope == kCall && own.Chance(0.4) ? dice_ : own).Chance(ChanceOf(name));
  }

  uint64_t Size(std::string_view name, uint64_t least, uint64_t usual) override {
    // A deal must follow from its plan. Reads differ only a little, so that two plans can have the same
    // chunks.
    const bool is_read = name == "chunk" || name == "range";
    Dice own(Hash(name, is_read || name.starts_with("early") ? lasting_seed_ : plan_seed_));
    const auto size = static_cast<uint64_t>(least * own.LogReal(1, 8));
    if (is_read) return size + plan_seed_ % size;
    return own.Chance(0.3) ? usual : std::min(usual, size);
  }

  // Only between jobs.
  void Redraw() { plan_seed_ = Hash(plan_seed_); }

  void Note(std::string_view shortcut) override {
    if (!taken_.contains(shortcut)) taken_.emplace(shortcut);
  }

  // Those since the last call.
  Names TakeShortcuts() { return std::exchange(taken_, {}); }

 private:
  double ChanceOf(std::string_view name) const {
    // Wide codes rule out most of the kernel's other shortcuts, and long vectors are slow to rotate.
    if (name == "wide codes" || name == "widening" || (name == "rotation" && dims_ > 100)) return 0.15;
    if (name == "trusted quarter") return 0.55;
    if (name == "keeping a segment") return 0.9;
    if (name == "sieve" || name == "probing" || name == "larger sample") return 0.95;
    if (name == "ending a join" || name == "waiting for floors") return 0.4;
    // Without one, caps cut many of the best rows.
    return name == "margin" ? 0.3 : 0.75;
  }

  uint64_t method_seed_;
  uint64_t plan_seed_;
  uint64_t lasting_seed_ = plan_seed_;
  size_t dims_;
  Dice dice_;
  Names taken_;
};

}  // namespace nearjoin::search
