// Some of an inbox's queries, on scratch. It is immutable, and any thread may read it.
//
// Queries that are likely to be searched together form a run, which has their other columns and then their
// vectors. So one call to the disk brings all that a search wants of a segment.
//
// Its file is a spare one, so an inbox may take the scratch that the plan keeps for repairs.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/ragged.h"
#include "exchange/batches.h"
#include "store/scratch.h"

namespace nearjoin {

class Segment {
 public:
  struct Place {
    uint32_t run = 0;
    uint32_t first = 0;  // In the run.
    uint32_t count = 0;
  };
  struct Wanted {
    Place place;
    char* vectors;
    RowSlice* others;
  };

  // The runs name rows, which are numbered through the pieces.
  Segment(Scratch& scratch, std::span<const RowSlice> pieces, const Ragged<uint32_t>& runs);

  uint64_t bytes() const { return bytes_; }
  const std::shared_ptr<arrow::Field>& vector_field() const { return vector_field_; }
  uint64_t vector_bytes() const { return vector_bytes_; }  // Of one row.

  // The places are in one run, and rise. It throws kUnavailable if the file is discarded, and kInput if the
  // disk fails.
  void Read(std::span<const Wanted> wanted) const;

 private:
  struct Run {
    uint64_t others;  // Where each begins.
    uint64_t vectors;
  };

  std::optional<SpareFile> file_;
  uint64_t bytes_;
  std::shared_ptr<arrow::Field> vector_field_;
  uint64_t vector_bytes_;
  std::vector<Run> runs_;
};

}  // namespace nearjoin
