// Brings a query's neighbouring ranks together where a result has them apart, in any order.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>
#include <utility>

#include "tools/brute_force.h"

namespace nearjoin::tools {

class Seams {
 public:
  // Each side of the seam after `rank` is given once, by any thread. The second call returns both matches, in
  // the order of their ranks.
  std::optional<std::pair<Match, Match>> Meet(uint64_t query, int64_t rank, const Match& match,
                                              bool is_after) {
    const std::lock_guard lock(mutex_);
    auto other = waiting_[!is_after].extract({query, rank});
    if (!other) {
      waiting_[is_after].try_emplace({query, rank}, match.score, match.id);
      return std::nullopt;
    }
    Match met{other.mapped().first, std::move(other.mapped().second)};
    return is_after ? std::pair(std::move(met), match) : std::pair(match, std::move(met));
  }

 private:
  std::mutex mutex_;
  absl::flat_hash_map<std::pair<uint64_t, int64_t>, std::pair<double, Id>> waiting_[2];
};

}  // namespace nearjoin::tools
