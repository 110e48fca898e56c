// Brute force: all valid base rows for each query, in the order of a result.
#pragma once

#include <vector>

#include "search/inputs.h"
#include "support/brute_force.h"

namespace nearjoin::search {

// By query. That of an invalid query is empty.
using Rankings = std::vector<std::vector<brute_force::Scored>>;

inline bool IsDistance(const JobSpec& spec) {
  return spec.metric() == JobSpec::L2 || spec.metric() == JobSpec::HAMMING;
}

Rankings RankAll(const Inputs& inputs);

}  // namespace nearjoin::search
