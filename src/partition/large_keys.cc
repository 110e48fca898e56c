#include "partition/large_keys.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <ranges>

#include "base/hash.h"
#include "base/reading_room.h"
#include "partition/match_keys.h"
#include "partition/stretches.h"
#include "table/reading/table_file.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

constexpr uint64_t kStretches = 64;
// In a table that is sorted by key, a small key can fill one stretch, or the ends of two.
constexpr uint32_t kFewestStretches = 3;
constexpr uint64_t kCountedBytes = 8 * kMiB;  // Of the keys in one read.

struct KeyCount {
  double rows = 0;  // In the whole table.
  uint32_t stretches = 0;
};

// Returns a snapshot that reads only the table's last `keys` columns, which is far quicker.
Snapshot KeysOnly(Snapshot table, int keys) {
  arrow::FieldVector fields = AttributeSchema(table)->fields();
  fields.erase(fields.begin(), fields.end() - keys);
  fields.insert(fields.begin(), arrow::field("id", arrow::int64()));
  table.set_attribute_schema(table::SchemaToBytes(fields));
  table.set_has_ids(false);
  table.set_dims(0);
  table.clear_vector_column();
  return table;
}

// Tells the hash of each row's key, unless that has a null. The key is in the last `columns`.
void ForEachKey(Store& store, const Snapshot& table, int columns, const RowRange& range, const auto& take) {
  const Reading reading(ReadingRoom::ForPlanning(), table.spec().url());
  const Batch rows = ReadRows(store, table, range).batch;
  const MatchKeys keys(*rows, {rows->num_columns() - columns, columns});
  for (size_t row = 0; row < keys.size(); ++row) {
    if (!keys[row].empty()) take(Hash(keys[row]));
  }
}

std::map<uint64_t, KeyCount> SampleKeys(Store& store, const Snapshot& table, int columns, Pool& pool) {
  const std::vector<RowRange> stretches = Stretches(table, kStretches);
  std::vector<std::map<uint64_t, uint32_t>> found(stretches.size());
  pool.ParallelFor(stretches.size(), [&](size_t stretch) {
    ForEachKey(store, table, columns, stretches[stretch], [&](uint64_t key) { ++found[stretch][key]; });
  });
  uint64_t sampled = 0;
  for (const RowRange& stretch : stretches) sampled += stretch.count();
  std::map<uint64_t, KeyCount> counts;
  for (const auto& [key, rows] : found | std::views::join) {
    counts[key].rows += static_cast<double>(rows) * RowsToRead(table) / sampled;
    ++counts[key].stretches;
  }
  return counts;
}

// A sample can take a small key for a large one. So this counts rows, until each key has shown enough or the
// table ends.
void DropSmallKeys(Store& store, const Snapshot& table, int columns, uint64_t fewest_rows,
                   std::map<uint64_t, KeyCount>& keys, Pool& pool) {
  absl::flat_hash_map<uint64_t, size_t> places;
  for (const uint64_t key : keys | std::views::keys) places.emplace(key, places.size());
  std::vector<std::atomic<uint64_t>> rows(places.size());
  const auto is_enough = [&](uint64_t count) { return count >= fewest_rows; };
  const uint64_t row_bytes = DivideUp(table.attribute_bytes(), table.rows()) + 4 * sizeof(uint64_t);
  const std::vector<RowRange> ranges = CutRanges(table, DivideUp(kCountedBytes, row_bytes));
  pool.ParallelFor(ranges.size(), [&](size_t range) {
    if (std::ranges::all_of(rows, is_enough)) return;
    std::vector<uint64_t> found(rows.size());
    ForEachKey(store, table, columns, ranges[range], [&](uint64_t key) {
      if (const auto place = places.find(key); place != places.end()) ++found[place->second];
    });
    for (size_t place = 0; place < rows.size(); ++place) rows[place] += found[place];
  });
  std::erase_if(keys, [&](const auto& key) { return !is_enough(rows[places.at(key.first)]); });
}

}  // namespace

LargeKeys FindLargeKeys(Store& store, const Plan& plan, uint64_t fewest_rows, Pool& store_pool) {
  const int columns = plan.spec().match_on_size();
  const Snapshot base = KeysOnly(plan.base(), columns);
  // Only whole rows show which of them are skipped.
  auto in_base = SampleKeys(store, base.spec().skip_invalid() ? plan.base() : base, columns, store_pool);
  std::erase_if(in_base, [&](const auto& key) {
    return key.second.rows < static_cast<double>(fewest_rows) || key.second.stretches < kFewestStretches;
  });
  if (in_base.empty()) return {};
  DropSmallKeys(store, base, columns, fewest_rows, in_base, store_pool);
  auto in_queries = SampleKeys(store, KeysOnly(plan.queries(), columns), columns, store_pool);
  LargeKeys large;
  double queries = 0;
  double pairs = 0;
  for (const auto& [key, count] : in_base) {
    large.hashes.push_back(key);
    queries += in_queries[key].rows;
    pairs += in_queries[key].rows * count.rows;
  }
  large.queries = static_cast<uint64_t>(queries);
  large.mean_rows = queries > 0 ? static_cast<uint64_t>(pairs / queries) : 0;
  return large;
}

bool IsLargeKey(const ApproxPlan& approx, std::string_view key) {
  return std::ranges::binary_search(approx.large_keys(), Hash(key));
}

std::vector<bool> WhichHaveLargeKeys(const Plan& plan, const Rows& queries) {
  std::vector<bool> are_large(queries.size(), true);
  if (plan.spec().match_on().empty()) return are_large;
  const MatchKeys keys(*queries.batch, Columns::OfQueries(plan.spec()).match_keys);
  for (size_t query = 0; query < are_large.size(); ++query)
    are_large[query] = IsLargeKey(plan.approx(), keys[query]);
  return are_large;
}

}  // namespace nearjoin
