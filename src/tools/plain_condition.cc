#include "tools/plain_condition.h"

#include "partition/columns.h"
#include "plan/condition.h"

namespace nearjoin::tools {

using table::Term;

PlainCondition::PlainCondition(const JobSpec& job, const Snapshot& queries, const Snapshot& base)
    : first_columns_{Columns::OfQueries(job).of_condition.first, Columns::OfBase(job).of_condition.first},
      terms_(ConditionOf(job, queries, base)) {
  if (terms_) whole_ = terms_->Whole();
}

Batch PlainCondition::ColumnsOf(Term::Side side, const Rows& rows) const {
  const int count = terms_ ? static_cast<int>(terms_->parsed().columns[side].size()) : 0;
  return count > 0 ? KeepColumns(rows.batch, first_columns_[side], count) : nullptr;
}

std::vector<bool> PlainCondition::Passes(const Batch& queries, const Batch& base,
                                         const ScoredPairs& pairs) const {
  std::vector<bool> passes(pairs.size(), true);
  if (!terms_ || passes.empty()) return passes;
  arrow::ArrayVector values(terms_->parsed().terms.size(), ToArray(pairs.scores));
  const auto fill = [&](Term::Side side, const Batch& columns, const std::vector<uint64_t>& rows) {
    if (!columns) return;
    const arrow::ArrayVector own = terms_->ValuesOf(side, *Take(columns, ToArray(rows))).of_terms;
    for (size_t term = 0; term < own.size(); ++term) {
      if (own[term]) values[term] = own[term];
    }
  };
  fill(Term::kQuery, queries, pairs.queries);
  fill(Term::kBase, base, pairs.rows);
  const auto verdicts = whole_->Evaluate(values, std::ssize(passes));
  for (int64_t pair = 0; pair < verdicts->length(); ++pair) passes[pair] = verdicts->Value(pair);
  return passes;
}

}  // namespace nearjoin::tools
