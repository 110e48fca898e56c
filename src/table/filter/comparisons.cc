#include "table/filter/comparisons.h"

#include <absl/strings/escaping.h>
#include <arrow/array/util.h>
#include <arrow/compute/cast.h>
#include <arrow/compute/exec.h>
#include <arrow/util/float16.h>

#include <format>
#include <limits>

#include "base/arrow_status.h"
#include "base/error.h"
#include "table/file/file_errors.h"
#include "table/filter/decimal_keys.h"
#include "table/filter/times.h"

namespace nearjoin::table {
namespace {

namespace compute = arrow::compute;
using ScalarPtr = std::shared_ptr<arrow::Scalar>;

ScalarPtr Parse(const std::string& text, const TypePtr& type) {
  const auto value = compute::Cast(std::make_shared<arrow::StringScalar>(text), type);
  return value.ok() ? value->scalar() : nullptr;
}

ScalarPtr ParseNumber(const std::string& text, const TypePtr& type) {
  if (type->id() == arrow::Type::HALF_FLOAT) {
    const ScalarPtr wide = Parse(text, arrow::float64());
    if (!wide) return nullptr;
    const auto half = arrow::util::Float16::FromDouble(static_cast<const arrow::DoubleScalar&>(*wide).value);
    return half.is_finite() ? std::make_shared<arrow::HalfFloatScalar>(half.bits()) : nullptr;
  }
  if (arrow::is_decimal(type->id())) {
    // Arrow's cast does not notice every overflow.
    const auto& decimal = static_cast<const arrow::DecimalType&>(*type);
    arrow::Decimal256 value;
    int32_t digits = 0;
    int32_t scale = 0;
    if (!arrow::Decimal256::FromString(text, &value, &digits, &scale).ok() ||
        std::max(digits, scale) > decimal.precision() ||
        digits - scale > decimal.precision() - decimal.scale()) {
      return nullptr;
    }
  }
  return Parse(text, type);
}

std::optional<std::string> ParseHexadecimal(std::string text) {
  std::erase(text, '-');
  std::string bytes;
  return absl::HexStringToBytes(text, &bytes) ? std::optional(bytes) : std::nullopt;
}

// A UUID, or any other bytes of one length, is written in hexadecimal.
ScalarPtr ParseFixedBytes(const std::string& text, const TypePtr& type) {
  const auto bytes = ParseHexadecimal(text);
  if (!bytes || std::ssize(*bytes) != type->byte_width()) return nullptr;
  return std::make_shared<arrow::FixedSizeBinaryScalar>(arrow::Buffer::FromString(*bytes), type);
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

// The nearest float. Arrow's own cast from a decimal misses it, even for a whole number, but its parser does
// not.
compute::Expression ToFloat(const compute::Expression& number, const TypePtr& from, const TypePtr& to) {
  return Cast(arrow::is_decimal(from->id()) ? Cast(number, arrow::large_utf8()) : number, to);
}

// As a double. Like a literal, a number beyond the greatest half float keeps its value.
compute::Expression RoundedToHalf(const TypedOperand& side) {
  const auto wide = ToFloat(compute::field_ref(side.operand.text), side.column_type, arrow::float64());
  const auto rounded = Cast(Cast(wide, arrow::float16()), arrow::float64());
  return compute::call("if_else", {compute::call("is_inf", {rounded}), wide, rounded});
}

std::optional<compute::Expression> As(const TypedOperand& side, const TypePtr& type) {
  if (side.operand.kind != Operand::kColumn) {
    const ScalarPtr value = LiteralAs(side.operand, type);
    return value ? std::optional(compute::literal(value)) : std::nullopt;
  }
  compute::Expression column = compute::field_ref(side.operand.text);
  if (side.column_type->Equals(type)) return column;
  return arrow::is_floating(type->id()) ? ToFloat(column, side.column_type, type) : Cast(column, type);
}

// How many digits a number that is no float may have before its point, and after it.
std::pair<int, int> DigitsOf(const TypedOperand& side) {
  if (!side.column_type) {
    arrow::Decimal256 value;
    int32_t digits = 0;
    int32_t scale = 0;
    // One that is too long is refused when it is parsed.
    if (!arrow::Decimal256::FromString(side.operand.text, &value, &digits, &scale).ok()) return {};
    return {digits - scale, scale};
  }
  if (!arrow::is_decimal(side.column_type->id())) return {std::numeric_limits<uint64_t>::digits10 + 1, 0};
  const auto& decimal = static_cast<const arrow::DecimalType&>(*side.column_type);
  return {decimal.precision() - decimal.scale(), decimal.scale()};
}

// A decimal that holds every value of both, or null.
TypePtr DecimalForBoth(const TypedOperand& left, const TypedOperand& right) {
  constexpr int kMost = arrow::Decimal256Type::kMaxPrecision;
  const auto [left_whole, left_scale] = DigitsOf(left);
  const auto [right_whole, right_scale] = DigitsOf(right);
  const int scale = std::max({left_scale, right_scale, 0});
  return std::max({left_whole, right_whole, 0}) + scale <= kMost ? arrow::decimal256(kMost, scale) : nullptr;
}

// Nothing for a float, or for what is no number.
std::optional<compute::Expression> AsDecimalKey(const TypedOperand& side) {
  if (!IsNumber(OwnType(side)) || arrow::is_floating(OwnType(side)->id())) return std::nullopt;
  const TypePtr type = DecimalForBoth(side, side);
  const auto decimal = type ? As(side, type) : std::nullopt;
  return decimal ? std::optional(DecimalKey(*decimal)) : std::nullopt;
}

// The types in which the two could be compared, best first. A literal takes its column's type if it can, so
// that statistics can rule it out. Any exact number takes that of a float, so that 0.1 equals a float32's
// 0.1.
std::vector<TypePtr> CommonTypes(const TypedOperand& left, const TypedOperand& right) {
  const TypePtr first = OwnType(left);
  const TypePtr second = OwnType(right);
  std::vector<TypePtr> types;
  if (!right.column_type || first->Equals(second)) {
    types.push_back(first);
  } else if (!left.column_type) {
    types.push_back(second);
  } else if (IsBytes(first) && IsBytes(second)) {
    types.push_back(arrow::large_binary());
  } else if (IsNumber(first) && IsNumber(second) &&
             arrow::is_floating(first->id()) != arrow::is_floating(second->id())) {
    types.push_back(arrow::is_floating(first->id()) ? first : second);
  }
  if (IsNumber(first) && IsNumber(second)) {
    const bool has_float = arrow::is_floating(first->id()) || arrow::is_floating(second->id());
    if (const TypePtr common = has_float ? arrow::float64() : DecimalForBoth(left, right))
      types.push_back(common);
  }
  return types;
}

// As decimals, since no integer holds every date in nanoseconds.
std::optional<compute::Expression> AsNanoseconds(const TypedOperand& side, const arrow::DataType& other) {
  const auto decimal = [](arrow::Decimal128 value, int digits) {
    return compute::literal(std::make_shared<arrow::Decimal128Scalar>(value, arrow::decimal128(digits, 0)));
  };
  if (!side.column_type) {
    const auto value = ParseNanoseconds(side.operand.text, other);
    const bool is_quoted = side.operand.kind == Operand::kText || side.operand.kind == Operand::kTime;
    return value && is_quoted ? std::optional(decimal(*value, 38)) : std::nullopt;
  }
  const int64_t unit = NanosecondsPerUnit(*side.column_type);
  if (unit == 0) return std::nullopt;
  const auto units = Cast(compute::field_ref(side.operand.text),
                          side.column_type->bit_width() == 32 ? arrow::int32() : arrow::int64());
  auto finite = compute::call("multiply", {Cast(units, arrow::decimal128(19, 0)), decimal(unit, 18)});
  const std::optional<int64_t> infinity = InfinityOf(*side.column_type);
  if (!infinity || !InfinityOf(other)) return finite;
  const arrow::Decimal128 beyond_all = arrow::Decimal128::GetMaxValue(38);
  const auto is = [&](int64_t value) { return compute::equal(units, compute::literal(value)); };
  return compute::call("if_else",
                       {is(*infinity), decimal(beyond_all, 38),
                        compute::call("if_else", {is(-*infinity), decimal(-beyond_all, 38), finite})});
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
  if (arrow::is_string(column->id()))
    return "write text in single quotes, as in lang = 'en'; it is ordered by its bytes, so '10' < '9'";
  if (IsNumber(column)) return "write a number without quotes, as in price < 9.5";
  if (arrow::is_date(column->id())) return "write a date as '2027-01-31'";
  if (column->id() == arrow::Type::TIMESTAMP) {
    return "write a time as '2027-01-31 23:59:00', with an offset such as +01:00 if the column has a zone";
  }
  if (arrow::is_time(column->id())) return "write a time of day as '23:59:00'";
  if (arrow::is_base_binary_like(column->id())) return "write bytes as text, in single quotes";
  if (column->id() == arrow::Type::FIXED_SIZE_BINARY)
    return "write all its bytes in hexadecimal, in single quotes";
  if (column->id() == arrow::Type::BOOL) return "write TRUE or FALSE, without quotes";
  if (arrow::is_list(column->id()))
    return "lists take only IS NULL, IS NOT NULL, and IN without brackets, as in 'x' IN tags";
  return "a column of that type cannot be compared with a value, and takes only IS NULL and IS NOT NULL";
}

// Nothing unless the literal has two readings beside the column.
std::optional<compute::Expression> CompareWithDigest(const TypedOperand& column,
                                                     const std::string& comparison,
                                                     const TypedOperand& literal) {
  if (!column.column_type || literal.column_type || !IsBytes(column.column_type)) return std::nullopt;
  const arrow::ScalarVector values = ValuesEqualTo(literal.operand, column.column_type);
  if (values.size() < 2) return std::nullopt;
  if (IsOrdering(comparison)) {
    throw Error(
        ErrorKind::kUsage,
        std::format("the filter orders {} by {}, which may mean those letters or the bytes that they spell",
                    Describe(column), Describe(literal)),
        "use = or IN, which find both, or store the column as UUIDs, as bytes of one length or as text");
  }
  const auto with = [&](const ScalarPtr& value) {
    return compute::call(comparison, {compute::field_ref(column.operand.text), compute::literal(value)});
  };
  return compute::call(comparison == "equal" ? "or_kleene" : "and_kleene",
                       {with(values[0]), with(values[1])});
}

}  // namespace

compute::Expression Bound(const compute::Expression& expression, const arrow::Schema& schema) {
  auto bound = expression.Bind(schema);
  if (!bound.ok())
    throw Error(ErrorKind::kUsage, "the filter cannot be evaluated: " + bound.status().message());
  return *std::move(bound);
}

std::shared_ptr<arrow::Array> Execute(const compute::Expression& bound, const compute::ExecBatch& batch) {
  if (batch.length == 0) return Unwrap(arrow::MakeEmptyArray(bound.type()->GetSharedPtr()));
  const arrow::Datum result = Unwrap(compute::ExecuteScalarExpression(bound, batch));
  return result.is_scalar() ? Unwrap(arrow::MakeArrayFromScalar(*result.scalar(), batch.length))
                            : result.make_array();
}

compute::Expression Cast(const compute::Expression& value, const TypePtr& type) {
  return compute::call("cast", {value}, compute::CastOptions::Unsafe(type));
}

bool IsNumber(const TypePtr& type) { return arrow::is_numeric(type->id()) || arrow::is_decimal(type->id()); }

bool IsBytes(const TypePtr& type) {
  return arrow::is_binary(type->id()) || type->id() == arrow::Type::FIXED_SIZE_BINARY;
}

bool IsOrdering(const std::string& comparison) {
  return comparison.starts_with("less") || comparison.starts_with("greater");
}

std::set<size_t> OrderedColumns(const Condition& condition) {
  std::set<size_t> columns;
  for (const Condition& part : condition.parts) columns.merge(OrderedColumns(part));
  for (const Operand& operand : condition.operands) {
    if (operand.kind == Operand::kColumn && IsOrdering(condition.comparison)) columns.insert(operand.column);
  }
  return columns;
}

std::optional<std::string> BytesOfDigest(const std::string& text) {
  constexpr size_t kLeastBytes = 8;
  const auto bytes = ParseHexadecimal(text);
  return bytes && bytes->size() >= kLeastBytes ? bytes : std::nullopt;
}

arrow::ScalarVector ValuesEqualTo(const Operand& literal, const TypePtr& type) {
  const ScalarPtr value = LiteralAs(literal, type);
  if (!value) return {};
  const auto bytes = arrow::is_binary(type->id()) ? BytesOfDigest(literal.text) : std::nullopt;
  if (!bytes) return {value};
  return {value, Unwrap(arrow::MakeScalar(type, arrow::Buffer::FromString(*bytes)))};
}

TypePtr WideDecimal() { return arrow::decimal256(76, 38); }

ScalarPtr LiteralAs(const Operand& literal, const TypePtr& type) {
  if (literal.kind == Operand::kNumber) return IsNumber(type) ? ParseNumber(literal.text, type) : nullptr;
  if (literal.kind == Operand::kBoolean)
    return type->id() == arrow::Type::BOOL ? Parse(literal.text, type) : nullptr;
  if (arrow::is_temporal(type->id())) return ParseTime(literal.text, type);
  if (literal.kind != Operand::kText) return nullptr;
  if (type->id() == arrow::Type::FIXED_SIZE_BINARY) return ParseFixedBytes(literal.text, type);
  return arrow::is_base_binary_like(type->id()) ? Parse(literal.text, type) : nullptr;
}

compute::Expression Compare(const TypedOperand& left, const std::string& comparison,
                            const TypedOperand& right) {
  if (auto both = CompareWithDigest(left, comparison, right)) return *both;
  if (auto both = CompareWithDigest(right, comparison, left)) return *both;
  for (const TypePtr& type : CommonTypes(left, right)) {
    if (type->id() == arrow::Type::HALF_FLOAT && left.column_type && right.column_type)
      return compute::call(comparison, {RoundedToHalf(left), RoundedToHalf(right)});
    const auto first = As(left, type);
    const auto second = As(right, type);
    if (!first || !second || arrow::is_nested(type->id())) continue;
    // Arrow compares no half floats.
    if (type->id() == arrow::Type::HALF_FLOAT)
      return compute::call(comparison, {Cast(*first, arrow::float32()), Cast(*second, arrow::float32())});
    return compute::call(comparison, {*first, *second});
  }
  if (const auto first = AsDecimalKey(left), second = AsDecimalKey(right); first && second)
    return compute::call(comparison, {*first, *second});
  if (!left.column_type || !right.column_type || AreOnOneClock(*left.column_type, *right.column_type)) {
    const auto first = AsNanoseconds(left, *OwnType(right));
    const auto second = AsNanoseconds(right, *OwnType(left));
    if (first && second) return compute::call(comparison, {*first, *second});
  }
  throw Error(ErrorKind::kUsage,
              std::format("the filter compares {} with {}", Describe(left), Describe(right)),
              IsNumber(OwnType(left)) && IsNumber(OwnType(right))
                  ? "a number may have at most 76 digits when it is written out"
              : left.column_type && right.column_type && !left.column_type->Equals(right.column_type)
                  ? "two columns can be compared if both are numbers or bytes, or of one "
                    "type, or times that both have a zone or both lack one"
                  : HintFor(OwnType(right.column_type ? right : left)));
}

}  // namespace nearjoin::table
