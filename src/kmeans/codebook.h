// Finds the nearest of a set of centres, by comparing with them all.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "kmeans/lattice.h"

namespace nearjoin::kmeans {

struct Codebook {
  Codebook() = default;
  explicit Codebook(const PickedRows& centres);

  // Sets the panel, in the present frame.
  void Pack(const PickedRows& centres);

  // For each row, its nearest centre's place in the selection.
  void Nearest(const PickedRows& rows, std::span<uint32_t> nearest) const;

  Frame frame;
  Panel panel;
};

}  // namespace nearjoin::kmeans
