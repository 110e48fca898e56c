// Queries are read and validated once, and staged as blocks that any worker can fetch.
#pragma once

#include <cstdint>
#include <vector>

#include "base/pool.h"
#include "join/scratch.h"
#include "plan/plan.pb.h"
#include "table/rows.h"

namespace nearjoin {

// Each query range is cut into equal blocks. Gives the first block of each range, then the total.
std::vector<uint32_t> FirstBlocks(const Plan& plan);

class Staging {
 public:
  Staging(const Plan& plan, const Scratch& scratch, uint64_t identity);

  // `queries` are the valid rows of that range. If blocks are read in place, only their ids are kept.
  void Write(uint32_t range, const Rows& queries) const;
  Rows ReadBlock(uint32_t block) const;

  // Throws kInput if an id of this partition repeats, naming the id and its files.
  void CheckIds(uint32_t partition, Store& store, Pool& store_pool) const;

 private:
  const Plan& plan_;
  const Scratch& scratch_;
  uint64_t identity_;
  std::vector<uint32_t> first_blocks_;
};

}  // namespace nearjoin
