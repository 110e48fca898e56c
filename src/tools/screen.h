// Multiplies every pair in float32, to tell the few that deserve their score in float64.
#pragma once

#include <hwy/aligned_allocator.h>

#include <functional>
#include <span>
#include <vector>

#include "plan/job.pb.h"

namespace nearjoin::tools {

class Screen {
 public:
  static constexpr size_t kTileQueries = 32;
  static constexpr size_t kTileRows = 6;

  Screen(JobSpec::Metric metric, size_t queries, size_t dims);

  void Set(size_t query, std::span<const double> vector);

  // Visits every pair whose PlainScore is no worse than the query's `worst`, and a few others. `rows` has
  // whole vectors. `visit` may improve `worst`.
  void ForEachCandidate(std::span<const double> rows, std::span<const double> worst,
                        const std::function<void(size_t query, size_t row)>& visit) const;

 private:
  // A pair's merit is its cosine times both factors, less both tolls.
  struct Terms {
    double factor = 0;
    double toll = 0;
  };

  // Also writes the unit vector, a value at every `stride`.
  Terms Split(std::span<const double> vector, float* unit, size_t stride) const;

  JobSpec::Metric metric_;
  size_t dims_;
  std::vector<Terms> terms_;
  hwy::AlignedVector<float> tiles_;  // The queries' unit vectors: by tile, then dim, then query.
};

}  // namespace nearjoin::tools
