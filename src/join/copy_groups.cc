#include "join/copy_groups.h"

#include <algorithm>
#include <bit>
#include <string_view>

#include "base/arithmetic.h"
#include "base/choices.h"
#include "exchange/keys.h"
#include "kernel/vectors.h"

namespace nearjoin {
namespace {

constexpr size_t kFewestCopies = 32;
constexpr size_t kLeafRows = 8;
constexpr size_t kHashedAtOnce = 4096;

// Each large set of rows that a shard would treat alike.
std::vector<std::vector<uint32_t>> FindCopies(const ShardInput& input, Pool& pool) {
  const kernel::Vectors vectors(input.pieces);
  const auto traits_of = [&](uint32_t row) {
    const uint64_t list = input.list_of_row.empty() ? 0 : input.list_of_row[row];
    const uint32_t twin = input.twins.empty() ? 0 : std::bit_cast<uint32_t>(input.twins[row]);
    return std::pair(std::string_view(static_cast<const char*>(vectors[row]), vectors.row_bytes()),
                     list << 32 | twin);
  };
  std::vector<uint64_t> hashes(vectors.rows());
  pool.ParallelRanges(hashes.size(), kHashedAtOnce, [&](size_t begin, size_t end) {
    for (size_t row = begin; row < end; ++row) {
      const auto [bytes, lists] = traits_of(row);
      hashes[row] = Hash(bytes, lists);
    }
  });
  const std::vector<uint32_t> order = OrderOf(hashes);
  const auto fewest = static_cast<ptrdiff_t>(SizeOf("grouped copies", 2, kFewestCopies));
  std::vector<std::vector<uint32_t>> sets;
  for (auto first = order.begin(), end = first; first != order.end(); first = end) {
    end = std::find_if(first, order.end(), [&](uint32_t row) { return hashes[row] != hashes[*first]; });
    if (end - first >= fewest) sets.emplace_back(first, end);
  }
  pool.ParallelFor(sets.size(), [&](size_t set) {
    std::erase_if(sets[set],
                  [&, own = traits_of(sets[set].front())](uint32_t row) { return traits_of(row) != own; });
    std::ranges::sort(sets[set], std::cref(input.row_before));
  });
  return sets;
}

}  // namespace

CopyGroups::CopyGroups(const ShardInput& input, std::span<const uint32_t> ranks,
                       std::span<const KeyNumbers> differ_keys, Pool& pool)
    : ranks_(ranks), differ_keys_(differ_keys), columns_(std::max<size_t>(differ_keys.size(), 1)) {
  for (std::vector<uint32_t>& rows : FindCopies(input, pool)) groups_.push_back({std::move(rows)});
  if (empty()) return;
  group_of_row_.resize(ranks.size(), kNone);
  earliest_ranks_.assign(ranks.begin(), ranks.end());
  is_hidden_.resize(ranks.size());
  pool.ParallelFor(groups_.size(), [&](size_t number) {
    Group& group = groups_[number];
    Plant(group);
    for (const uint32_t row : group.rows) {
      group_of_row_[row] = number;
      is_hidden_[row] = row != group.rows.front() ? 1 : 0;
    }
    earliest_ranks_[group.rows.front()] = group.nodes[columns_].rank;
  });
}

void CopyGroups::Earliest::Add(const Earliest& more) {
  with_other_key = std::min(with_other_key, more.with_other_key);
  if (key != more.key) with_other_key = std::min(with_other_key, std::max(rank, more.rank));
  if (more.rank < rank) key = more.key;
  rank = std::min(rank, more.rank);
}

CopyGroups::Earliest CopyGroups::OfRow(uint32_t row, size_t column) const {
  return {ranks_[row], differ_keys_.empty() ? 0 : differ_keys_[column].of_rows()[row]};
}

// It is sure for one row, and for any rows if there is one column.
bool CopyGroups::MayHave(const Query& query, const auto& earliest_in) const {
  for (size_t column = 0; column < columns_; ++column) {
    const Earliest earliest = earliest_in(column);
    const bool shares_key = !query.keys.empty() && query.keys[column][query.number] == earliest.key;
    if ((shares_key ? earliest.with_other_key : earliest.rank) >= query.rank) return false;
  }
  return true;
}

void CopyGroups::Plant(Group& group) const {
  group.leaves = std::bit_ceil(DivideUp(group.rows.size(), kLeafRows));
  group.nodes.resize(2 * group.leaves * columns_);
  for (size_t column = 0; column < columns_; ++column) {
    const auto at = [&](size_t node) -> Earliest& { return group.nodes[node * columns_ + column]; };
    for (size_t place = 0; place < group.rows.size(); ++place)
      at(group.leaves + place / kLeafRows).Add(OfRow(group.rows[place], column));
    for (size_t node = 2 * group.leaves - 1; node > 1; --node) at(node / 2).Add(at(node));
  }
}

uint32_t CopyGroups::FirstFor(const Query& query, uint32_t row) const {
  return FirstBelow(query, groups_[group_of_row_[row]], 1);
}

uint32_t CopyGroups::FirstBelow(const Query& query, const Group& group, size_t node) const {
  if (!MayHave(query, [&](size_t column) { return group.nodes[node * columns_ + column]; })) return kNone;
  if (node < group.leaves) {
    const uint32_t row = FirstBelow(query, group, 2 * node);
    return row != kNone ? row : FirstBelow(query, group, 2 * node + 1);
  }
  const size_t first = (node - group.leaves) * kLeafRows;
  for (size_t place = first; place < std::min(first + kLeafRows, group.rows.size()); ++place) {
    const uint32_t row = group.rows[place];
    if (MayHave(query, [&](size_t column) { return OfRow(row, column); })) return row;
  }
  return kNone;
}

}  // namespace nearjoin
