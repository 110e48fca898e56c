// The large groups of equal rows in a stripe of a deduplication. A search meets only a group's leader, the
// row with its lowest id, and then asks which of the group's rows the query gets. So a copy costs a query
// nothing, however many there are.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "kernel/search.h"
#include "partition/match_keys.h"

namespace nearjoin {

class CopyGroups {
 public:
  static constexpr uint32_t kNone = UINT32_MAX;

  struct Query {
    uint32_t rank;                                // It may have the rows of a lower one.
    std::span<const std::vector<uint32_t>> keys;  // Those of --differ-on, by column and then by query.
    uint32_t number;
  };

  // The rows of a group have one vector, one list and one twin. `ranks` and `differ_keys` outlive it.
  CopyGroups(const ShardInput& input, std::span<const uint32_t> ranks,
             std::span<const KeyNumbers> differ_keys, Pool& pool);

  bool empty() const { return groups_.empty(); }
  // By row. A leader has the lowest of its group.
  std::span<const uint32_t> earliest_ranks() const { return empty() ? ranks_ : earliest_ranks_; }
  std::span<const uint8_t> is_hidden() const { return is_hidden_; }

  bool Has(uint32_t row) const { return !empty() && group_of_row_[row] != kNone; }
  uint32_t LeaderOf(uint32_t row) const { return groups_[group_of_row_[row]].rows.front(); }
  // The lowest id in the row's group that the query may have, as a row. Or else kNone.
  uint32_t FirstFor(const Query& query, uint32_t row) const;

 private:
  // The lowest rank among some rows, its row's key in one column, and the lowest with any other key.
  struct Earliest {
    void Add(const Earliest& more);

    uint32_t rank = kNone;
    uint32_t key = 0;
    uint32_t with_other_key = kNone;
  };

  // Its rows, by id, are the leaves of a binary tree, several to each. Node n has the children 2n and 2n + 1.
  struct Group {
    std::vector<uint32_t> rows;
    size_t leaves = 0;
    std::vector<Earliest> nodes;  // By node and then by column.
  };

  Earliest OfRow(uint32_t row, size_t column) const;
  bool MayHave(const Query& query, const auto& earliest_in) const;
  void Plant(Group& group) const;
  uint32_t FirstBelow(const Query& query, const Group& group, size_t node) const;

  std::span<const uint32_t> ranks_;
  std::span<const KeyNumbers> differ_keys_;
  size_t columns_;  // With no --differ-on there is one, whose key no query has.
  std::vector<Group> groups_;
  // By row, if there is a group.
  std::vector<uint32_t> group_of_row_;
  std::vector<uint32_t> earliest_ranks_;
  std::vector<uint8_t> is_hidden_;
};

}  // namespace nearjoin
