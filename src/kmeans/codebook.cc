#include "kmeans/codebook.h"

#include <algorithm>
#include <numeric>

namespace nearjoin::kmeans {

Codebook::Codebook(const Selection& centres) : frame(Frame::Around(centres)) {
  Points points(centres.size(), centres.matrix.dims);
  Place(centres, frame, points);
  panel = Panel(points);
}

void Codebook::Nearest(const Selection& rows, std::span<uint32_t> nearest) const {
  constexpr size_t kBatch = 128;
  Points points(std::min(kBatch, rows.size()), rows.matrix.dims);
  for (size_t first = 0; first < rows.size(); first += kBatch) {
    const size_t count = std::min(kBatch, rows.size() - first);
    Place(rows.Slice(first, count), frame, points);
    panel.Nearest(points, 0, nearest.subspan(first, count));
  }
}

Groups::Groups(std::span<const uint32_t> items, std::span<const uint32_t> group_of_item, size_t groups)
    : items_(items.size()), starts_(groups + 1) {
  for (const uint32_t group : group_of_item) ++starts_[group];
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
  for (size_t i = items.size(); i-- > 0;) items_[--starts_[group_of_item[i]]] = items[i];
}

}  // namespace nearjoin::kmeans
