// Descending a tree can lose a row to the wrong side of an early cut. Letting the lowest nodes share their
// leaves mends most of that, for a fraction of the cost of comparing with every leaf.
#include <algorithm>
#include <limits>
#include <utility>

#include "base/count_up.h"
#include "kmeans/shortlister.h"
#include "kmeans/tree.h"

namespace nearjoin {
namespace {

constexpr int kPasses = 3;
constexpr int kLooseningPasses = 4;
constexpr uint32_t kRivalLeaves = 4;

// A node's choices are cut down to those that get all but this share of its rows.
constexpr double kNeglectedShare = 0.004;

// Adds the leaves nearest to a node's centre to its children, nearest first, until it has `choices`.
void Widen(const kmeans::Codebook& leaves, const Matrix& centre, uint32_t choices, StoredTree::Node& node) {
  kmeans::Points point(1, centre.dims);
  kmeans::Place({centre, CountUpTo(1)}, leaves.frame, point);
  std::vector<int32_t> costs(leaves.panel.padded_size());
  leaves.panel.Costs(point, 0, 1, costs.data());
  for (const uint32_t own : node.children()) costs[own] = INT32_MIN;
  std::vector<uint32_t> nearest = CountUpTo(leaves.panel.size());
  const auto end = nearest.begin() + std::clamp<size_t>(choices, node.children_size(), nearest.size());
  const auto key_of = [&](uint32_t leaf) { return int64_t{costs[leaf]} << 32 | leaf; };
  std::ranges::nth_element(nearest, end, {}, key_of);
  std::ranges::sort(nearest.begin(), end, {}, key_of);
  node.mutable_children()->Assign(nearest.begin(), end);
}

// Drops a node's last children while few of its rows chose them, which spares most comparisons where the
// data has clear clusters.
void Trim(std::span<const uint32_t> rows, std::span<const uint32_t> leaf_of_row, size_t fewest,
          StoredTree::Node& node) {
  if (rows.empty()) return;
  std::vector<size_t> choices;
  choices.reserve(rows.size());
  for (const uint32_t row : rows) {
    choices.push_back(std::ranges::find(node.children(), leaf_of_row[row]) - node.children().begin());
  }
  const auto last_kept = choices.end() - 1 - static_cast<size_t>(kNeglectedShare * choices.size());
  std::ranges::nth_element(choices, last_kept);
  const int kept = RoundUp(std::max<size_t>(*last_kept + 1, fewest), kmeans::Panel::kGroup);
  node.mutable_children()->Truncate(std::min(kept, node.children_size()));
}

Ragged<uint32_t> GroupRows(const kmeans::PickedRows& sample, std::span<const uint32_t> key_of_row,
                           size_t keys, Pool& pool) {
  return GroupByKey(sample.size(), keys, pool, [&](size_t index, const auto& emit) {
    emit(key_of_row[sample.rows[index]], sample.rows[index]);
  });
}

}  // namespace

void kmeans::SetToMean(const kmeans::PickedRows& rows, std::span<double> centre) {
  constexpr size_t kBatch = 32;
  std::ranges::fill(centre, 0);
  std::vector<double> values(kBatch * centre.size());
  for (size_t first = 0; first < rows.size(); first += kBatch) {
    const size_t count = std::min(kBatch, rows.size() - first);
    kmeans::Widen(rows.Slice(first, count), values);
    for (size_t row = 0; row < count; ++row) {
      for (size_t dim = 0; dim < centre.size(); ++dim) centre[dim] += values[row * centre.size() + dim];
    }
  }
  for (double& sum : centre) sum /= rows.size();
}

Ragged<uint32_t> CentroidTree::Link(const kmeans::PickedRows& sample, uint32_t choices, uint32_t first_node,
                                    uint32_t end_node, Pool& pool) {
  std::vector<uint32_t> leaf_of_row(sample.matrix.rows);
  if (codebooks_.empty()) {
    Assign(sample.matrix, leaf_of_row, pool);
    return GroupRows(sample, leaf_of_row, leaves(), pool);
  }
  const kmeans::Codebook all_leaves({centroids(), CountUpTo(leaves())});
  std::vector<uint32_t> fewest_choices(end_node - first_node);
  pool.ParallelFor(fewest_choices.size(), [&](size_t i) {
    StoredTree::Node& node = *stored_->mutable_nodes(first_node + i);
    fewest_choices[i] = std::max<uint32_t>(node.children_size(), choices / 3);
    if (HasOnlyLeaves(node))
      Widen(all_leaves, CentresOf(*stored_).Slice(leaves() + first_node + i, 1), choices, node);
  });
  PackNodes(pool);

  std::vector<uint32_t> node_of_row(sample.matrix.rows);
  Descend(sample.matrix, {leaf_of_row, node_of_row}, pool);
  const Ragged<uint32_t> arrivals = GroupRows(sample, node_of_row, codebooks_.size(), pool);
  pool.ParallelFor(fewest_choices.size(), [&](size_t i) {
    Trim(arrivals[first_node + i], leaf_of_row, fewest_choices[i], *stored_->mutable_nodes(first_node + i));
  });
  return GroupRows(sample, leaf_of_row, leaves(), pool);
}

void CentroidTree::MoveLeaves(const Matrix& sample, const Ragged<uint32_t>& members, Pool& pool) {
  const size_t dims = stored_->dims();
  double* const centres = stored_->mutable_centres()->mutable_data();
  pool.ParallelRanges(leaves(), 16, [&](size_t begin, size_t end) {
    for (size_t leaf = begin; leaf < end; ++leaf) {
      if (members[leaf].empty()) continue;
      kmeans::SetToMean({sample, members[leaf], stored_->normalize()}, {centres + leaf * dims, dims});
    }
  });
}

void CentroidTree::Refine(const kmeans::PickedRows& sample, uint32_t choices, Pool& pool) {
  if (choices == kSeek) return Loosen(sample, pool);
  std::vector<uint32_t> leaf_of_row(sample.matrix.rows);
  Ragged<uint32_t> members = Link(sample, choices, 0, codebooks_.size(), pool);
  for (int pass = 0; pass < kPasses; ++pass) {
    if (pass > 0) {
      Descend(sample.matrix, {leaf_of_row}, pool);
      members = GroupRows(sample, leaf_of_row, leaves(), pool);
    }
    MoveLeaves(sample.matrix, members, pool);
    PackNodes(pool);
  }
}

// Among a few dozen rows, each draws its leaf so near that it would never leave. So a row goes where it adds
// least to the squared error, as in Hartigan's method.
void CentroidTree::Loosen(const kmeans::PickedRows& sample, Pool& pool) {
  std::vector<uint32_t> leaf_of_row(sample.matrix.rows);
  Descend(sample.matrix, {leaf_of_row}, pool);
  Ragged<uint32_t> members = GroupRows(sample, leaf_of_row, leaves(), pool);
  stored_->set_is_sought(true);
  PackNodes(pool);
  for (int pass = 0; pass < kLooseningPasses; ++pass) {
    seeker_->Show(sample, pool, [&](size_t index, const kmeans::Shortlist& nearest) {
      uint32_t& own = leaf_of_row[sample.rows[index]];
      const double least = nearest.least - nearest.entries[0].cost;
      std::pair best(std::numeric_limits<double>::infinity(), own);
      for (const auto [leaf, cost] : std::span(nearest.entries).first(std::min(kRivalLeaves, leaves()))) {
        const double rows = std::max<size_t>(members[leaf].size(), 2);
        best = std::min(best, {(least + cost) * rows / (leaf == own ? rows - 1 : rows + 1), leaf});
      }
      own = best.second;
    });
    members = GroupRows(sample, leaf_of_row, leaves(), pool);
    MoveLeaves(sample.matrix, members, pool);
    PackNodes(pool);
  }
}

}  // namespace nearjoin
