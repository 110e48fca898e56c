// Finds the nearest of a set of centres, by comparing with them all.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "kmeans/lattice.h"

namespace nearjoin::kmeans {

struct Codebook {
  Codebook() = default;
  explicit Codebook(const Selection& centres);

  // For each row, its nearest centre's place in the selection.
  void Nearest(const Selection& rows, std::span<uint32_t> nearest) const;

  Frame frame;
  Panel panel;
};

// Items sorted by their group, and otherwise in the order given.
class Groups {
 public:
  Groups(std::span<const uint32_t> items, std::span<const uint32_t> group_of_item, size_t groups);

  std::span<const uint32_t> items() const { return items_; }
  size_t size() const { return starts_.size() - 1; }
  std::span<const uint32_t> operator[](size_t group) const {
    return std::span(items_).subspan(starts_[group], starts_[group + 1] - starts_[group]);
  }

 private:
  std::vector<uint32_t> items_;
  std::vector<uint32_t> starts_;
};

}  // namespace nearjoin::kmeans
