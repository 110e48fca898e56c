#pragma once

#include <algorithm>
#include <filesystem>

#include "table/snapshot.h"

namespace nearjoin {

inline Rows ReadFirstRows(const std::filesystem::path& folder, size_t most_rows, Pool& pool) {
  const auto store = OpenStore();
  TableSpec spec;
  spec.set_url(std::filesystem::weakly_canonical(folder));
  const Snapshot snapshot = OpenSnapshot(*store, spec, pool);
  RowRange range;
  range.set_count(std::min<uint64_t>(most_rows, snapshot.rows()));
  return ReadRows(*store, snapshot, range);
}

}  // namespace nearjoin
