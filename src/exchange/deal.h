// Says which part, a stripe or a block, gets each row of a table whose rows are in lists.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/ragged.h"
#include "exchange/keys.h"

namespace nearjoin {

class Deal {
 public:
  // Gives each part about as many rows, in `runs_per_part` runs of consecutive lists from all over.
  // A list is split only where keeping it whole would leave the parts uneven.
  static StoredDeal Make(const ListCounts& counts, uint32_t parts, uint32_t runs_per_part);

  // The same cuts, with the rows that the lists really have.
  static StoredDeal Recount(StoredDeal deal, const ListCounts& counts);

  explicit Deal(StoredDeal stored);

  const StoredDeal& stored() const { return stored_; }
  uint64_t RowsOf(uint32_t list) const {
    return list < parts_of_list_.size() ? stored_.rows_of_list(static_cast<int>(list)) : 0;
  }
  uint32_t PartOf(uint64_t key) const;
  // None for a list with no row.
  std::span<const uint32_t> PartsOf(uint32_t list) const;
  Selection SelectPart(uint32_t part) const;

  // Whether `found` has just the rows of each list that lies whole in the part, and none of a foreign list.
  bool IsComplete(uint32_t part, const ListCounts& found) const;

 private:
  int RunOf(uint64_t key) const;

  StoredDeal stored_;
  Ragged<uint32_t> parts_of_list_;
};

}  // namespace nearjoin
