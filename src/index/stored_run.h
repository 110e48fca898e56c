// One run of the index that a refresh starts from.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "index/index_files.h"
#include "index/index_format.h"

namespace nearjoin {

// Its rows are numbered through its files, the largest file first, with the rows that deletion vectors hide.
class StoredRun {
 public:
  // The plan has an earlier index with digests. All arguments outlive it.
  StoredRun(const Plan& plan, uint32_t run, const IndexFiles& index_files, Store& store, Counters& counters);

  const google::protobuf::RepeatedPtrField<DataFile>& files() const { return table_.files(); }

  // For each row, its source row and then the two halves of its digest. No vector is read.
  Batch ReadDigests() const;
  // The source rows alone.
  Batch ReadSourceRows() const;
  // What those are now, or kRemoved for a hidden row.
  std::vector<uint64_t> PresentSourceRows(std::span<const uint64_t> stored) const;
  // The rows from `first` on, with the columns of IndexColumn, in the types that the base gives them.
  Batch ReadRowsFrom(uint64_t first) const;

 private:
  Batch ReadNumbers(const std::vector<std::string>& columns) const;

  const Plan& plan_;
  uint32_t run_;
  const IndexFiles& index_files_;
  Store& store_;
  Counters& counters_;
  Snapshot table_;                             // Of the run's files alone, as if they hid no row.
  std::vector<std::string> deletion_vectors_;  // Of each.
};

}  // namespace nearjoin
