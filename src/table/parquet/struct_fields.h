// Reads a struct one field at a time, also inside lists and maps. Read together, each would hold a page and a
// dictionary.
#pragma once

#include <arrow/type_fwd.h>
#include <parquet/arrow/schema.h>

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "table/file/types.h"

namespace nearjoin::table {

// Gives some rows of a column, always the same, with only these leaves in it.
using LeafReader = std::function<arrow::ArrayVector(const std::vector<int>& leaves)>;

// The column that has the field at these places, with nothing else in its structs. The field takes `type`.
parquet::arrow::SchemaField Alone(std::span<const parquet::arrow::SchemaField> columns,
                                  std::span<const int> places, const TypePtr& type);

bool IsReadByFields(const parquet::arrow::SchemaField& column);
// The rows of such a column, in its held `type`.
std::shared_ptr<arrow::Array> ReadByFields(const parquet::arrow::SchemaField& column, const TypePtr& type,
                                           const LeafReader& read);

}  // namespace nearjoin::table
