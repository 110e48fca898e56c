#include "join/id_check.h"

#include <algorithm>
#include <format>
#include <map>

#include "exchange/keys.h"
#include "partition/ids.h"
#include "table/file/columns.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// Equal hashes only suggest equal ids, so this reads the ids themselves.
void RequireDifferentIds(Store& store, const Plan& plan, std::vector<uint64_t> positions) {
  const Snapshot& queries = plan.queries();
  const bool is_dedup = plan.spec().has_dedup();
  std::ranges::sort(positions);
  std::map<std::string, uint64_t> position_of_id;
  for (const uint64_t position : positions) {
    RowRange row;
    row.set_first(position);
    row.set_count(1);
    const std::string id = table::IdText(*ReadRows(store, queries, row).batch->column(Rows::kId), 0);
    const auto [first, is_new] = position_of_id.try_emplace(id, position);
    if (is_new) continue;
    throw Error(ErrorKind::kInput,
                std::format("{}id '{}' is repeated: it is in {} and again in {}", is_dedup ? "" : "query ",
                            id, FileAt(queries, first->second).url(), FileAt(queries, position).url()),
                is_dedup ? "give each row its own id, or number the rows with --row-ids"
                         : "give each query its own id, or number the rows with --query-row-ids");
  }
}

}  // namespace

KeyedRows HashedIds(const Rows& queries) {
  const Ids ids(*queries.batch->column(Rows::kId));
  std::vector<uint64_t> hashes(queries.size());
  for (size_t row = 0; row < hashes.size(); ++row) hashes[row] = Hash(ids.Bytes(row));
  std::vector<uint32_t> order = OrderOf(hashes);
  const auto is_same = [&](uint32_t a, uint32_t b) {
    return hashes[a] == hashes[b] && ids.Compare(a, ids, b) == 0;
  };
  size_t kept = 0;
  for (const uint32_t row : order) {
    if (kept < 2 || !is_same(row, order[kept - 1]) || !is_same(row, order[kept - 2])) order[kept++] = row;
  }
  order.resize(kept);
  return {WithKeys(ToBatch({queries.batch->column(Rows::kPosition)}), std::move(hashes)), std::move(order)};
}

void RequireUniqueIds(Store& store, const Plan& plan, const arrow::RecordBatch& hashed_ids) {
  const auto positions = ValuesOf<uint64_t>(hashed_ids, 0);
  const auto hashes = KeysOf(hashed_ids);
  const std::vector<uint32_t> order = OrderOf(hashes);
  for (size_t first = 0, end = 0; first < order.size(); first = end) {
    while (end < order.size() && hashes[order[end]] == hashes[order[first]]) ++end;
    if (end - first == 1) continue;
    std::vector<uint64_t> alike;
    for (size_t rank = first; rank < end; ++rank) alike.push_back(positions[order[rank]]);
    RequireDifferentIds(store, plan, std::move(alike));
  }
}

}  // namespace nearjoin
