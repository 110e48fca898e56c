// One input file, whatever its format. Columns are numbered as in columns(), and rows as stored.
// Any exception but Error means that the file is damaged: see NamingFile.
#pragma once

#include <arrow/type.h>

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/arithmetic.h"
#include "table/file/column_tree.h"
#include "table/file/file_bytes.h"
#include "table/file/vector_sink.h"
#include "table/snapshot.pb.h"

namespace nearjoin::table {

// How many rows have each vector length.
using LengthCounts = std::map<uint64_t, uint64_t>;
// Each row's vector length, which is 0 if it is null. That of a binary value is in bytes.
using Lengths = std::vector<uint64_t>;

// The planner allows every read this much for decoding.
inline constexpr uint64_t kUsualDecodingBytes = 8 * kMiB;

struct SurveyRequest {
  int vector_column = -1;  // -1: the file has none.
  std::vector<int> attribute_columns;
  int id_column = -1;               // Any one of those.
  std::vector<int> filter_columns;  // Their values are not kept, so only their pages count.
  std::vector<RowRange> unread;     // Ascending. The groups of BoundsOf that begin in these take no memory.
  uint64_t spacing_bytes = 0;  // The least distance between cuts or seek points, which keeps a plan small.
  bool is_one_of_few = false;  // Too few files are surveyed beside it to hide the store's latency.
  // In a Parquet file without vectors, each row group then gets a cut, and seek points for all pages of this
  // column.
  int paged_column = -1;
};

struct Survey {
  LengthCounts
      lengths;  // A hint, from the footer or a few rows. Rows whose lengths differ may count under 0.
  std::vector<uint64_t> cuts;
  std::vector<SeekPoints> seek_points;
  std::string footer;              // See DataFile.
  uint64_t attribute_bytes = 0;    // In memory, estimated from above.
  uint64_t id_bytes = 0;           // Of those.
  uint64_t decoding_bytes = 0;     // To read even one vector: a page or batch that only decompresses whole.
  uint64_t column_page_bytes = 0;  // The same for the ids or another column.

  void AddAttribute(const SurveyRequest& request, int column, uint64_t bytes) {
    attribute_bytes += bytes;
    // The ids may be carried too.
    if (column == request.id_column)
      id_bytes += bytes / std::ranges::count(request.attribute_columns, column);
  }
};

// What a file's statistics promise of one column in one group of rows.
struct ValueBounds {
  uint64_t rows = 0;
  bool may_have_nulls = true;
  bool may_have_values = true;
  std::shared_ptr<arrow::Scalar> least;  // Both are null if they are not known.
  std::shared_ptr<arrow::Scalar> greatest;
};

class FileReader {
 public:
  virtual ~FileReader() = default;

  virtual const std::shared_ptr<arrow::Schema>& schema() const = 0;
  virtual uint64_t rows() const = 0;

  const ColumnTree& columns() const { return columns_ ? *columns_ : columns_.emplace(*schema()); }
  FieldPtr field(int column) const { return columns().Flat(column); }
  // The same, with whatever its writer said of it that reading drops. See file/order.h.
  virtual FieldPtr AsWritten(int column) const { return field(column); }

  // What a snapshot must know of the file. Later readers get the seek points back in their DataFile.
  virtual Survey TakeSurvey(const SurveyRequest& request) = 0;

  // For groups of rows that cover the file in order, the same for every column. Empty without statistics.
  virtual std::vector<ValueBounds> BoundsOf(int /*column*/) const { return {}; }

  // How many rows from this one on are best read in all their columns before any later ones.
  virtual uint64_t RowsTogether(uint64_t first) const { return rows() - first; }

  // Writes or rejects each of the sink's rows.
  virtual void ReadVectors(int column, VectorSink& sink) = 0;
  virtual Lengths ReadLengths(int column, uint64_t first, uint64_t count) = 0;
  virtual arrow::ArrayVector ReadColumn(int column, uint64_t first, uint64_t count) = 0;
  // Which of the rows are not null, if the format tells that more quickly than ReadColumn. That depends only
  // on the column, so `count` may be 0 to find out.
  virtual std::optional<std::vector<bool>> ReadValidity(int /*column*/, uint64_t /*first*/,
                                                        uint64_t /*count*/) {
    return std::nullopt;
  }
  // While it is on, ReadColumn keeps each column's latest large page for the next call.
  virtual void KeepPages(bool /*is_on*/) {}

 private:
  mutable std::optional<ColumnTree> columns_;
};

}  // namespace nearjoin::table
