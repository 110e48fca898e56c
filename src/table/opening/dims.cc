#include "table/opening/dims.h"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "table/file/vector_type.h"
#include "table/opening/stretches.h"
#include "table/snapshot.h"

namespace nearjoin::table {
namespace {

// The pool has many threads for the sake of a slow store, and each stretch holds a page of vectors.
constexpr uint64_t kMostHeldBytes = 8 * kUsualDecodingBytes;

LengthCounts LengthsIn(const Snapshot& snapshot, const StoredStretch& stretch) {
  const std::vector<bool>& is_match = stretch.is_match;
  const size_t begin = std::find(is_match.begin(), is_match.end(), true) - is_match.begin();
  const size_t end = is_match.rend() - std::find(is_match.rbegin(), is_match.rend(), true);
  const int column = stretch.file.FindVectors(snapshot.vector_column());
  if (column < 0 || begin >= end) return {};
  const Lengths lengths = stretch.file.reader().ReadLengths(column, stretch.first + begin, end - begin);
  LengthCounts counts;
  for (size_t row = begin; row < end; ++row) {
    if (is_match[row]) ++counts[lengths.at(row - begin)];
  }
  LengthCounts dims;
  for (const auto& [length, rows] : counts)
    dims[DimsOf(length, *stretch.file.reader().field(column), snapshot.spec().vector_type())] += rows;
  dims.erase(0);
  return dims;
}

// By how many rows the commonest length leads the next.
uint64_t LeadOf(const LengthCounts& lengths) {
  uint64_t most = 0;
  uint64_t next = 0;
  for (const auto& [length, rows] : lengths) {
    next = std::max(next, std::min(most, rows));
    most = std::max(most, rows);
  }
  return most - next;
}

LengthCounts Count(Store& store, const Snapshot& snapshot, std::span<const RowRange> stretches,
                   bool stops_when_sure, Pool& pool) {
  uint64_t unread = 0;
  for (const RowRange& stretch : stretches) unread += stretch.count();
  const uint64_t at_once = DivideUp(kMostHeldBytes, std::max(snapshot.decoding_bytes(), kUsualDecodingBytes));
  LengthCounts lengths;
  while (!stretches.empty() && !(stops_when_sure && LeadOf(lengths) > unread)) {
    std::vector<LengthCounts> found(std::min(at_once, stretches.size()));
    VisitStretches(store, snapshot, stretches.first(found.size()), pool,
                   [&](size_t i, const StoredStretch& stretch) { found[i] = LengthsIn(snapshot, stretch); });
    for (size_t i = 0; i < found.size(); ++i) {
      for (const auto& [length, rows] : found[i]) lengths[length] += rows;
      unread -= stretches[i].count();
    }
    stretches = stretches.subspan(found.size());
  }
  return lengths;
}

}  // namespace

uint64_t CommonestLength(const LengthCounts& lengths) {
  uint64_t dims = 0;
  uint64_t most = 0;
  for (const auto& [length, rows] : lengths) {
    if (length > 0 && rows >= most) std::tie(dims, most) = std::pair(length, rows);
  }
  return dims;
}

LengthCounts CountAllLengths(Store& store, const Snapshot& snapshot, Pool& pool) {
  return Count(store, snapshot, AllStretches(snapshot, kCountedStretchRows), /*stops_when_sure=*/false, pool);
}

LengthCounts CountEnoughLengths(Store& store, const Snapshot& snapshot, Pool& pool) {
  return Count(store, snapshot, AllStretches(snapshot, kCountedStretchRows), /*stops_when_sure=*/true, pool);
}

LengthCounts SampleLengths(Store& store, const Snapshot& snapshot, const LengthCounts& hints,
                           std::span<const RowRange> stretches, Pool& pool) {
  if (stretches.empty()) return {};
  // Hints may be means, or come from rows that are dropped, so one real row must bear them out.
  if (hints.size() == 1) {
    const RowRange first_row[] = {RangeOf(stretches[0].first(), 1)};
    if (Count(store, snapshot, first_row, /*stops_when_sure=*/false, pool).contains(hints.begin()->first))
      return hints;
  }
  return Count(store, snapshot, stretches, /*stops_when_sure=*/true, pool);
}

}  // namespace nearjoin::table
