// The queries that come with tiles. A block sends them to a holder once for all of its stripes.
#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <mutex>
#include <string>
#include <utility>

#include "base/error.h"
#include "cluster/messages.pb.h"
#include "exchange/batches.h"

namespace nearjoin {

class ShippedQueries {
 public:
  explicit ShippedQueries(std::string sealed) : sealed_(std::move(sealed)) {}

  // On any thread. Null if they are damaged.
  Batch Unseal(uint64_t identity) {
    std::call_once(once_, [&] {
      try {
        rows_ = UnsealBatch(std::move(sealed_), identity);
      } catch (const Error&) {
        rows_ = nullptr;
      }
    });
    return rows_;
  }

 private:
  std::once_flag once_;
  std::string sealed_;
  Batch rows_;
};

class RecentSpans {
 public:
  // Takes the tile's queries, or finds them among the latest `most` spans. Null if they are no longer there.
  std::shared_ptr<ShippedQueries> QueriesOf(Tile& tile, size_t most) {
    std::shared_ptr<ShippedQueries> queries;
    if (const auto known = std::ranges::find(spans_, tile.span(), &Span::first); known != spans_.end()) {
      queries = std::move(known->second);
      spans_.erase(known);
    }
    if (tile.span() == 0 || !tile.queries().empty())
      queries = std::make_shared<ShippedQueries>(std::move(*tile.mutable_queries()));
    if (tile.span() != 0 && queries) spans_.emplace_back(tile.span(), queries);
    if (spans_.size() > most) spans_.pop_front();
    return queries;
  }

 private:
  using Span = std::pair<uint64_t, std::shared_ptr<ShippedQueries>>;

  std::deque<Span> spans_;  // The latest is last.
};

}  // namespace nearjoin
