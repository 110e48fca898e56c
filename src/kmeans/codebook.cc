#include "kmeans/codebook.h"

namespace nearjoin::kmeans {

Codebook::Codebook(const PickedRows& centres) : frame(Frame::Around(centres)) { Pack(centres); }

void Codebook::Pack(const PickedRows& centres) {
  Points points(centres.size(), centres.matrix.dims);
  Place(centres, frame, points);
  panel = Panel(points);
}

void Codebook::Nearest(const PickedRows& rows, std::span<uint32_t> nearest, size_t among) const {
  panel.Nearest(rows, frame, DivideUp(among, Panel::kGroup), nearest);
}

}  // namespace nearjoin::kmeans
