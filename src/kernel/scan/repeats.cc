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
  if ((search.excluded && (search.distinct || search.stops_at_first)) || !search.condition.empty() ||
      !search.probes.offsets.empty())
    return std::nullopt;
  const auto hashes = SortByHash(search, std::min(kSampleQueries, search.queries.rows));
  size_t repeats = 0;
  for (size_t i = 1; i < hashes.size(); ++i) repeats += hashes[i].first == hashes[i - 1].first;
  // With exclusions, the others' memory must make up for one more hit each.
  return repeats < std::max(kFewestRepeats, search.excluded ? hashes.size() / 4 : 0)
             ? std::nullopt
             : std::optional(Repeats(search));
}

Repeats::Repeats(const Search& search)
    : whole_(search), distinct_of_query_(search.queries.rows), is_shared_(search.queries.rows) {
  // First each query gets the first one that equals it.
  const auto hashes = SortByHash(search, search.queries.rows);
  uint32_t first = hashes.front().second;
  for (const auto& [hash, query] : hashes) {
    if (BytesOf(search, query) != BytesOf(search, first) ||
        FloorBits(search, query) != FloorBits(search, first))
      first = query;
    distinct_of_query_[query] = first;
  }
  // The distinct queries keep their order, in which near ones may be adjacent.
  for (uint32_t query = 0; query < search.queries.rows; ++query) {
    uint32_t& number = distinct_of_query_[query];
    if (number == query) {
      number = distinct_.members.size();
      distinct_.members.push_back(query);
    } else {
      number = distinct_of_query_[number];
      is_shared_[number] = true;
    }
  }
  distinct_.Fill(search);
}

uint64_t Repeats::BytesFor(uint64_t queries, uint32_t dims) { return queries * (dims * sizeof(double) + 32); }

void Repeats::Some::Fill(const Search& whole) {
  values.reserve(members.size() * whole.queries.row_bytes());
  for (const uint32_t query : members) {
    const std::string_view bytes = BytesOf(whole, query);
    values.insert(values.end(), bytes.begin(), bytes.end());
    if (!whole.floors.empty()) floors.push_back(whole.floors[query]);
  }
}

Search Repeats::Some::PartOf(const Search& whole) const {
  Search search = whole;
  search.queries = {values.data(), members.size(), whole.queries.dims, whole.queries.is_double};
  search.floors = floors;
  search.memo = nullptr;
  if (whole.excluded)
    search.excluded = [this, &whole](uint32_t query, uint32_t row) {
      return whole.excluded(members[query], row);
    };
  return search;
}

Search Repeats::Distinct() const {
  Search search = distinct_.PartOf(whole_);
  if (!search.excluded) return search;
  ++search.k;
  search.excluded = [this, own = search.excluded](uint32_t query, uint32_t row) {
    return !is_shared_[query] && own(query, row);
  };
  return search;
}

Hits Repeats::Find(const std::function<Hits(const Search&)>& find) const {
  const Hits distinct = find(Distinct());
  // Calls take(hit) for the query's first k hits that it may have. False if it may lack some.
  const auto for_each_hit = [&](uint32_t query, const auto& take) {
    const uint32_t begin = distinct.offsets[distinct_of_query_[query]];
    const uint32_t end = distinct.offsets[distinct_of_query_[query] + 1];
    uint32_t taken = 0;
    for (uint32_t hit = begin; hit < end && taken < whole_.k; ++hit) {
      if (whole_.excluded && whole_.excluded(query, distinct.rows[hit])) continue;
      take(hit);
      ++taken;
    }
    return taken == whole_.k || end - begin <= whole_.k;
  };
  Some lacking;
  size_t most_hits = 0;
  for (uint32_t query = 0; query < whole_.queries.rows; ++query) {
    if (!for_each_hit(query, [&](uint32_t) { ++most_hits; })) lacking.members.push_back(query);
  }
  lacking.Fill(whole_);
  const Hits own = lacking.members.empty() ? Hits() : find(lacking.PartOf(whole_));

  Hits hits{{0}};
  most_hits = std::min(most_hits + own.rows.size(), whole_.queries.rows * whole_.k);
  hits.rows.reserve(most_hits);
  hits.merits.reserve(most_hits);
  const auto append = [&](const Hits& from, uint32_t hit) {
    hits.rows.push_back(from.rows[hit]);
    hits.merits.push_back(from.merits[hit]);
  };
  for (uint32_t query = 0, next = 0; query < whole_.queries.rows; ++query) {
    if (next < lacking.members.size() && lacking.members[next] == query) {
      for (uint32_t hit = own.offsets[next]; hit < own.offsets[next + 1]; ++hit) append(own, hit);
      ++next;
    } else {
      for_each_hit(query, [&](uint32_t hit) { append(distinct, hit); });
    }
    hits.offsets.push_back(hits.rows.size());
  }
  hits.pairs = distinct.pairs / (distinct.offsets.size() - 1) * distinct_of_query_.size();
  return hits;
}

}  // namespace nearjoin::kernel
