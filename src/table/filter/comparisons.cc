#include "table/filter/comparisons.h"

#include <absl/strings/escaping.h>
#include <arrow/compute/cast.h>
#include <arrow/compute/exec.h>

#include <format>

#include "base/error.h"
#include "table/file/file_errors.h"

namespace nearjoin::table {
namespace {

namespace compute = arrow::compute;
using ScalarPtr = std::shared_ptr<arrow::Scalar>;

bool IsNumber(const TypePtr& type) { return arrow::is_numeric(type->id()) || arrow::is_decimal(type->id()); }

// It holds every integer and every usual decimal exactly, which a double does not.
TypePtr WideDecimal() { return arrow::decimal256(76, 38); }

ScalarPtr Parse(const std::string& text, const TypePtr& type) {
  const auto value = compute::Cast(std::make_shared<arrow::StringScalar>(text), type);
  return value.ok() ? value->scalar() : nullptr;
}

ScalarPtr ParseTime(const std::string& text, const TypePtr& type) {
  ScalarPtr value = Parse(text, type);
  if (value || type->id() != arrow::Type::TIMESTAMP) return value;
  // A time with no offset is in UTC. For a column in another zone, that would be a guess.
  const auto& timestamp = static_cast<const arrow::TimestampType&>(*type);
  if (!timestamp.timezone().ends_with("UTC") && timestamp.timezone() != "+00:00") return nullptr;
  value = Parse(text, arrow::timestamp(timestamp.unit()));
  if (!value) return nullptr;
  return std::make_shared<arrow::TimestampScalar>(static_cast<const arrow::TimestampScalar&>(*value).value,
                                                  type);
}

// A UUID, or any other bytes of one length, is written in hexadecimal.
ScalarPtr ParseFixedBytes(std::string text, const TypePtr& type) {
  std::erase(text, '-');
  std::string bytes;
  if (!absl::HexStringToBytes(text, &bytes) || std::ssize(bytes) != type->byte_width()) return nullptr;
  return std::make_shared<arrow::FixedSizeBinaryScalar>(arrow::Buffer::FromString(bytes), type);
}

TypePtr OwnType(const TypedOperand& side) {
  switch (side.operand.kind) {
    case Operand::kColumn:
      return side.column_type;
    case Operand::kNumber:
      return WideDecimal();
    case Operand::kTime:
      return arrow::timestamp(arrow::TimeUnit::MICRO, "UTC");
    case Operand::kBoolean:
      return arrow::boolean();
    default:
      return arrow::large_utf8();
  }
}

std::optional<compute::Expression> As(const TypedOperand& side, const TypePtr& type) {
  if (side.operand.kind != Operand::kColumn) {
    const ScalarPtr value = LiteralAs(side.operand, type);
    return value ? std::optional(compute::literal(value)) : std::nullopt;
  }
  compute::Expression column = compute::field_ref(side.operand.text);
  if (side.column_type->Equals(type)) return column;
  return compute::call("cast", {column}, compute::CastOptions::Unsafe(type));
}

// The types in which the two could be compared, best first. A literal takes its column's type if it can, so
// that 0.1 equals a float32's 0.1.
std::vector<TypePtr> CommonTypes(const TypedOperand& left, const TypedOperand& right) {
  const TypePtr first = OwnType(left);
  const TypePtr second = OwnType(right);
  const bool are_numbers = IsNumber(first) && IsNumber(second);
  std::vector<TypePtr> types;
  if (!right.column_type || first->Equals(second)) {
    types.push_back(first);
  } else if (!left.column_type) {
    types.push_back(second);
  } else if (arrow::is_temporal(first->id()) && arrow::is_temporal(second->id())) {
    // Arrow widens a date or a coarser unit, and refuses to compare a time in a zone with one in none.
    const auto call = compute::call("coalesce", {compute::field_ref(0), compute::field_ref(1)})
                          .Bind(arrow::Schema({arrow::field("a", first), arrow::field("b", second)}));
    if (call.ok()) types.push_back(call->type()->GetSharedPtr());
  }
  if (are_numbers) {
    const bool has_float = arrow::is_floating(first->id()) || arrow::is_floating(second->id());
    types.push_back(has_float ? arrow::float64() : WideDecimal());
  }
  return types;
}

std::string Describe(const TypedOperand& side) {
  const std::string& text = side.operand.text;
  if (side.column_type) {
    const bool is_text = arrow::is_string(side.column_type->id());
    return std::format("the column {} ({})", Quote(text), is_text ? "string" : side.column_type->ToString());
  }
  if (side.operand.kind == Operand::kText) return "the text " + Quote(text);
  return (side.operand.kind == Operand::kTime ? "the time " : "the value ") + Quote(text);
}

const char* HintFor(const TypePtr& column) {
  if (arrow::is_string(column->id())) return "write text in single quotes, as in lang = 'en'";
  if (IsNumber(column)) return "write a number without quotes, as in price < 9.5";
  if (arrow::is_date(column->id())) return "write a date as '2027-01-31'";
  if (column->id() == arrow::Type::TIMESTAMP) {
    return "write a time as '2027-01-31 23:59:00', with an offset such as +01:00 if the column has a zone";
  }
  if (column->id() == arrow::Type::BOOL) return "write TRUE or FALSE, without quotes";
  return "lists, structs and maps take only IS NULL and IS NOT NULL";
}

}  // namespace

ScalarPtr LiteralAs(const Operand& literal, const TypePtr& type) {
  if (literal.kind == Operand::kNumber) return IsNumber(type) ? Parse(literal.text, type) : nullptr;
  if (literal.kind == Operand::kBoolean)
    return type->id() == arrow::Type::BOOL ? Parse(literal.text, type) : nullptr;
  if (arrow::is_temporal(type->id())) return ParseTime(literal.text, type);
  if (literal.kind != Operand::kText) return nullptr;
  if (type->id() == arrow::Type::FIXED_SIZE_BINARY) return ParseFixedBytes(literal.text, type);
  return arrow::is_base_binary_like(type->id()) ? Parse(literal.text, type) : nullptr;
}

compute::Expression Compare(const TypedOperand& left, const std::string& comparison,
                            const TypedOperand& right) {
  for (const TypePtr& type : CommonTypes(left, right)) {
    const auto first = As(left, type);
    const auto second = As(right, type);
    if (first && second && !arrow::is_nested(type->id())) return compute::call(comparison, {*first, *second});
  }
  throw Error(ErrorKind::kUsage,
              std::format("the filter compares {} with {}", Describe(left), Describe(right)),
              HintFor(OwnType(right.column_type && !left.column_type ? right : left)));
}

}  // namespace nearjoin::table
