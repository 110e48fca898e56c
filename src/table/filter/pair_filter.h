// A condition on pairs, bound to the types of both tables' columns. It does the arithmetic of its terms.
#pragma once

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
    arrow::ArrayVector of_terms;
    int64_t rows = 0;
  };

  // There is a type for each of ParsedPairFilter::columns. Throws kUsage for arithmetic that it does not
  // take.
  PairFilter(ParsedPairFilter parsed, const std::array<std::vector<TypePtr>, 2>& column_types);

  const ParsedPairFilter& parsed() const { return parsed_; }

  // From the side's columns. Throws kInput if the arithmetic overflows.
  Values ValuesOf(Term::Side side, const arrow::RecordBatch& columns) const;

  // The whole condition, whose columns are the terms. Throws kUsage for types that cannot be compared.
  Filter Whole() const { return {parsed_.filter, types_}; }
  // A part of it that needs only this side.
  Filter Part(const Condition& condition, Term::Side side) const;

  // The subject and the other in one type, to Evaluate. Nothing if either is always null.
  std::optional<std::pair<arrow::compute::Expression, arrow::compute::Expression>> Align(
      const PairComparison& comparison) const;
  std::shared_ptr<arrow::Array> Evaluate(const arrow::compute::Expression& aligned,
                                         const Values& values) const;

 private:
  ParsedPairFilter parsed_;
  // By term.
  std::vector<arrow::compute::Expression> arithmetic_;  // On its column alone.
  std::vector<TypePtr> types_;
  arrow::FieldVector fields_;
};

}  // namespace nearjoin::table
