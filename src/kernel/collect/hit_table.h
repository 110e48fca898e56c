// The result of a search while it is being filled: room for k hits for each query.
#pragma once

#include <cstdint>
#include <span>

#include "base/pool.h"
#include "kernel/array.h"
#include "kernel/search.h"

namespace nearjoin::kernel {

// A view of the room of consecutive queries.
struct HitRoom {
  HitRoom From(size_t query) const {
    return {k,
            filling,
            merits + query * k,
            rows + query * k,
            counts + query,
            uncapped != nullptr ? uncapped + query * k : nullptr};
  }

  uint32_t k;
  Filling filling;
  double* merits;
  uint32_t* rows;
  uint32_t* counts;
  double* uncapped;  // Null unless the search sieves.
};

// Where floors may leave most of a large k unused, time should follow the hits.
Filling FillingFor(uint32_t k, std::span<const double> floors);

class HitTable {
 public:
  HitTable(size_t queries, uint32_t k, Filling filling, bool capped, Pool& pool);

  static uint64_t BytesFor(uint64_t queries, uint32_t k, bool capped);

  HitRoom room() const { return room_; }

  // Closes the gaps of queries with fewer than k hits.
  Hits Finish(uint64_t pairs) &&;

 private:
  Hits hits_;  // A dense table is filled in place.
  Array<double> sparse_merits_;
  Array<uint32_t> sparse_rows_;
  Array<double> uncapped_;
  HitRoom room_;
};

}  // namespace nearjoin::kernel
