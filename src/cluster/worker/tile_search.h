// One search of a stripe, for one tile or for several that are joined, and what each of their owners gets.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "cluster/worker/ticket.h"
#include "work/work.h"

namespace nearjoin {

struct TileSearch {
  struct Outcome {
    std::vector<TileResult> results;  // For each ticket.
    // An owner on this worker gets its rows here, by ticket. Others get them sealed in the results.
    std::vector<Candidates> candidates;
    Counters fetched;
  };

  // For any thread. It is empty if the tiles must be declined, and throws soon after `is_wanted` turns false.
  std::optional<Outcome> Run(const Work& work, const Broadcasts& broadcasts, const Partition& partition,
                             const Address& self, const std::atomic<bool>& is_wanted) const;

  std::vector<Ticket> tickets;  // If there are several, each says how many of the queries are its own.
  std::shared_ptr<const StripeLog> stripe;
  std::function<std::optional<TileInput>()> input;  // Empty if the queries are damaged.
};

}  // namespace nearjoin
