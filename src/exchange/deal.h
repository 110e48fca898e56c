// A deal shares out a table's lists. Each share, here called a part, is a stripe of the base, a block of the
// queries or a run of an index.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/ragged.h"
#include "exchange/keys.h"

namespace nearjoin {

// Deals items of the given sizes in order, each to the part that has the least so far. Returns their parts.
std::vector<uint32_t> LightestFirst(std::span<const uint64_t> sizes, uint32_t parts);
// Replaces the deal's runs. Each key goes to the part of the last entry at or below it, or else of the first.
void SetRuns(StoredDeal& deal, const std::map<uint64_t, uint32_t>& part_from_key);

class Deal {
 public:
  // Gives each part about the same number of rows, in `runs_per_part` runs of consecutive lists that are
  // spread over the table. A list is split only where keeping it whole would leave the parts uneven.
  // With several `regions`, each has as many of the parts, in order, and their runs are spread only over it.
  static StoredDeal Make(const ListCounts& counts, uint32_t parts, uint32_t runs_per_part,
                         uint32_t regions = 1);

  // Keeps the cuts of a deal, and gives it these counts.
  static StoredDeal Recount(StoredDeal deal, const ListCounts& counts);

  explicit Deal(StoredDeal stored);

  // Moves keys from the parts with over `most_rows` to the smallest ones. All others keep theirs. There is no
  // such deal if those would be under half of the parts.
  std::optional<StoredDeal> Mended(double most_rows) const;

  const StoredDeal& stored() const { return stored_; }
  uint64_t RowsOf(uint32_t list) const {
    return std::cmp_less(list, stored_.rows_of_list_size()) ? stored_.rows_of_list(static_cast<int>(list))
                                                            : 0;
  }
  // The rows of each part, or those of each list times its weight. A split list counts in equal shares of its
  // keys.
  std::vector<double> RowsOfParts(const std::function<double(uint32_t list)>& weight = {}) const;
  // Two deals with the same cuts give each part the same keys.
  uint64_t NameOfCuts() const;
  uint32_t PartOf(uint64_t key) const;
  // The parts that hold some of the list's rows. There are none if the list is empty.
  std::span<const uint32_t> PartsOf(uint32_t list) const;
  // The lowest and the highest part that has any of these keys.
  std::pair<uint32_t, uint32_t> PartsBetween(uint64_t first, uint64_t last) const;
  Selection SelectPart(uint32_t part) const;
  Selection SelectParts(const std::function<bool(uint32_t part)>& is_wanted) const;
  // Shares out the parts evenly, in the order of their first keys. Returns the bundle of each.
  std::vector<uint32_t> Bundle(uint32_t bundles) const;

  // A range for each run, to ask for their tallies.
  Selection SelectRuns(Selection::Table table) const;
  // Given a number for each run, such as its tallied rows.
  std::vector<uint64_t> SumsOfParts(std::span<const uint64_t> of_runs) const;
  // The stored deal with the fingerprints that these tallies give.
  StoredDeal Tallied(const ListCounts& tallies) const;

 private:
  // The keys of one list that lie in one run.
  struct Piece {
    uint64_t first;
    uint64_t last;
    uint32_t part;
  };

  // There are none if the list is empty.
  std::vector<Piece> PiecesOf(uint32_t list) const;
  int RunOf(uint64_t key) const;
  uint64_t LastKeyOf(int run) const;

  StoredDeal stored_;
  Ragged<uint32_t> parts_of_list_;
};

}  // namespace nearjoin
