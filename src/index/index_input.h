// An index as a join's input, in place of its base.
#pragma once

#include "base/pool.h"
#include "index/codes.h"
#include "index/index_files.h"
#include "index/index_format.h"
#include "index/source_rows.h"
#include "plan/plan.pb.h"
#include "table/rows.h"

namespace nearjoin {

class NarrowingTest;

// The index is fresh for the plan.
IndexInput OpenIndexInput(Store& store, const Plan& plan, const StoredIndex& index, Pool& store_pool);

class IndexReader {
 public:
  // The plan has an IndexOf, and outlives the reader. The cache may be null.
  IndexReader(const Plan& plan, Cache* cache);

  // The live rows in a range of the index, just as they would be read from the base, with the keys of their
  // lists. If the layout holds codes, coded rows take the vectors' place.
  Rows Read(Store& store, const RowRange& range, Counters& counters) const;
  // Whether the cache seems to have that range.
  bool IsCached(const RowRange& range) const { return files_.HasMiddleOf(index_.table(), range); }
  const IndexFiles& files() const { return files_; }
  // For such a layout. See FetchVectors.
  void Fetch(Store& store, std::span<const StoredVector> vectors, char* out, Counters& counters) const;

 private:
  Batch ReadStored(Store& store, const RowRange& range) const;
  // The stored rows that pass the narrowing, without its columns. It adds to `bytes` what it read.
  Batch ReadPassing(Store& store, const RowRange& range, uint64_t& bytes) const;
  Rows AsRowsOfBase(Store& store, const RowRange& range, Batch stored) const;

  const Plan& plan_;
  const IndexInput& index_;
  SourceRows source_rows_;
  IndexFiles files_;
  std::shared_ptr<const NarrowingTest> narrowing_;
  std::optional<CodedTable> coded_;
};

}  // namespace nearjoin
