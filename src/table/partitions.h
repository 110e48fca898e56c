// Partition columns, whose value is the same in all rows of a file and is kept outside it, as text.
#pragma once

#include <arrow/scalar.h>

#include <memory>
#include <string>

#include "table/listing.h"

namespace nearjoin::table {

// Makes columns of the folders named KEY=VALUE below `root`, as Hive does.
void AddHivePartitions(const std::string& root, Listing& listing);

// Any exception means that the text is not of this type.
std::shared_ptr<arrow::Scalar> ParsePartitionValue(const std::string& text,
                                                   const std::shared_ptr<arrow::DataType>& type);

// Whether the text is a date, written as YYYY-MM-DD.
bool IsDate(const std::string& text);

}  // namespace nearjoin::table
