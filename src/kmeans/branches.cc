#include "kmeans/branches.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <memory>
#include <utility>

namespace nearjoin::kmeans {
namespace {

// Rounding then moves a leaf by less than a hundredth of the way to its neighbour.
constexpr double kStepsToNeighbour = 32;
// An offset takes one byte, or this one and two more.
constexpr int8_t kEscape = INT8_MIN;

std::vector<double> ValuesOf(const Matrix& row) {
  return row.Visit([&](const auto* values) { return std::vector<double>(values, values + row.dims); });
}

void Append(std::span<const double> centre, bool is_double, StoredTree& tree) {
  if (is_double) {
    tree.mutable_centres()->Add(centre.begin(), centre.end());
  } else {
    tree.mutable_float_centres()->Add(centre.begin(), centre.end());
  }
}

// The centres of a Branch's nodes.
Matrix NodeCentresOf(const StoredTree& tree) { return CentresOf(tree).Slice(0, tree.nodes_size()); }

std::vector<uint32_t> NodeOfEachLeaf(const StoredTree& tree) {
  std::vector<uint32_t> nodes(tree.leaves());
  for (int node = 0; node < tree.nodes_size(); ++node) {
    for (const uint32_t child : tree.nodes(node).children()) {
      if (child < tree.leaves()) nodes[child] = node;
    }
  }
  return nodes;
}

// Leaves with adjacent numbers are near each other, so those tell how fine the step must be.
double StepFor(const Matrix& leaves, size_t leaf, std::span<const double> node) {
  const std::vector<double> centre = ValuesOf(leaves.Slice(leaf, 1));
  double nearest = std::numeric_limits<double>::infinity();
  for (const size_t other : {leaf - 1, leaf + 1}) {
    if (other >= leaves.rows) continue;
    const std::vector<double> neighbour = ValuesOf(leaves.Slice(other, 1));
    double square = 0;
    for (size_t dim = 0; dim < centre.size(); ++dim)
      square += (centre[dim] - neighbour[dim]) * (centre[dim] - neighbour[dim]);
    nearest = std::min(nearest, std::sqrt(square / leaves.dims));
  }
  double widest = 0;
  for (size_t dim = 0; dim < centre.size(); ++dim)
    widest = std::max(widest, std::abs(centre[dim] - node[dim]));
  return std::max(std::min(nearest, widest) / kStepsToNeighbour, widest / kLatticeRadius);
}

void SetLeaves(const Matrix& leaves, Branch& branch) {
  std::string& offsets = *branch.mutable_offsets();
  offsets.clear();
  branch.clear_steps();
  for (size_t leaf = 0; const uint32_t number : NodeOfEachLeaf(branch.tree())) {
    const std::vector<double> node = ValuesOf(NodeCentresOf(branch.tree()).Slice(number, 1));
    const std::vector<double> centre = ValuesOf(leaves.Slice(leaf, 1));
    const double step = StepFor(leaves, leaf++, node);
    branch.add_steps(step);
    for (size_t dim = 0; dim < centre.size(); ++dim) {
      const auto steps =
          static_cast<int16_t>(std::isnormal(step) ? std::nearbyint((centre[dim] - node[dim]) / step) : 0);
      const bool is_short = std::abs(steps) <= INT8_MAX;
      offsets += static_cast<char>(is_short ? steps : kEscape);
      if (!is_short) offsets.append(reinterpret_cast<const char*>(&steps), sizeof steps);
    }
  }
}

void AppendLeaves(const Branch& branch, bool is_double, StoredTree& tree) {
  const Matrix nodes = NodeCentresOf(branch.tree());
  const char* next = branch.offsets().data();
  for (int leaf = 0; const uint32_t node : NodeOfEachLeaf(branch.tree())) {
    std::vector<double> centre = ValuesOf(nodes.Slice(node, 1));
    const double step = branch.steps(leaf++);
    for (double& value : centre) {
      int16_t steps = static_cast<int8_t>(*next++);  // NOLINT(bugprone-signed-char-misuse): it is a number.
      if (steps == kEscape) {
        std::memcpy(&steps, next, sizeof steps);
        next += sizeof steps;
      }
      value += steps * step;
    }
    Append(centre, is_double, tree);
  }
}

}  // namespace

Branch GrowBranch(const TreeTop& top, uint32_t branch, const PickedRows& rows, uint32_t choices,
                  uint64_t seed, Pool& pool) {
  CentroidTree tree = CentroidTree::Train(rows, top.leaves(branch), seed, pool);
  Branch grown;
  StoredTree& nodes = *grown.mutable_tree();
  nodes.set_dims(top.tree().dims());
  nodes.set_normalize(top.tree().normalize());
  nodes.set_leaves(tree.leaves());
  *nodes.mutable_nodes() = tree.stored().nodes();
  if (nodes.nodes().empty()) nodes.add_nodes()->add_children(0);
  tree.Refine(rows, choices, pool);
  nodes.set_is_sought(tree.stored().is_sought());

  const Matrix root = CentroidsOf(top.tree()).Slice(branch, 1);
  for (int node = 0; node + 1 < nodes.nodes_size(); ++node)
    Append(ValuesOf(CentresOf(tree.stored()).Slice(tree.leaves() + node, 1)), root.is_double, nodes);
  Append(ValuesOf(root), root.is_double, nodes);
  SetLeaves(rows.size() > 0 ? tree.centroids() : root, grown);
  return grown;
}

std::vector<Pull> LinkBranch(const Branches& grown, uint32_t branch, const PickedRows& rows, uint32_t choices,
                             Pool& pool) {
  uint32_t first_node = 0;
  for (uint32_t other = 0; other < branch; ++other) first_node += grown[other].tree().nodes_size();
  const uint32_t end_node = first_node + grown[branch].tree().nodes_size();
  CentroidTree tree(std::make_shared<StoredTree>(Graft(grown)), /*packed_bytes=*/0, pool);
  const Ragged<uint32_t> members = tree.Link(rows, choices, first_node, end_node, pool);

  std::vector<Pull> pulls(grown.size());
  std::vector<double> mean(rows.matrix.dims);
  for (uint32_t other = 0, first_leaf = 0; other < pulls.size();
       first_leaf += grown[other++].tree().leaves()) {
    Pull& pull = pulls[other];
    for (uint32_t leaf = 0; leaf < grown[other].tree().leaves(); ++leaf) {
      if (members[first_leaf + leaf].empty()) continue;
      pull.add_leaves(leaf);
      pull.add_rows(members[first_leaf + leaf].size());
      SetToMean({rows.matrix, members[first_leaf + leaf], rows.normalize}, mean);
      Append(mean, rows.matrix.is_double, *pull.mutable_means());
    }
    pull.mutable_means()->set_dims(mean.size());
  }
  Branch& linked = *pulls[branch].mutable_branch() = grown[branch];
  const auto nodes = tree.stored().nodes().begin();
  linked.mutable_linked_nodes()->Assign(nodes + first_node, nodes + end_node);
  return pulls;
}

Branch SettleBranch(const google::protobuf::RepeatedPtrField<Pull>& pulls) {
  Branch branch = std::ranges::find_if(pulls, &Pull::has_branch)->branch();
  const uint32_t dims = branch.tree().dims();
  StoredTree leaves;
  AppendLeaves(branch, /*is_double=*/true, leaves);
  std::vector<uint32_t> rows(branch.tree().leaves());
  for (const Pull& pull : pulls) {
    for (int i = 0; i < pull.leaves_size(); ++i) {
      const double share = static_cast<double>(pull.rows(i)) / (rows[pull.leaves(i)] += pull.rows(i));
      double* centre = leaves.mutable_centres()->mutable_data() + size_t{pull.leaves(i)} * dims;
      for (const double value : ValuesOf(CentresOf(pull.means()).Slice(i, 1))) {
        *centre = (1 - share) * *centre + share * value;
        ++centre;
      }
    }
  }
  SetLeaves({leaves.centres().data(), rows.size(), dims, true}, branch);
  return branch;
}

StoredTree Graft(const Branches& branches) {
  const StoredTree& first = branches[0].tree();
  const bool is_double = NodeCentresOf(first).is_double;
  StoredTree tree;
  tree.set_dims(first.dims());
  tree.set_normalize(first.normalize());
  tree.set_is_sought(first.is_sought());
  size_t centres = 1;
  for (const Branch& branch : branches) {
    tree.set_leaves(tree.leaves() + branch.tree().leaves());
    centres += branch.tree().leaves() + branch.tree().nodes_size();
  }
  tree.mutable_centres()->Reserve(is_double ? centres * tree.dims() : 0);
  tree.mutable_float_centres()->Reserve(is_double ? 0 : centres * tree.dims());
  for (const Branch& branch : branches) AppendLeaves(branch, is_double, tree);

  StoredTree::Node root;
  uint32_t first_leaf = 0;
  for (const Branch& each : branches) {
    const StoredTree& branch = each.tree();
    const uint32_t first_node = tree.leaves() + tree.nodes_size();
    tree.mutable_centres()->MergeFrom(branch.centres());
    tree.mutable_float_centres()->MergeFrom(branch.float_centres());
    if (each.linked_nodes().empty()) {
      for (StoredTree::Node node : branch.nodes()) {
        for (uint32_t& child : *node.mutable_children())
          child = child < branch.leaves() ? first_leaf + child : first_node + child - branch.leaves();
        *tree.add_nodes() = std::move(node);
      }
    } else {
      tree.mutable_nodes()->MergeFrom(each.linked_nodes());
    }
    first_leaf += branch.leaves();
    root.add_children(tree.leaves() + tree.nodes_size() - 1);
  }
  // No row is compared with the root's centre.
  Append(std::vector<double>(tree.dims()), is_double, tree);
  *tree.add_nodes() = std::move(root);
  return tree;
}

}  // namespace nearjoin::kmeans
