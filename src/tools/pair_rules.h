// Tells of any pair of ids whether --match-on, --differ-on, --exclude and --where allow it, and of any base
// id its group, without any vector.
#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <ranges>
#include <utility>
#include <vector>

#include "tools/labels.h"
#include "tools/plain_condition.h"
#include "tools/result_columns.h"

namespace nearjoin::tools {

// The keys of some rows, as KeysOf gives them: those of --match-on together, and each of --differ-on alone.
struct RowKeys {
  std::vector<uint64_t> match;
  std::vector<std::vector<uint64_t>> differ;  // By column, and then by row.
  std::vector<uint64_t> groups;               // Of the base, under --distinct-on.
  Batch of_condition;
};

// A row takes 24 bytes, and 8 more for each --differ-on and for a group, besides the condition's columns. An
// excluded pair takes 16.
class PairRules {
 public:
  explicit PairRules(const PlainCondition& condition) : condition_(condition) {}

  // Any thread may call these three, before Seal.
  void AddQueries(const arrow::Array& ids, const RowKeys& keys) { Add(ids, keys, queries_); }
  void AddBase(const arrow::Array& ids, const RowKeys& keys) { Add(ids, keys, base_); }
  void Exclude(const arrow::Array& query_ids, const arrow::Array& base_ids);
  void Seal();

  // By row. Base ids may repeat, and then one row with that id is enough. A row with a null is allowed.
  std::vector<bool> Allowed(const ResultRows& rows) const;
  // kNullKey unless all rows with that id have one group.
  uint64_t GroupOf(const Id& base) const;

 private:
  struct Table {
    std::vector<std::pair<uint64_t, uint64_t>> rows;  // The id's fingerprint, and the row's number.
    // By that number.
    std::vector<uint64_t> keys;
    std::vector<uint64_t> groups;
    std::vector<Batch> pieces;
    Batch of_condition;  // The pieces, once sealed.

    auto RowsWith(const Id& id) const {
      return std::ranges::equal_range(rows, id.Fingerprint(), {}, &std::pair<uint64_t, uint64_t>::first) |
             std::views::values;
    }
  };

  void Add(const arrow::Array& ids, const RowKeys& keys, Table& table);
  bool KeysAllow(uint64_t query, uint64_t row) const;

  const PlainCondition& condition_;
  std::mutex mutex_;
  size_t differ_columns_ = 0;
  Table queries_;
  Table base_;
  std::vector<std::pair<uint64_t, uint64_t>> excluded_;
};

}  // namespace nearjoin::tools
