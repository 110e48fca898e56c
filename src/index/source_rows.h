// Converts between the positions of a base's rows and the numbers that an index knows them by.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "table/snapshot.pb.h"

namespace nearjoin {

class SourceRows {
 public:
  // `first_source_rows` has one for each of the base's files.
  SourceRows(const Snapshot& base, std::span<const uint64_t> first_source_rows);

  uint64_t At(uint64_t position) const;
  // Empty for a number that none of the base's files has.
  std::optional<uint64_t> PositionOf(uint64_t source_row) const;

 private:
  struct File {
    uint64_t first_source_row;
    uint64_t first_position;
    uint64_t rows;
  };

  std::vector<File> by_position_;
  std::vector<File> by_source_row_;
};

}  // namespace nearjoin
