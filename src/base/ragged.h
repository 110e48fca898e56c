// Rows of unequal length, stored one after another.
#pragma once

#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

namespace nearjoin {

template <typename T>
struct Ragged {
  std::vector<uint32_t> offsets{0};  // Where each row starts in `values`, and where the last one ends.
  std::vector<T> values;

  size_t size() const { return offsets.size() - 1; }
  std::span<const T> operator[](size_t row) const {
    return std::span(values).subspan(offsets[row], offsets[row + 1] - offsets[row]);
  }
  void Append(std::span<const T> row) {
    values.insert(values.end(), row.begin(), row.end());
    offsets.push_back(values.size());
  }
  bool operator==(const Ragged&) const = default;
};

// The numbers of each group's items, in rising order.
inline Ragged<uint32_t> GroupBy(std::span<const uint32_t> group_of_item, size_t groups) {
  Ragged<uint32_t> items{std::vector<uint32_t>(groups + 1), std::vector<uint32_t>(group_of_item.size())};
  for (const uint32_t group : group_of_item) ++items.offsets[group];
  std::partial_sum(items.offsets.begin(), items.offsets.end(), items.offsets.begin());
  for (size_t item = group_of_item.size(); item-- > 0;) {
    items.values[--items.offsets[group_of_item[item]]] = item;
  }
  return items;
}

}  // namespace nearjoin
