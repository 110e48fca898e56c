// Flat k-means, which one node of the tree runs on its rows.
#pragma once

#include <cstdint>
#include <vector>

#include "base/pool.h"
#include "kmeans/lattice.h"

namespace nearjoin::kmeans {

// At most `clusters` centres of like weight, one after another, each near the one before.
// The rows must be in random order and no fewer than `clusters`.
std::vector<double> FindCentres(const PickedRows& rows, uint32_t clusters, Pool& pool);

}  // namespace nearjoin::kmeans
