#include "join/candidates.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "partition/ids.h"
#include "table/rows.h"

namespace nearjoin {

Candidates Candidates::Slice(size_t first_query, size_t count) const {
  Candidates slice = None(count);
  for (size_t query = 0; query <= count; ++query)
    slice.offsets[query] = offsets[first_query + query] - offsets[first_query];
  if (slice.size() > 0) slice.rows = rows->Slice(offsets[first_query], static_cast<int64_t>(slice.size()));
  return slice;
}

Candidates Candidates::SpreadOver(std::span<const uint32_t> chosen, size_t all) const {
  Require(chosen.size() == queries(), "candidates for each query of the tile");
  Candidates spread{std::vector<uint32_t>(all + 1), rows};
  for (size_t query = 0; query < chosen.size(); ++query)
    spread.offsets[chosen[query] + 1] = offsets[query + 1] - offsets[query];
  std::partial_sum(spread.offsets.begin(), spread.offsets.end(), spread.offsets.begin());
  return spread;
}

Candidates Concatenate(std::span<const Candidates> all) {
  Candidates joined = Candidates::None(0);
  std::vector<Batch> batches;
  for (const Candidates& more : all) {
    const uint32_t before = joined.size();
    for (const uint32_t end : std::span(more.offsets).subspan(1)) joined.offsets.push_back(before + end);
    if (more.size() > 0) batches.push_back(more.rows);
  }
  if (!batches.empty()) joined.rows = Concatenate(batches);
  return joined;
}

Candidates Merge(std::vector<Candidates> all, uint32_t k) {
  const size_t queries = all.front().queries();
  std::erase_if(all, [](const Candidates& source) { return source.size() == 0; });
  if (all.empty()) return Candidates::None(queries);
  if (all.size() == 1) return std::move(all.front());

  std::vector<Batch> batches;
  for (const Candidates& source : all) {
    Require(source.queries() == queries, "candidates for the same block");
    batches.push_back(source.rows);
  }
  const Batch rows = Concatenate(batches);
  const auto merits = ValuesOf<double>(*rows, Candidates::kMerit);
  const auto positions = ValuesOf<uint64_t>(*rows, Rows::kPosition);
  const Ids ids(*rows->column(Rows::kId));
  const auto before = [&](uint32_t a, uint32_t b) {
    if (merits[a] != merits[b]) return merits[a] > merits[b];
    const auto by_id = ids.Compare(a, ids, b);
    return by_id != 0 ? by_id < 0 : positions[a] < positions[b];
  };

  std::vector<uint32_t> offsets{0}, chosen, best, next;
  offsets.reserve(queries + 1);
  chosen.reserve(std::min(merits.size(), queries * k));
  for (size_t query = 0; query < queries; ++query) {
    best.clear();
    uint32_t first = 0;
    for (const Candidates& source : all) {
      const auto more = std::views::iota(first + source.offsets[query], first + source.offsets[query + 1]);
      first += source.size();
      if (more.empty()) continue;
      next.clear();
      std::ranges::set_union(best, more, std::back_inserter(next), before);
      next.resize(std::min<size_t>(next.size(), k));
      best.swap(next);
    }
    chosen.insert(chosen.end(), best.begin(), best.end());
    offsets.push_back(chosen.size());
  }
  return {std::move(offsets), Take(rows, ToArray(std::move(chosen)))};
}

Floors FloorsOf(const Candidates& candidates, uint32_t k, double threshold) {
  const auto queries = static_cast<int>(candidates.queries());
  Floors floors;
  floors.mutable_merits()->resize(queries, threshold);
  floors.mutable_id_keys()->resize(queries, std::numeric_limits<uint64_t>::max());
  if (candidates.size() == 0) return floors;
  const auto merits = ValuesOf<double>(*candidates.rows, Candidates::kMerit);
  const Ids ids(*candidates.rows->column(Rows::kId));
  for (int query = 0; query < queries; ++query) {
    const uint32_t kth = candidates.offsets[query] + k - 1;
    if (kth >= candidates.offsets[query + 1]) continue;
    floors.set_merits(query, merits[kth]);
    floors.set_id_keys(query, ids.Key(kth));
  }
  return floors;
}

SealedCandidates SealCandidates(const Candidates& candidates, uint64_t identity) {
  SealedCandidates sealed;
  sealed.mutable_counts()->Reserve(static_cast<int>(candidates.queries()));
  for (size_t query = 0; query < candidates.queries(); ++query)
    sealed.add_counts(candidates.offsets[query + 1] - candidates.offsets[query]);
  if (candidates.size() > 0) sealed.set_rows(SealBatch(candidates.rows, identity));
  return sealed;
}

Candidates UnsealCandidates(SealedCandidates sealed, uint64_t identity) {
  Candidates candidates = Candidates::None(sealed.counts_size());
  std::partial_sum(sealed.counts().begin(), sealed.counts().end(), candidates.offsets.begin() + 1);
  if (candidates.size() > 0) {
    candidates.rows = UnsealBatch(std::move(*sealed.mutable_rows()), identity);
    Require(std::cmp_equal(candidates.rows->num_rows(), candidates.size()), "a row for each candidate");
  }
  return candidates;
}

}  // namespace nearjoin
