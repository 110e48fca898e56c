// A condition on pairs, bound to the types of both tables' columns. It does the arithmetic of its terms.
#pragma once

#include <arrow/compute/exec.h>
#include <arrow/record_batch.h>

#include <array>
#include <optional>
#include <utility>
#include <vector>

#include "table/filter/filter.h"
#include "table/filter/pair_clauses.h"

namespace nearjoin::table {

class PairFilter {
 public:
  // The values of one table's terms, by term. Those of the others are missing.
  struct Values {
    // Of a side of Align.
    std::shared_ptr<arrow::Array> Of(const arrow::compute::Expression& aligned) const;
    // The same, where the side has the elements of that term's lists.
    std::shared_ptr<arrow::Array> Of(const arrow::compute::Expression& aligned, size_t term,
                                     const Lists& lists) const;

    arrow::ArrayVector of_terms;
    int64_t rows = 0;
    arrow::compute::ExecBatch batch;  // The same, with nulls for the others.
  };

  // A part of the condition that needs only one table.
  struct Part {
    std::shared_ptr<arrow::BooleanArray> Evaluate(const Values& values) const;

    Filter filter;
    std::vector<int> terms;  // That of each of its columns.
  };

  // There is a type for each of ParsedPairFilter::columns. Throws kUsage for arithmetic that it does not
  // take.
  PairFilter(std::shared_ptr<const ParsedPairFilter> parsed,
             const std::array<std::vector<TypePtr>, 2>& column_types);

  // As Filter::BytesFor, for all its clauses.
  static uint64_t BytesFor(const ParsedPairFilter& parsed);

  const ParsedPairFilter& parsed() const { return *parsed_; }

  // From the side's columns. Throws kInput if the arithmetic overflows.
  Values ValuesOf(Term::Side side, const arrow::RecordBatch& columns) const;

  // The whole condition, whose columns are the terms. Throws kUsage for types that cannot be compared.
  Filter Whole() const { return {parsed_->filter, types_}; }
  Part PartOf(const Condition& condition, FilterRoom& room) const;

  // The subject and the other in one type. Nothing if the comparison is always null.
  std::optional<std::pair<arrow::compute::Expression, arrow::compute::Expression>> Align(
      const PairComparison& comparison, FilterRoom& room) const;

 private:
  std::shared_ptr<const ParsedPairFilter> parsed_;
  // By term.
  std::vector<arrow::compute::Expression> arithmetic_;  // On its column alone.
  std::vector<TypePtr> types_;
  std::shared_ptr<arrow::Schema> schema_;
};

}  // namespace nearjoin::table
