#include "join/precedence.h"

#include "base/arithmetic.h"
#include "base/choices.h"

namespace nearjoin {
namespace {

std::shared_ptr<arrow::Array> OrderKeys(const JobSpec& spec, const Columns& columns,
                                        const std::vector<Batch>& rows,
                                        const std::shared_ptr<arrow::Array>& ids) {
  if (spec.dedup().prefer().empty()) return ids;
  std::vector<SortKey> keys;
  for (int column = columns.of_condition.first; const Dedup::Preference& preference : spec.dedup().prefer())
    keys.push_back({column++, preference.descending()});
  keys.push_back({Rows::kId});
  return InOneColumn(rows, keys);
}

}  // namespace

Precedence::Precedence(const JobSpec& spec, const std::vector<Batch>& rows,
                       const std::shared_ptr<arrow::Array>& ids, std::span<const KeyNumbers> differ_keys,
                       ShardInput& input, Pool& pool)
    : order_(OrderKeys(spec, Columns::OfBase(spec), rows, ids)),
      differ_keys_(differ_keys),
      copies_(input, order_.ranks(), differ_keys, pool) {
  input.ranks = {copies_.earliest_ranks()};
  input.is_hidden = copies_.is_hidden();
}

Hits Precedence::FindEarlier(const JobSpec& spec, const Shard& shard, const Batch& queries, Search search,
                             Pool& pool) const {
  const Columns columns = Columns::OfTile(spec);
  std::vector<RankRange> earlier;
  earlier.reserve(queries->num_rows());
  // Their keys are a copy, which may be long.
  const auto step = static_cast<int64_t>(
      SizeOf("queries in order at once", 7, 1 + kMiB * queries->num_rows() / (BytesToCopy(queries) + 1)));
  for (int64_t first = 0; first < queries->num_rows(); first += step) {
    const Batch some = queries->Slice(first, step);
    for (const auto& borders : order_.Locate(OrderKeys(spec, columns, {some}, some->column(Rows::kId))))
      earlier.push_back({0, borders[table::kEqual]});
  }
  const PairTest test{PairTest::kRank};
  search.condition = {&test, {earlier.data(), 1}};
  if (copies_.empty()) return shard.Find(search, pool);

  NoteShortcut("groups of copies");
  std::vector<std::vector<uint32_t>> keys;
  for (int column = columns.differ_keys.first; const KeyNumbers& numbers : differ_keys_)
    keys.push_back(numbers.OfQueries(*queries, {column++, 1}));
  search.stood_for = [&](uint32_t query, uint32_t row) {
    return copies_.Has(row) ? copies_.FirstFor({earlier[query].count, keys, query}, row) : row;
  };
  if (search.excluded) {
    search.excluded = [&, of_one_row = search.excluded](uint32_t query, uint32_t row) {
      return copies_.Has(row) ? search.stood_for(query, row) == CopyGroups::kNone : of_one_row(query, row);
    };
  }
  return shard.Find(search, pool);
}

Hits Precedence::AsMet(Hits hits) const {
  for (uint32_t& row : hits.rows) row = copies_.Has(row) ? copies_.LeaderOf(row) : row;
  return hits;
}

}  // namespace nearjoin
