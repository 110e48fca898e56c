// Which column is which, and what its type means.
#pragma once

#include <arrow/type.h>

#include <memory>
#include <optional>
#include <string>

#include "table/file/column_tree.h"
#include "table/file/types.h"
#include "table/snapshot.pb.h"

namespace nearjoin::table {

// Throws kInput unless the column has vectors that can be read as `type`.
void RequireVectors(const arrow::Field& column, TableSpec::VectorType type, const std::string& url);
// Such a column, or its lists, has no type, as pandas writes a frame without any vector.
bool HoldsOnlyNulls(const arrow::Field& column);
// What such a column's vectors are stored as lists of.
arrow::Type::type VectorElement(const arrow::Field& column);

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

// An id of a held type as text, for a message. Bytes are given in hexadecimal.
std::string IdText(const arrow::Array& ids, int64_t row);

// Whether ids of these types can be compared: numbers of one scale, strings, or bytes.
bool AreComparableIds(const arrow::Field& a, const arrow::Field& b);

}  // namespace nearjoin::table
