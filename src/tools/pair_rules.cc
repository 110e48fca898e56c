#include "tools/pair_rules.h"

#include <algorithm>

namespace nearjoin::tools {

void PairRules::Add(const arrow::Array& ids, const RowKeys& keys, Table& table) {
  const std::lock_guard lock(mutex_);
  differ_columns_ = keys.differ.size();
  for (int64_t row = 0; row < ids.length(); ++row) {
    table.rows.emplace_back(Id::At(ids, row).Fingerprint(), table.keys.size());
    table.keys.push_back(keys.match[row]);
    for (const auto& column : keys.differ) table.keys.push_back(column[row]);
  }
}

void PairRules::Exclude(const arrow::Array& query_ids, const arrow::Array& base_ids) {
  const std::lock_guard lock(mutex_);
  for (int64_t row = 0; row < query_ids.length(); ++row) {
    if (query_ids.IsValid(row) && base_ids.IsValid(row))
      excluded_.emplace_back(Id::At(query_ids, row).Fingerprint(), Id::At(base_ids, row).Fingerprint());
  }
}

void PairRules::Seal() {
  for (auto* pairs : {&queries_.rows, &base_.rows, &excluded_}) std::ranges::sort(*pairs);
}

bool PairRules::KeysAllow(uint64_t query_place, uint64_t base_place) const {
  const uint64_t* own = &queries_.keys[query_place];
  const uint64_t* other = &base_.keys[base_place];
  for (size_t column = 1; column <= differ_columns_; ++column) {
    if (own[column] != kNullKey && own[column] == other[column]) return false;
  }
  return own[0] != kNullKey && own[0] == other[0];
}

bool PairRules::Allows(const Id& query, const Id& base) const {
  const std::pair pair(query.Fingerprint(), base.Fingerprint());
  if (std::ranges::binary_search(excluded_, pair)) return false;
  const auto rows_with = [](const Table& table, uint64_t id) {
    return std::ranges::equal_range(table.rows, id, {}, &std::pair<uint64_t, uint64_t>::first);
  };
  return std::ranges::any_of(rows_with(queries_, pair.first), [&](const auto& own) {
    return std::ranges::any_of(rows_with(base_, pair.second),
                               [&](const auto& other) { return KeysAllow(own.second, other.second); });
  });
}

}  // namespace nearjoin::tools
