#include "kmeans/codebook.h"

namespace nearjoin::kmeans {

Codebook::Codebook(const PickedRows& centres) : frame(Frame::Around(centres)) { Pack(centres); }

void Codebook::Pack(const PickedRows& centres) {
  Points points(centres.size(), centres.matrix.dims);
  Place(centres, frame, points);
  panel = Panel(points);
}

void Codebook::Nearest(const PickedRows& rows, std::span<uint32_t> nearest) const {
  panel.Nearest(rows, frame, nearest);
}

}  // namespace nearjoin::kmeans
