#include "join/row_filter.h"

#include <algorithm>
#include <ranges>

namespace nearjoin {

RowFilter::RowFilter(const JobSpec& spec, const Rows& queries, const Ids& row_ids,
                     std::span<const KeyNumbers> differ_keys)
    : excludes_self_(spec.exclude_self()), query_ids_(*queries.batch->column(Rows::kId)), row_ids_(row_ids) {
  const Columns columns = Columns::OfTile(spec);
  for (int column = columns.differ_keys.first; const KeyNumbers& keys : differ_keys)
    differences_.push_back({keys.OfQueries(*queries.batch, {column++, 1}), keys.of_rows()});
  if (queries.batch->num_columns() == columns.match_keys.end()) return;
  const auto& lists =
      static_cast<const arrow::LargeListArray&>(*queries.batch->column(columns.match_keys.end()));
  excluded_ids_.emplace(*lists.values());
  excluded_offsets_ = lists.raw_value_offsets();
}

bool RowFilter::Excludes(uint32_t query, uint32_t row) const {
  if (excludes_self_ && query_ids_.Compare(query, row_ids_, row) == 0) return true;
  for (const Difference& column : differences_) {
    if (column.of_queries[query] == column.of_rows[row]) return true;
  }
  if (!excluded_ids_) return false;
  const auto places = std::views::iota(excluded_offsets_[query], excluded_offsets_[query + 1]);
  const auto found = std::ranges::partition_point(
      places, [&](int64_t place) { return excluded_ids_->Compare(place, row_ids_, row) < 0; });
  return found != places.end() && excluded_ids_->Compare(*found, row_ids_, row) == 0;
}

}  // namespace nearjoin
