#include "kmeans/tree.h"

#include <algorithm>
#include <utility>

namespace nearjoin {

CentroidTree::CentroidTree(StoredTree stored, Pool& pool)
    : stored_(std::move(stored)), codebooks_(stored_.nodes_size()) {
  PackNodes(pool);
}

void CentroidTree::Narrow(Pool& pool) {
  stored_.mutable_float_centres()->Assign(stored_.centres().begin(), stored_.centres().end());
  stored_.clear_centres();
  PackNodes(pool);
}

bool CentroidTree::HasOnlyLeaves(const StoredTree::Node& node) const {
  return std::ranges::max(node.children()) < leaves();
}

void CentroidTree::PackNodes(Pool& pool) {
  pool.ParallelFor(codebooks_.size(), [&](size_t node) {
    codebooks_[node] = kmeans::Codebook({CentresOf(stored_), stored_.nodes(node).children()});
  });
}

void CentroidTree::Assign(const Matrix& rows, std::span<uint32_t> leaf_of_row, Pool& pool) const {
  Assign(rows, leaf_of_row, {}, pool);
}

void CentroidTree::Assign(const Matrix& rows, std::span<uint32_t> leaf_of_row,
                          std::span<uint32_t> node_of_row, Pool& pool) const {
  // Enough rows for each node to meet many at once, and few enough to stay in the cache between levels.
  const size_t grain =
      std::clamp<size_t>(std::min(256 * codebooks_.size(), rows.rows / pool.width() / 2), 2048, 65536);
  pool.ParallelRanges(rows.rows, grain, [&](size_t begin, size_t end) {
    const std::vector<uint32_t> all = kmeans::AllRows(end - begin);
    Descend(leaves() + codebooks_.size() - 1, {rows.Slice(begin, all.size()), all, stored_.normalize()},
            leaf_of_row.subspan(begin), node_of_row.empty() ? node_of_row : node_of_row.subspan(begin));
  });
}

void CentroidTree::Descend(uint32_t centre, const kmeans::Selection& rows, std::span<uint32_t> leaf_of_row,
                           std::span<uint32_t> node_of_row) const {
  if (centre < leaves()) {
    for (const uint32_t row : rows.rows) leaf_of_row[row] = centre;
    return;
  }
  const StoredTree::Node& node = stored_.nodes(centre - leaves());
  const auto& children = node.children();
  std::vector<uint32_t> nearest(rows.size());
  codebooks_[centre - leaves()].Nearest(rows, nearest);
  if (!node_of_row.empty()) {
    for (const uint32_t row : rows.rows) node_of_row[row] = centre - leaves();
  }
  if (HasOnlyLeaves(node)) {
    for (size_t i = 0; i < rows.size(); ++i) leaf_of_row[rows.rows[i]] = children[nearest[i]];
    return;
  }
  const Ragged<uint32_t> groups = rows.Split(nearest, children.size());
  for (size_t child = 0; child < groups.size(); ++child) {
    if (groups[child].empty()) continue;
    Descend(children[child], {rows.matrix, groups[child], rows.normalize}, leaf_of_row, node_of_row);
  }
}

}  // namespace nearjoin
