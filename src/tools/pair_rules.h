// Tells of any pair of ids whether --match-on, --differ-on and --exclude allow it, without any vector.
#pragma once

#include <cstdint>
#include <mutex>
#include <utility>
#include <vector>

#include "tools/labels.h"

namespace nearjoin::tools {

// The keys of some rows, as KeysOf gives them: those of --match-on together, and each of --differ-on alone.
struct RowKeys {
  std::vector<uint64_t> match;
  std::vector<std::vector<uint64_t>> differ;  // By column, and then by row.
};

// A row takes 24 bytes, and 8 more for each --differ-on. An excluded pair takes 16.
class PairRules {
 public:
  // Any thread may call these three, before Seal.
  void AddQueries(const arrow::Array& ids, const RowKeys& keys) { Add(ids, keys, queries_); }
  void AddBase(const arrow::Array& ids, const RowKeys& keys) { Add(ids, keys, base_); }
  void Exclude(const arrow::Array& query_ids, const arrow::Array& base_ids);
  void Seal();

  // Base ids may repeat, and then one row with that id is enough.
  bool Allows(const Id& query, const Id& base) const;

 private:
  struct Table {
    std::vector<std::pair<uint64_t, uint64_t>> rows;  // The id's fingerprint, and the place of the keys.
    std::vector<uint64_t> keys;
  };

  void Add(const arrow::Array& ids, const RowKeys& keys, Table& table);
  bool KeysAllow(uint64_t query_place, uint64_t base_place) const;

  std::mutex mutex_;
  size_t differ_columns_ = 0;
  Table queries_;
  Table base_;
  std::vector<std::pair<uint64_t, uint64_t>> excluded_;
};

}  // namespace nearjoin::tools
