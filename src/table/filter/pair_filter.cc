#include "table/filter/pair_filter.h"

#include <arrow/array/util.h>
#include <arrow/compute/cast.h>
#include <arrow/compute/exec.h>

#include <algorithm>
#include <format>

#include "base/arrow_status.h"
#include "table/file/file_errors.h"
#include "table/filter/comparisons.h"
#include "table/filter/times.h"

namespace nearjoin::table {
namespace {

namespace compute = arrow::compute;
using compute::Expression;

// Takes a term's column through the steps of its arithmetic.
class Calculation {
 public:
  Calculation(const std::string& spelling, const TypePtr& column_type)
      : spelling_(spelling), schema_({arrow::field("column", column_type)}) {
    Set(compute::field_ref("column"));
    if (arrow::is_integer(column_type->id()) && column_type->id() != arrow::Type::UINT64)
      Set(Cast(value_, arrow::int64()));
  }

  const Expression& value() const { return value_; }

  void Apply(const Arithmetic& step) {
    const TypePtr type = value_.type()->GetSharedPtr();
    if (type->id() == arrow::Type::NA) return;
    const bool takes_intervals = NanosecondsPerUnit(*type) > 0 && !arrow::is_time(type->id());
    if (step.unit_seconds > 0 ? !takes_intervals : !IsNumber(type))
      Refuse(
          "a number takes + 1, - 1 or * 0.5, and a date, timestamp or duration takes + or - INTERVAL '30' "
          "DAY");
    step.unit_seconds > 0 ? Shift(step, arrow::is_date(type->id()) ? arrow::date64() : type) : Reckon(step);
  }

