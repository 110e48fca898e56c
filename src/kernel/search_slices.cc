#include "kernel/search_slices.h"

#include <utility>

namespace nearjoin::kernel {

Search SliceOf(const Search& search, size_t first, size_t count) {
  Search slice = search;
  if (count == search.queries.rows) return slice;
  slice.queries = search.queries.Slice(first, count);
  slice.memo = nullptr;
  if (!search.floors.empty()) slice.floors = search.floors.subspan(first, count);
  if (!search.own_lists.empty()) slice.own_lists = search.own_lists.subspan(first, count);
  if (!search.probes.offsets.empty()) slice.probes.offsets = search.probes.offsets.subspan(first, count + 1);
  if (search.excluded) {
    slice.excluded = [&search, first](uint32_t query, uint32_t row) {
      return search.excluded(first + query, row);
    };
  }
  if (search.stood_for) {
    slice.stood_for = [&search, first](uint32_t query, uint32_t row) {
      return search.stood_for(first + query, row);
    };
  }
  slice.condition = search.condition.From(first);
  return slice;
}

void Append(Hits& hits, Hits next) {
  if (hits.offsets.size() <= 1) return void(hits = std::move(next));
  for (const uint32_t end : std::span(next.offsets).subspan(1))
    hits.offsets.push_back(hits.rows.size() + end);
  hits.rows.insert(hits.rows.end(), next.rows.begin(), next.rows.end());
  hits.merits.insert(hits.merits.end(), next.merits.begin(), next.merits.end());
  hits.uncapped.insert(hits.uncapped.end(), next.uncapped.begin(), next.uncapped.end());
  hits.pairs += next.pairs;
}

}  // namespace nearjoin::kernel
