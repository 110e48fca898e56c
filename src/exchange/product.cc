#include "exchange/product.h"

#include <arrow/array/util.h>
#include <arrow/scalar.h>

#include <algorithm>
#include <array>
#include <format>
#include <utility>

#include "base/arithmetic.h"
#include "base/arrow_status.h"

namespace nearjoin {

KeyedRows::KeyedRows(const Batch& rows) : KeyedRows(rows, OrderOf(KeysOf(*rows))) {}

KeyedRows::KeyedRows(Batch rows, std::vector<uint32_t> order)
    : rows_(std::move(rows)), order_(std::make_shared<const std::vector<uint32_t>>(std::move(order))) {}

KeyedRows KeyedRows::OnScratch(Scratch& scratch, Caching caching) const {
  return KeyedRows(std::make_shared<const ScratchRows>(scratch, AsSlices(rows_), *order_, caching,
                                                       std::span<char>(), ScratchRows::ShortestFor(*rows_)));
}

std::vector<uint64_t> KeyedRows::KeysIn(const Selection& selection) const {
  const Batch keyed = on_scratch_ ? on_scratch_->Find(selection).others
                                  : Pick(DropColumns(rows_, 0, rows_->num_columns() - 1), RowsIn(selection));
  return {KeysOf(*keyed).begin(), KeysOf(*keyed).end()};
}

void KeyedRows::PrefetchKeys() const {
  if (on_scratch_) on_scratch_->PrefetchKeys();
}

Batch KeyedRows::Select(const Selection& selection) const {
  if (on_scratch_) return ScratchRows::Complete(std::array{on_scratch_->Find(selection)});
  return Pick(rows_, RowsIn(selection));
}

std::vector<uint32_t> KeyedRows::RowsIn(const Selection& selection) const {
  const auto key_of = [keys = KeysOf(*rows_)](uint32_t row) { return keys[row]; };
  std::vector<uint32_t> rows;
  for (const Selection::Range& range : selection.ranges()) {
    const auto first = std::ranges::lower_bound(*order_, range.first(), {}, key_of);
    rows.insert(rows.end(), first, std::ranges::upper_bound(first, order_->end(), range.last(), {}, key_of));
  }
  return rows;
}

std::vector<Picks> KeyedRows::PickFrom(std::span<const KeyedRows> tables, const Selection& selection,
                                       uint64_t most_bytes) {
  if (IsAddedUp(selection.table()) || selection.has_most_bytes()) return {};
  std::vector<Picks> picks;
  for (uint64_t bytes = 0; const KeyedRows& table : tables) {
    if (bytes >= most_bytes) break;
    if (table.on_scratch_) {
      if (table.on_scratch_->vector_bytes() == 0) break;
      ScratchRows::Found found = table.on_scratch_->Find(selection);
      found.Prefetch();
      picks.push_back(std::move(found).ToPicks());
    } else if (auto some = Picks::Of(table.rows_, table.RowsIn(selection))) {
      picks.push_back(*std::move(some));
    } else {
      break;
    }
    bytes += table.BytesOfRows(picks.back().others->num_rows());
  }
  return picks;
}

std::pair<Batch, size_t> KeyedRows::SelectFrom(std::span<const KeyedRows> tables, const Selection& selection,
                                               uint64_t most_bytes, Pool& pool) {
  const bool is_added_up = IsAddedUp(selection.table());
  // Counts are read in hundreds of small parts, each of which would wait for the disk.
  for (const KeyedRows& table : tables) {
    if (is_added_up) table.PrefetchKeys();
  }
  std::vector<Batch> pieces;
  std::vector<ScratchRows::Found> found;
  for (uint64_t bytes = 0; const KeyedRows& table : tables) {
    if (bytes >= most_bytes && !is_added_up) break;
    if (table.on_scratch_ && !is_added_up) {
      // The disk works on all pieces at once, and the vectors are copied only once.
      found.push_back(table.on_scratch_->Find(selection));
      if (tables.size() > 1) found.back().Prefetch();
      pieces.push_back(found.back().others);
    } else {
      pieces.push_back(table.Select(selection));
    }
    bytes += selection.has_most_bytes() ? BytesToCopy(pieces.back())
                                        : table.BytesOfRows(pieces.back()->num_rows());
  }
  return {found.empty() ? Combine(pieces, selection.table(), pool) : ScratchRows::Complete(found),
          pieces.size()};
}

Error DoesNotFit(std::string_view description, uint64_t most_bytes) {
  return {ErrorKind::kUsage,
          std::format("the job does not fit: {} take more than the {} MiB that a worker has for them",
                      description, DivideUp(most_bytes, kMiB)),
          std::string(kCrowdedHint)};
}

Batch Combine(const std::vector<Batch>& pieces, Selection::Table table, Pool& pool) {
  if (!IsAddedUp(table) || pieces.size() == 1) return Concatenate(pieces, pool);
  ListCounts counts;
  for (const Batch& piece : pieces) counts.AddBatch(*piece);
  return counts.ToBatch();
}

std::vector<RowSlice> SlicesAmong(const std::vector<Batch>& pieces, const Selection& selection) {
  std::vector<RowSlice> slices{{pieces.front(), 0, 0}};
  const auto& ranges = selection.ranges();
  for (const Batch& piece : pieces) {
    const auto keys = KeysOf(*piece);
    for (auto first = keys.begin(), end = first; first != keys.end(); first = end) {
      // The keys that lie in the same range as the first, or in the same gap between two.
      const auto range = std::ranges::lower_bound(ranges, *first, {}, &Selection::Range::last);
      const bool is_selected = range != ranges.end() && *first >= range->first();
      const uint64_t least = is_selected               ? range->first()
                             : range == ranges.begin() ? 0
                                                       : range[-1].last() + 1;
      const uint64_t most = is_selected             ? range->last()
                            : range == ranges.end() ? UINT64_MAX
                                                    : range->first() - 1;
      end = std::find_if(first, keys.end(), [&](uint64_t key) { return key - least > most - least; });
      if (!is_selected) continue;
      if (const RowSlice& last = slices.back();
          last.batch != piece || last.first + last.count != first - keys.begin())
        slices.push_back({piece, first - keys.begin(), 0});
      slices.back().count += end - first;
    }
  }
  return slices;
}

Batch SelectAmong(const std::vector<Batch>& pieces, const Selection& selection, Pool& pool) {
  const std::vector<RowSlice> slices = SlicesAmong(pieces, selection);
  if (pieces.size() == 1 && slices.front().count == pieces.front()->num_rows()) return pieces.front();
  return JoinSlices(slices, pool);
}

Product BytesProduct(std::string bytes) {
  const auto cell = Unwrap(arrow::MakeArrayFromScalar(arrow::LargeBinaryScalar(std::move(bytes)), 1));
  return {{Selection::ROWS, KeyedRows(WithKeys(ToBatch({cell}), {0}))}};
}

std::string_view BytesIn(const arrow::RecordBatch& rows) {
  return static_cast<const arrow::LargeBinaryArray&>(*rows.column(0)).GetView(0);
}

}  // namespace nearjoin
