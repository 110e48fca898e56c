#include "exchange/keys.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/arrow_status.h"

namespace nearjoin {

Batch WithKeys(const Batch& batch, std::vector<uint64_t> keys) {
  return Unwrap(batch->AddColumn(batch->num_columns(), "key", ToArray(std::move(keys))));
}

std::vector<uint32_t> OrderOf(std::span<const uint64_t> keys) {
  std::vector<uint32_t> order(keys.size());
  std::iota(order.begin(), order.end(), 0);
  if (std::ranges::is_sorted(keys)) return order;
  std::vector<hwy::uint128_t> pairs(keys.size());
  for (size_t row = 0; row < keys.size(); ++row) pairs[row] = {.lo = row, .hi = keys[row]};
  hwy::VQSort(pairs.data(), pairs.size(), hwy::SortAscending());
  std::ranges::transform(pairs, order.begin(), [](const hwy::uint128_t& pair) { return pair.lo; });
  return order;
}

Selection SelectRange(Selection::Table table, uint64_t first, uint64_t last) {
  Selection selection;
  selection.set_table(table);
  Selection::Range& range = *selection.add_ranges();
  range.set_first(first);
  range.set_last(last);
  return selection;
}

Selection SelectShare(Selection::Table table, uint32_t part, uint32_t parts, uint64_t last) {
  const unsigned __int128 keys = static_cast<unsigned __int128>(last) + 1;
  return SelectRange(table, keys * part / parts, keys * (part + 1) / parts - 1);
}

std::optional<uint32_t> RangeOf(const Selection& selection, uint64_t key) {
  const auto range = std::ranges::lower_bound(selection.ranges(), key, {}, &Selection::Range::last);
  if (range == selection.ranges().end() || key < range->first()) return std::nullopt;
  return range - selection.ranges().begin();
}

void ListCounts::Add(uint32_t list, uint64_t count, uint32_t checksum) {
  if (list >= rows.size()) {
    rows.resize(list + size_t{1});
    checksums.resize(rows.size());
  }
  rows[list] += count;
  checksums[list] += checksum;
}

std::pair<uint64_t, uint32_t> ListCounts::Of(uint32_t list) const {
  return list < rows.size() ? std::pair(rows[list], checksums[list]) : std::pair<uint64_t, uint32_t>();
}

uint64_t ListCounts::Fingerprint() const {
  uint64_t sum = 0;
  for (uint32_t list = 0; list < rows.size(); ++list)
    sum += FingerprintOfRows({rows[list], ChecksumInList(list, Of(list))});
  return sum;
}

void ListCounts::AddKeys(std::span<const uint64_t> keys) {
  for (const uint64_t key : keys) Add(ListOfKey(key), 1, static_cast<uint32_t>(key));
}

ListCounts ListCounts::OfRows(const Batch& listed) {
  ListCounts counts;
  const auto keys = KeysOf(*listed);
  counts.AddKeys(keys);
  const Batch others = DropColumns(listed, 0, 1);
  const auto has_one_size = [](const auto& field) { return arrow::is_fixed_width(field->type()->id()); };
  if (keys.empty() || std::ranges::all_of(others->schema()->fields(), has_one_size)) return counts;
  const uint64_t vector_bytes = BytesOfEachRow(*KeepColumns(listed, 0, 1)->Slice(0, 1)).front();
  counts.bytes.resize(counts.rows.size());
  for (size_t row = 0; const uint64_t bytes : BytesOfEachRow(*others))
    counts.bytes[ListOfKey(keys[row++])] += vector_bytes + bytes;
  return counts;
}

ListCounts ListCounts::In(const Batch& counts) {
  ListCounts sums;
  if (counts) sums.AddBatch(*counts);
  return sums;
}

// A batch of counts has the rows, any bytes, and a key that holds the list and its checksum.
void ListCounts::AddBatch(const arrow::RecordBatch& counts) {
  const auto sizes = ValuesOf<uint32_t>(counts, 0);
  const auto keys = KeysOf(counts);
  for (size_t row = 0; row < keys.size(); ++row)
    Add(ListOfKey(keys[row]), sizes[row], static_cast<uint32_t>(keys[row]));
  if (counts.num_columns() == 2) return;
  bytes.resize(rows.size());
  for (size_t row = 0; const uint64_t of_list : ValuesOf<uint64_t>(counts, 1))
    bytes[ListOfKey(keys[row++])] += of_list;
}

Batch ListCounts::ToBatch() const {
  std::vector<uint32_t> sizes;
  std::vector<uint64_t> weights;
  std::vector<uint64_t> keys;
  for (uint64_t list = 0; list < rows.size(); ++list) {
    if (rows[list] == 0) continue;
    Require(rows[list] <= UINT32_MAX, "one worker to have under 2^32 rows of a list");
    sizes.push_back(rows[list]);
    weights.push_back(BytesOf(list));
    keys.push_back(list << 32 | checksums[list]);
  }
  arrow::ArrayVector columns{ToArray(std::move(sizes))};
  if (!bytes.empty()) columns.push_back(ToArray(std::move(weights)));
  return WithKeys(nearjoin::ToBatch(std::move(columns)), std::move(keys));
}

}  // namespace nearjoin
