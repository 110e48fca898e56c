// Rows of unequal length, stored one after another.
#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <span>
#include <utility>
#include <vector>

#include "base/huge_pages.h"
#include "base/pool.h"

namespace nearjoin {

template <typename T>
struct Ragged {
  std::vector<uint32_t> offsets{0};  // Where each row starts in `values`, and where the last one ends.
  std::vector<T> values;

  size_t size() const { return offsets.size() - 1; }
  std::span<const T> operator[](size_t row) const {
    return std::span(values).subspan(offsets[row], offsets[row + 1] - offsets[row]);
  }
  std::span<T> Mutable(size_t row) {
    return std::span(values).subspan(offsets[row], offsets[row + 1] - offsets[row]);
  }
  void Append(std::span<const T> row) {
    values.insert(values.end(), row.begin(), row.end());
    offsets.push_back(values.size());
  }
  bool operator==(const Ragged&) const = default;
};

// A stable, parallel counting sort. `list(source, emit)` must call emit(key, item) for each item of that
// source, and is called twice for every source. The result has a row of items for each key.
template <typename List>
Ragged<uint32_t> GroupByKey(size_t sources, size_t keys, Pool& pool, const List& list) {
  // Each thread needs a counter for every key, so a small input uses fewer threads.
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
  Ragged<uint32_t> items{std::vector<uint32_t>(keys + 1)};
  uint32_t total = 0;
  for (size_t key = 0; key < keys; ++key) {
    for (std::vector<uint32_t>& place : places) total += std::exchange(place[key], total);
    items.offsets[key + 1] = total;
  }
  ResizeInHugePages(items.values, total);
  for_each_item([&](uint32_t place, uint32_t item) { items.values[place] = item; });
  return items;
}

// The numbers of each group's items, in rising order.
inline Ragged<uint32_t> GroupBy(std::span<const uint32_t> group_of_item, size_t groups) {
  Pool this_thread;
  return GroupByKey(group_of_item.size(), groups, this_thread,
                    [&](size_t item, const auto& emit) { emit(group_of_item[item], item); });
}

}  // namespace nearjoin