 private:
  // In the units of `type`, which are seconds or less.
  void Shift(const Arithmetic& step, const TypePtr& type) {
    const int64_t unit = NanosecondsPerUnit(*type);
    const auto count = LiteralAs({Operand::kNumber, step.number}, arrow::int64());
    int64_t units = 0;
    if (!count || __builtin_mul_overflow(static_cast<const arrow::Int64Scalar&>(*count).value,
                                         step.unit_seconds * 1'000'000'000 / unit, &units))
      Refuse("an interval is a whole number, and must fit in the column's type");
    const Expression own = Cast(
        Cast(value_, value_.type()->bit_width() == 32 ? arrow::int32() : arrow::int64()), arrow::int64());
    const Expression scaled =
        compute::call("multiply", {own, compute::literal(NanosecondsPerUnit(*value_.type()) / unit)});
    const auto shifted = [&](const Expression& time) {
      return compute::call(step.function + "_checked", {time, compute::literal(units)});
    };
    const std::optional<int64_t> infinity = InfinityOf(*value_.type());
    if (!infinity) return Set(Cast(shifted(scaled), type));
    const Expression is_infinite = compute::equal(compute::call("abs", {own}), compute::literal(*infinity));
    const Expression infinite =
        compute::call("multiply", {compute::call("sign", {own}), compute::literal(INT64_MAX)});
    const Expression finite = compute::call("if_else", {is_infinite, compute::literal(int64_t{0}), scaled});
    Set(Cast(compute::call("if_else", {is_infinite, infinite, shifted(finite)}), type));
  }

  void Reckon(const Arithmetic& step) {
    const Operand number{Operand::kNumber, step.number};
    const arrow::Type::type id = value_.type()->id();
    TypePtr wide = arrow::is_floating(id) ? arrow::float64() : arrow::int64();
    auto constant = arrow::is_floating(id) || id == arrow::Type::INT64 ? LiteralAs(number, wide) : nullptr;
    if (!constant && !arrow::is_floating(id)) {
      // Arrow gives the result as many digits as it can need.
      const auto* decimal = dynamic_cast<const arrow::DecimalType*>(value_.type());
      wide = decimal != nullptr ? arrow::decimal256(decimal->precision(), decimal->scale())
                                : arrow::decimal256(20, 0);
      constant = ShortestDecimal(step.number);
    }
    if (!constant) Refuse(kTooLong);
    Set(compute::call(step.function + "_checked", {Cast(value_, wide), compute::literal(constant)}));
  }

  static std::shared_ptr<arrow::Scalar> ShortestDecimal(const std::string& text) {
    arrow::Decimal256 value;
    int32_t digits = 0;
    int32_t scale = 0;
    if (!arrow::Decimal256::FromString(text, &value, &digits, &scale).ok()) return nullptr;
    const auto type = arrow::Decimal256Type::Make(std::max({digits, scale, 1}), scale);
    return type.ok() ? std::make_shared<arrow::Decimal256Scalar>(value, *type) : nullptr;
  }

  void Set(const Expression& value) {
    auto bound = value.Bind(schema_);
    if (!bound.ok()) Refuse(kTooLong);
    value_ = *std::move(bound);
  }

  [[noreturn]] void Refuse(const char* hint) const {
    const TypePtr& type = schema_.field(0)->type();
    throw Error(ErrorKind::kUsage,
                std::format("--where cannot compute {} from a column of type {}", spelling_,
                            arrow::is_string(type->id()) ? "string" : type->ToString()),
                hint);
  }

  static constexpr const char* kTooLong = "exact arithmetic has at most 76 digits";

  const std::string& spelling_;
  const arrow::Schema schema_;
  Expression value_;
};

uint64_t BytesForClause(const PairClause& clause) {
  if (clause.kind == PairClause::kOfBoth) return kComparisonBytes;
  // The clause and its part each copy the condition.
  if (clause.parts.empty()) return Filter::BytesFor(clause.condition) * 5 / 4;
  uint64_t bytes = 2 * sizeof clause;
  for (const PairClause& part : clause.parts) bytes += BytesForClause(part);
  return bytes;
}

}  // namespace

PairFilter::PairFilter(std::shared_ptr<const ParsedPairFilter> parsed,
                       const std::array<std::vector<TypePtr>, 2>& column_types)
    : parsed_(std::move(parsed)) {
  arrow::FieldVector fields;
  FilterRoom room;
  for (const Term& term : parsed_->terms) {
    const std::string& spelling = parsed_->filter.columns[types_.size()];
    Calculation calculation(spelling, term.side == Term::kScore
                                          ? arrow::float64()
                                          : HeldType(column_types[term.side][term.column]));
    for (const Arithmetic& step : term.steps) calculation.Apply(step);
    arithmetic_.push_back(calculation.value());
    types_.push_back(calculation.value().type()->GetSharedPtr());
    fields.push_back(arrow::field(spelling, types_.back()));
    room.TakeFor(arithmetic_.back());
  }
  schema_ = arrow::schema(std::move(fields));
}

uint64_t PairFilter::BytesFor(const ParsedPairFilter& parsed) {
  const PairClauses clauses = ClausesOf(parsed);
  uint64_t steps = 0;
  for (const Term& term : parsed.terms) steps += 1 + term.steps.size();
  return BytesForClause(clauses.of_rows) + (clauses.of_score.size() + steps) * kComparisonBytes / 3;
}

PairFilter::Values PairFilter::ValuesOf(Term::Side side, const arrow::RecordBatch& columns) const {
  Values values{arrow::ArrayVector(types_.size()), columns.num_rows()};
  for (size_t i = 0; i < types_.size(); ++i) {
    const Term& term = parsed_->terms[i];
    if (term.side != side) continue;
    if (types_[i]->id() == arrow::Type::NA || values.rows == 0) {
      values.of_terms[i] = Unwrap(arrow::MakeArrayOfNull(types_[i], values.rows));
      continue;
    }
    const auto result = compute::ExecuteScalarExpression(
        arithmetic_[i], compute::ExecBatch({columns.column(static_cast<int>(term.column))}, values.rows));
    if (result.status().IsInvalid()) {
      throw Error(
          ErrorKind::kInput, std::format("--where overflows 64 bits in {}", schema_->field(i)->name()),
          "move the arithmetic to the other side of the comparison, or leave those rows out with a filter");
    }
    values.of_terms[i] = Unwrap(result).make_array();
  }
  values.batch.length = values.rows;
  for (size_t i = 0; i < types_.size(); ++i)
    values.batch.values.push_back(values.of_terms[i] ? arrow::Datum(values.of_terms[i])
                                                     : arrow::MakeNullScalar(types_[i]));
  return values;
}

PairFilter::Part PairFilter::PartOf(const Condition& condition, FilterRoom& room) const {
  const ParsedFilter part = FilterOf(condition);
  std::vector<int> terms;
  std::vector<TypePtr> types;
  for (const std::string& spelling : part.columns) {
    terms.push_back(schema_->GetFieldIndex(spelling));
    types.push_back(types_[terms.back()]);
  }
  return {Filter(part, types, &room), std::move(terms)};
}

std::shared_ptr<arrow::BooleanArray> PairFilter::Part::Evaluate(const Values& values) const {
  arrow::ArrayVector columns(terms.size());
  std::ranges::transform(terms, columns.begin(), [&](int term) { return values.of_terms[term]; });
  return filter.Evaluate(columns, values.rows);
}

std::optional<std::pair<Expression, Expression>> PairFilter::Align(const PairComparison& comparison,
                                                                   FilterRoom& room) const {
  const auto type_of = [&](const Operand& operand) {
    return operand.kind == Operand::kColumn ? types_[operand.column] : nullptr;
  };
  TypedOperand subject{comparison.subject, type_of(comparison.subject)};
  TypedOperand other{comparison.other, type_of(comparison.other)};
  const auto is_null = [](const TypedOperand& side) {
    return side.column_type ? side.column_type->id() == arrow::Type::NA : side.operand.kind == Operand::kNull;
  };
  auto schema = schema_;
  if (comparison.lists != PairComparison::kNeither) {
    TypedOperand& lists = comparison.lists == PairComparison::kSubject ? subject : other;
    if (is_null(lists)) return std::nullopt;
    lists.column_type = ElementType(lists);
    schema = Unwrap(schema->SetField(static_cast<int>(lists.operand.column),
                                     arrow::field(lists.operand.text, lists.column_type)));
    // An empty list has a verdict even on a null.
    const Expression null = compute::literal(arrow::MakeNullScalar(arrow::int64()));
    if (is_null(subject) || is_null(other)) return std::pair(null, null);
  }
  if (is_null(subject) || is_null(other)) return std::nullopt;
  const Expression both = Bound(Compare(subject, "equal", other), *schema);
  room.TakeFor(both);
  return std::pair(both.call()->arguments[0], both.call()->arguments[1]);
}

std::shared_ptr<arrow::Array> PairFilter::Values::Of(const Expression& aligned) const {
  return Execute(aligned, batch);
}

std::shared_ptr<arrow::Array> PairFilter::Values::Of(const Expression& aligned, size_t term,
                                                     const Lists& lists) const {
  compute::ExecBatch elements(
      std::vector<arrow::Datum>(of_terms.size(), arrow::MakeNullScalar(arrow::null())),
      lists.elements()->length());
  elements.values[term] = lists.elements();
  return Execute(aligned, elements);
}

}  // namespace nearjoin::table
