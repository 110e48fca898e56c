#include "join/result.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <arrow/array/array_dict.h>
#include <arrow/array/builder_primitive.h>
#include <arrow/array/util.h>
#include <arrow/scalar.h>
#include <arrow/util/bit_util.h>

#include <algorithm>
#include <cstring>
#include <format>
#include <numeric>
#include <set>
#include <tuple>
#include <utility>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "delta/schema.h"
#include "join/iceberg_columns.h"
#include "partition/columns.h"
#include "plan/spec.h"
#include "plan/status.h"
#include "table/file/columns.h"
#include "table/parquet/parquet_writer.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// The id, then the carried columns.
Batch QueryLabels(const JobSpec& spec, const Batch& queries) {
  return KeepColumns(queries, Rows::kId, Columns::OfQueries(spec).carried.end() - Rows::kId);
}

// `value_of(row, candidate)` for each row of the slice, and null where it has no candidate.
template <typename T>
std::shared_ptr<arrow::Array> OfEachMatch(const ResultSlice& slice, const auto& value_of) {
  std::vector<T> values(slice.candidates.size());
  std::vector<uint8_t> matched;
  for (size_t row = 0; row < values.size(); ++row) {
    if (slice.candidates[row] != ResultSlice::kUnmatched) {
      values[row] = value_of(row, slice.candidates[row]);
    } else {
      matched.resize(DivideUp(values.size(), 8), UINT8_MAX);
      arrow::bit_util::ClearBit(matched.data(), static_cast<int64_t>(row));
    }
  }
  return std::make_shared<typename arrow::CTypeTraits<T>::ArrayType>(
      std::ssize(slice.candidates), arrow::Buffer::FromVector(std::move(values)),
      matched.empty() ? nullptr : arrow::Buffer::FromVector(std::move(matched)));
}

// The rank, base id, score and carried base columns of each row. Some row has a candidate.
arrow::ArrayVector MatchColumns(const JobSpec& spec, const Candidates& best, const ResultSlice& slice,
                                const std::vector<Batch>& carried) {
  const auto merits = ValuesOf<double>(*best.rows, Candidates::kMerit);
  arrow::ArrayVector columns{
      OfEachMatch<int32_t>(
          slice,
          [&](size_t row, uint32_t candidate) { return candidate - best.offsets[slice.queries[row]] + 1; }),
      Take(KeepColumns(best.rows, Rows::kId, 1),
           OfEachMatch<uint32_t>(slice, [](size_t, uint32_t candidate) { return candidate; }))
          ->column(0),
      OfEachMatch<double>(
          slice, [&](size_t, uint32_t candidate) { return ReportedScore(spec, merits[candidate]); })};
  if (spec.base().columns().empty()) return columns;

  const Batch fetched = Concatenate(carried);
  absl::flat_hash_map<uint64_t, uint32_t> row_of_position;
  for (const uint64_t position : ValuesOf<uint64_t>(*fetched, 0))
    row_of_position.emplace(position, row_of_position.size());
  const auto positions = ValuesOf<uint64_t>(*best.rows, Rows::kPosition);
  const Batch values =
      Take(DropColumns(fetched, 0, 1), OfEachMatch<uint32_t>(slice, [&](size_t, uint32_t candidate) {
             return row_of_position.at(positions[candidate]);
           }));
  columns.insert(columns.end(), values->columns().begin(), values->columns().end());
  return columns;
}

std::shared_ptr<arrow::Array> WhichAreKept(const ResultSlice& slice) {
  arrow::BooleanBuilder kept;
  for (const uint32_t candidate : slice.candidates) Check(kept.Append(candidate == ResultSlice::kUnmatched));
  return Unwrap(kept.Finish());
}

// It takes a byte for each row, however long the value is.
std::shared_ptr<arrow::Array> Repeated(const std::string& value, const std::shared_ptr<arrow::DataType>& type,
                                       int64_t rows) {
  return std::make_shared<arrow::DictionaryArray>(
      arrow::dictionary(arrow::int8(), type), Unwrap(arrow::MakeArrayFromScalar(arrow::Int8Scalar(0), rows)),
      Unwrap(arrow::MakeArrayFromScalar(*Unwrap(arrow::Scalar::Parse(type, value)), 1)));
}

}  // namespace

