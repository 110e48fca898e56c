// Equal queries with equal floors have equal hits, so a search with many of them asks for each only once.
// They are often zeros for missing vectors, which under l2 nearly tie with every row of length 1.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "kernel/search.h"

namespace nearjoin::kernel {

class Repeats {
 public:
  // Empty unless a sample shows repeats, and the search has no probes and rules no pair out.
  static std::optional<Repeats> Of(const Search& search);

  static uint64_t BytesFor(uint64_t queries, uint32_t dims);

  // It points into this object.
  Search Distinct() const;
  // From the hits of that search to those of the whole.
  Hits Expand(const Hits& distinct) const;

 private:
  explicit Repeats(const Search& search);

  Search whole_;
  std::vector<char> values_;
  std::vector<double> floors_;
  std::vector<uint32_t> distinct_of_query_;
};

}  // namespace nearjoin::kernel
