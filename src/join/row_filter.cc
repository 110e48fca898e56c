#include "join/row_filter.h"

#include <algorithm>
#include <ranges>

namespace nearjoin {
namespace {

// With three bits for each, under 1% of other ids pass.
constexpr size_t kIdsPerWord = 4;

uint64_t BitsOf(uint64_t hash) {
  return uint64_t{1} << (hash & 63) | uint64_t{1} << (hash >> 6 & 63) | uint64_t{1} << (hash >> 12 & 63);
}

}  // namespace

RowFilter::RowFilter(const JobSpec& spec, const Rows& queries, const Ids& row_ids,
                     std::span<const KeyNumbers> differ_keys)
    : excludes_self_(spec.exclude_self()), query_ids_(*queries.batch->column(Rows::kId)), row_ids_(row_ids) {
  const Columns columns = Columns::OfTile(spec);
  for (int column = columns.differ_keys.first; const KeyNumbers& keys : differ_keys)
    differences_.push_back({keys.OfQueries(*queries.batch, {column++, 1}), keys.of_rows()});
  if (queries.batch->num_columns() == columns.match_keys.end()) return;
  const auto& lists =
      static_cast<const arrow::LargeListArray&>(*queries.batch->column(columns.match_keys.end()));
  const Ids& ids = excluded_ids_.emplace(*lists.values());
  excluded_offsets_ = lists.raw_value_offsets();
  marks_.resize((excluded_offsets_[queries.size()] - excluded_offsets_[0]) / kIdsPerWord + queries.size());
  for (uint32_t query = 0; query < queries.size(); ++query) {
    for (int64_t place = excluded_offsets_[query]; place < excluded_offsets_[query + 1]; ++place) {
      const uint64_t hash = ids.HashAt(place);
      marks_[WordOf(query, hash)] |= BitsOf(hash);
    }
  }
}

size_t RowFilter::WordOf(uint32_t query, uint64_t hash) const {
  const size_t first = (excluded_offsets_[query] - excluded_offsets_[0]) / kIdsPerWord + query;
  const size_t words = (excluded_offsets_[query + 1] - excluded_offsets_[query]) / kIdsPerWord + 1;
  return first + ((hash >> 32) * words >> 32);
}

bool RowFilter::Excludes(uint32_t query, uint32_t row) const {
  if (excludes_self_ && query_ids_.Compare(query, row_ids_, row) == 0) return true;
  for (const Difference& column : differences_) {
    if (column.of_queries[query] == column.of_rows[row]) return true;
  }
  if (!excluded_ids_) return false;
  const uint64_t hash = row_ids_.HashAt(row);
  if ((~marks_[WordOf(query, hash)] & BitsOf(hash)) != 0) return false;
  const auto places = std::views::iota(excluded_offsets_[query], excluded_offsets_[query + 1]);
  const auto found = std::ranges::partition_point(
      places, [&](int64_t place) { return excluded_ids_->Compare(place, row_ids_, row) < 0; });
  return found != places.end() && excluded_ids_->Compare(*found, row_ids_, row) == 0;
}

void RowFilter::Prefetch(std::span<const uint32_t> rows) const {
  for (const Difference& column : differences_) {
    for (const uint32_t row : rows) __builtin_prefetch(&column.of_rows[row]);
  }
  if (!excludes_self_ && !excluded_ids_) return;
  for (const uint32_t row : rows) row_ids_.Prefetch(row);
}

}  // namespace nearjoin
