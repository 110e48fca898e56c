#include "join/key_lists.h"

#include <algorithm>
#include <numeric>

#include "exchange/keys.h"
#include "partition/large_keys.h"

namespace nearjoin {

KeyLists::KeyLists(const Plan& plan, const std::vector<Batch>& slots, std::span<const uint32_t> leaf_of_row,
                   Pool& pool)
    : keys_(slots, Columns::OfBase(plan.spec()).match_keys, pool), of_rows_(keys_.of_rows()) {
  if (!plan.has_approx()) {
    first_lists_.resize(keys_.distinct() + 1);
    std::iota(first_lists_.begin(), first_lists_.end(), 0);
    return;
  }
  std::vector<bool> is_large(keys_.distinct());
  for (const auto& [key, number] : keys_.number_of_key()) is_large[number] = IsLargeKey(plan.approx(), key);
  const Ragged<uint32_t> rows_of_key = GroupBy(keys_.of_rows(), keys_.distinct());
  std::vector<uint64_t> leaves;
  for (uint32_t key = 0; key < rows_of_key.size(); ++key) {
    const auto rows = rows_of_key[key];
    leaves.clear();
    for (const uint32_t row : rows) leaves.push_back(is_large[key] ? leaf_of_row[row] : 0);
    for (const uint32_t place : OrderOf(leaves)) {
      if (leaf_of_list_.size() == first_lists_.back() || leaf_of_list_.back() != leaves[place])
        leaf_of_list_.push_back(leaves[place]);
      of_rows_[rows[place]] = leaf_of_list_.size() - 1;
    }
    first_lists_.push_back(leaf_of_list_.size());
  }
}

double KeyLists::ShareOfOwnKey() const {
  std::vector<double> sizes(keys_.distinct());
  for (const uint32_t key : keys_.of_rows()) ++sizes[key];
  const auto rows = static_cast<double>(of_rows_.size());
  return std::inner_product(sizes.begin(), sizes.end(), sizes.begin(), 0.0) / (rows * rows);
}

std::vector<uint32_t> KeyLists::KeysOf(const JobSpec& spec, const Rows& tile_queries) const {
  return keys_.OfQueries(*tile_queries.batch, Columns::OfTile(spec).match_keys);
}

Ragged<uint32_t> KeyLists::ProbesOf(std::span<const uint32_t> keys, Probes leaves, size_t most) const {
  Ragged<uint32_t> probes;
  for (size_t query = 0; query < keys.size() && probes.values.size() < most; ++query) {
    const uint32_t key = keys[query];
    if (key != KeyNumbers::kNone && leaves.offsets.empty()) {
      for (uint32_t list = first_lists_[key]; list < first_lists_[key + 1]; ++list)
        probes.values.push_back(list);
    } else if (key != KeyNumbers::kNone) {
      const auto end = leaf_of_list_.begin() + first_lists_[key + 1];
      for (uint32_t probe = leaves.offsets[query]; probe < leaves.offsets[query + 1]; ++probe) {
        const uint32_t leaf = leaves.lists[probe];
        const auto found = std::lower_bound(leaf_of_list_.begin() + first_lists_[key], end, leaf);
        if (found != end && *found == leaf) probes.values.push_back(found - leaf_of_list_.begin());
      }
    }
    probes.offsets.push_back(probes.values.size());
  }
  return probes;
}

}  // namespace nearjoin
