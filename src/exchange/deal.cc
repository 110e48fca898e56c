#include "exchange/deal.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace nearjoin {
namespace {

// A cut moves to the nearer end of its list, if that changes the run by at most this share.
constexpr double kUnevenShare = 1.0 / 16;

}  // namespace

StoredDeal Deal::Recount(StoredDeal deal, const ListCounts& counts) {
  deal.mutable_rows_of_list()->Assign(counts.rows.begin(), counts.rows.end());
  deal.mutable_checksum_of_list()->Assign(counts.checksums.begin(), counts.checksums.end());
  return deal;
}

StoredDeal Deal::Make(const ListCounts& counts, uint32_t parts, uint32_t runs_per_part) {
  StoredDeal deal = Recount({}, counts);
  deal.set_parts(parts);
  const uint64_t total = std::reduce(counts.rows.begin(), counts.rows.end());
  const uint64_t runs = total > 0 ? uint64_t{parts} * runs_per_part : 1;
  const double run_rows = static_cast<double>(total) / static_cast<double>(runs);

  std::vector<uint32_t> turns(parts);
  std::iota(turns.begin(), turns.end(), 0);
  uint64_t list = 0;
  double before = 0;  // The rows of earlier lists.
  for (uint64_t run = 0; run < runs; ++run) {
    // Each round has another order, so that no two parts are neighbours throughout.
    if (run % parts == 0 && run > 0)
      std::ranges::sort(turns, {}, [&](uint32_t part) { return Hash(part, run); });
    uint64_t key = 0;
    if (run > 0) {
      const double cut = run_rows * static_cast<double>(run);
      while (list + 1 < counts.rows.size() && before + counts.rows[list] <= cut)
        before += counts.rows[list++];
      const double inside = cut - before;
      const double left = counts.rows[list] - inside;
      if (std::min(inside, left) <= kUnevenShare * run_rows) {
        key = (inside <= left ? list : list + 1) << 32;
      } else {
        key = (list << 32) + static_cast<uint64_t>(inside / counts.rows[list] * 0x1p32);
      }
      // The run before would be empty.
      if (key <= *deal.first_keys().rbegin()) continue;
    }
    deal.add_first_keys(key);
    deal.add_part_of_run(turns[run % parts]);
  }
  return deal;
}

Deal::Deal(StoredDeal stored) : stored_(std::move(stored)) {
  std::vector<uint32_t> parts;
  for (uint64_t list = 0; std::cmp_less(list, stored_.rows_of_list_size()); ++list) {
    parts.clear();
    if (stored_.rows_of_list(static_cast<int>(list)) > 0) {
      const auto runs = stored_.part_of_run().begin();
      parts.assign(runs + RunOf(list << 32), runs + RunOf(list << 32 | UINT32_MAX) + 1);
      std::ranges::sort(parts);
      parts.erase(std::ranges::unique(parts).begin(), parts.end());
    }
    parts_of_list_.Append(parts);
  }
}

int Deal::RunOf(uint64_t key) const {
  return static_cast<int>(std::ranges::upper_bound(stored_.first_keys(), key) -
                          stored_.first_keys().begin()) -
         1;
}

uint32_t Deal::PartOf(uint64_t key) const { return stored_.part_of_run(RunOf(key)); }

std::span<const uint32_t> Deal::PartsOf(uint32_t list) const {
  return list < parts_of_list_.size() ? parts_of_list_[list] : std::span<const uint32_t>();
}

Selection Deal::SelectPart(uint32_t part) const {
  Selection selection;
  for (int run = 0; run < stored_.first_keys_size(); ++run) {
    if (stored_.part_of_run(run) != part) continue;
    Selection::Range& range = *selection.add_ranges();
    range.set_first(stored_.first_keys(run));
    range.set_last(run + 1 < stored_.first_keys_size() ? stored_.first_keys(run + 1) - 1 : UINT64_MAX);
  }
  return selection;
}

bool Deal::IsComplete(uint32_t part, const ListCounts& found) const {
  for (uint32_t list = 0; list < std::max(parts_of_list_.size(), found.rows.size()); ++list) {
    const auto parts = PartsOf(list);
    const uint64_t rows = list < found.rows.size() ? found.rows[list] : 0;
    if (!std::ranges::binary_search(parts, part)) {
      if (rows > 0) return false;
    } else if (parts.size() == 1) {
      if (rows != RowsOf(list) || found.checksums[list] != stored_.checksum_of_list(static_cast<int>(list)))
        return false;
    }
  }
  return true;
}

}  // namespace nearjoin
