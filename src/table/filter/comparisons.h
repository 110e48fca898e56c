// Gives a filter's literals the types of the columns that they meet, and refuses what cannot be compared.
#pragma once

#include <arrow/compute/expression.h>
#include <arrow/scalar.h>

#include <memory>
#include <optional>
#include <set>
#include <string>

#include "table/file/columns.h"
#include "table/filter/syntax.h"

namespace nearjoin::table {

// An operand, with its type if it is a column.
struct TypedOperand {
  const Operand& operand;
  TypePtr column_type;
};

// Neither is null. Throws kUsage if they cannot be compared.
arrow::compute::Expression Compare(const TypedOperand& left, const std::string& comparison,
                                   const TypedOperand& right);

// Throws kUsage if Arrow has no function for the types.
arrow::compute::Expression Bound(const arrow::compute::Expression& expression, const arrow::Schema& schema);
// One value for each row, even of a constant.
std::shared_ptr<arrow::Array> Execute(const arrow::compute::Expression& bound,
                                      const arrow::compute::ExecBatch& batch);

// It may round.
arrow::compute::Expression Cast(const arrow::compute::Expression& value, const TypePtr& type);

bool IsNumber(const TypePtr& type);
// Of one length or of any, and not text.
bool IsBytes(const TypePtr& type);
// Whether Arrow's comparison of that name asks for more than equality.
bool IsOrdering(const std::string& comparison);
// The places of the columns that meet such a comparison.
std::set<size_t> OrderedColumns(const Condition& condition);

// It holds every integer and every usual decimal exactly, which a double does not.
TypePtr WideDecimal();

// The bytes that the text spells in hexadecimal, if there are enough of them to be an id. Delta and
// polars keep UUIDs and digests as plain bytes, so beside bytes such a text has two readings.
std::optional<std::string> BytesOfDigest(const std::string& text);

// Each value of that type which the literal equals.
arrow::ScalarVector ValuesEqualTo(const Operand& literal, const TypePtr& type);

// The literal as a value of that type, or null if the type has no such value.
std::shared_ptr<arrow::Scalar> LiteralAs(const Operand& literal, const TypePtr& type);

}  // namespace nearjoin::table
