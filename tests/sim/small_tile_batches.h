// While it lives, the tiny tables of this thread's seed fill several pieces, segments and perhaps a whole
// inbox, and their codes may not all fit. Their answers may outgrow the readers of a streamed base.
#pragma once

#include <set>
#include <string>

#include "base/hash.h"
#include "sim/thread_chooser.h"

namespace nearjoin::sim {

class SmallTileBatches final : ThreadChooser {
 public:
  explicit SmallTileBatches(uint64_t seed) : seed_(seed) {}

  // The shortcuts that the seed has taken.
  const std::set<std::string, std::less<>>& taken() const { return taken_; }

 private:
  bool Choose(std::string_view name, Scope /*scope*/, bool usual) override {
    if (name == "keeping a segment") return Draw(name) % 4 > 0 || Hash(++segments_, seed_) % 3 > 0;
    return name == "waiting for floors" ? Draw(name) % 4 > 0 : usual;
  }
  uint64_t Size(std::string_view name, uint64_t /*least*/, uint64_t usual) override {
    if (name == "spare" || (name == "coded rows" && Draw(name) % 2 > 0)) return 1;
    if (name.ends_with("answers") && Draw(name) % 3 > 0)
      return std::min(usual, uint64_t{64} << Draw(name) % 7);
    if (name != "piece" && name != "segment" && name != "inbox") return usual;
    return std::min(usual, uint64_t{name == "inbox" ? 512U : 32U} << Draw(name) % 6);
  }
  void Note(std::string_view shortcut) override {
    if (!taken_.contains(shortcut)) taken_.emplace(shortcut);
  }

  uint64_t Draw(std::string_view name) const { return Hash(name, seed_); }

  uint64_t seed_;
  uint64_t segments_ = 0;
  std::set<std::string, std::less<>> taken_;
};

}  // namespace nearjoin::sim
