#include "table/filter/lists.h"

#include <arrow/array/util.h>
#include <arrow/builder.h>
#include <arrow/compute/exec.h>

#include <algorithm>
#include <format>

#include "base/arrow_kernels.h"
#include "base/arrow_status.h"
#include "table/file/file_errors.h"

namespace nearjoin::table {
namespace {

namespace compute = arrow::compute;

// Each element that is compared has a copy of its row's value.
constexpr size_t kElementsAtOnce = 4096;

}  // namespace

Lists::Lists(const arrow::Array& column)
    : lists_(std::static_pointer_cast<arrow::LargeListArray>(
          Unwrap(CastValues(column, arrow::large_list(column.type()->field(0)->type()))))),
      elements_(lists_->values()->Slice(0, 0)) {
  if (const int64_t rows = lists_->length(); rows > 0) {
    const int64_t first = lists_->value_offset(0);
    elements_ = lists_->values()->Slice(first, lists_->value_offset(rows) - first);
  }
}

std::ranges::iota_view<int64_t, int64_t> Lists::PlacesOf(int64_t row) const {
  const int64_t first = lists_->value_offset(row) - lists_->value_offset(0);
  return std::views::iota(first, first + (lists_->IsValid(row) ? lists_->value_length(row) : 0));
}

bool Lists::HasNull(int64_t row) const {
  return lists_->IsNull(row) ||
         std::ranges::any_of(PlacesOf(row), [&](int64_t place) { return elements_->IsNull(place); });
}

TypePtr ElementType(const TypedOperand& lists) {
  if (arrow::is_list(lists.column_type->id())) return lists.column_type->field(0)->type();
  throw Error(ErrorKind::kUsage,
              std::format("the filter looks IN the column {}, which has no lists", Quote(lists.operand.text)),
              "compare it with =, or put the values in brackets, as in lang IN ('en', 'de')");
}

ListSearch::ListSearch(const TypedOperand& value, const TypedOperand& lists)
    : list_column_(lists.operand.column), equals_(compute::literal(arrow::MakeNullScalar(arrow::boolean()))) {
  const TypePtr element = ElementType(lists);
  const bool is_null =
      value.column_type ? value.column_type->id() == arrow::Type::NA : value.operand.kind == Operand::kNull;
  if (is_null || element->id() == arrow::Type::NA) return;
  arrow::FieldVector fields{arrow::field(lists.operand.text, element)};
  if (value.column_type) {
    value_column_ = value.operand.column;
    fields.push_back(arrow::field(value.operand.text, value.column_type));
  }
  equals_ = Bound(Compare(value, "equal", {lists.operand, element}), arrow::Schema(fields));
}

std::shared_ptr<arrow::Array> ListSearch::Evaluate(const arrow::ArrayVector& columns) const {
  enum Truth : uint8_t { kFalse, kNull, kTrue };  // The greatest counts, as under OR.
  const Lists lists(*columns[list_column_]);
  std::vector<Truth> truths(columns[list_column_]->length(), kFalse);
  std::vector<int64_t> rows;
  std::vector<int64_t> places;
  const auto compare = [&] {
    const auto take = [](const arrow::Array& values, const std::vector<int64_t>& indices) {
      return Unwrap(TakeValues(values, arrow::Int64Array(std::ssize(indices), arrow::Buffer::Wrap(indices))));
    };
    compute::ExecBatch batch({take(*lists.elements(), places)}, std::ssize(places));
    if (value_column_) batch.values.emplace_back(take(*columns[*value_column_], rows));
    const auto equal = std::static_pointer_cast<arrow::BooleanArray>(Execute(equals_, batch));
    for (int64_t i = 0; i < equal->length(); ++i)
      truths[rows[i]] = std::max(truths[rows[i]], equal->IsNull(i)  ? kNull
                                                  : equal->Value(i) ? kTrue
                                                                    : kFalse);
    rows.clear();
    places.clear();
  };
  for (int64_t row = 0; row < std::ssize(truths); ++row) {
    if (columns[list_column_]->IsNull(row)) truths[row] = kNull;
    for (const int64_t place : lists.PlacesOf(row)) {
      rows.push_back(row);
      places.push_back(place);
      if (rows.size() == kElementsAtOnce) compare();
    }
  }
  compare();
  arrow::BooleanBuilder found;
  for (const Truth truth : truths) Check(truth == kNull ? found.AppendNull() : found.Append(truth == kTrue));
  return Unwrap(found.Finish());
}

}  // namespace nearjoin::table
