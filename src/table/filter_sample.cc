#include "table/filter_sample.h"

#include <algorithm>
#include <cmath>

#include "table/file/file_errors.h"
#include "table/file/vector_arrays.h"
#include "table/file_filter.h"
#include "table/snapshot.h"

namespace nearjoin::table {
namespace {

constexpr uint64_t kStretches = 64;
constexpr uint64_t kStretchRows = 4096;
constexpr size_t kWideSamplesAtOnce = 4;

struct Stretch {
  RowRange range;
  uint64_t matches = 0;
  uint64_t first_match = 0;  // As its file numbers it.
};

// Each lies within one file. A small table is covered whole.
std::vector<Stretch> ChooseStretches(const Snapshot& snapshot) {
  const uint64_t spacing = std::max(kStretchRows, RowsToRead(snapshot) / kStretches);
  const bool is_whole = spacing == kStretchRows;
  std::vector<Stretch> stretches;
  uint64_t to_skip = 0;
  for (const RowRange& part : PartsToRead(snapshot)) {
    const uint64_t end = part.first() + part.count();
    uint64_t position = part.first() + to_skip;
    while (position < end) {
      const DataFile& file = FileAt(snapshot, position);
      const uint64_t count =
          std::min({kStretchRows, end - position, file.first_position() + file.rows() - position});
      stretches.push_back({RangeOf(position, count)});
      position += is_whole ? count : spacing;
    }
    to_skip = position - end;
  }
  return stretches;
}

template <typename Visit>
void WithFileOf(Store& store, const Snapshot& snapshot, const Stretch& stretch, const Visit& visit) {
  const DataFile& file = FileAt(snapshot, stretch.range.first());
  NamingFile(file.url(), [&] { visit(TableFile(store, snapshot, file)); });
}

void CountMatches(const Snapshot& snapshot, const TableFile& file, Stretch& stretch) {
  const uint64_t live = stretch.range.first() - file.file().first_position();
  const uint64_t first = file.StoredRow(live);
  const uint64_t count = file.StoredRow(live + stretch.range.count() - 1) + 1 - first;
  const auto passes = FileFilter(snapshot, file).Evaluate(first, count);
  for (uint64_t i = count; i-- > 0;) {
    if (!passes->Value(i) || std::ranges::binary_search(file.deleted(), first + i)) continue;
    ++stretch.matches;
    stretch.first_match = first + i;
  }
}

LengthCounts LengthOfFirstMatch(Store& store, const Snapshot& snapshot, const Stretch& stretch) {
  LengthCounts lengths;
  WithFileOf(store, snapshot, stretch, [&](const TableFile& file) {
    const int column = file.Find(snapshot.vector_column());
    if (column >= 0) CountLengths(*file.reader().ReadColumn(column, stretch.first_match, 1).at(0), lengths);
  });
  return lengths;
}

}  // namespace

FilterSample SampleFilter(Store& store, const Snapshot& snapshot, uint64_t usual_dims, Pool& pool) {
  std::vector<Stretch> stretches = ChooseStretches(snapshot);
  // The pool has many threads for the sake of a slow store. Wide columns on each would fill the memory.
  const bool is_wide = std::ranges::any_of(snapshot.files(), &DataFile::filter_step_rows);
  const size_t lanes = is_wide ? kWideSamplesAtOnce : stretches.size();
  pool.ParallelFor(lanes, [&](size_t lane) {
    for (size_t i = lane; i < stretches.size(); i += lanes) {
      WithFileOf(store, snapshot, stretches[i],
                 [&](const TableFile& file) { CountMatches(snapshot, file, stretches[i]); });
    }
  });
  uint64_t tried = 0;
  uint64_t matches = 0;
  for (const Stretch& stretch : stretches) {
    tried += stretch.range.count();
    matches += stretch.matches;
  }
  FilterSample sample{.expected_matches = matches};
  if (const uint64_t rows = RowsToRead(snapshot); tried < rows) {
    // A sample with no match does not show that there is none.
    sample.expected_matches = std::ceil(static_cast<double>(rows) / tried * std::max<uint64_t>(matches, 1));
    sample.expected_matches = std::min(sample.expected_matches, rows);
  }

  std::erase_if(stretches, [](const Stretch& stretch) { return stretch.matches == 0; });
  if (stretches.empty() || LengthOfFirstMatch(store, snapshot, stretches[0]).contains(usual_dims))
    return sample;
  for (size_t i = 0; i < std::min<size_t>(stretches.size(), kStretches); ++i) {
    for (const auto& [length, rows] : LengthOfFirstMatch(store, snapshot, stretches[i]))
      sample.lengths[length] += rows;
  }
  return sample;
}

}  // namespace nearjoin::table
