#include "kmeans/codebook.h"

#include <algorithm>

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

}  // namespace nearjoin::kmeans
