// Reads a join's result with Arrow's own Parquet reader.
#pragma once

#include <arrow/table.h>

#include <functional>
#include <string>
#include <vector>

#include "base/pool.h"
#include "store/store.h"

namespace nearjoin::tools {

class ResultReader {
 public:
  // `url` is one file, or a Delta table at its latest version.
  ResultReader(Store& store, const std::string& url);

  const arrow::Schema& schema() const { return *schema_; }

  // Calls `visit` with each row group, on the pool's threads.
  void ForEachBatch(Pool& pool, const std::function<void(const arrow::RecordBatch&)>& visit) const;

 private:
  Store& store_;
  std::vector<std::string> files_;
  std::shared_ptr<arrow::Schema> schema_;
};

}  // namespace nearjoin::tools
