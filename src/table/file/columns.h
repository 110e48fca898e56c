// Which column is which, and what its type means.
#pragma once

#include <arrow/type.h>

#include <memory>
#include <optional>
#include <string>

#include "table/snapshot.pb.h"

namespace nearjoin::table {

using TypePtr = std::shared_ptr<arrow::DataType>;

// The column of that name, or else of that name in another letter case; -1 if there is none.
// Throws kInput, naming `url`, if there are several.
int FindColumn(const arrow::Schema& schema, const std::string& name, const std::string& url);

// The same values without dictionaries, views or extensions, at any depth.
TypePtr PlainType(const TypePtr& type);

// Checks an array from a file, and gives its values in a plain type.
std::shared_ptr<arrow::Array> Conform(const arrow::Array& stored, const TypePtr& plain_type);

// Whether this is the struct in which Spark ML stores a vector.
bool IsSparkVector(const arrow::DataType& type);

// What the column's vectors are made of. Throws kInput if they are not vectors.
arrow::Type::type VectorElement(const arrow::Field& column, const std::string& url);

// The type that Rows holds these ids in. Throws kInput if they cannot be ids.
TypePtr HeldIdType(const arrow::Field& column, const std::string& url);

// These throw kInput, naming the likely columns, where the table has no such column.
std::string ChooseVectorColumn(const arrow::Schema& schema, const TableSpec& spec, const std::string& url);
// Empty if a row's id is its position.
std::optional<std::string> ChooseIdColumn(const arrow::Schema& schema, const TableSpec& spec,
                                          const std::string& url);
[[noreturn]] void RefuseMissingColumn(const arrow::Schema& schema, const std::string& name,
                                      const std::string& url);

bool CanBeId(const TypePtr& type);

}  // namespace nearjoin::table
