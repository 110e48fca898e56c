// A stable, parallel counting sort.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "base/pool.h"
#include "kernel/array.h"

namespace nearjoin::kernel {

struct Grouping {
  std::vector<uint32_t> starts;  // By key, and one more.
  Array<uint32_t> items;

  size_t keys() const { return starts.size() - 1; }
  std::span<uint32_t> operator[](size_t key) const {
    return items.Span(starts[key], starts[key + 1] - starts[key]);
  }
};

// Groups what list(source, emit) passes to emit(key, item), for each source. It is called twice for each.
template <typename List>
Grouping GroupByKey(size_t sources, size_t keys, Pool& pool, const List& list) {
  // Each part has its own counters, so there are only as many parts as the sources pay for.
  const size_t parts = std::clamp<size_t>(sources / (keys + 4096), 1, pool.width());
  std::vector<std::vector<uint32_t>> places(parts);
  const auto for_each_item = [&](const auto& take) {
    pool.ParallelFor(parts, [&](size_t part) {
      places[part].resize(keys);
      uint32_t* place = places[part].data();
      const size_t end = sources * (part + 1) / parts;
      for (size_t source = sources * part / parts; source < end; ++source) {
        list(source, [&](uint32_t key, uint32_t item) { take(place[key]++, item); });
      }
    });
  };

  for_each_item([](uint32_t, uint32_t) {});
  Grouping grouping{std::vector<uint32_t>(keys + 1)};
  uint32_t total = 0;
  for (size_t key = 0; key < keys; ++key) {
    for (std::vector<uint32_t>& place : places) total += std::exchange(place[key], total);
    grouping.starts[key + 1] = total;
  }
  grouping.items = Array<uint32_t>(total);
  for_each_item([&](uint32_t place, uint32_t item) { grouping.items[place] = item; });
  return grouping;
}

}  // namespace nearjoin::kernel
