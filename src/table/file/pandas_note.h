// What pandas notes in a schema's metadata, since the columns do not show it.
#pragma once

#include <arrow/type_fwd.h>

#include <cstdint>
#include <optional>
#include <string>

namespace nearjoin::table {

// An index of evenly spaced integers is only such a note.
struct RangeIndex {
  std::string name;
  int64_t start = 0;
  int64_t stop = 0;
  int64_t step = 0;
};

std::optional<RangeIndex> NamedRangeIndex(const arrow::Schema& schema);

// Whether it calls that column ordered categories. `column` is null if the schema lacks it, as a partition's.
bool IsNotedAsOrdered(const arrow::Schema& schema, const std::string& name, const arrow::Field* column);

}  // namespace nearjoin::table
