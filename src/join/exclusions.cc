#include "join/exclusions.h"

#include <absl/container/flat_hash_map.h>
#include <arrow/builder.h>
#include <arrow/compute/api_vector.h>
#include <arrow/datum.h>
#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <format>
#include <utility>

#include "base/arrow_kernels.h"
#include "base/arrow_status.h"
#include "base/ragged.h"
#include "join/query_sample.h"
#include "partition/ids.h"
#include "table/file/columns.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// A run is consecutive pairs of one query. Tables are often written query by query, and then have few.
enum RunColumn { kRunQueryId, kRunBaseIds };
enum AddressColumn { kAddressId, kAddressPosition, kAddressKey };
// A routed row has its query's position where Rows has it, and its base ids in place of the vector.
constexpr int kRoutedBaseIds = Rows::kVector;

std::shared_ptr<arrow::Array> ValuesAt(const std::shared_ptr<arrow::Array>& column,
                                       std::vector<uint32_t> rows) {
  return Unwrap(TakeValues(*column, *ToArray(std::move(rows))));
}

// The first column has the ids.
Batch KeyedById(arrow::ArrayVector columns) {
  const Ids ids(*columns.front());
  std::vector<uint64_t> hashes(columns.front()->length());
  for (size_t row = 0; row < hashes.size(); ++row) hashes[row] = ids.HashAt(row);
  return WithKeys(ToBatch(std::move(columns)), std::move(hashes));
}

// Groups the runs by their query's row in `addresses`. One last group has the runs whose id no query has.
Ragged<uint32_t> RunsByQuery(const arrow::RecordBatch& addresses, const arrow::RecordBatch& runs) {
  const Ids query_ids(*addresses.column(kAddressId));
  const Ids run_ids(*runs.column(kRunQueryId));
  const auto query_hashes = KeysOf(addresses);
  const auto run_hashes = KeysOf(runs);
  const auto nobody = static_cast<uint32_t>(query_hashes.size());
  absl::flat_hash_map<uint64_t, uint32_t> last_with_hash(nobody);
  std::vector<uint32_t> earlier_with_hash(nobody);
  for (uint32_t query = 0; query < nobody; ++query)
    earlier_with_hash[query] =
        std::exchange(last_with_hash.try_emplace(query_hashes[query], nobody).first->second, query);

  std::vector<uint32_t> query_of_run(run_hashes.size());
  for (size_t run = 0; run < run_hashes.size(); ++run) {
    const auto found = last_with_hash.find(run_hashes[run]);
    uint32_t query = found == last_with_hash.end() ? nobody : found->second;
    while (query != nobody && query_ids.Compare(query, run_ids, run) != 0) query = earlier_with_hash[query];
    query_of_run[run] = query;
  }
  return GroupBy(query_of_run, nobody + size_t{1});
}

// An entry's low half is an index into `ids`, and its high half is that id's Ids::Key. This appends the
// indices to `places` in the order of their ids, leaving out repeated ids.
void AppendInOrder(std::span<hwy::uint128_t> entries, const Ids& ids, std::vector<uint32_t>& places) {
  hwy::VQSort(entries.data(), entries.size(), hwy::SortAscending());
  for (auto first = entries.begin(), end = first; first != entries.end(); first = end) {
    end = std::find_if(first + 1, entries.end(), [&](const auto& entry) { return entry.hi != first->hi; });
    if (end - first > 1)
      std::sort(first, end, [&](const auto& a, const auto& b) { return ids.Compare(a.lo, ids, b.lo) < 0; });
    for (auto entry = first; entry != end; ++entry) {
      if (entry == first || ids.Compare(places.back(), ids, entry->lo) != 0) places.push_back(entry->lo);
    }
  }
}

}  // namespace

void RequireComparableExclusions(const Snapshot& exclusions, const Snapshot& queries, const Snapshot& base) {
  if (exclusions.rows() == 0) return;
  const auto require = [&](int place, const char* side, const Snapshot& table) {
    const auto column = AttributeSchema(exclusions)->field(place);
    const auto id = AttributeSchema(table)->field(0);
    if (table::CanBeId(column->type()) && table::AreComparableIds(*column, *id)) return;
    throw Error(
        ErrorKind::kUsage,
        std::format("column '{}' of {} is {}, but the ids of the {} are {}", column->name(),
                    exclusions.spec().url(), column->type()->ToString(), side, id->type()->ToString()),
        "cast it to the type of those ids");
  };
  require(0, "queries", queries);
  require(1, "base", base);
}

