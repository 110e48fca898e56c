#include "partition/large_keys.h"

#include <algorithm>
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

std::map<uint64_t, KeyCount> CountKeys(Store& store, const Snapshot& whole, int columns, Pool& pool) {
  const Snapshot table = KeysOnly(whole, columns);
  const std::vector<RowRange> stretches = Stretches(table, kStretches);
  std::vector<std::map<uint64_t, uint32_t>> found(stretches.size());
  pool.ParallelFor(stretches.size(), [&](size_t stretch) {
    const Reading reading(ReadingRoom::ForPlanning(), table.spec().url());
    const MatchKeys keys(*ReadRows(store, table, stretches[stretch]).batch, {Rows::kOthers, columns});
    for (size_t row = 0; row < keys.size(); ++row) {
      if (!keys[row].empty()) ++found[stretch][Hash(keys[row])];
    }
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

}  // namespace

LargeKeys FindLargeKeys(Store& store, const Plan& plan, uint64_t fewest_rows, Pool& store_pool) {
  const int columns = plan.spec().match_on_size();
  auto in_base = CountKeys(store, plan.base(), columns, store_pool);
  std::erase_if(in_base, [&](const auto& key) {
    return key.second.rows < static_cast<double>(fewest_rows) || key.second.stretches < kFewestStretches;
  });
  if (in_base.empty()) return {};
  auto in_queries = CountKeys(store, plan.queries(), columns, store_pool);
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

std::vector<bool> WhichQueriesProbe(const Plan& plan, const Rows& queries) {
  std::vector<bool> probes(queries.size(), true);
  if (plan.spec().match_on().empty()) return probes;
  const MatchKeys keys(*queries.batch, Columns::OfQueries(plan.spec()).match_keys);
  for (size_t query = 0; query < probes.size(); ++query)
    probes[query] = IsLargeKey(plan.approx(), keys[query]);
  return probes;
}

}  // namespace nearjoin
