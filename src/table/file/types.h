// The types in which columns are declared, held in memory, and written.
#pragma once

#include <arrow/type.h>

#include <memory>
#include <string>

namespace nearjoin::table {

using TypePtr = std::shared_ptr<arrow::DataType>;

// A list, map or struct with other children. Any other type is returned as it is.
TypePtr WithChildren(const TypePtr& type, const arrow::DataTypeVector& children);

// The same values without dictionaries, views or extensions, at any depth. A snapshot declares these.
TypePtr PlainType(const TypePtr& type);

// The plain type with 64-bit offsets at any depth. Rows holds columns so, and none overflows at 2 GiB.
TypePtr HeldType(const TypePtr& type);

// The same type with ordinary lists in place of fixed-size ones.
TypePtr WithoutFixedLists(const TypePtr& type);

// Checks an array from a file, and gives its values in `type`, which is plain or held.
std::shared_ptr<arrow::Array> Conform(const arrow::Array& stored, const TypePtr& type);

// The same for a table's column, whose type may come from other files. Throws Unusable if a value does not
// fit.
std::shared_ptr<arrow::Array> ConformToTable(const arrow::Array& stored, const arrow::Field& column);

// The name of the column's extension type, if Arrow does not know it. Otherwise empty.
std::string ExtensionOf(const arrow::Field& column);
inline constexpr const char* kExtensionKey = "ARROW:extension:name";  // In a column's metadata.
inline constexpr const char* kTensorExtension = "arrow.fixed_shape_tensor";

// Throws Unusable for a column that is nested too deeply for Arrow's messages, has a decimal whose scale
// would overrun Arrow's tables, or would lose its meaning as plain values.
void RequireUsable(const arrow::Field& column);

// Whether this is the struct in which Spark ML stores a vector.
bool IsSparkVector(const arrow::DataType& type);

bool IsUuid(const arrow::DataType& type);

}  // namespace nearjoin::table
