// Between Arrow's types and Delta's.
#pragma once

#include <arrow/type_fwd.h>

#include <memory>
#include <optional>
#include <string>

namespace nearjoin::delta {

// The nearest schema that Delta can hold with no value lost: it has no unsigned, fixed-size or
// dictionary types. Throws kUsage, naming the column, where there is none.
// One cast can still fail: Delta's timestamps are microseconds, and nanoseconds may not be whole ones.
std::shared_ptr<arrow::Schema> StorableSchema(const arrow::Schema& schema);

// Delta's JSON for a StorableSchema.
std::string FormatSchema(const arrow::Schema& schema);
// Call it inside Parsing. A type that cannot be read, such as a variant, becomes an opaque one.
std::shared_ptr<arrow::Schema> ParseSchema(const std::string& text);
// Delta's name for the first such type within one that ParseSchema gave.
std::optional<std::string> UnreadableType(const arrow::DataType& type);

// Whether a StorableSchema has a timestamp with no zone, which is a table feature of its own.
bool HasZonelessTimestamp(const arrow::FieldVector& fields);

}  // namespace nearjoin::delta
