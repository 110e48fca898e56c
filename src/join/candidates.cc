#include "join/candidates.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>
#include <compare>
#include <functional>
#include <limits>
#include <numeric>
#include <utility>

#include "base/arrow_status.h"
#include "base/checksum.h"
#include "base/choices.h"
#include "base/count_up.h"
#include "base/error.h"
#include "base/ragged.h"
#include "partition/ids.h"
#include "table/file/file_bytes.h"
#include "table/rows.h"

namespace nearjoin {
namespace {

// Consecutive candidates of one query.
struct CandidateRange {
  uint32_t first;
  uint32_t end;
};

class RowRanking {
 public:
  explicit RowRanking(const arrow::RecordBatch& rows)
      : merits_(ValuesOf<double>(rows, Candidates::kMerit)),
        positions_(ValuesOf<uint64_t>(rows, Rows::kPosition)),
        ids_(*rows.column(Rows::kId)),
        groups_(std::static_pointer_cast<arrow::LargeBinaryArray>(rows.GetColumnByName(Candidates::kGroup))) {
    const int column = rows.schema()->GetFieldIndex(Candidates::kUncapped);
    uncapped_ = column < 0 ? merits_ : ValuesOf<double>(rows, column);
  }

  bool IsBefore(uint32_t a, uint32_t b) const {
    return merits_[a] != merits_[b] ? merits_[a] > merits_[b] : OrderOfTie(a, b) < 0;
  }

  // Writes the best of both, each once, as far as `out` has room. Returns how many.
  size_t Unite(std::span<const uint32_t> best, CandidateRange run, std::span<uint32_t> out) const {
    size_t count = 0;
    size_t next = 0;
    absl::flat_hash_set<std::string_view> groups(
        groups_ ? std::min(out.size(), best.size() + run.end - run.first) : 0);
    // A query that goes on to meet every row meets some again, and then with no cap.
    const auto take = [&](uint32_t row) {
      if (groups_ && groups_->value_length(row) > 0 && !groups.insert(groups_->GetView(row)).second) return;
      const auto is_same = [&](uint32_t earlier) { return positions_[earlier] == positions_[row]; };
      if (merits_[row] == uncapped_[row] || std::ranges::none_of(out.first(count), is_same))
        out[count++] = row;
    };
    while (count < out.size() && next < best.size() && run.first < run.end) {
      const uint32_t old = best[next];
      bool takes_old = merits_[old] >= merits_[run.first];
      bool takes_new = !takes_old;
      if (merits_[old] == merits_[run.first]) [[unlikely]] {
        const auto order = OrderOfTie(old, run.first);
        takes_old = order <= 0;
        takes_new = order >= 0;
      }
      take(__builtin_unpredictable(takes_old) ? old : run.first);
      next += takes_old;
      run.first += takes_new;
    }
    while (count < out.size() && next < best.size()) take(best[next++]);
    while (count < out.size() && run.first < run.end) take(run.first++);
    return count;
  }

 private:
  std::strong_ordering OrderOfTie(uint32_t a, uint32_t b) const {
    const auto by_id = ids_.Compare(a, ids_, b);
    return by_id != 0 ? by_id : positions_[a] <=> positions_[b];
  }