std::shared_ptr<arrow::Schema> ResultColumns(const Plan& plan) {
  const auto queries = AttributeSchema(plan.queries());
  const auto base = AttributeSchema(plan.base());
  const FixedColumns fixed = FixedColumns::Of(plan.spec());
  arrow::FieldVector fields{
      arrow::field(fixed.query_id, queries->field(0)->type()),
      arrow::field(fixed.verdict, plan.spec().has_dedup() ? arrow::boolean() : arrow::int32()),
      arrow::field(fixed.base_id, base->field(0)->type()), arrow::field(fixed.score, arrow::float64())};
  const auto carry = [&](const std::string& prefix, const arrow::Schema& table, const Snapshot& input,
                         const TableSpec& spec) {
    for (int i = 1; i <= spec.columns_size(); ++i) {
      fields.push_back(
          arrow::field(prefix + CarriedName(input, table.field(i)->name()), table.field(i)->type()));
    }
  };
  carry("query_", *queries, plan.queries(), plan.spec().queries());
  carry("base_", *base, plan.base(), plan.spec().base());

  std::set<std::string> names;
  for (const auto& field : fields) {
    if (names.insert(absl::AsciiStrToLower(field->name())).second) continue;
    throw Error(ErrorKind::kUsage, std::format("the result would have two columns named '{}'", field->name()),
                "name each carried column once; the ids are always carried, and the field a.b is called a_b");
  }
  return arrow::schema(std::move(fields));
}

std::shared_ptr<arrow::Schema> WithoutStandInTypes(const Plan& plan, const arrow::Schema& stored) {
  arrow::FieldVector columns = ResultColumns(plan)->fields();
  const FixedColumns fixed = FixedColumns::Of(plan.spec());
  for (auto& column : columns) {
    for (const auto& [prefix, id, input] :
         {std::tuple{"query_", fixed.query_id, &plan.queries()}, {"base_", fixed.base_id, &plan.base()}}) {
      if (!column->name().starts_with(prefix) && column->name() != id) continue;
      const auto is_it = [&](const std::string& name) {
        return prefix + CarriedName(*input, name) == column->name();
      };
      if (input->rows() == 0 ? stored.GetFieldByName(column->name()) != nullptr
                             : std::ranges::any_of(input->untyped_columns(), is_it))
        column = column->WithType(arrow::null());
    }
  }
  return arrow::schema(columns);
}

std::shared_ptr<arrow::Schema> ResultSchema(const Plan& plan) {
  if (!plan.partition_schema().empty()) return delta::ParseSchema(plan.partition_schema());
  auto schema = ResultColumns(plan);
  if (plan.spec().has_iceberg()) return FitToIceberg(*WithoutStandInTypes(plan, *schema), plan.spec());
  if (!plan.spec().single_file()) return delta::StorableSchema(*schema);
  RequireParquetTypes(*schema);
  return schema;
}

