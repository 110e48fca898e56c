// Input tables as plain rows, and as the Parquet files that a job reads.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "store/store.h"

namespace nearjoin::sim {

using Id = std::variant<int64_t, std::string>;

struct Row {
  Id id;
  std::vector<double> vector;  // Each value fits a float. A NaN makes the row invalid.
  std::optional<int64_t> key;  // For --match-on and --differ-on.
  int64_t tag = 0;             // Unique, so that a result that carries it shows which row it means.

  bool valid() const;
  bool operator==(const Row&) const = default;
};

// The table of --exclude.
struct Exclusions {
  std::string url;
  bool string_query_ids = false;
  bool string_base_ids = false;
  std::vector<std::pair<Id, Id>> pairs;

  void Write(Store& store) const;
};

struct Table {
  std::string url;
  bool string_ids = false;
  bool is_double = false;
  int row_group_rows = 1 << 20;
  std::vector<std::vector<Row>> files;
  std::optional<Exclusions> exclusions;  // Of queries.

  // In the order of the snapshot.
  std::vector<Row> Rows() const;
  void WriteFile(Store& store, size_t file) const;
  void Write(Store& store) const;
  // Leaves alone the files that are as in `earlier`, which has no more files than this.
  void WriteChanges(Store& store, const Table& earlier) const;
};

// A row of a join's result.
struct Match {
  Id query_id;
  std::optional<int64_t> rank;  // This and the base's columns are null for a query with no match.
  std::optional<Id> base_id;
  std::optional<uint64_t> score_bits;
  std::optional<int64_t> query_tag;
  std::optional<int64_t> base_tag;

  auto operator<=>(const Match&) const = default;
  std::string ToString() const;
};

// Decodes a part file with Parquet's own reader. An index's rows come with their source row as the
// query, and their centroid as the rank. A row that a deduplication drops has rank 1.
std::vector<Match> ReadMatches(std::string bytes);

}  // namespace nearjoin::sim
