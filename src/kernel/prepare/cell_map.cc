#include "kernel/prepare/cell_map.h"

#include <algorithm>

#include "base/error.h"

namespace nearjoin::kernel {
namespace {

// A query pays about 30 ns for each cell, so cells must be far longer than a panel.
constexpr uint32_t kLeafRows = 1500;
constexpr uint32_t kShortestLeafCell = 512;
constexpr uint32_t kLongList = 8192;
constexpr uint32_t kSampleRowsPerLeaf = 24;
constexpr uint32_t kLeastSampleRows = 2048;
constexpr uint32_t kAssignGrain = 8192;

size_t SampleRows(uint64_t leaves) { return kLeastSampleRows + leaves * kSampleRowsPerLeaf; }

// Appends a run of rows as the fewest cells of equal length.
void AppendEvenly(const Cell& run, uint32_t dims, std::vector<Cell>& cells) {
  const uint64_t parts = DivideUp(run.rows, MostCellRows(dims));
  for (uint64_t part = 0; part < parts; ++part) {
    const uint32_t begin = run.rows * part / parts;
    const uint32_t end = run.rows * (part + 1) / parts;
    cells.push_back({run.list, run.first + begin, end - begin, run.first_leaf});
  }
}

}  // namespace

uint32_t MostCellRows(uint32_t dims) {
  return std::clamp<uint32_t>(2 * kMiB / RoundUp(dims, kWidestVector), 256, kMostCellRows);
}

CellMap::CellMap(const ShardInput& input, const Vectors& base, bool cluster, Pool& pool) {
  const bool listed = !input.list_of_row.empty();
  Require(!listed || input.list_of_row.size() == base.rows(), "a list for each row");
  by_list_ = GroupByKey(base.rows(), std::max(input.lists, 1U), pool, [&](size_t row, const auto& emit) {
    const uint32_t list = listed ? input.list_of_row[row] : 0;
    Require(!listed || list < input.lists, "lists below their count");
    emit(list, row);
  });

  const Array<uint32_t> leaf_of_row = cluster ? TrainAndAssign(input, base, pool) : Array<uint32_t>();
  std::vector<uint32_t> long_lists;
  for (uint32_t list = 0; tree_ && list < lists(); ++list) {
    if (RowsOf(list).size() > kLongList) long_lists.push_back(list);
  }
  std::vector<std::vector<Cell>> cuts(long_lists.size());
  pool.ParallelFor(cuts.size(),
                   [&](size_t i) { cuts[i] = CutByLeaf(long_lists[i], leaf_of_row, base.dims(), pool); });

  first_cell_.resize(lists() + 1);
  size_t next_long = 0;
  for (uint32_t list = 0; list < lists(); ++list) {
    const uint32_t rows = RowsOf(list).size();
    if (next_long < cuts.size() && long_lists[next_long] == list) {
      cells_.insert(cells_.end(), cuts[next_long].begin(), cuts[next_long].end());
      ++next_long;
    } else if (rows >= kFewestCellRows) {
      AppendEvenly({list, by_list_.starts[list], rows}, base.dims(), cells_);
    }
    first_cell_[list + 1] = cells_.size();
  }
}

uint64_t CellMap::MostCells(uint64_t rows, uint32_t dims, uint64_t lists) {
  return std::min(lists + 1, rows / kFewestCellRows) + rows / kShortestLeafCell + rows / MostCellRows(dims);
}

uint64_t CellMap::BytesOfTree(uint64_t rows, uint32_t dims) {
  return rows <= kLongList ? 0 : (rows / kLeafRows + 64) * (24 * dims + 512);
}

uint64_t CellMap::BytesToCluster(uint64_t rows, uint32_t dims, size_t threads) {
  if (rows <= kLongList) return 0;
  const uint64_t leaves = rows / kLeafRows;
  const uint64_t sample = std::min(rows, SampleRows(leaves));
  // The sample as stored and on the tree's lattice, the centres in several forms, and each thread's batch.
  return 2 * rows * sizeof(uint32_t) + sample * (12 * dims + 64) +
         (leaves + 128 * std::min<uint64_t>(threads, leaves)) * (40 * dims + 256) +
         threads * kAssignGrain * 24;
}

// One tree serves all long lists, with as many leaves as the typical one needs.
Array<uint32_t> CellMap::TrainAndAssign(const ShardInput& input, const Vectors& base, Pool& pool) {
  double long_rows = 0;
  double long_squares = 0;
  for (uint32_t list = 0; list < lists(); ++list) {
    const double rows = RowsOf(list).size();
    if (rows <= kLongList) continue;
    long_rows += rows;
    long_squares += rows * rows;
  }
  if (long_rows * 2 <= base.rows()) return {};

  const auto leaves = static_cast<uint32_t>(long_squares / long_rows / kLeafRows);
  const Sample sample = base.Draw(SampleRows(leaves));
  tree_ = CentroidTree::Train(sample.matrix, leaves, input.metric != Metric::kL2,
                              /*seed=*/0, pool);
  Array<uint32_t> leaf_of_row(base.rows());
  pool.ParallelFor(base.pieces().size(), [&](size_t index) {
    const Matrix& piece = base.pieces()[index];
    pool.ParallelRanges(piece.rows, kAssignGrain, [&](size_t begin, size_t end) {
      tree_->Assign(piece.Slice(begin, end - begin),
                    leaf_of_row.Span(base.first_row(index) + begin, end - begin), pool);
    });
  });
  return leaf_of_row;
}

// Orders the list by leaf. Neighbouring leaves have adjacent numbers, so short ones join the next.
std::vector<Cell> CellMap::CutByLeaf(uint32_t list, const Array<uint32_t>& leaf_of_row, uint32_t dims,
                                     Pool& pool) {
  const std::span<uint32_t> rows = RowsOf(list);
  const Grouping by_leaf = GroupByKey(rows.size(), tree_->leaves(), pool, [&](size_t i, const auto& emit) {
    emit(leaf_of_row[rows[i]], rows[i]);
  });
  std::copy_n(by_leaf.items.data(), rows.size(), rows.begin());

  std::vector<Cell> cells;
  Cell run{list, by_list_.starts[list]};
  for (uint32_t leaf = 0; leaf < by_leaf.keys(); ++leaf) {
    run.rows += by_leaf[leaf].size();
    const uint32_t rest = rows.size() - by_leaf.starts[leaf + 1];
    if (rest > 0 && std::min(run.rows, rest) < kShortestLeafCell) continue;
    AppendEvenly(run, dims, cells);
    run = {list, run.first + run.rows, 0, leaf + 1};
  }
  return cells;
}

uint32_t CellMap::CellOfLeaf(CellRange cells, uint32_t leaf) const {
  const auto after = std::ranges::upper_bound(cells_.begin() + cells.begin + 1, cells_.begin() + cells.end,
                                              leaf, {}, &Cell::first_leaf);
  return after - cells_.begin() - 1;
}

}  // namespace nearjoin::kernel
