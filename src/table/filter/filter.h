// A filter, bound to the types of its columns. Arrow evaluates it, in SQL's logic of true, false and null.
#pragma once

#include <arrow/array.h>
#include <arrow/compute/expression.h>

#include <span>
#include <vector>

#include "table/file/columns.h"
#include "table/file/file_reader.h"
#include "table/filter/filter_room.h"
#include "table/filter/lists.h"
#include "table/filter/syntax.h"

namespace nearjoin::table {

class Filter {
 public:
  // There is a held type for each of ParsedFilter::columns. Where it is missing, the column's values are not
  // known yet, and the filter passes every row that some values could pass. Throws kUsage for types that
  // cannot be compared, and if it does not fit. The parts of one --where share a `room`.
  Filter(const ParsedFilter& parsed, const std::vector<TypePtr>& types, FilterRoom* room = nullptr);

  // To parse and bind it, if its values have their columns' types.
  static uint64_t BytesFor(const Condition& condition);

  // Whether each row passes; never null. The array of a column that is not known is not looked at.
  std::shared_ptr<arrow::BooleanArray> Evaluate(const arrow::ArrayVector& columns, int64_t rows) const;

  // False if no row whose values lie within these bounds, one for each column, can pass.
  bool MayPass(std::span<const ValueBounds> bounds) const;
  // What a call of MayPass takes, since Arrow builds a set again.
  uint64_t bytes_to_try_bounds() const { return largest_set_bytes_; }

 private:
  arrow::compute::Expression Translate(const Condition& condition, bool is_negated, FilterRoom& room);
  arrow::compute::Expression TranslateIn(const std::vector<Operand>& operands, bool is_negated,
                                         FilterRoom& room);
  arrow::compute::Expression TranslateInList(const Operand& value, const Operand& lists, bool is_negated,
                                             FilterRoom& room);
  arrow::compute::Expression TranslateComparison(const Operand& left, const std::string& comparison,
                                                 const Operand& right, bool is_negated, FilterRoom& room);
  TypePtr TypeOf(const Operand& operand) const;
  bool IsUnknown(const Operand& operand) const;
  bool IsNull(const Operand& operand) const;

  std::vector<TypePtr> types_;
  std::vector<ListSearch> searches_;  // Each gives the schema one more column, of its verdicts.
  std::shared_ptr<arrow::Schema> schema_;
  uint64_t largest_set_bytes_ = 0;
  arrow::compute::Expression expression_;
};

// Filters with the same key are the same, once bound.
std::string KeyOfBound(std::string text, const std::vector<TypePtr>& types);

}  // namespace nearjoin::table
