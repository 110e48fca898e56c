#include "table/opening/filter_sample.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "table/opening/stretches.h"
#include "table/snapshot.h"

namespace nearjoin::table {
namespace {

struct Tally {
  uint64_t rows = 0;
  uint64_t matches = 0;
  std::vector<RowRange> matching;  // The stretches that have a match, from the first one on.
};

Tally Try(Store& store, const Snapshot& snapshot, const std::vector<RowRange>& stretches, Pool& pool) {
  std::vector<uint64_t> matches(stretches.size());
  std::vector<uint64_t> first_match(stretches.size());
  VisitStretches(store, snapshot, stretches, pool, [&](size_t i, const StoredStretch& stretch) {
    const auto& [file, first, is_match] = stretch;
    matches[i] = std::count(is_match.begin(), is_match.end(), true);
    const uint64_t row = first + (std::find(is_match.begin(), is_match.end(), true) - is_match.begin());
    first_match[i] = file.file().first_position() + file.LiveRowsBefore(row);
  });
  Tally tally;
  for (size_t i = 0; i < stretches.size(); ++i) {
    tally.rows += stretches[i].count();
    tally.matches += matches[i];
    const uint64_t rest = stretches[i].first() + stretches[i].count() - first_match[i];
    if (matches[i] > 0)
      tally.matching.push_back(RangeOf(first_match[i], std::min(rest, kSampledStretchRows)));
  }
  return tally;
}

// Only so many stretches with a match are wanted.
void KeepFirstFilesThatMatch(const Snapshot& snapshot, std::span<const uint64_t> matches_of_file,
                             std::vector<RowRange>& stretches) {
  std::set<const DataFile*> kept;
  for (int file = 0; file < snapshot.files_size() && kept.size() < kSampledStretches; ++file) {
    if (matches_of_file[file] > 0) kept.insert(&snapshot.files(file));
  }
  std::erase_if(stretches,
                [&](const RowRange& each) { return !kept.contains(&FileAt(snapshot, each.first())); });
}

}  // namespace

FilterSample SampleFilter(Store& store, const Snapshot& snapshot, std::span<const uint64_t> matches_of_file,
                          Pool& pool) {
  const uint64_t rows = RowsToRead(snapshot);
  std::vector<RowRange> stretches = SomeStretches(snapshot);
  Tally tally = Try(store, snapshot, stretches, pool);
  // Matches that are rare, or come in clumps, could nearly all lie between the stretches.
  if (tally.rows < rows && 2 * tally.matching.size() < stretches.size()) {
    stretches = AllStretches(snapshot, kCountedStretchRows);
    if (!matches_of_file.empty()) KeepFirstFilesThatMatch(snapshot, matches_of_file, stretches);
    tally = Try(store, snapshot, stretches, pool);
    if (!matches_of_file.empty()) {
      tally.rows = rows;
      tally.matches = std::reduce(matches_of_file.begin(), matches_of_file.end());
    }
  }
  FilterSample sample{.expected_matches = tally.matches,
                      .is_counted = tally.rows == rows,
                      .matching = std::move(tally.matching)};
  if (!sample.is_counted) sample.expected_matches = __uint128_t{rows} * tally.matches / tally.rows;
  sample.matching.resize(std::min(sample.matching.size(), kSampledStretches));
  return sample;
}

uint64_t CountAllMatches(Store& store, const Snapshot& snapshot, Pool& pool) {
  return Try(store, snapshot, AllStretches(snapshot, kCountedStretchRows), pool).matches;
}

void BoundMatches(Store& store, Snapshot& snapshot, Pool& pool, std::optional<uint64_t> counted) {
  if (2 * ExpectedMatches(snapshot) >= MostMatches(snapshot)) return;
  snapshot.set_expected_matches(counted ? *counted : CountAllMatches(store, snapshot, pool));
  snapshot.set_counted_matches(true);
}

}  // namespace nearjoin::table
