// A set of a file's row numbers. It takes about a bit for each of the file's rows at most.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

namespace roaring::api {
struct roaring64_bitmap_s;
}

namespace nearjoin::delta {

class RowSet {
 public:
  RowSet() = default;
  // It owns the bitmap.
  explicit RowSet(roaring::api::roaring64_bitmap_s* bitmap) : bitmap_(bitmap) {}

  void Add(std::span<const uint64_t> rows);

  uint64_t size() const;
  uint64_t CountBelow(uint64_t row) const;
  // The number that is not in the set, and has so many others of that kind below it.
  uint64_t AbsentAfter(uint64_t others) const;
  // Both go upwards.
  void ForEach(uint64_t first, uint64_t end, const std::function<void(uint64_t)>& visit) const;
  std::vector<uint64_t> List(uint64_t first = 0, uint64_t end = UINT64_MAX) const;

 private:
  struct Free {
    void operator()(roaring::api::roaring64_bitmap_s* bitmap) const;
  };

  std::unique_ptr<roaring::api::roaring64_bitmap_s, Free> bitmap_;  // An empty set needs none.
};

}  // namespace nearjoin::delta
