// Dates, times and durations as nanoseconds, in which those of any two units compare exactly.
#pragma once

#include <arrow/scalar.h>
#include <arrow/util/decimal.h>

#include <memory>
#include <optional>
#include <string>

#include "table/file/types.h"

namespace nearjoin::table {

// 0 for a type that is no date, time or duration.
int64_t NanosecondsPerUnit(const arrow::DataType& type);

// The value that DuckDB stores for `infinity`, if no real time could be meant by it. Negated, it is
// `-infinity`.
std::optional<int64_t> InfinityOf(const arrow::DataType& type);

// False where comparing them would take a guess at a time zone.
bool AreOnOneClock(const arrow::DataType& a, const arrow::DataType& b);

// What ISO 8601 text means beside a value of `type`, whether or not the type can hold it.
std::optional<arrow::Decimal128> ParseNanoseconds(std::string text, const arrow::DataType& type);

// Null unless the type holds that very time.
std::shared_ptr<arrow::Scalar> ParseTime(const std::string& text, const TypePtr& type);

}  // namespace nearjoin::table
