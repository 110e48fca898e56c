#include "kernel/prepare/cell_map.h"

#include <algorithm>

#include "base/choices.h"
#include "base/error.h"
#include "kernel/prepare/length_classes.h"
#include "kernel/prepare/strays.h"
#include "kernel/promise.h"

namespace nearjoin::kernel {
namespace {

// A query pays about 30 ns for each cell, so cells must be far longer than a panel.
constexpr uint32_t kLeafRows = 1500;
constexpr uint32_t kShortestLeafCell = 512;
constexpr uint32_t kLongList = 8192;
constexpr uint32_t kSampleRowsPerLeaf = 24;
constexpr uint32_t kShortestCutList = 2048;
constexpr uint32_t kLeastSampleRows = 2048;
constexpr uint32_t kRefinedChoices = 128;
constexpr uint32_t kAssignGrain = 8192;

uint32_t ShortestCutList() { return SizeOf("cut list", 32, kShortestCutList); }
uint32_t LongList() { return std::max(ShortestCutList(), SizeOf("long list", 32, kLongList)); }

size_t SampleRows(uint64_t leaves, bool refine) {
  return kLeastSampleRows + leaves * kSampleRowsPerLeaf * (refine ? 2 : 1);
}

// Appends a run of rows as the fewest cells of equal length.
void AppendEvenly(const Cell& run, uint32_t most_rows, std::vector<Cell>& cells) {
  const uint64_t parts = DivideUp(run.rows, SizeOf("cell", 48, most_rows));
  for (uint64_t part = 0; part < parts; ++part) {
    const uint32_t begin = run.rows * part / parts;
    const uint32_t end = run.rows * (part + 1) / parts;
    cells.push_back({run.list, run.first + begin, end - begin, run.first_leaf});
  }
}

}  // namespace

uint32_t MostCellRows(size_t stride) { return std::clamp<size_t>(2 * kMiB / stride, 256, kMostCellRows); }

CellMap::CellMap(const ShardInput& input, const Vectors& base, const Preparation& preparation, Pool& pool) {
  const bool listed = !input.list_of_row.empty();
  Require(!listed || input.list_of_row.size() == base.rows(), "a list for each row");
  by_list_ = GroupByKey(base.rows(), std::max(input.lists, 1U), pool, [&](size_t row, const auto& emit) {
    const uint32_t list = listed ? input.list_of_row[row] : 0;
    Require(!listed || list < input.lists, "lists below their count");
    if (input.is_hidden.empty() || input.is_hidden[row] == 0) emit(list, row);
  });

  const size_t stride = StrideOf(base.dims(), preparation.sieve);
  uint32_t most_rows = MostCellRows(stride);
  // With few queries, packing is most of the work. It goes through a cell's points thrice, best in the cache.
  if (!listed && !preparation.cluster)
    most_rows =
        std::min<size_t>(most_rows, std::max<size_t>(kShortestLeafCell, kMiB / sizeof(float) / stride));
  const Array<uint32_t> leaf_of_row =
      preparation.cluster ? TrainAndAssign(input, base, preparation.refine, pool) : Array<uint32_t>();
  const Array<uint8_t> class_of_row =
      preparation.by_length ? ClassifyByLength(base, input.metric, pool) : Array<uint8_t>();
  std::vector<uint32_t> long_lists;
  for (uint32_t list = 0; list < lists(); ++list) {
    if (RowsOf(list).size() > ShortestCutList()) long_lists.push_back(list);
  }
  std::vector<std::vector<Cell>> cuts(long_lists.size());
  pool.ParallelFor(cuts.size(), [&](size_t i) {
    const uint32_t list = long_lists[i];
    if (preparation.sieve && RowsOf(list).size() > LongList())
      SortByPromise(input.metric, input.centroids.Slice(list, 1), base, RowsOf(list));
    cuts[i] = Cut(list, leaf_of_row, class_of_row, most_rows, pool);
    if (tree_ && RowsOf(list).size() > LongList())
      SetStraysApart(base, input.metric, most_rows, cuts[i], pool);
  });

  first_cell_.resize(lists() + 1);
  size_t next_long = 0;
  for (uint32_t list = 0; list < lists(); ++list) {
    const uint32_t rows = RowsOf(list).size();
    if (next_long < cuts.size() && long_lists[next_long] == list) {
      cells_.insert(cells_.end(), cuts[next_long].begin(), cuts[next_long].end());
      ++next_long;
    } else if (rows >= kFewestCellRows || preparation.sieve) {
      AppendEvenly({list, by_list_.offsets[list], rows}, most_rows, cells_);
    }
    first_cell_[list + 1] = cells_.size();
  }
}

uint64_t CellMap::MostCells(uint64_t rows, uint32_t dims, uint64_t lists, bool sieves) {
  const uint32_t most_rows = MostCellRows(StrideOf(dims, sieves));
  if (sieves) return std::min(lists, rows) + rows / most_rows;
  return std::min(lists + 1, rows / kFewestCellRows) + rows / kShortestLeafCell + 2 * rows / most_rows +
         (kOutlierClasses + 1) * std::min(lists + 1, rows / kShortestCutList);
}

uint64_t CellMap::BytesOfTree(uint64_t rows, uint32_t dims) {
  return rows <= kLongList ? 0 : (rows / kLeafRows + 64) * (24 * dims + 512);
}

uint64_t CellMap::BytesToCluster(uint64_t rows, uint32_t dims, size_t threads) {
  const uint64_t by_length = rows * (sizeof(uint32_t) + 1) + 72 * dims * sizeof(double);
  if (rows <= kLongList) return by_length;
  const uint64_t leaves = rows / kLeafRows;
  const uint64_t sample = std::min(rows, SampleRows(leaves, /*refine=*/true));
  // The sample as stored and on the tree's lattice, the centres in several forms, and each thread's batch.
  return by_length + rows * sizeof(uint32_t) + sample * (12 * dims + 64) +
         (leaves + 128 * std::min<uint64_t>(threads, leaves)) * (40 * dims + 256) +
         threads * kAssignGrain * 24;
}

// One tree serves all long lists, with as many leaves as the typical one needs.
Array<uint32_t> CellMap::TrainAndAssign(const ShardInput& input, const Vectors& base, bool refine,
                                        Pool& pool) {
  double long_rows = 0;
  double long_squares = 0;
  for (uint32_t list = 0; list < lists(); ++list) {
    const double rows = RowsOf(list).size();
    if (rows <= LongList()) continue;
    long_rows += rows;
    long_squares += rows * rows;
  }
  if (long_rows * 2 <= static_cast<double>(by_list_.values.size())) return {};

  const auto leaves = static_cast<uint32_t>(long_squares / long_rows / std::min(LongList(), kLeafRows));
  const Sample sample = base.Draw(SampleRows(leaves, refine));
  tree_ = CentroidTree::Train(sample.matrix, leaves, input.metric != Metric::kL2,
                              /*seed=*/0, pool);
  if (refine) tree_->Refine(sample.matrix, kRefinedChoices, pool);
  Array<uint32_t> leaf_of_row(base.rows());
  base.ForEachSlice(kAssignGrain, pool, [&](const Matrix& slice, uint32_t first) {
    tree_->Assign(slice, leaf_of_row.Span(first, slice.rows), pool);
  });
  return leaf_of_row;
}

// Orders the list by leaf, or else by length, with the outliers last and in cells of their own. Neighbouring
// leaves have adjacent numbers, so short ones join the next.
std::vector<Cell> CellMap::Cut(uint32_t list, const Array<uint32_t>& leaf_of_row,
                               const Array<uint8_t>& class_of_row, uint32_t most_rows, Pool& pool) {
  const std::span<uint32_t> rows = RowsOf(list);
  const bool by_leaf = tree_ && rows.size() > LongList();
  std::vector<Cell> cells;
  Cell run{list, by_list_.offsets[list]};
  if (!by_leaf && class_of_row.size() == 0) {
    AppendEvenly({list, run.first, static_cast<uint32_t>(rows.size())}, most_rows, cells);
    return cells;
  }

  const uint32_t ordinary = by_leaf ? tree_->leaves() : kOrdinaryClasses;
  const Ragged<uint32_t> by_key =
      GroupByKey(rows.size(), ordinary + kOutlierClasses, pool, [&](size_t i, const auto& emit) {
        const uint32_t length = class_of_row.size() == 0 ? 0 : class_of_row[rows[i]];
        emit(length >= kOrdinaryClasses ? ordinary + length - kOrdinaryClasses
             : by_leaf                  ? leaf_of_row[rows[i]]
                                        : length,
             rows[i]);
      });
  std::ranges::copy(by_key.values, rows.begin());

  for (uint32_t key = 0; key < by_key.size(); ++key) {
    run.rows += by_key[key].size();
    if (key + 1 < ordinary) {
      const uint32_t rest = by_key.offsets[ordinary] - by_key.offsets[key + 1];
      if (!by_leaf || (rest > 0 && std::min(run.rows, rest) < SizeOf("leaf cell", 16, kShortestLeafCell)))
        continue;
    }
    AppendEvenly(run, most_rows, cells);
    run = {list, run.first + run.rows, 0, by_leaf ? key + 1 : 0};
  }
  return cells;
}

// The strays of one list's cells go last, in the order of those and in cells of their own.
void CellMap::SetStraysApart(const Vectors& base, Metric metric, uint32_t most_rows, std::vector<Cell>& cells,
                             Pool& pool) {
  std::vector<uint32_t> counts(cells.size());
  pool.ParallelFor(cells.size(),
                   [&](size_t i) { counts[i] = PartitionStrays(base, metric, RowsOf(cells[i])); });
  std::vector<uint32_t> strays;
  for (size_t i = 0; i < cells.size(); ++i) {
    const std::span<const uint32_t> rows = RowsOf(cells[i]);
    cells[i].first -= strays.size();
    cells[i].rows -= counts[i];
    if (!strays.empty()) std::ranges::copy(rows.first(cells[i].rows), RowsOf(cells[i]).begin());
    std::ranges::copy(rows.last(counts[i]), std::back_inserter(strays));
  }
  NoteShortcut("strays", !strays.empty());
  const Cell& last = cells.back();
  const Cell apart{last.list, last.first + last.rows, static_cast<uint32_t>(strays.size()), UINT32_MAX};
  std::ranges::copy(strays, RowsOf(apart).begin());
  AppendEvenly(apart, most_rows, cells);
}

uint32_t CellMap::CellOfLeaf(CellRange cells, uint32_t leaf) const {
  const auto after = std::ranges::upper_bound(cells_.begin() + cells.begin + 1, cells_.begin() + cells.end,
                                              leaf, {}, &Cell::first_leaf);
  return after - cells_.begin() - 1;
}

}  // namespace nearjoin::kernel
