// A join of few queries with a large index, whose time would go to loading the rows and to the sample.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/choices.h"
#include "ivf/limits.h"
#include "plan/spec.h"
#include "plan/steps.h"
#include "table/snapshot.h"

namespace nearjoin {

inline constexpr uint64_t kLargestSmallBatch = 8192;

// It has a say in APPROX's rows, so it goes by sizes alone.
inline bool IsSmallBatch(const Plan& plan) {
  constexpr uint64_t kFewestRowsPerNeighbour = 12;
  const uint64_t queries = ExpectedMatches(plan.queries());
  return IndexWithLists(plan) != nullptr && queries > 0 && queries <= kLargestSmallBatch &&
         PaysInMethod("small batch", queries * NeighboursOfMethod(plan.spec()) * kFewestRowsPerNeighbour <=
                                         IndexWithLists(plan)->table().rows());
}

// A sampled query costs as much as a dozen others, so there are only as many as are sure to vouch for the
// recall.
inline uint64_t SampleOfSmallBatch(uint64_t queries, double recall) {
  constexpr double kDeviations = 4;
  constexpr double kCalibratingShare = 0.75;
  const auto needed = static_cast<double>(ivf::FewestToVouch(std::max(recall, 0.95)));
  return std::max<uint64_t>(queries / 16,
                            std::ceil((needed + kDeviations * std::sqrt(needed)) / kCalibratingShare));
}

}  // namespace nearjoin
