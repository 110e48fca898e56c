#include "index/folding.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/count_up.h"
#include "index/index_format.h"

namespace nearjoin {
namespace {

// A run is due once its removed rows, or those outside its largest file, pass these shares.
constexpr double kDueRemovedShare = 1.0 / 8;
constexpr double kDueScatteredShare = 1.0 / 4;
constexpr double kMostRemovedShare = 1.0 / 2;  // Beyond it, a run does not wait for its turn.
constexpr double kFoldedPerChanged = 3;
constexpr double kMostFoldedShare = 1.0 / 8;  // Most rows of many rewritten files may only have moved.
constexpr size_t kFewestFoldableRuns = 2;
constexpr size_t kMostFiles = 5;

}  // namespace

std::vector<uint32_t> ChooseFoldableRuns(const IndexInput& earlier, double changed_share) {
  std::vector<double> stored(earlier.run_keys_size(), 1);
  std::vector<double> most_live(earlier.run_keys_size(), 1);
  for (int number = 0; const DataFile& file : earlier.table().files()) {
    const uint32_t run = earlier.run_of_file(number++);
    stored[run] += static_cast<double>(IndexFileName::Parse(file.url()).value().rows);
    most_live[run] = std::max(most_live[run], static_cast<double>(file.rows() + 1));
  }
  std::vector<uint32_t> runs = CountUpTo(stored.size());
  std::ranges::stable_sort(runs, {}, [&](uint32_t run) { return most_live[run] / stored[run]; });
  const double share = std::min(kFoldedPerChanged * changed_share, kMostFoldedShare);
  const size_t affordable = std::ceil(share * static_cast<double>(runs.size()));
  runs.resize(std::min(runs.size(), std::max(kFewestFoldableRuns, affordable)));
  std::ranges::sort(runs);
  return runs;
}

size_t FilesToKeep(const IndexPlan& index, const RunChange& change) {
  const auto& [run, files, removed_rows, new_rows] = change;
  const auto rows = static_cast<double>(std::reduce(files.begin(), files.end(), new_rows));
  const double removed = static_cast<double>(removed_rows) / rows;
  const bool is_due =
      removed > kDueRemovedShare || 1 - static_cast<double>(files[0]) / rows > kDueScatteredShare;
  if (removed > (index.hides_rows() ? kMostRemovedShare : 0) ||
      (is_due && std::ranges::binary_search(index.foldable_runs(), run)))
    return 0;
  if (files.size() + (new_rows > 0 ? 1 : 0) <= kMostFiles) return files.size();
  // A merge takes in any file that is not much larger. Runs differ in that, so that they fall out of step.
  const double appetite = 0.25 + run % 8 / 8.0;
  size_t kept = files.size();
  for (auto merged = static_cast<double>(new_rows);
       kept >= kMostFiles || (kept > 1 && static_cast<double>(files[kept - 1]) <= appetite * merged);)
    merged += static_cast<double>(files[--kept]);
  return kept;
}

}  // namespace nearjoin
