#include "tools/pair_rules.h"

#include <algorithm>

namespace nearjoin::tools {

void PairRules::Add(const arrow::Array& ids, const RowKeys& keys, Table& table) {
  const std::lock_guard lock(mutex_);
  differ_columns_ = keys.differ.size();
  table.groups.insert(table.groups.end(), keys.groups.begin(), keys.groups.end());
  if (keys.of_condition) table.pieces.push_back(keys.of_condition);
  for (int64_t row = 0; row < ids.length(); ++row) {
    table.rows.emplace_back(Id::At(ids, row).Fingerprint(), table.rows.size());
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
  for (Table* table : {&queries_, &base_}) {
    if (!table->pieces.empty()) table->of_condition = Concatenate(std::exchange(table->pieces, {}));
  }
}

bool PairRules::KeysAllow(uint64_t query, uint64_t row) const {
  const uint64_t* own = &queries_.keys[query * (1 + differ_columns_)];
  const uint64_t* other = &base_.keys[row * (1 + differ_columns_)];
  for (size_t column = 1; column <= differ_columns_; ++column) {
    if (own[column] != kNullKey && own[column] == other[column]) return false;
  }
  return own[0] != kNullKey && own[0] == other[0];
}

std::vector<bool> PairRules::Allowed(const ResultRows& rows) const {
  std::vector<bool> allowed(rows.size());
  ScoredPairs pairs;
  std::vector<int64_t> row_of_pair;
  constexpr size_t kPairsAtOnce = 65536;
  const auto decide = [&] {
    const std::vector<bool> passes =
        condition_.Passes(queries_.of_condition, base_.of_condition, std::exchange(pairs, {}));
    for (size_t pair = 0; pair < passes.size(); ++pair) {
      if (passes[pair]) allowed[row_of_pair[pair]] = true;
    }
    row_of_pair.clear();
  };
  for (int64_t row = 0; row < rows.size(); ++row) {
    allowed[row] = rows.query_ids->IsNull(row) || rows.NullsAt(row) > 0;
    if (allowed[row]) continue;
    const Id query = Id::At(*rows.query_ids, row);
    const Id base = Id::At(*rows.base_ids, row);
    if (std::ranges::binary_search(excluded_, std::pair(query.Fingerprint(), base.Fingerprint()))) continue;
    for (const uint64_t own : queries_.RowsWith(query)) {
      for (const uint64_t other : base_.RowsWith(base)) {
        if (!KeysAllow(own, other)) continue;
        pairs.Add(own, other, rows.scores->Value(row));
        row_of_pair.push_back(row);
        if (!base_.of_condition) break;
      }
    }
    if (pairs.size() >= kPairsAtOnce) decide();
  }
  decide();
  return allowed;
}

uint64_t PairRules::GroupOf(const Id& base) const {
  const auto groups =
      base_.RowsWith(base) | std::views::transform([&](uint64_t row) { return base_.groups[row]; });
  return !groups.empty() && std::ranges::count(groups, groups.front()) == std::ssize(groups) ? groups.front()
                                                                                             : kNullKey;
}

}  // namespace nearjoin::tools