  std::span<const double> merits_;
  std::span<const double> uncapped_;
  std::span<const uint64_t> positions_;
  Ids ids_;
  std::shared_ptr<arrow::LargeBinaryArray> groups_;
};

constexpr int kFirstFurtherColumn = 3;
constexpr size_t kLongestTieBreaker = 256;  // No plan has room for it.

// So that their seal covers the true merits too.
uint64_t IdentityOfRows(const SealedCandidates& sealed, uint64_t identity) {
  const auto bytes = std::as_bytes(std::span(sealed.uncapping().data(), sealed.uncapping().size()));
  return Checksum({reinterpret_cast<const char*>(bytes.data()), bytes.size()}, identity);
}

}  // namespace

Candidates Candidates::Slice(size_t first_query, size_t count) const {
  Candidates slice = None(count);
  for (size_t query = 0; query <= count; ++query)
    slice.offsets[query] = offsets[first_query + query] - offsets[first_query];
  if (slice.size() > 0) slice.rows = rows->Slice(offsets[first_query], static_cast<int64_t>(slice.size()));
  return slice;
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

Candidates Merge(const Candidates& known, std::span<const PartialCandidates> found, uint32_t k) {
  std::vector<Batch> batches;
  if (known.size() > 0) batches.push_back(known.rows);
  std::vector<CandidateRange> runs;
  std::vector<uint32_t> query_of_run;
  uint32_t first = known.size();
  for (const auto& [queries, candidates] : found) {
    Require(queries.size() == candidates.queries(), "candidates for each query of the tile");
    if (candidates.size() == 0) continue;
    batches.push_back(candidates.rows);
    for (size_t i = 0; i < queries.size(); ++i) {
      if (candidates.offsets[i] == candidates.offsets[i + 1]) continue;
      runs.push_back({first + candidates.offsets[i], first + candidates.offsets[i + 1]});
      query_of_run.push_back(queries[i]);
    }
    first += candidates.size();
  }
  if (runs.empty()) return known;

  Candidates merged{std::vector<uint32_t>(known.queries() + 1), Concatenate(batches)};
  if (batches.size() == 1) {
    for (size_t run = 0; run < runs.size(); ++run)
      merged.offsets[query_of_run[run] + 1] = runs[run].end - runs[run].first;
    std::partial_sum(merged.offsets.begin(), merged.offsets.end(), merged.offsets.begin());
    return merged;
  }
  const Ragged<uint32_t> runs_of_query = GroupBy(query_of_run, known.queries());
  const RowRanking ranking(*merged.rows);
  std::vector<uint32_t> chosen(std::min<size_t>(first, known.queries() * k));
  std::vector<uint32_t> scratch(std::min(k, first));
  for (size_t query = 0; query < known.queries(); ++query) {
    uint32_t* best = chosen.data() + merged.offsets[query];
    size_t count = known.offsets[query + 1] - known.offsets[query];
    std::iota(best, best + count, known.offsets[query]);
    for (const uint32_t run : runs_of_query[query]) {
      count = ranking.Unite({best, count}, runs[run], scratch);
      std::copy_n(scratch.data(), count, best);
    }
    merged.offsets[query + 1] = merged.offsets[query] + count;
  }
  chosen.resize(merged.size());
  merged.rows = Take(merged.rows, ToArray(std::move(chosen)));
  return merged;
}

Candidates Uncapped(const Candidates& candidates) {
  const auto uncapped = candidates.Column<double>(Candidates::kUncapped);
  if (uncapped.empty()) return candidates;
  const int column = candidates.rows->schema()->GetFieldIndex(Candidates::kUncapped);
  const Batch swapped = Unwrap(
      candidates.rows->SetColumn(Candidates::kMerit, candidates.rows->schema()->field(Candidates::kMerit),
                                 candidates.rows->column(column)));
  const Batch rows = Unwrap(swapped->RemoveColumn(column));
  const RowRanking ranking(*rows);
  const auto is_before = std::bind_front(&RowRanking::IsBefore, &ranking);
  std::vector<uint32_t> order = CountUpTo(candidates.size());
  for (size_t query = 0; query < candidates.queries(); ++query) {
    const auto own = std::span(order).first(candidates.offsets[query + 1]).subspan(candidates.offsets[query]);
    if (!std::ranges::is_sorted(own, is_before)) std::ranges::sort(own, is_before);
  }
  return {candidates.offsets, Take(rows, ToArray(std::move(order)))};
}

Floors FloorsOf(const Candidates& candidates, uint32_t k, std::span<const double> thresholds,
                uint32_t spare) {
  const auto queries = static_cast<int>(candidates.queries());
  Floors floors;
  floors.mutable_merits()->Assign(thresholds.begin(), thresholds.end());
  floors.mutable_id_keys()->resize(queries, std::numeric_limits<uint64_t>::max());
  if (candidates.size() == 0) return floors;
  const auto merits = ValuesOf<double>(*candidates.rows, Candidates::kMerit);
  const Ids ids(*candidates.rows->column(Rows::kId));
  for (int query = 0; query < queries; ++query) {
    const uint32_t kth = candidates.offsets[query] + k - 1;
    if (kth >= candidates.offsets[query + 1]) continue;
    const uint32_t row = kth - spare;
    floors.set_merits(query, merits[row]);
    floors.set_id_keys(query, ids.Key(row));
    // Only a tie within the list suggests enough others to repay sending the id.
    if (row == candidates.offsets[query] || merits[row - 1] != merits[row] ||
        ids.Key(row - 1) != ids.Key(row) || ids.Bytes(row).size() > kLongestTieBreaker)
      continue;
    NoteShortcut("tie breakers");
    while (floors.tie_breakers_size() < queries) floors.add_tie_breakers();
    const uint64_t& position = ValuesOf<uint64_t>(*candidates.rows, Rows::kPosition)[row];
    floors.mutable_tie_breakers(query)
        ->assign(reinterpret_cast<const char*>(&position), sizeof position)
        .append(ids.Bytes(row));
  }
  return floors;
}

bool LosesTie(const Floors& floors, int query, const Ids& ids, size_t row, uint64_t position) {
  if (ids.Key(row) > floors.id_keys(query)) return true;
  if (ids.Key(row) < floors.id_keys(query) || floors.tie_breakers().empty()) return false;
  const std::string_view breaker = floors.tie_breakers(query);
  if (breaker.empty()) return false;
  const auto by_id = ids.Bytes(row) <=> breaker.substr(sizeof position);
  return by_id == 0 ? position > table::LoadUnaligned<uint64_t>(breaker.data())
                    : by_id > 0 && ids.are_strings();
}

SealedCandidates SealCandidates(const Candidates& candidates, uint64_t identity) {
  SealedCandidates sealed;
  sealed.mutable_counts()->Reserve(static_cast<int>(candidates.queries()));
  for (size_t query = 0; query < candidates.queries(); ++query)
    sealed.add_counts(candidates.offsets[query + 1] - candidates.offsets[query]);
  if (candidates.size() == 0) return sealed;
  Batch rows = candidates.rows;
  if (rows->schema()->GetFieldIndex(Candidates::kUncapped) == kFirstFurtherColumn) {
    std::ranges::transform(ValuesOf<uint64_t>(*rows, Candidates::kMerit),
                           ValuesOf<uint64_t>(*rows, kFirstFurtherColumn),
                           RepeatedFieldBackInserter(sealed.mutable_uncapping()), std::bit_xor());
    rows = DropColumns(rows, kFirstFurtherColumn, 1);
  }
  sealed.set_rows(SealForWire(rows, IdentityOfRows(sealed, identity)));
  return sealed;
}

Candidates UnsealCandidates(SealedCandidates sealed, uint64_t identity) {
  Candidates candidates = Candidates::None(sealed.counts_size());
  std::partial_sum(sealed.counts().begin(), sealed.counts().end(), candidates.offsets.begin() + 1);
  if (candidates.size() > 0) {
    candidates.rows = UnsealBatch(std::move(*sealed.mutable_rows()), IdentityOfRows(sealed, identity));
    Require(std::cmp_equal(candidates.rows->num_rows(), candidates.size()), "a row for each candidate");
  }
  if (!sealed.uncapping().empty()) {
    std::vector<double> uncapped(candidates.size());
    std::ranges::transform(ValuesOf<uint64_t>(*candidates.rows, Candidates::kMerit), sealed.uncapping(),
                           uncapped.begin(),
                           [](uint64_t merit, uint64_t bits) { return std::bit_cast<double>(merit ^ bits); });
    candidates.rows = Unwrap(
        candidates.rows->AddColumn(kFirstFurtherColumn, Candidates::kUncapped, ToArray(std::move(uncapped))));
  }
  return candidates;
}

}  // namespace nearjoin
