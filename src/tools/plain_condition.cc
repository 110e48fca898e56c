#include "tools/plain_condition.h"

#include <arrow/compute/api_vector.h>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "partition/columns.h"
#include "plan/condition.h"

namespace nearjoin::tools {

using table::Term;

namespace {

// Arrow sorts only the widest floats and decimals by their values.
std::shared_ptr<arrow::Array> Sortable(const std::shared_ptr<arrow::Array>& column) {
  if (const auto* decimal = dynamic_cast<const arrow::DecimalType*>(column->type().get()))
    return Cast(column, arrow::decimal256(decimal->precision(), decimal->scale()));
  return arrow::is_floating(column->type_id()) ? Cast(column, arrow::float64()) : column;
}

}  // namespace

PlainCondition::PlainCondition(const JobSpec& job, const Snapshot& queries, const Snapshot& base)
    : first_columns_{Columns::OfQueries(job).of_condition.first, Columns::OfBase(job).of_condition.first},
      terms_(ConditionOf(job, queries, base)) {
  if (terms_) whole_ = terms_->Whole();
  if (job.has_dedup()) dedup_ = job.dedup();
}

Batch PlainCondition::ColumnsOf(Term::Side side, const Rows& rows) const {
  if (dedup_) {
    arrow::ArrayVector columns =
        KeepColumns(rows.batch, first_columns_[side], dedup_->prefer_size())->columns();
    std::ranges::transform(columns, columns.begin(), Sortable);
    columns.push_back(rows.batch->column(Rows::kId));
    return ToBatch(std::move(columns));
  }
  const int count = terms_ ? static_cast<int>(terms_->parsed().columns[side].size()) : 0;
  return count > 0 ? KeepColumns(rows.batch, first_columns_[side], count) : nullptr;
}

// The sort is stable, so a row stays behind the query that it is.
std::vector<bool> PlainCondition::AreEarlier(const Batch& queries, const Batch& base,
                                             const ScoredPairs& pairs) const {
  namespace compute = arrow::compute;
  compute::SortOptions order;
  for (int column = 0; column < base->num_columns(); ++column) {
    const bool descends = column < dedup_->prefer_size() && dedup_->prefer(column).descending();
    order.sort_keys.emplace_back(column,
                                 descends ? compute::SortOrder::Descending : compute::SortOrder::Ascending);
  }
  const Batch both = Concatenate({Take(queries, ToArray(pairs.queries)), Take(base, ToArray(pairs.rows))});
  const Batch sorted = ToBatch({Unwrap(compute::SortIndices(both, order))});
  std::vector<bool> are_earlier(pairs.size());
  // Whichever of a pair comes last has the last word.
  for (const uint64_t row : ValuesOf<uint64_t>(*sorted, 0))
    are_earlier[row % pairs.size()] = row < pairs.size();
  return are_earlier;
}

std::vector<bool> PlainCondition::Passes(const Batch& queries, const Batch& base,
                                         const ScoredPairs& pairs) const {
  if (dedup_ && pairs.size() > 0) return AreEarlier(queries, base, pairs);
  std::vector<bool> passes(pairs.size(), true);
  if (!terms_ || passes.empty()) return passes;
  // Each pair has a copy of both rows, whose lists may be long.
  constexpr uint64_t kBytesAtOnce = 16 * kMiB;
  const auto row_bytes = [](const Batch& rows) { return rows ? BytesOf(rows) / rows->num_rows() : 0; };
  const auto step = static_cast<int64_t>(1 + kBytesAtOnce / (1 + row_bytes(queries) + row_bytes(base)));
  const auto scores = ToArray(pairs.scores);
  const std::array rows{ToArray(pairs.queries), ToArray(pairs.rows)};
  for (int64_t first = 0; first < scores->length(); first += step) {
    const auto some = scores->Slice(first, step);
    arrow::ArrayVector values(terms_->parsed().terms.size(), some);
    for (const auto& [side, columns] : {std::pair(Term::kQuery, queries), {Term::kBase, base}}) {
      if (!columns) continue;
      const auto own = terms_->ValuesOf(side, *Take(columns, rows[side]->Slice(first, step))).of_terms;
      for (size_t term = 0; term < own.size(); ++term) {
        if (own[term]) values[term] = own[term];
      }
    }
    const auto verdicts = whole_->Evaluate(values, some->length());
    for (int64_t pair = 0; pair < some->length(); ++pair) passes[first + pair] = verdicts->Value(pair);
  }
  return passes;
}

}  // namespace nearjoin::tools
