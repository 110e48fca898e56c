// A snapshot's filter, applied to the rows of one file.
#pragma once

#include <vector>

#include "table/filter/filter.h"
#include "table/reading/table_file.h"

namespace nearjoin::table {

// Only for a snapshot that filters rows. Columns have their types in the file, unless the table declares
// them.
class FileFilter {
 public:
  FileFilter(const Snapshot& snapshot, const TableFile& file);

  // Whether each of these stored rows passes. There is at least one. It leaves the file's KeepPages on.
  std::shared_ptr<arrow::BooleanArray> Evaluate(uint64_t first, uint64_t count) const;

  // What DataFile::filter_step_rows should be, for a file that has rows.
  uint32_t StepRows() const;

  // The ranges, in ascending order, in which the file's statistics show that no row can pass. Their row
  // numbers leave out deleted rows.
  std::vector<RowRange> PartsRuledOut() const;

 private:
  const TableFile& file_;
  std::shared_ptr<const ParsedFilter> parsed_;
  arrow::FieldVector columns_;
  std::shared_ptr<const Filter> filter_;  // Files whose columns have the same types share it.
};

}  // namespace nearjoin::table
