// The result of a search while it is being filled: room for k hits for each query.
#pragma once

#include <cstdint>

#include "base/pool.h"
#include "kernel/search.h"

namespace nearjoin::kernel {

// A view of the room of consecutive queries.
struct HitRoom {
  HitRoom From(size_t query) const { return {k, merits + query * k, rows + query * k, counts + query}; }

  uint32_t k;
  double* merits;
  uint32_t* rows;
  uint32_t* counts;
};

class HitTable {
 public:
  HitTable(size_t queries, uint32_t k, Pool& pool);

  static uint64_t BytesFor(uint64_t queries, uint32_t k);

  HitRoom room() { return {k_, hits_.merits.data(), hits_.rows.data(), &hits_.offsets[1]}; }

  // Closes the gaps of queries with fewer than k hits.
  Hits Finish(uint64_t pairs) &&;

 private:
  uint32_t k_;
  Hits hits_;
};

}  // namespace nearjoin::kernel
