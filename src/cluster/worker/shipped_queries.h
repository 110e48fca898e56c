// The queries that come with tiles. Tiles of one block that a holder has at the same time share them.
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

class RecentQueries {
 public:
  // Takes the tile's queries, or finds them among the latest `most` with names. Null if they are no longer
  // there.
  std::shared_ptr<ShippedQueries> Of(Tile& tile, size_t most) {
    std::shared_ptr<ShippedQueries> queries;
    if (const auto known = std::ranges::find(named_, tile.queries_name(), &Named::first);
        known != named_.end()) {
      queries = std::move(known->second);
      named_.erase(known);
    }
    if (tile.queries_name() == 0 || !tile.queries().empty())
      queries = std::make_shared<ShippedQueries>(std::move(*tile.mutable_queries()));
    if (tile.queries_name() != 0 && queries) named_.emplace_back(tile.queries_name(), queries);
    if (named_.size() > most) named_.pop_front();
    return queries;
  }

 private:
  using Named = std::pair<uint64_t, std::shared_ptr<ShippedQueries>>;

  std::deque<Named> named_;  // The latest is last.
};

}  // namespace nearjoin
