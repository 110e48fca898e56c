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
#include "tools/share.h"

namespace nearjoin::tools {

// The data files of the result table at `url`. A partition with no key stands for all of them.
// Throws if they hold rows that the table has lost.
std::vector<std::string> FilesOf(const delta::Table& table, const std::string& url,
                                 const OutputPartition& partition);

class ResultReader {
 public:
  // `url` is one file, or a Delta table at its latest version. If a partition is given, only its rows are
  // read, and the schema lacks its column.
  ResultReader(Store& store, const std::string& url, const OutputPartition& partition, Share share = {});

  const arrow::Schema& schema() const { return *schema_; }
  // The same for every share of one result, and another once that is replaced.
  uint64_t identity() const { return identity_; }

  // Calls `visit` with these columns of each row group in the share, on the pool's threads. A column that
  // only other partitions have is null.
  void ForEachBatch(const std::vector<std::string>& columns, Pool& pool,
                    const std::function<void(const arrow::RecordBatch&)>& visit) const;
  // The same for the row groups of any share whose first column is wanted. No more is read of the others.
  void ForEachWantedBatch(const std::vector<std::string>& columns, Pool& pool,
                          const std::function<bool(const arrow::Array&)>& is_wanted,
                          const std::function<void(const arrow::RecordBatch&)>& visit) const;

 private:
  using GroupReader = std::function<std::shared_ptr<arrow::RecordBatch>(size_t columns)>;
  void ForEachGroup(const std::vector<std::string>& columns, Share share, Pool& pool,
                    const std::function<void(const GroupReader&)>& visit) const;

  Store& store_;
  std::string url_;
  Share share_;
  uint64_t identity_ = 0;
  std::vector<std::string> files_;
  std::shared_ptr<arrow::Schema> schema_;
};

}  // namespace nearjoin::tools
