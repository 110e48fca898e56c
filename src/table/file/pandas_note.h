// pandas stores an index of evenly spaced integers as a note in a schema's metadata, not as a column.
#pragma once

#include <arrow/type_fwd.h>

#include <cstdint>
#include <optional>
#include <string>

namespace nearjoin::table {

struct RangeIndex {
  std::string name;
  int64_t start = 0;
  int64_t stop = 0;
  int64_t step = 0;
};

std::optional<RangeIndex> NamedRangeIndex(const arrow::Schema& schema);

}  // namespace nearjoin::table
