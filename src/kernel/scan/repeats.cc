#include "kernel/scan/repeats.h"

#include <algorithm>
#include <bit>
#include <string_view>
#include <utility>

#include "base/hash.h"

namespace nearjoin::kernel {
namespace {

std::string_view BytesOf(const Search& search, size_t query) {
  return {static_cast<const char*>(search.queries.Slice(query, 1).data), search.queries.row_bytes()};
}

uint64_t FloorBits(const Search& search, size_t query) {
  return search.floors.empty() ? 0 : std::bit_cast<uint64_t>(search.floors[query]);
}

// The hashes and numbers of `count` evenly spread queries, sorted.
std::vector<std::pair<uint64_t, uint32_t>> SortByHash(const Search& search, size_t count) {
  std::vector<std::pair<uint64_t, uint32_t>> hashes(count);
  for (size_t i = 0; i < count; ++i) {
    const size_t query = i * search.queries.rows / count;
    hashes[i] = {Hash(BytesOf(search, query), FloorBits(search, query)), query};
  }
  std::ranges::sort(hashes);
  return hashes;
}

}  // namespace

std::optional<Repeats> Repeats::Of(const Search& search) {
  constexpr size_t kSampleQueries = 128;
  constexpr size_t kFewestRepeats = 3;
  if (search.excluded || !search.condition.empty() || !search.probes.offsets.empty()) return std::nullopt;
  const auto hashes = SortByHash(search, std::min(kSampleQueries, search.queries.rows));
  size_t repeats = 0;
  for (size_t i = 1; i < hashes.size(); ++i) repeats += hashes[i].first == hashes[i - 1].first;
  return repeats < kFewestRepeats ? std::nullopt : std::optional(Repeats(search));
}

Repeats::Repeats(const Search& search) : whole_(search), distinct_of_query_(search.queries.rows) {
  // First each query gets the first one that equals it.
  const auto hashes = SortByHash(search, search.queries.rows);
  size_t distinct = 0;
  uint32_t first = hashes.front().second;
  for (const auto& [hash, query] : hashes) {
    if (BytesOf(search, query) != BytesOf(search, first) ||
        FloorBits(search, query) != FloorBits(search, first))
      first = query;
    distinct_of_query_[query] = first;
    distinct += first == query;
  }
  // The distinct queries keep their order, in which near ones may be adjacent.
  values_.reserve(distinct * search.queries.row_bytes());
  uint32_t next = 0;
  for (uint32_t query = 0; query < search.queries.rows; ++query) {
    uint32_t& number = distinct_of_query_[query];
    if (number != query) {
      number = distinct_of_query_[number];
      continue;
    }
    number = next++;
    const std::string_view bytes = BytesOf(search, query);
    values_.insert(values_.end(), bytes.begin(), bytes.end());
    if (!search.floors.empty()) floors_.push_back(search.floors[query]);
  }
}

uint64_t Repeats::BytesFor(uint64_t queries, uint32_t dims) { return queries * (dims * sizeof(double) + 32); }

Search Repeats::Distinct() const {
  const Matrix& queries = whole_.queries;
  Search search = whole_;
  search.queries = {values_.data(), values_.size() / queries.row_bytes(), queries.dims, queries.is_double};
  search.floors = floors_;
  return search;
}

Hits Repeats::Expand(const Hits& distinct) const {
  Hits hits{{0}};
  for (const uint32_t number : distinct_of_query_) {
    hits.offsets.push_back(hits.offsets.back() + distinct.offsets[number + 1] - distinct.offsets[number]);
  }
  hits.rows.reserve(hits.offsets.back());
  hits.merits.reserve(hits.offsets.back());
  for (const uint32_t number : distinct_of_query_) {
    const uint32_t begin = distinct.offsets[number];
    const uint32_t end = distinct.offsets[number + 1];
    hits.rows.insert(hits.rows.end(), distinct.rows.begin() + begin, distinct.rows.begin() + end);
    hits.merits.insert(hits.merits.end(), distinct.merits.begin() + begin, distinct.merits.begin() + end);
  }
  hits.pairs = distinct.pairs / (distinct.offsets.size() - 1) * distinct_of_query_.size();
  return hits;
}

}  // namespace nearjoin::kernel
