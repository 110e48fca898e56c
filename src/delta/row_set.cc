#include "delta/row_set.h"

#include <roaring/roaring64.h>

#include <algorithm>
#include <ranges>

namespace nearjoin::delta {

void RowSet::Free::operator()(roaring64_bitmap_t* bitmap) const { roaring64_bitmap_free(bitmap); }

void RowSet::Add(std::span<const uint64_t> rows) {
  if (!bitmap_) bitmap_.reset(roaring64_bitmap_create());
  roaring64_bitmap_add_many(bitmap_.get(), rows.size(), rows.data());
}

uint64_t RowSet::size() const { return bitmap_ ? roaring64_bitmap_get_cardinality(bitmap_.get()) : 0; }

uint64_t RowSet::CountBelow(uint64_t row) const {
  return bitmap_ && row > 0 ? roaring64_bitmap_rank(bitmap_.get(), row - 1) : 0;
}

uint64_t RowSet::AbsentAfter(uint64_t others) const {
  return *std::ranges::partition_point(std::views::iota(others, others + size() + 1),
                                       [&](uint64_t row) { return row + 1 - CountBelow(row + 1) <= others; });
}

void RowSet::ForEach(uint64_t first, uint64_t end, const std::function<void(uint64_t)>& visit) const {
  if (!bitmap_) return;
  const std::unique_ptr<roaring64_iterator_t, decltype(&roaring64_iterator_free)> next(
      roaring64_iterator_create(bitmap_.get()), roaring64_iterator_free);
  for (bool has_one = roaring64_iterator_move_equalorlarger(next.get(), first);
       has_one && roaring64_iterator_value(next.get()) < end;
       has_one = roaring64_iterator_advance(next.get()))
    visit(roaring64_iterator_value(next.get()));
}

std::vector<uint64_t> RowSet::List(uint64_t first, uint64_t end) const {
  std::vector<uint64_t> rows;
  rows.reserve(CountBelow(end) - CountBelow(first));
  ForEach(first, end, [&](uint64_t row) { rows.push_back(row); });
  return rows;
}

}  // namespace nearjoin::delta
