// While it lives, the tiny tables of this thread's seed fill several pieces, segments and perhaps a whole
// inbox. Their answers may outgrow the readers of a streamed base.
#pragma once

#include <set>
#include <string>

#include "base/choices.h"
#include "base/hash.h"

namespace nearjoin::sim {

class SmallTileBatches {
 public:
  explicit SmallTileBatches(uint64_t seed) : seed_(seed) {
    static Sizes sizes;
    current = this;
  }
  ~SmallTileBatches() { current = nullptr; }

  // The shortcuts that the seed has taken.
  const std::set<std::string, std::less<>>& taken() const { return taken_; }

 private:
  struct Sizes final : Chooser {
    Sizes() { installed = this; }

    bool Choose(std::string_view name, Scope /*scope*/, bool usual) override {
      return current != nullptr && name == "waiting for floors" ? current->Draw(name) % 4 > 0 : usual;
    }
    uint64_t Size(std::string_view name, uint64_t /*least*/, uint64_t usual) override {
      if (current != nullptr && name == "spare") return 1;
      if (current != nullptr && name.ends_with("answers") && current->Draw(name) % 3 > 0)
        return std::min(usual, uint64_t{64} << current->Draw(name) % 7);
      if (current == nullptr || (name != "piece" && name != "segment" && name != "inbox")) return usual;
      return std::min(usual, uint64_t{name == "inbox" ? 512U : 32U} << current->Draw(name) % 6);
    }
    void Note(std::string_view shortcut) override {
      if (current != nullptr && !current->taken_.contains(shortcut)) current->taken_.emplace(shortcut);
    }
  };

  uint64_t Draw(std::string_view name) const { return Hash(name, seed_); }

  static inline thread_local SmallTileBatches* current = nullptr;
  uint64_t seed_;
  std::set<std::string, std::less<>> taken_;
};

}  // namespace nearjoin::sim
