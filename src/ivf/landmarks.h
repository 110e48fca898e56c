// Lists with adjacent numbers are mostly neighbours. So a few points can stand for each of a panel's groups,
// and tell a query which groups to weigh first.
#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "base/matrix.h"
#include "kmeans/rough_panel.h"

namespace nearjoin::ivf {

// False where it is as quick to weigh every list. `rivals` is as in Lists.
bool LandmarksPay(size_t lists, double rivals);

struct Landmarks {
  Landmarks(const Matrix& centroids, const kmeans::Frame& frame);

  std::vector<uint32_t> groups;  // By landmark.
  kmeans::Panel panel;
  kmeans::RoughPanel rough{panel};
  // How many groups the latest queries have needed. It changes only the speed.
  mutable std::atomic<size_t> usual_groups = 0;
};

}  // namespace nearjoin::ivf
