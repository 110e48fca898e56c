#include "index/coverage.h"

#include <arrow/type.h>
#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "table/file/vector_type.h"
#include "table/listing/listing.h"
#include "table/reading/table_file.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

std::vector<std::string> ColumnsWithValues(const Snapshot& table) {
  std::vector<std::string> names = AttributeSchema(table)->field_names();
  if (!table.has_ids()) names.erase(names.begin());
  if (table.filters_rows())
    std::ranges::copy(table::SchemaFromBytes(table.filter_schema())->field_names(),
                      std::back_inserter(names));
  return names;
}

// Leaves out the file's place in its table, what only speeds up its reading, and other columns' values.
DataFile AboutRows(const DataFile& file, const std::vector<std::string>& columns) {
  DataFile about = file;
  about.clear_first_position();
  about.clear_cuts();
  about.clear_seek_points();
  about.clear_footer_bytes();
  about.clear_footer();
  about.clear_filter_step_rows();
  about.clear_partition_values();
  for (size_t number = 0; number < columns.size(); ++number) {
    if (const auto value = file.partition_values().find(columns[number]);
        value != file.partition_values().end())
      (*about.mutable_partition_values())[std::to_string(number)] = value->second;
  }
  return about;
}

}  // namespace

std::map<FileKey, int> FilesThatGiveRows(const Snapshot& base) {
  std::map<FileKey, int> numbers;
  std::map<std::string_view, int> times;
  for (int number = 0; number < base.files_size(); ++number) {
    const DataFile& file = base.files(number);
    const auto next = std::ranges::upper_bound(base.pruned(), file.first_position(), {}, &RowRange::first);
    const uint64_t pruned_until = next == base.pruned().begin() ? 0 : next[-1].first() + next[-1].count();
    if (file.rows() > 0 && pruned_until < file.first_position() + file.rows())
      numbers[{file.url(), times[file.url()]++}] = number;
  }
  return numbers;
}

FileComparer::FileComparer(const Snapshot& first, const Snapshot& second) {
  const table::InAnyLetterCase before{.tells_cases_apart = !first.twin_columns().empty()};
  for (const auto others = ColumnsWithValues(second); const std::string& name : ColumnsWithValues(first)) {
    for (const std::string& other : others) {
      if (before(name, other) || before(other, name)) continue;
      first_columns_.push_back(name);
      second_columns_.push_back(other);
    }
  }
}

bool FileComparer::AreSame(const DataFile& first, const DataFile& second) const {
  return google::protobuf::util::MessageDifferencer::Equals(AboutRows(first, first_columns_),
                                                            AboutRows(second, second_columns_));
}

bool KeepSameRows(const Snapshot& a, const Snapshot& b) {
  return a.spec().where() == b.spec().where() && a.filters_rows() == b.filters_rows() &&
         a.filter_schema() == b.filter_schema() && MapsColumnsAlike(a, b) && HaveAlikeVectors(a, b);
}

bool HaveAlikeVectors(const Snapshot& a, const Snapshot& b) {
  return a.vector_column() == b.vector_column() && a.dims() == b.dims() && a.is_double() == b.is_double() &&
         table::ReadAlike(a.spec().vector_type(), b.spec().vector_type()) &&
         a.spec().use_dims() == b.spec().use_dims();
}

}  // namespace nearjoin
