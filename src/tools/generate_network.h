// A small random network, which bends a few dims into many as a text model does. Near rows then agree even on
// the weakest axes, which those of a Gaussian cluster do not. Its products are sums of integers, so every CPU
// gets the same bits.
#pragma once

#include <cstdint>
#include <functional>

#include "base/matrix.h"
#include "kmeans/lattice.h"

namespace nearjoin {

class RandomNetwork {
 public:
  // `normal` draws the weights.
  RandomNetwork(uint32_t in_dims, uint32_t out_dims, const std::function<float()>& normal);

  // Writes a unit vector for each row, which depends on that row's direction alone.
  void Apply(const Matrix& rows, float* out) const;

 private:
  kmeans::Panel hidden_;
  kmeans::Panel output_;
};

}  // namespace nearjoin
