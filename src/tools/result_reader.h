// Reads a join's result with Arrow's own Parquet reader.
#pragma once

#include <arrow/table.h>

#include <functional>
#include <string>
#include <vector>

#include "base/pool.h"
#include "delta/log.h"
#include "plan/job.pb.h"
#include "store/store.h"
#include "tools/pinned.pb.h"
#include "tools/share.h"

namespace nearjoin::tools {

// The data files of the result table at `url`. A partition with no key stands for all of them.
// Throws if they hold rows that the table has lost.
std::vector<std::string> FilesOf(const delta::Table& table, const std::string& url,
                                 const OutputPartition& partition);

// `url` is one file, or a Delta table at its latest version. If a partition is given, only its rows count,
// and the schema lacks its column.
PinnedResult PinResult(Store& store, const std::string& url, const OutputPartition& partition);

class ResultReader {
 public:
  ResultReader(Store& store, PinnedResult result, Share share = {});

  const arrow::Schema& schema() const { return *schema_; }
  // The same for every share of one result, and another once that is replaced.
  uint64_t identity() const { return result_.identity(); }

  // Calls `visit` with these columns of each row group in the share, on the pool's threads. A column that
  // only other partitions have is null.
  void ForEachBatch(const std::vector<std::string>& columns, Pool& pool,
                    const std::function<void(const arrow::RecordBatch&)>& visit) const;

 private:
  Store& store_;
  PinnedResult result_;
  Share share_;
  std::shared_ptr<arrow::Schema> schema_;
};

}  // namespace nearjoin::tools
