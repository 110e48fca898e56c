// What every worker needs is passed down a tree of workers, so that no one machine sends it to them all.
#pragma once

#include <optional>

namespace nearjoin {

// The first so many workers in the routes are the roots, and each worker has up to so many children.
inline constexpr int kRelayWidth = 16;
// A parent that takes longer may never have begun on the job.
inline constexpr double kRelayPatienceSeconds = 4;

inline std::optional<int> RelayParentOf(int place) {
  return place < kRelayWidth ? std::nullopt : std::optional(place / kRelayWidth - 1);
}

}  // namespace nearjoin
