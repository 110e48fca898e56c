#include "tools/plain_condition.h"

#include "base/arithmetic.h"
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
