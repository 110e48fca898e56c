// Reads the queries, and cuts them into blocks.
#pragma once

#include <vector>

#include "exchange/product.h"
#include "partition/broadcasts.h"

namespace nearjoin {

uint32_t BlocksOf(const Plan& plan);
// Adds the steps that cut the queries into blocks, if the plan has any.
void AddQueryDeal(Plan& plan);

// Where each block finds its queries.
class BlockQueries {
 public:
  // The plan outlives it.
  explicit BlockQueries(const Plan& plan);

  Need Of(const Step& step, uint32_t block, const Broadcasts& broadcasts) const;
  // The stripe with the middle of each block, and then of each bundle.
  std::vector<uint32_t> HomeStripes(const Deal& queries, const Deal& base) const;

 private:
  const Plan& plan_;
  std::vector<uint32_t> first_blocks_;
  std::vector<uint32_t> group_of_block_;
};

}  // namespace nearjoin
