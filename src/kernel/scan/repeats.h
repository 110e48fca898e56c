// Equal queries with equal floors have equal hits, so a search with many of them asks for each only once.
// They are often zeros for missing vectors, which under l2 nearly tie with every row of length 1.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "kernel/search.h"

namespace nearjoin::kernel {

class Repeats {
 public:
  // Empty unless a sample shows repeats, and the search has neither probes nor a condition.
  static std::optional<Repeats> Of(const Search& search);

  static uint64_t BytesFor(uint64_t queries, uint32_t dims);

  // It points into this object. Equal queries mostly exclude one row each, so they ask for one more instead.
  Search Distinct() const;
  // The hits of the whole, from `find` on that search, and then on any queries that exclude more.
  Hits Find(const std::function<Hits(const Search&)>& find) const;

 private:
  // A copy of some of the queries.
  struct Some {
    void Fill(const Search& whole);
    Search PartOf(const Search& whole) const;

    std::vector<uint32_t> members;
    std::vector<char> values;
    std::vector<double> floors;
  };

  explicit Repeats(const Search& search);

  Search whole_;
  Some distinct_;
  std::vector<uint32_t> distinct_of_query_;
  std::vector<bool> is_shared_;  // By distinct query.
};

}  // namespace nearjoin::kernel
