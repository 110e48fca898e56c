#include "table/opening/stretches.h"

#include <algorithm>

#include "base/hash.h"
#include "base/reading_room.h"
#include "table/file/file_errors.h"
#include "table/reading/file_filter.h"
#include "table/snapshot.h"

namespace nearjoin::table {
namespace {

constexpr size_t kWideStretchesAtOnce = 4;

StoredStretch FindMatches(const Snapshot& snapshot, const TableFile& file, const RowRange& stretch) {
  const uint64_t live = stretch.first() - file.file().first_position();
  const uint64_t first = file.StoredRow(live);
  const uint64_t count = file.StoredRow(live + stretch.count() - 1) + 1 - first;
  std::vector<bool> is_match(count, true);
  if (snapshot.filters_rows()) {
    const auto passes = FileFilter(snapshot, file).Evaluate(first, count);
    for (uint64_t i = 0; i < count; ++i) is_match[i] = passes->Value(i);
  }
  file.deleted().ForEach(first, first + count, [&](uint64_t row) { is_match[row - first] = false; });
  return {file, first, std::move(is_match)};
}

bool AreBetweenSameCuts(const Snapshot& snapshot, uint64_t one, uint64_t other) {
  const DataFile& file = FileAt(snapshot, one);
  const auto next_cut = [&](uint64_t position) {
    return std::ranges::upper_bound(file.cuts(), position - file.first_position());
  };
  return &FileAt(snapshot, other) == &file && next_cut(one) == next_cut(other);
}

}  // namespace

std::vector<RowRange> AllStretches(const Snapshot& snapshot, uint64_t most_rows) {
  std::vector<RowRange> stretches;
  for (const RowRange& part : PartsToRead(snapshot)) {
    const uint64_t end = part.first() + part.count();
    for (uint64_t position = part.first(); position < end; position += stretches.back().count()) {
      const DataFile& file = FileAt(snapshot, position);
      const uint64_t count =
          std::min({most_rows, end - position, file.first_position() + file.rows() - position});
      stretches.push_back(RangeOf(position, count));
    }
  }
  return stretches;
}

// One from each equal share of the table, at a random place: even spacing could fall in step with the files.
std::vector<RowRange> SomeStretches(const Snapshot& snapshot) {
  std::vector<RowRange> all = AllStretches(snapshot, kSampledStretchRows);
  if (all.size() <= kSampledStretches) return all;
  std::vector<RowRange> chosen;
  chosen.reserve(kSampledStretches);
  for (uint64_t i = 0; i < kSampledStretches; ++i)
    chosen.push_back(all[(i * all.size() + Hash(i) % all.size()) / kSampledStretches]);
  return chosen;
}

void VisitStretches(Store& store, const Snapshot& snapshot, std::span<const RowRange> stretches, Pool& pool,
                    const std::function<void(size_t, const StoredStretch&)>& visit) {
  // The pool has many threads for the sake of a slow store. Wide columns on each would fill the memory.
  const bool is_wide = std::ranges::any_of(snapshot.files(), &DataFile::filter_step_rows);
  // Stretches that may lie in one large page are read together, so that it is loaded once.
  std::vector<size_t> firsts;
  for (size_t i = 0; i < stretches.size(); ++i) {
    if (i == 0 || !is_wide || snapshot.column_page_bytes() == 0 ||
        !AreBetweenSameCuts(snapshot, stretches[i - 1].first(), stretches[i].first()))
      firsts.push_back(i);
  }
  const size_t groups = firsts.size();
  firsts.push_back(stretches.size());
  const size_t lanes = is_wide ? kWideStretchesAtOnce : groups;
  pool.ParallelFor(lanes, [&](size_t lane) {
    for (size_t group = lane; group < groups; group += lanes) {
      const DataFile& file = FileAt(snapshot, stretches[firsts[group]].first());
      NamingFile(file.url(), [&] {
        const Reading reading(ReadingRoom::ForPlanning(), file.url());
        const TableFile opened(store, snapshot, file);
        for (size_t i = firsts[group]; i < firsts[group + 1]; ++i) {
          const StoredStretch stretch = FindMatches(snapshot, opened, stretches[i]);
          if (i + 1 == firsts[group + 1]) opened.reader().KeepPages(false);
          visit(i, stretch);
        }
      });
    }
  });
}

}  // namespace nearjoin::table
