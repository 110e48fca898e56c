#include "index/coverage.h"

#include <algorithm>

#include "table/snapshot.h"

namespace nearjoin {

std::map<std::string, int> FilesThatGiveRows(const Snapshot& base) {
  std::map<std::string, int> numbers;
  for (int number = 0; number < base.files_size(); ++number) {
    const DataFile& file = base.files(number);
    const auto next = std::ranges::upper_bound(base.pruned(), file.first_position(), {}, &RowRange::first);
    const uint64_t pruned_until = next == base.pruned().begin() ? 0 : next[-1].first() + next[-1].count();
    if (file.rows() > 0 && pruned_until < file.first_position() + file.rows()) numbers[file.url()] = number;
  }
  return numbers;
}

bool IsSameFile(const DataFile& a, const DataFile& b) {
  const auto agrees = [&](const auto& entry) {
    const auto other = b.partition_values().find(entry.first);
    return other == b.partition_values().end() || other->second == entry.second;
  };
  return HaveSameBytes(a, b) && a.rows() == b.rows() && a.deletion_vector() == b.deletion_vector() &&
         std::ranges::all_of(a.partition_values(), agrees);
}

bool KeepSameRows(const Snapshot& a, const Snapshot& b) {
  return a.spec().where() == b.spec().where() && a.filters_rows() == b.filters_rows() &&
         a.filter_schema() == b.filter_schema() && MapsColumnsAlike(a, b) && HaveAlikeVectors(a, b);
}

bool HaveAlikeVectors(const Snapshot& a, const Snapshot& b) {
  return a.vector_column() == b.vector_column() && a.dims() == b.dims() && a.is_double() == b.is_double() &&
         a.spec().vector_type() == b.spec().vector_type() && a.spec().use_dims() == b.spec().use_dims();
}

}  // namespace nearjoin
