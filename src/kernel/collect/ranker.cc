#include "kernel/collect/ranker.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "kernel/score.h"

namespace nearjoin::kernel {
namespace {

size_t MostAdmitted(uint32_t k) { return 4 * size_t{k} + 64; }

}  // namespace

Ranker::Ranker(TopKState& top_k)
    : top_k_(top_k),
      shard_(top_k.shard()),
      k_(top_k.k()),
      admitted_(MostAdmitted(k_)),
      keys_(admitted_.size()),
      sorted_(admitted_.size()),
      places_(top_k.search().distinct ? k_ : 0) {}

uint64_t Ranker::BytesFor(uint32_t k) {
  return MostAdmitted(k) * (2 * sizeof(Scored) + sizeof(uint64_t)) + 512;
}

void Ranker::Add(const Rescoring& scored) {
  const Array<uint32_t>& next_copy = shard_.packed.next_copy;
  const QueryState& state = top_k_[scored.query];
  const bool may_rule_out = top_k_.gate().has_condition() || top_k_.search().excluded ||
                            (shard_.packed.signs.twins.size() > 0 && !top_k_.IsSieved(scored.query));
  for (size_t i = 0; i < scored.rows.size(); ++i) {
    uint32_t row = scored.rows[i];
    const double uncapped = scored.merits[i];
    const double merit =
        scored.caps != nullptr ? std::min(uncapped, top_k_.MeritAt(scored.query, scored.caps[i])) : uncapped;
    if (!may_rule_out && merit > state.least_merit && next_copy[row] == kNoCopy) [[likely]] {
      Append(scored.query, {merit, row, uncapped});
      continue;
    }
    // Until one is ruled out, only the first copy of each group matters.
    for (bool by_group = top_k_.search().distinct; row != kNoCopy;) {
      const Verdict verdict = Admit(scored.query, {merit, row, uncapped});
      if (verdict == kTooPoor) break;
      // Ties are slow to sort, and only merged rows can refuse the next.
      if (verdict == kAdmitted && next_copy[row] != kNoCopy && admitted_count_ >= k_)
        MergeAdmitted(scored.query);
      by_group &= verdict == kAdmitted;
      row = by_group ? shard_.groups[row].next_of_other : next_copy[row];
    }
  }
  MergeAdmitted(scored.query);
}

void Ranker::AddSingly(const Rescoring& scored) {
  for (size_t i = 0; i < scored.rows.size(); ++i) Admit(scored.query, {scored.merits[i], scored.rows[i]});
  MergeAdmitted(scored.query);
}

void Ranker::AddZeros(uint32_t query, Support support, std::span<const uint32_t> rows) {
  size_t admitted = 0;
  for (const uint32_t row : rows) {
    if (support != 0 && (shard_.supports.OfRow(row) & support) != 0) continue;
    if (Admit(query, {0.0, row}) == kTooPoor) break;
    // Only merged rows can refuse the next.
    if (++admitted % k_ == 0) MergeAdmitted(query);
  }
  MergeAdmitted(query);
}

inline Ranker::Verdict Ranker::Admit(uint32_t query, Scored scored) {
  const QueryState& state = top_k_[query];
  if (scored.merit < state.least_merit) return kTooPoor;
  if (state.kept == k_ && scored.merit == state.least_merit &&
      !shard_.row_before(scored.row, top_k_.BestRows(query)[k_ - 1])) {
    return kTooPoor;
  }
  if (top_k_.PrefersTwin(query, scored.row) || !top_k_.gate().Admits(query, scored.row, scored.uncapped))
    return kRuledOut;
  if (top_k_.search().stood_for) scored.row = top_k_.search().stood_for(query, scored.row);
  Append(query, scored);
  return kAdmitted;
}

inline void Ranker::Append(uint32_t query, Scored scored) {
  admitted_[admitted_count_++] = scored;
  if (admitted_count_ == admitted_.size()) MergeAdmitted(query);
}

// Sorts by the merits' leading bits without branches, and then mends the few runs that those leave tied.
void Ranker::SortAdmitted() {
  const size_t count = admitted_count_;
  const uint64_t index_mask = std::bit_ceil(count) - 1;
  for (size_t i = 0; i < count; ++i) keys_[i] = (DescendingBits(admitted_[i].merit) & ~index_mask) | i;
  if (count > 1) hwy::VQSort(keys_.data(), count, hwy::SortAscending());
  for (size_t i = 0; i < count; ++i) sorted_[i] = admitted_[keys_[i] & index_mask];
  for (size_t first = 0, end = 1; first < count; first = end++) {
    while (end < count && (keys_[end] ^ keys_[first]) <= index_mask) ++end;
    if (end - first == 1) continue;
    std::sort(&sorted_[first], &sorted_[end], [&](const Scored& a, const Scored& b) { return Before(a, b); });
  }
}

void Ranker::MergeAdmitted(uint32_t query) {
  if (admitted_count_ == 0) return;
  SortAdmitted();
  const size_t fresh = std::exchange(admitted_count_, 0);
  top_k_.search().distinct ? MergeGroups(query, fresh) : MergeRows(query, std::min<size_t>(fresh, k_));
  QueryState& state = top_k_[query];
  if (state.kept < k_) return;
  state.least_merit = top_k_.BestMerits(query)[k_ - 1];
  state.RaiseFloor(top_k_.SureFloor(query));
}

inline void Ranker::MergeRows(uint32_t query, size_t fresh) {
  QueryState& state = top_k_[query];
  double* merits = top_k_.BestMerits(query);
  uint32_t* rows = top_k_.BestRows(query);
  double* uncapped = top_k_.BestUncapped(query);
  // From the back, in place. What would land beyond the k-th place is dropped.
  size_t old = state.kept;
  state.kept = std::min<size_t>(old + fresh, k_);
  while (fresh > 0) {
    const bool old_is_last = old > 0 && Before(sorted_[fresh - 1], {merits[old - 1], rows[old - 1]});
    const Scored last = old_is_last ? Scored{merits[old - 1], rows[old - 1]} : sorted_[fresh - 1];
    --(old_is_last ? old : fresh);
    if (old + fresh >= k_) continue;
    merits[old + fresh] = last.merit;
    rows[old + fresh] = last.row;
    if (uncapped != nullptr) uncapped[old + fresh] = old_is_last ? uncapped[old] : last.uncapped;
  }
}

void Ranker::MergeGroups(uint32_t query, size_t fresh) {
  QueryState& state = top_k_[query];
  double* merits = top_k_.BestMerits(query);
  uint32_t* rows = top_k_.BestRows(query);
  double* uncapped = top_k_.BestUncapped(query);
  const auto old_at = [&](size_t i) {
    return Scored{merits[i], rows[i], (uncapped != nullptr ? uncapped : merits)[i]};
  };
  places_.Reset(std::min<size_t>(state.kept + fresh, k_));
  for (size_t old = 0, next = 0; places_.size() < k_ && (old < state.kept || next < fresh);) {
    const bool takes_old = next == fresh || (old < state.kept && Before(old_at(old), sorted_[next]));
    // If its group has a place already, the next row overwrites it.
    const Scored& best = admitted_[places_.size()] = takes_old ? old_at(old++) : sorted_[next++];
    places_.PlaceOf(shard_.groups[best.row].group);
  }
  state.kept = places_.size();
  for (size_t i = 0; i < state.kept; ++i) {
    merits[i] = admitted_[i].merit;
    rows[i] = admitted_[i].row;
    if (uncapped != nullptr) uncapped[i] = admitted_[i].uncapped;
  }
}

inline bool Ranker::Before(const Scored& a, const Scored& b) const {
  return a.merit != b.merit ? a.merit > b.merit : shard_.row_before(a.row, b.row);
}

}  // namespace nearjoin::kernel
