// Spark 2, and later ones in their LEGACY mode, count the days before 15 October 1582 by the Julian calendar.
// The footer says so, and Spark then reads each value as the same date in today's calendar.
#pragma once

#include <arrow/array.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/schema.h>

#include <memory>
#include <span>
#include <string>

#include "table/file/file_reader.h"

namespace nearjoin::table {

// Those of a footer's notes that say so.
std::shared_ptr<arrow::KeyValueMetadata> NotesOnCalendar(const arrow::KeyValueMetadata& notes);

class SparkCalendar {
 public:
  // `notes` may be null. `schema` must outlive this.
  SparkCalendar(const arrow::KeyValueMetadata* notes, const parquet::SchemaDescriptor& schema);

  // The values of a column, in its held type, as Spark reads them. Throws Unusable for a time that only
  // Java's tables of time zones could convert.
  std::shared_ptr<arrow::Array> Convert(std::shared_ptr<arrow::Array> stored,
                                        std::span<const int> leaves) const;

  bool IsOld(int leaf) const;

  // Forgets bounds that Convert could make untrue.
  void Mend(ValueBounds& bounds, int leaf) const;

 private:
  using DataPtr = std::shared_ptr<arrow::ArrayData>;

  // Takes its own from the front of `leaves`.
  DataPtr ConvertNested(const DataPtr& stored, std::span<const int>& leaves) const;
  template <typename Ticks>
  DataPtr ConvertLeaf(const DataPtr& stored, int leaf) const;

  const parquet::SchemaDescriptor& schema_;
  bool has_old_int96_ = false;
  bool has_old_others_ = false;
  std::string zone_;  // The writer's. Empty if it is UTC or unknown.
};

}  // namespace nearjoin::table
