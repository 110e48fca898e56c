// Brings a result's columns and those of its inputs to types in which they can be compared.
#pragma once

#include <arrow/array.h>

#include <memory>
#include <string>
#include <vector>

#include "plan/job.pb.h"
#include "table/rows.h"
#include "table/snapshot.pb.h"

namespace nearjoin::tools {

// The ids have the types of the inputs' Rows.
struct ResultRows {
  std::shared_ptr<arrow::Array> query_ids;
  std::shared_ptr<arrow::Int32Array> ranks;
  std::shared_ptr<arrow::Array> base_ids;
  std::shared_ptr<arrow::DoubleArray> scores;
  arrow::ArrayVector query_values;
  arrow::ArrayVector base_values;

  int64_t size() const { return ranks->length(); }
  // Of the rank, the base id and the score.
  int NullsAt(int64_t row) const { return ranks->IsNull(row) + base_ids->IsNull(row) + scores->IsNull(row); }
};

class ResultColumns {
 public:
  // `job` outlives this. Throws kInput unless `stored` has the columns of that job's result.
  ResultColumns(const JobSpec& job, const arrow::Schema& stored, const Snapshot& queries,
                const Snapshot& base);

  std::vector<std::string> names() const;
  // The batch has those columns.
  ResultRows Decode(const arrow::RecordBatch& batch) const;
  std::shared_ptr<arrow::Array> QueryIds(const arrow::Array& stored) const;
  std::shared_ptr<arrow::Array> BaseIds(const arrow::Array& stored) const;

  // An input's carried columns, of which ValuesAt gives the same text as of the result's.
  arrow::ArrayVector CarriedByQueries(const Rows& rows) const;
  arrow::ArrayVector CarriedByBase(const Rows& rows) const;

 private:
  int FirstBaseColumn() const;
  arrow::ArrayVector Carried(const Rows& rows, int result_column, int count) const;
  std::shared_ptr<arrow::Array> AsIds(const arrow::Array& stored,
                                      const std::shared_ptr<arrow::DataType>& type) const;

  const JobSpec& job_;
  std::shared_ptr<arrow::Schema> columns_;  // This join's, as the result stores them.
  std::shared_ptr<arrow::DataType> query_id_type_;
  std::shared_ptr<arrow::DataType> base_id_type_;
};

}  // namespace nearjoin::tools
