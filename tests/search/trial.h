// One seed: a series of joins of two tables, run on several clusters.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace nearjoin::search {

struct Verdict {
  std::string failure;             // Empty if all answers were right.
  std::vector<std::string> pairs;  // Those that it reached. See NameOfPair.
};

// A process runs one at a time.
Verdict TrySeed(uint64_t seed);

}  // namespace nearjoin::search
