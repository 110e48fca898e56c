#include "exchange/tallies.h"

#include <numeric>

namespace nearjoin {
namespace {

// Only the lists that lie in several ranges need their rows' keys.
Batch TallyOne(const Product& product, const Selection& ranges) {
  const auto lists = ListCounts::In(product.at(Selection::COUNTS).Select(SelectRange(Selection::COUNTS)));
  ListCounts tallies;
  tallies.bytes.resize(lists.bytes.empty() ? 0 : ranges.ranges_size());
  const auto range_of = [&](uint64_t key) {
    const auto range = RangeOf(ranges, key);
    Require(range.has_value(), "a run for every key");
    return *range;
  };
  const auto add = [&](uint32_t range, uint32_t list, std::pair<uint64_t, uint32_t> count) {
    tallies.Add(range, count.first, ChecksumInList(list, count));
    if (!lists.bytes.empty()) tallies.bytes[range] += lists.bytes[list] / lists.rows[list] * count.first;
  };
  Selection split;
  for (uint32_t list = 0; list < lists.rows.size(); ++list) {
    if (lists.rows[list] == 0) continue;
    const uint64_t first = uint64_t{list} << 32;
    const uint32_t range = range_of(first);
    if (ranges.ranges(static_cast<int>(range)).last() >= (first | UINT32_MAX)) {
      add(range, list, lists.Of(list));
    } else {
      split.MergeFrom(SelectRange(Selection::ROWS, first, first | UINT32_MAX));
    }
  }
  if (!split.ranges().empty()) {
    product.at(Selection::ROWS).PrefetchKeys();
    for (const uint64_t key : product.at(Selection::ROWS).KeysIn(split))
      add(range_of(key), ListOfKey(key), {1, static_cast<uint32_t>(key)});
  }
  Require(FingerprintOfTallies(tallies) == lists.Fingerprint(), "a chunk's tallies to add up to its counts");
  return tallies.ToBatch();
}

}  // namespace

Batch TallyRanges(std::span<const Product> products, const Selection& ranges) {
  const auto table_of = [&](const Product& product) {
    return product.contains(ranges.table()) ? ranges.table() : Selection::COUNTS;
  };
  for (const Product& product : products) product.at(table_of(product)).PrefetchKeys();
  ListCounts sums;
  for (const Product& product : products) {
    sums.AddBatch(*(table_of(product) == Selection::COUNTS
                        ? TallyOne(product, ranges)
                        : product.at(ranges.table()).Select(SelectRange(ranges.table()))));
  }
  return sums.ToBatch();
}

uint64_t FingerprintOfTallies(const ListCounts& tallies) {
  return FingerprintOfRows({std::reduce(tallies.rows.begin(), tallies.rows.end()),
                            std::reduce(tallies.checksums.begin(), tallies.checksums.end())});
}

}  // namespace nearjoin
