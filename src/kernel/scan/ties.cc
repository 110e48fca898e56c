#include "kernel/scan/ties.h"

#include <span>

namespace nearjoin::kernel {

bool Ties::Meet(uint32_t query, uint32_t cell) {
  if (top_k_.queries().facts[query].kind == QueryFacts::Kind::kZero) {
    collector_.OfferZeros(query, 0, shard_.RowsInOrder(cell));
    return true;
  }
  if (top_k_[query].crowded_at_one && collector_.OfferEarlier(query, shard_.RowsInOrder(cell))) return true;
  return top_k_.SupportOfQuery(query) != kFullSupport && MeetAtZero(query, cell);
}

bool Ties::MeetAtZero(uint32_t query, uint32_t number) {
  const float floor = top_k_[query].Floor();
  if (floor > top_k_.ValueOf(query, 0)) return false;
  const PackedCell& cell = shard_.packed.cells[number];
  const std::span<const uint32_t> rows =
      shard_.packed.row_of_packed.Span(cell.first_packed_row, cell.packed_rows);
  const std::span<const Support> supports = shard_.supports.OfCell(number, cell.first_packed_row, rows);
  const Support support = top_k_.SupportOfQuery(query);
  overlapping_.resize(rows.size());
  size_t count = 0;
  for (size_t packed_row = 0; packed_row < rows.size(); ++packed_row) {
    overlapping_[count] = rows[packed_row];
    count += (supports[packed_row] & support) != 0;
  }
  // Before there is a floor, the filter may yet find one above zero.
  if (16 * count > (floor == kNoFloor ? 1 : 15) * rows.size()) return false;
  collector_.OfferUnfiltered(query, std::span(overlapping_).first(count));
  collector_.OfferZeros(query, support, shard_.RowsInOrder(number));
  return true;
}

}  // namespace nearjoin::kernel
