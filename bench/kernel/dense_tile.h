// The sieve's rival, for unit vectors under cosine: a dense tile of bytes on each zone's principal axes.
//
// A zone is a run of lists, with a centre `a`. A row's `r` is its offset from its centroid `c`, and a query's
// `p` is `x - a`. A pair's cap is `x.c + a.r + P.R + margin (|p_tail|^2 + |r_tail|^2) / 2`, where P and R are
// the heads in bytes. As in a sieve, pairs are ranked by the lower of merit and cap.
#pragma once

#include <Eigen/Dense>
#include <vector>

#include "kernel/array.h"
#include "kernel/search.h"

namespace nearjoin {

struct DenseTile {
  struct Zone {
    Eigen::VectorXf centre;
    Eigen::MatrixXf axes;  // One in each row.
    float head_scale = 0;
  };

  // Its rows lie in blocks of 64.
  struct List {
    size_t first_row = 0;
    size_t rows = 0;
    float scale = 0;
    kernel::Array<uint8_t> heads;   // By block, four axes, row.
    kernel::Array<int32_t> starts;  // What a row adds to its cap, in units of the heads' product.
    kernel::Array<uint8_t> codes;   // Of all dimensions, by row.
    kernel::Array<float> biases;
  };

  // The rows are ordered by list. `axes` is a multiple of 4, and the dimensions are one of 64.
  DenseTile(const ShardInput& input, size_t axes, float margin);

  Hits Find(const Search& search) const;

  Matrix base;
  Matrix centroids;
  size_t axes;
  float margin;
  std::vector<Zone> zones;
  std::vector<List> lists;
};

}  // namespace nearjoin
