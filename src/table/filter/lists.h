// VALUE IN LIST_COLUMN. It is true if an element equals the value, and false for an empty list. Otherwise it
// is null if the value, the list or an element is null, and else false.
#pragma once

#include <arrow/array.h>
#include <arrow/compute/expression.h>

#include <memory>
#include <ranges>

#include "table/filter/comparisons.h"

namespace nearjoin::table {

// The elements of a column of lists, in one array.
class Lists {
 public:
  explicit Lists(const arrow::Array& column);

  const std::shared_ptr<arrow::Array>& elements() const { return elements_; }
  // The places of a row's elements. A null has none.
  std::ranges::iota_view<int64_t, int64_t> PlacesOf(int64_t row) const;
  // Whether the list or one of its elements is null.
  bool HasNull(int64_t row) const;
  bool IsEmpty(int64_t row) const { return lists_->IsValid(row) && lists_->value_length(row) == 0; }

 private:
  std::shared_ptr<arrow::LargeListArray> lists_;
  std::shared_ptr<arrow::Array> elements_;
};

// Throws kUsage unless the column has lists.
TypePtr ElementType(const TypedOperand& lists);

class ListSearch {
 public:
  // Throws kUsage unless the value can be compared with the elements.
  ListSearch(const TypedOperand& value, const TypedOperand& lists);

  // From the columns of the operands' filter.
  std::shared_ptr<arrow::Array> Evaluate(const arrow::ArrayVector& columns) const;

 private:
  std::optional<size_t> value_column_;
  size_t list_column_;
  arrow::compute::Expression equals_;  // Of an element, and then the value if that is a column.
};

}  // namespace nearjoin::table
