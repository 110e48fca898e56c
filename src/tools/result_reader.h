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

namespace nearjoin::tools {

// The data files of the result table at `url`. A partition with no key stands for all of them.
// Throws if they hold rows that the table has lost.
std::vector<std::string> FilesOf(const delta::Table& table, const std::string& url,
                                 const OutputPartition& partition);

class ResultReader {
 public:
  // `url` is one file, or a Delta table at its latest version. If a partition is given, only its rows are
  // read, and the schema lacks its column.
  ResultReader(Store& store, const std::string& url, const OutputPartition& partition);

  const arrow::Schema& schema() const { return *schema_; }

  // Calls `visit` with each row group, on the pool's threads.
  void ForEachBatch(Pool& pool, const std::function<void(const arrow::RecordBatch&)>& visit) const;

 private:
  Store& store_;
  std::vector<std::string> files_;
  std::shared_ptr<arrow::Schema> schema_;
};

}  // namespace nearjoin::tools
