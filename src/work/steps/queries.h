// Reads the queries, and cuts them into blocks.
#pragma once

#include <vector>

#include "exchange/product.h"
#include "partition/findings.h"

namespace nearjoin {

uint32_t BlocksOf(const Plan& plan);

// Where each block finds its queries.
class BlockQueries {
 public:
  // The plan outlives it.
  explicit BlockQueries(const Plan& plan);

  Need Of(const Step& step, uint32_t block, const Findings& findings) const;

 private:
  const Plan& plan_;
  std::vector<uint32_t> first_blocks_;
  std::vector<uint32_t> group_of_block_;
};

}  // namespace nearjoin
