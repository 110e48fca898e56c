// Goes through an input table in pieces of bounded size, on many threads.
#pragma once

#include <atomic>
#include <functional>

#include "table/snapshot.h"
#include "tools/share.h"

namespace nearjoin::tools {

// The table of only that share of its files.
inline TableSpec ShareOf(TableSpec table, Share share) {
  table.set_share(share.part);
  table.set_shares(share.parts);
  return table;
}

inline constexpr uint64_t kRangeBytes = uint64_t{16} << 20;

inline uint64_t RowBytes(const Snapshot& table) {
  return (table.dims() + 1) * sizeof(float) + table.attribute_bytes() / (table.rows() + 1);
}

inline void ForEachRange(Store& store, const Snapshot& table, Pool& pool,
                         const std::function<void(const Rows&)>& visit) {
  const auto ranges =
      CutRanges(table, std::min(1 + kRangeBytes / RowBytes(table), 1000 + table.rows() / pool.width()));
  pool.ParallelFor(ranges.size(), [&](size_t i) { visit(ReadRows(store, table, ranges[i])); });
}

// For counts that those threads add to.
template <typename T>
void Increase(T& counter, T amount = 1) {
  std::atomic_ref(counter).fetch_add(amount, std::memory_order_relaxed);
}

}  // namespace nearjoin::tools
