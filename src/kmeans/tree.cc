#include "kmeans/tree.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/choices.h"
#include "kmeans/shortlister.h"

namespace nearjoin {

CentroidTree::CentroidTree(std::shared_ptr<StoredTree> stored, uint64_t packed_bytes, Pool& pool)
    : stored_(std::move(stored)), packed_bytes_(packed_bytes), codebooks_(stored_->nodes_size()) {
  PackNodes(pool);
}

void CentroidTree::Narrow(Pool& pool) {
  stored_->mutable_float_centres()->Assign(stored_->centres().begin(), stored_->centres().end());
  stored_->clear_centres();
  PackNodes(pool);
}

bool CentroidTree::HasOnlyLeaves(const StoredTree::Node& node) const {
  return std::ranges::max(node.children()) < leaves();
}

void CentroidTree::PackNodes(Pool& pool) {
  if (stored_->is_sought()) {
    codebooks_.clear();
    seeker_ = nullptr;
    seeker_ = std::make_shared<const kmeans::Shortlister>(*stored_);
    return;
  }
  size_t first_packed = codebooks_.size();
  for (uint64_t bytes = 0; first_packed > 0; --first_packed) {
    bytes += RoundUp(ChildrenOf(first_packed - 1).size(), kmeans::Panel::kGroup) * stored_->dims() *
             sizeof(int16_t);
    if (bytes > packed_bytes_) break;
  }
  pool.ParallelFor(codebooks_.size(), [&](size_t node) {
    codebooks_[node] = {};
    if (packed_bytes_ > 0) codebooks_[node].frame = kmeans::Frame::Around(ChildrenOf(node));
    if (node >= first_packed) codebooks_[node].Pack(ChildrenOf(node));
  });
}

void CentroidTree::Assign(const Matrix& rows, std::span<uint32_t> leaf_of_row, Pool& pool) const {
  if (!seeker_) return Descend(rows, {leaf_of_row}, pool);
  NoteShortcut("seeking");
  seeker_->Nearest({rows, CountUpTo(rows.rows), stored_->normalize()}, leaf_of_row, pool);
}

void CentroidTree::Descend(const Matrix& rows, const Descent& descent, Pool& pool) const {
  // Enough rows for each node to meet many at once, and few enough to stay in the cache between levels.
  const size_t grain =
      std::clamp<size_t>(std::min(256 * codebooks_.size(), rows.rows / pool.width() / 2), 2048, 65536);
  pool.ParallelRanges(rows.rows, grain, [&](size_t begin, size_t end) {
    std::vector<uint32_t> some(end - begin);
    std::iota(some.begin(), some.end(), begin);
    Descend(leaves() + codebooks_.size() - 1, {rows, some, stored_->normalize()}, descent);
  });
}

void CentroidTree::Descend(uint32_t centre, const kmeans::PickedRows& rows, const Descent& descent) const {
  const auto& [leaf_of_row, node_of_row] = descent;
  if (centre < leaves()) {
    for (const uint32_t row : rows.rows) leaf_of_row[row] = centre;
    return;
  }
  const StoredTree::Node& node = stored_->nodes(centre - leaves());
  const auto& children = node.children();
  std::vector<uint32_t> nearest(rows.size());
  if (const kmeans::Codebook& kept = codebooks_[centre - leaves()]; kept.panel.size() > 0) {
    kept.Nearest(rows, nearest);
  } else {
    kmeans::Codebook passing;
    passing.frame = packed_bytes_ > 0 ? kept.frame : kmeans::Frame::Around(ChildrenOf(centre - leaves()));
    passing.Pack(ChildrenOf(centre - leaves()));
    passing.Nearest(rows, nearest);
  }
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
    Descend(children[child], {rows.matrix, groups[child], rows.normalize}, descent);
  }
}

}  // namespace nearjoin