ResultSlice CutSlice(const Plan& plan, const Step& step, const Block& block, ResultSlice::Cursor from) {
  const JobSpec& spec = plan.spec();
  const Candidates& best = block.best;
  const auto stripes = best.Column<uint32_t>(Candidates::kStripe);
  const auto carried_bytes = best.Column<uint64_t>(Candidates::kCarriedBytes);
  const std::vector<uint64_t> query_bytes = BytesOfEachRow(*QueryLabels(spec, block.queries.batch));
  const uint64_t match_bytes = best.size() > 0 ? BytesOf(best.rows) / best.size() : 0;

  ResultSlice slice{.next = from};
  absl::flat_hash_set<uint64_t> fetched;
  uint64_t bytes = 0;
  for (auto& [query, rank] = slice.next; query < best.queries(); ++query, rank = 0) {
    const uint32_t matches = std::min(best.offsets[query + 1] - best.offsets[query], spec.k());
    const bool is_kept = matches == 0 && spec.keep_unmatched() && step.kind() != Step::FETCH_COLUMNS;
    // Most queries fit whole and fetch nothing, and a row at a time would take several times as long.
    const uint64_t all_bytes = matches * (query_bytes[query] + match_bytes);
    if (rank == 0 && matches > 0 && stripes.empty() && bytes + all_bytes <= plan.layout().part_bytes()) {
      bytes += all_bytes;
      slice.queries.insert(slice.queries.end(), matches, query);
      slice.candidates.resize(slice.queries.size());
      std::iota(slice.candidates.end() - matches, slice.candidates.end(), best.offsets[query]);
      continue;
    }
    for (; rank < (is_kept ? 1 : matches); ++rank) {
      const uint32_t candidate = is_kept ? ResultSlice::kUnmatched : best.offsets[query] + rank;
      const bool carries = !is_kept && !stripes.empty();
      if (carries && stripes[candidate] / plan.layout().stripes() != step.pass()) continue;
      bytes += query_bytes[query] + match_bytes + (carries ? carried_bytes[candidate] : 0);
      if (bytes > plan.layout().part_bytes() && !slice.queries.empty()) return slice;
      slice.queries.push_back(query);
      slice.candidates.push_back(candidate);
      if (!carries) continue;
      const uint64_t position = ValuesOf<uint64_t>(*best.rows, Rows::kPosition)[candidate];
      if (!fetched.insert(position).second) continue;
      slice.positions_by_stripe[stripes[candidate]].push_back(position);
      slice.fetched_bytes += carried_bytes[candidate];
    }
  }
  return slice;
}

Batch ResultRows(const JobSpec& spec, const Block& block, const ResultSlice& slice,
                 const std::vector<Batch>& carried, const arrow::Schema& schema) {
  const int64_t rows = std::ssize(slice.queries);
  const arrow::ArrayVector labels =
      Take(QueryLabels(spec, block.queries.batch), ToArray(slice.queries))->columns();
  const bool has_match = std::ranges::min(slice.candidates) != ResultSlice::kUnmatched;
  const arrow::ArrayVector matches =
      has_match ? MatchColumns(spec, block.best, slice, carried) : arrow::ArrayVector();

  constexpr int kFixedColumns = 4;  // query_id, rank, base_id, score
  auto label = labels.begin();
  auto match = matches.begin();
  arrow::ArrayVector columns;
  arrow::FieldVector fields;
  for (int i = 0; i < schema.num_fields(); ++i) {
    if (i == 0 || (i >= kFixedColumns && label != labels.end())) {
      columns.push_back(*label++);
    } else if (spec.has_iceberg() && spec.has_partition() && i + 1 == schema.num_fields()) {
      columns.push_back(Repeated(spec.partition().value(), schema.field(i)->type(), rows));
    } else {
      columns.push_back(has_match ? *match++ : Unwrap(arrow::MakeArrayOfNull(schema.field(i)->type(), rows)));
    }
    if (i == 1 && spec.has_dedup()) columns.back() = WhichAreKept(slice);
    fields.push_back(schema.field(i)->WithType(columns.back()->type()));
  }
  return arrow::RecordBatch::Make(arrow::schema(std::move(fields)), rows, std::move(columns));
}

void CountMatches(const JobSpec& spec, const Block& block, Receipt& receipt) {
  if (spec.has_dedup()) receipt.set_dropped_rows(block.best.size());
  for (int64_t query = 0; query < std::ssize(block.best.offsets) - 1; ++query) {
    if (block.best.offsets[query + 1] - block.best.offsets[query] <= spec.k()) continue;
    receipt.set_queries_cut_off(receipt.queries_cut_off() + 1);
    if (!(spec.k_is_default() || spec.k() == kEveryMatch) || receipt.has_refusal()) continue;
    const std::string fact =
        std::format("query '{}' has more than {} matches within the threshold",
                    table::IdText(*block.queries.batch->column(Rows::kId), query), spec.k());
    *receipt.mutable_refusal() = ToFailure(
        spec.k_is_default()
            ? Error(ErrorKind::kUsage, fact + ", and -k was not given",
                    std::format("set -k to the most matches that a query should get, up to {}, or to all",
                                kMaxK))
            : Error(ErrorKind::kUsage, fact, "tighten the threshold, or give -k a number"));
  }
}

}  // namespace nearjoin
