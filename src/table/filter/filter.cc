#include "table/filter/filter.h"

#include <arrow/builder.h>
#include <arrow/compute/api.h>
#include <arrow/compute/initialize.h>

#include <algorithm>
#include <map>

#include "base/arrow_status.h"
#include "table/filter/comparisons.h"

namespace nearjoin::table {
namespace {

// Arrow looks its functions up without a lock, so they must be registered before any other thread starts.
const arrow::Status kKernelsLoaded = arrow::compute::Initialize();

namespace compute = arrow::compute;
using compute::Expression;

constexpr size_t kFewestForSet = 16;

Expression Null() { return compute::literal(arrow::MakeNullScalar(arrow::boolean())); }

// A balanced tree, since Arrow recurses once for each level.
Expression Combine(const char* function, std::span<const Expression> parts) {
  if (parts.size() == 1) return parts[0];
  const size_t half = parts.size() / 2;
  return compute::call(function,
                       {Combine(function, parts.first(half)), Combine(function, parts.subspan(half))});
}

// What holds for every value within the bounds, as facts of the forms that Arrow simplifies by.
void AddFacts(const arrow::Field& field, const ValueBounds& bounds, bool may_pass_nan,
              std::vector<Expression>& facts) {
  const Expression column = compute::field_ref(field.name());
  if (!bounds.may_have_values) return facts.push_back(compute::is_null(column));
  if (!bounds.may_have_nulls) facts.push_back(compute::is_valid(column));
  // Writers leave NaN out of their bounds.
  if (!bounds.least || !bounds.greatest || (may_pass_nan && arrow::is_floating(field.type()->id()))) return;
  // A cast would drop their time of day.
  if (arrow::is_date(field.type()->id()) && bounds.least->type->id() == arrow::Type::TIMESTAMP) return;
  const auto least = compute::Cast(bounds.least, field.type());
  const auto greatest = compute::Cast(bounds.greatest, field.type());
  if (!least.ok() || !greatest.ok()) return;
  const auto in_order = compute::CallFunction("less_equal", {*least, *greatest});
  if (!in_order.ok() || !in_order->scalar_as<arrow::BooleanScalar>().value) return;
  const auto add = [&](const char* comparison, const arrow::Datum& bound) {
    const Expression fact = compute::call(comparison, {column, compute::literal(bound)});
    facts.push_back(bounds.may_have_nulls ? compute::or_(fact, compute::is_null(column)) : fact);
  };
  if (least->Equals(*greatest) && !bounds.may_have_nulls) return add("equal", *least);
  add("greater_equal", *least);
  add("less_equal", *greatest);
}

struct Guarantee {
  Expression of_all;
  Expression but_for_nan;
};

// Arrow gets one comparison at a time. It would turn a series into a chain, and recurse once for each part.
// Each is judged alone, so a narrower filter rules out at least the same files, which indexes rely on.
bool MayHold(const Expression& condition, bool is_negated, const Guarantee& guarantee,
             const arrow::Schema& schema) {
  const Expression::Call* call = condition.call();
  const std::string_view function = call != nullptr ? call->function_name : std::string_view();
  if (function == "invert") return MayHold(call->arguments[0], !is_negated, guarantee, schema);
  if (function == "and_kleene" || function == "or_kleene") {
    const auto may_hold = [&](const Expression& part) {
      return MayHold(part, is_negated, guarantee, schema);
    };
    return (function == "and_kleene") != is_negated ? std::ranges::all_of(call->arguments, may_hold)
                                                    : std::ranges::any_of(call->arguments, may_hold);
  }
  // NaN is unequal to everything, and fails every other comparison.
  const bool holds_for_nan = is_negated != (function == "not_equal");
  // Arrow fails on a bound that the other side's type would round.
  const auto simplified =
      compute::SimplifyWithGuarantee(is_negated ? Unwrap(compute::not_(condition).Bind(schema)) : condition,
                                     holds_for_nan ? guarantee.of_all : guarantee.but_for_nan);
  return !simplified.ok() || simplified->IsSatisfiable();
}

// Arrow looks up no half floats, and no short decimals. Null for all other types.
TypePtr WiderForLookUp(const arrow::DataType& type) {
  if (type.id() == arrow::Type::HALF_FLOAT) return arrow::float32();
  if (type.id() != arrow::Type::DECIMAL32 && type.id() != arrow::Type::DECIMAL64) return nullptr;
  const auto& decimal = static_cast<const arrow::DecimalType&>(type);
  return arrow::decimal128(decimal.precision(), decimal.scale());
}

// A long `id = 1 OR id = 2 OR ...` is looked up in a set, as IN is.
bool IsLookedUp(const Condition& part, const Condition& series) {
  return series.kind == Condition::kOr && series.parts.size() >= kFewestForSet &&
         part.kind == Condition::kCompare && part.comparison == "equal" &&
         part.operands[0].kind == Operand::kColumn;
}

}  // namespace

Filter::Filter(const ParsedFilter& parsed, const std::vector<TypePtr>& types, FilterRoom* room)
    : types_(types) {
  Check(kKernelsLoaded);
  arrow::FieldVector fields;
  for (size_t i = 0; i < types.size(); ++i) {
    fields.push_back(arrow::field(parsed.columns[i], types[i] ? types[i] : arrow::null()));
  }
  FilterRoom own_room;
  if (room == nullptr) room = &own_room;
  const Expression unbound = Translate(parsed.condition, /*is_negated=*/false, *room);
  room->TakeFor(unbound);
  fields.resize(fields.size() + searches_.size(), arrow::field("", arrow::boolean()));
  schema_ = arrow::schema(std::move(fields));
  expression_ = Bound(unbound, *schema_);
}

uint64_t Filter::BytesFor(const Condition& condition) {
  const auto bytes_for_item = [](const Operand& item) {
    return 2 * sizeof item + (item.kind == Operand::kColumn ? kComparisonBytes : BytesToLookUp(item));
  };
  uint64_t bytes = 2 * sizeof condition + (condition.parts.empty() ? kComparisonBytes : 0);
  for (const Condition& part : condition.parts)
    bytes +=
        IsLookedUp(part, condition) ? 4 * sizeof part + bytes_for_item(part.operands[1]) : BytesFor(part);
  if (condition.kind != Condition::kIn) return bytes;
  for (const Operand& item : condition.operands) bytes += bytes_for_item(item);
  return bytes;
}

std::shared_ptr<arrow::BooleanArray> Filter::Evaluate(const arrow::ArrayVector& columns, int64_t rows) const {
  compute::ExecBatch batch({}, rows);
  for (size_t i = 0; i < types_.size(); ++i) {
    batch.values.push_back(types_[i] ? arrow::Datum(columns[i]) : arrow::MakeNullScalar(arrow::null()));
  }
  for (const ListSearch& search : searches_) batch.values.emplace_back(search.Evaluate(columns));
  return Unwrap(compute::CallFunction("coalesce", {Execute(expression_, batch), arrow::Datum(false)}))
      .array_as<arrow::BooleanArray>();
}

bool Filter::MayPass(std::span<const ValueBounds> bounds) const {
  const auto guarantee = [&](bool may_pass_nan) {
    std::vector<Expression> facts;
    for (size_t i = 0; i < bounds.size(); ++i) AddFacts(*schema_->field(i), bounds[i], may_pass_nan, facts);
    return Unwrap(compute::and_(facts).Bind(*schema_));
  };
  const bool has_floats = std::ranges::any_of(
      schema_->fields(), [](const auto& field) { return arrow::is_floating(*field->type()); });
  const Expression of_all = guarantee(true);
  return MayHold(expression_, /*is_negated=*/false, {of_all, has_floats ? guarantee(false) : of_all},
                 *schema_);
}

// `is_negated` is true under an odd number of NOTs, where a row passes by making the condition false.
Expression Filter::Translate(const Condition& condition, bool is_negated, FilterRoom& room) {
  const std::vector<Operand>& operands = condition.operands;
  switch (condition.kind) {
    case Condition::kNot:
      return compute::not_(Translate(condition.parts[0], !is_negated, room));
    case Condition::kCompare:
      return TranslateComparison(operands[0], condition.comparison, operands[1], is_negated, room);
    case Condition::kIn:
      return TranslateIn(operands, is_negated, room);
    case Condition::kInList:
      return TranslateInList(operands[0], operands[1], is_negated, room);
    case Condition::kIsNull:
      if (IsUnknown(operands[0])) return compute::literal(!is_negated);
      if (IsNull(operands[0]) || operands[0].kind != Operand::kColumn)
        return compute::literal(IsNull(operands[0]));
      return compute::is_null(compute::field_ref(operands[0].text));
    default:
      std::vector<Expression> parts;
      parts.reserve(condition.parts.size());
      std::map<size_t, std::vector<Operand>> lists;
      for (const Condition& part : condition.parts) {
        if (IsLookedUp(part, condition)) {
          const Operand& column = part.operands[0];
          lists.try_emplace(column.column, 1, column).first->second.push_back(part.operands[1]);
        } else {
          parts.push_back(Translate(part, is_negated, room));
        }
      }
      for (const auto& [column, list] : lists) parts.push_back(TranslateIn(list, is_negated, room));
      return Combine(condition.kind == Condition::kAnd ? "and_kleene" : "or_kleene", parts);
  }
}

// The literals of the column's own type are looked up in a set, and the other items compared one by one.
Expression Filter::TranslateIn(const std::vector<Operand>& operands, bool is_negated, FilterRoom& room) {
  const Operand& subject = operands[0];
  if (IsUnknown(subject)) return compute::literal(!is_negated);
  const TypePtr type = TypeOf(subject);
  const bool takes_set = type && !IsNull(subject);
  arrow::ScalarVector zeros;
  if (takes_set && arrow::is_floating(type->id()))
    zeros = {LiteralAs({Operand::kNumber, "0"}, type), LiteralAs({Operand::kNumber, "-0.0"}, type)};
  std::unique_ptr<arrow::ArrayBuilder> set;
  uint64_t set_bytes = 0;
  bool has_null = false;
  std::vector<Expression> parts;
  for (const Operand& item : std::span(operands).subspan(1)) {
    // A null is null beside any value, so one of those serves for all.
    if (IsNull(subject) && item.kind != Operand::kColumn && std::exchange(has_null, true)) continue;
    const bool is_value = takes_set && item.kind != Operand::kColumn && item.kind != Operand::kNull;
    const auto equal = is_value ? ValuesEqualTo(item, type) : arrow::ScalarVector();
    // A set tells 0.0 from -0.0.
    if (!equal.empty() &&
        !std::ranges::any_of(zeros, [&](const auto& zero) { return equal[0]->Equals(*zero); })) {
      if (!set) set = Unwrap(arrow::MakeBuilder(type));
      Check(set->AppendScalars(equal));
      set_bytes += equal.size() * BytesToLookUp(item);
    } else {
      parts.push_back(TranslateComparison(subject, "equal", item, is_negated, room));
    }
  }
  if (set) {
    room.Take(set_bytes);
    largest_set_bytes_ = std::max(largest_set_bytes_, set_bytes);
    Expression column = compute::field_ref(subject.text);
    arrow::Datum items = Unwrap(set->Finish());
    if (const TypePtr wider = WiderForLookUp(*type)) {
      column = compute::call("cast", {column}, compute::CastOptions::Safe(wider));
      items = Unwrap(compute::Cast(items, wider));
    }
    // Outside a NOT, false serves as well as null, and lets Arrow rule out row groups that hold nulls.
    using Options = compute::SetLookupOptions;
    parts.push_back(
        compute::call("is_in", {column}, Options(items, is_negated ? Options::EMIT_NULL : Options::SKIP)));
  }
  return Combine("or_kleene", parts);
}

Expression Filter::TranslateInList(const Operand& value, const Operand& lists, bool is_negated,
                                   FilterRoom& room) {
  if (IsUnknown(value) || IsUnknown(lists)) return compute::literal(!is_negated);
  if (IsNull(lists)) return Null();
  room.Take(kComparisonBytes);
  searches_.emplace_back(TypedOperand{value, TypeOf(value)}, TypedOperand{lists, TypeOf(lists)});
  return compute::field_ref(static_cast<int>(types_.size() + searches_.size() - 1));
}

Expression Filter::TranslateComparison(const Operand& left, const std::string& comparison,
                                       const Operand& right, bool is_negated, FilterRoom& room) {
  const auto counted = [&](Expression expression) {
    room.TakeFor(expression);
    return expression;
  };
  if (IsUnknown(left) || IsUnknown(right)) return counted(compute::literal(!is_negated));
  if (IsNull(left) || IsNull(right)) return counted(Null());
  return counted(Compare({left, TypeOf(left)}, comparison, {right, TypeOf(right)}));
}

TypePtr Filter::TypeOf(const Operand& operand) const {
  return operand.kind == Operand::kColumn ? types_[operand.column] : nullptr;
}

bool Filter::IsUnknown(const Operand& operand) const {
  return operand.kind == Operand::kColumn && !TypeOf(operand);
}

bool Filter::IsNull(const Operand& operand) const {
  return operand.kind == Operand::kNull || (TypeOf(operand) && TypeOf(operand)->id() == arrow::Type::NA);
}

std::string KeyOfBound(std::string text, const std::vector<TypePtr>& types) {
  for (const TypePtr& type : types) text += '\0' + type->ToString() + type->fingerprint();
  return text;
}

}  // namespace nearjoin::table
