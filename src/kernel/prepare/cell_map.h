// Which rows lie together: rows are ordered by list, and lists are cut into cells of similar rows.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/pool.h"
#include "base/ragged.h"
#include "kernel/prepare/preparation.h"
#include "kernel/search.h"
#include "kernel/vectors.h"
#include "kmeans/tree.h"

namespace nearjoin::kernel {

// A shorter list has no cell and no codes: its rows are scored directly. A sieve needs cells for all.
inline constexpr uint32_t kFewestCellRows = 16;
inline constexpr uint32_t kMostCellRows = 4096;

// Fewer than kMostCellRows where the vectors are long.
uint32_t MostCellRows(size_t stride);

struct Cell {
  uint32_t list = 0;
  uint32_t first = 0;  // Its place among the ordered rows.
  uint32_t rows = 0;
  uint32_t first_leaf = 0;
};

struct CellRange {
  uint32_t begin = 0;
  uint32_t end = 0;

  uint32_t size() const { return end - begin; }
};

class CellMap {
 public:
  CellMap() = default;
  CellMap(const ShardInput& input, const Vectors& base, const Preparation& preparation, Pool& pool);

  static uint64_t MostCells(uint64_t rows, uint32_t dims, uint64_t lists, bool sieves);
  static uint64_t BytesOfTree(uint64_t rows, uint32_t dims);
  // The most that training the tree, and ordering the rows by it, take.
  static uint64_t BytesToCluster(uint64_t rows, uint32_t dims, size_t threads);

  size_t lists() const { return by_list_.size(); }
  const std::vector<Cell>& cells() const { return cells_; }
  CellRange CellsOf(uint32_t list) const { return {first_cell_[list], first_cell_[list + 1]}; }
  std::span<uint32_t> RowsOf(uint32_t list) const { return by_list_.Mutable(list); }
  std::span<uint32_t> RowsOf(const Cell& cell) const {
    return std::span(by_list_.values).subspan(cell.first, cell.rows);
  }

  // The tree that cut the long lists, if any did.
  const std::optional<CentroidTree>& tree() const { return tree_; }
  // The cell that holds a leaf, among those of one list.
  uint32_t CellOfLeaf(CellRange cells, uint32_t leaf) const;

 private:
  Array<uint32_t> TrainAndAssign(const ShardInput& input, const Vectors& base, bool refine, Pool& pool);
  std::vector<Cell> Cut(uint32_t list, const Array<uint32_t>& leaf_of_row, const Array<uint8_t>& class_of_row,
                        uint32_t most_rows, Pool& pool);
  void SetStraysApart(const Vectors& base, Metric metric, uint32_t most_rows, std::vector<Cell>& cells,
                      Pool& pool);

  mutable Ragged<uint32_t> by_list_;  // Its user may reorder a cell's rows.
  std::vector<uint32_t> first_cell_;  // By list, and one more.
  std::vector<Cell> cells_;
  std::optional<CentroidTree> tree_;
};

}  // namespace nearjoin::kernel
