#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/pool.h"

namespace nearjoin::kernel {

// One of `parts` runs of about equal length.
inline std::span<const uint32_t> PartOf(std::span<const uint32_t> items, size_t part, size_t parts) {
  const size_t first = items.size() * part / parts;
  return items.subspan(first, items.size() * (part + 1) / parts - first);
}

// Runs work(worker, task) for tasks 0 .. count - 1. Each thread that gets a task calls make() once for its
// worker, which holds its scratch memory.
template <typename Make, typename Work>
void ShareOut(size_t count, Pool& pool, const Make& make, const Work& work) {
  std::atomic<size_t> next = 0;
  pool.ParallelFor(std::min(count, pool.width()), [&](size_t) {
    size_t task = next++;
    if (task >= count) return;
    auto worker = make();
    for (; task < count; task = next++) work(worker, task);
  });
}

}  // namespace nearjoin::kernel