Batch ExclusionsByQueryId(const Rows& pairs) {
  const Batch whole = Unwrap(arrow::compute::DropNull(KeepColumns(pairs.batch, Rows::kId, 2))).record_batch();
  const auto base_ids = Cast(whole->column(1), table::HeldIdType(*whole->schema()->field(1), "--exclude"));
  const Ids query_ids(*whole->column(0));
  std::vector<uint32_t> firsts;
  for (uint32_t pair = 0; pair < whole->num_rows(); ++pair) {
    if (pair == 0 || query_ids.Compare(pair, query_ids, pair - 1) != 0) firsts.push_back(pair);
  }
  std::vector<int64_t> offsets(firsts.size() + 1, whole->num_rows());
  std::ranges::copy(firsts, offsets.begin());
  return KeyedById({ValuesAt(whole->column(0), std::move(firsts)), ToLists(std::move(offsets), *base_ids)});
}

Batch AddressesOf(const Rows& queries) {
  const arrow::ArrayVector& columns = queries.batch->columns();
  return KeyedById({columns[Rows::kId], columns[Rows::kPosition], columns.back()});
}

Product RouteExclusions(const Plan& plan, const arrow::RecordBatch& addresses,
                        const arrow::RecordBatch& runs) {
  const Ragged<uint32_t> runs_by_query = RunsByQuery(addresses, runs);
  const auto& lists = static_cast<const arrow::LargeListArray&>(*runs.column(kRunBaseIds));
  Require(lists.values()->length() <= UINT32_MAX, "under 2^32 excluded pairs in one partition");
  const Ids base_ids(*lists.values());
  std::vector<uint32_t> queries;
  std::vector<int64_t> offsets{0};
  std::vector<uint32_t> places;
  std::vector<hwy::uint128_t> entries;
  for (uint32_t query = 0; query < addresses.num_rows(); ++query) {
    entries.clear();
    for (const uint32_t run : runs_by_query[query]) {
      for (int64_t place = lists.value_offset(run); place < lists.value_offset(run + 1); ++place)
        entries.push_back({.lo = static_cast<uint64_t>(place), .hi = base_ids.Key(place)});
    }
    if (entries.empty()) continue;
    AppendInOrder(entries, base_ids, places);
    queries.push_back(query);
    offsets.push_back(std::ssize(places));
  }
  const Batch routed = ToBatch({ToLists(std::move(offsets), *ValuesAt(lists.values(), std::move(places))),
                                ValuesAt(addresses.column(kAddressPosition), queries),
                                ValuesAt(addresses.column(kAddressKey), queries)});
  Product product{{Selection::ROWS, KeyedRows(routed)}};
  if (plan.has_approx()) product.emplace(Selection::SAMPLE, SampleOf(plan, {routed}));
  return product;
}

bool TakesExclusions(const Plan& plan, const Step& step) {
  return !plan.exclusion_ranges().empty() && step.kind() != Step::FETCH_COLUMNS;
}

Rows WithExclusions(const Rows& queries, const Batch& routed) {
  absl::flat_hash_map<uint64_t, uint32_t> row_of_position(routed->num_rows());
  for (const uint64_t position : Rows{routed}.positions())
    row_of_position.emplace(position, row_of_position.size());
  arrow::UInt32Builder rows;
  for (const uint64_t position : queries.positions()) {
    const auto found = row_of_position.find(position);
    Check(found == row_of_position.end() ? rows.AppendNull() : rows.Append(found->second));
  }
  const auto lists = Unwrap(TakeValues(*routed->column(kRoutedBaseIds), *Unwrap(rows.Finish())));
  return {Unwrap(queries.batch->AddColumn(queries.batch->num_columns() - 1, "excluded", lists))};
}

}  // namespace nearjoin
