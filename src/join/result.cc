#include "join/result.h"

#include <absl/strings/ascii.h>
#include <arrow/array/util.h>
#include <arrow/builder.h>
#include <arrow/compute/api_vector.h>

#include <format>
#include <numeric>
#include <set>
#include <utility>

#include "base/arrow_status.h"
#include "delta/schema.h"
#include "plan/spec.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

constexpr int kFixedColumns = 4;  // query_id, rank, base_id, score

std::shared_ptr<arrow::Array> RanksOf(const Candidates& best) {
  std::vector<int32_t> ranks(best.size());
  for (size_t query = 0; query < best.queries(); ++query) {
    std::iota(ranks.begin() + best.offsets[query], ranks.begin() + best.offsets[query + 1], 1);
  }
  return ToArray(std::move(ranks));
}

// The rank, base id, score and carried base columns of each candidate.
arrow::ArrayVector MatchColumns(const JobSpec& spec, const Candidates& best) {
  const Metric metric = MetricOf(spec);
  const auto merits = ValuesOf<double>(*best.rows, Candidates::kMerit);
  std::vector<double> scores(merits.size());
  std::ranges::transform(merits, scores.begin(), [&](double merit) { return ScoreOf(metric, merit); });
  arrow::ArrayVector columns{RanksOf(best), best.rows->column(Rows::kId), ToArray(std::move(scores))};
  for (int i = 0; i < spec.base().columns_size(); ++i)
    columns.push_back(best.rows->column(Rows::kOthers + i));
  return columns;
}

// For each result row its candidate, or null for a query that has none.
std::shared_ptr<arrow::Array> CandidateOfRow(const Candidates& best) {
  arrow::UInt32Builder rows;
  Check(rows.Reserve(static_cast<int64_t>(best.size() + best.queries())));
  for (size_t query = 0; query < best.queries(); ++query) {
    if (best.offsets[query] == best.offsets[query + 1]) rows.UnsafeAppendNull();
    for (uint32_t row = best.offsets[query]; row < best.offsets[query + 1]; ++row) rows.UnsafeAppend(row);
  }
  return Unwrap(rows.Finish());
}

std::shared_ptr<arrow::Array> QueryOfRow(const Candidates& best, bool keep_unmatched) {
  std::vector<uint32_t> queries;
  queries.reserve(best.size());
  for (uint32_t query = 0; query < best.queries(); ++query) {
    const uint32_t matches = best.offsets[query + 1] - best.offsets[query];
    queries.insert(queries.end(), std::max<uint32_t>(matches, keep_unmatched ? 1 : 0), query);
  }
  return ToArray(std::move(queries));
}

}  // namespace

std::shared_ptr<arrow::Schema> ResultSchema(const Plan& plan) {
  const auto queries = AttributeSchema(plan.queries());
  const auto base = AttributeSchema(plan.base());
  arrow::FieldVector fields{
      arrow::field("query_id", queries->field(0)->type()), arrow::field("rank", arrow::int32()),
      arrow::field(kBaseIdColumn, base->field(0)->type()), arrow::field("score", arrow::float64())};
  const auto carry = [&](const std::string& prefix, const arrow::Schema& table, const TableSpec& spec) {
    for (int i = 1; i <= spec.columns_size(); ++i) {
      fields.push_back(arrow::field(prefix + table.field(i)->name(), table.field(i)->type()));
    }
  };
  carry("query_", *queries, plan.spec().queries());
  carry("base_", *base, plan.spec().base());

  std::set<std::string> names;
  for (const auto& field : fields) {
    if (names.insert(absl::AsciiStrToLower(field->name())).second) continue;
    throw Error(ErrorKind::kUsage, std::format("the result would have two columns named '{}'", field->name()),
                "name each carried column once; the ids are always carried");
  }
  const auto schema = arrow::schema(std::move(fields));
  return plan.spec().single_file() ? schema : delta::StorableSchema(*schema);
}

Batch ResultRows(const JobSpec& spec, const Rows& queries, const Candidates& best,
                 const arrow::Schema& schema) {
  const auto query_of_row = QueryOfRow(best, spec.keep_unmatched());
  const Batch labels = Take(DropColumns(queries.batch, 0, Rows::kId), query_of_row);
  const int64_t rows = query_of_row->length();
  const int carried = spec.queries().columns_size();

  arrow::ArrayVector columns;
  if (best.size() > 0) {
    columns = MatchColumns(spec, best);
    if (std::cmp_greater(rows, best.size())) {
      const auto candidate_of_row = CandidateOfRow(best);
      for (auto& column : columns) column = Unwrap(arrow::compute::Take(*column, *candidate_of_row));
    }
  } else {
    for (int i = 1; i < schema.num_fields(); ++i) {
      if (i >= kFixedColumns && i < kFixedColumns + carried) continue;
      columns.push_back(Unwrap(arrow::MakeArrayOfNull(schema.field(i)->type(), rows)));
    }
  }
  const arrow::ArrayVector& from_query = labels->columns();
  columns.insert(columns.begin(), from_query.front());
  columns.insert(columns.begin() + kFixedColumns, from_query.begin() + 1, from_query.begin() + 1 + carried);

  arrow::FieldVector fields;
  for (int i = 0; i < schema.num_fields(); ++i)
    fields.push_back(schema.field(i)->WithType(columns[i]->type()));
  return arrow::RecordBatch::Make(arrow::schema(std::move(fields)), rows, std::move(columns));
}

}  // namespace nearjoin
