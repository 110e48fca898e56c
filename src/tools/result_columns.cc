#include "tools/result_columns.h"

#include <arrow/array/builder_binary.h>
#include <arrow/array/builder_primitive.h>
#include <arrow/array/util.h>

#include <format>

#include "base/arrow_kernels.h"
#include "base/arrow_status.h"
#include "plan/spec.h"
#include "table/file/columns.h"
#include "table/snapshot.h"
#include "tools/labels.h"

namespace nearjoin::tools {
namespace {

enum ResultColumn { kQueryId, kRank, kBaseId, kScore, kCarried };

table::TypePtr IdTypeOf(const Snapshot& table) {
  return table::HeldIdType(*AttributeSchema(table)->field(0), table.spec().url());
}

arrow::ArrayVector Held(const arrow::RecordBatch& batch, int first, int end) {
  arrow::ArrayVector columns;
  for (int column = first; column < end; ++column)
    columns.push_back(table::Conform(*batch.column(column), table::HeldType(batch.column(column)->type())));
  return columns;
}

// A result has no value that its column cannot hold, but an input's other rows may. Those keep their own
// text.
std::shared_ptr<arrow::Array> TextsInType(const arrow::Array& values, const table::TypePtr& type) {
  arrow::StringViewBuilder texts;
  for (int64_t row = 0; row < values.length(); ++row) {
    const auto own = values.Slice(row, 1);
    Check(texts.Append(ValuesAt({CastValues(*own, type).ValueOr(own)}, 0)));
  }
  return Unwrap(texts.Finish());
}

// A kept row has no rank, and a dropped one the first. One that is neither gets a wrong one.
std::shared_ptr<arrow::Int32Array> AsRanks(std::shared_ptr<arrow::Array> column) {
  if (const auto* kept = dynamic_cast<const arrow::BooleanArray*>(column.get())) {
    arrow::Int32Builder ranks;
    for (const std::optional<bool> is_kept : *kept)
      Check(is_kept == true ? ranks.AppendNull() : ranks.Append(is_kept ? 1 : 0));
    column = Unwrap(ranks.Finish());
  }
  return std::static_pointer_cast<arrow::Int32Array>(column);
}

}  // namespace

ResultColumns::ResultColumns(const JobSpec& job, const arrow::Schema& stored, const Snapshot& queries,
                             const Snapshot& base)
    : job_(job), query_id_type_(IdTypeOf(queries)), base_id_type_(IdTypeOf(base)) {
  std::vector<std::string> names = FixedColumns::Of(job).names();
  for (int i = 1; i <= job_.queries().columns_size(); ++i) {
    names.push_back("query_" + CarriedName(queries, AttributeSchema(queries)->field(i)->name()));
  }
  for (int i = 1; i <= job_.base().columns_size(); ++i) {
    names.push_back("base_" + CarriedName(base, AttributeSchema(base)->field(i)->name()));
  }
  arrow::FieldVector fields = stored.fields();
  if (job_.has_partition()) {
    // Other partitions may have more columns, or have brought them in another order.
    fields.clear();
    for (const std::string& name : names) {
      if (const auto field = stored.GetFieldByName(name)) fields.push_back(field);
    }
  }
  columns_ = arrow::schema(fields);
  const arrow::Schema& schema = *columns_;
  // Delta holds the widest unsigned integers as decimals, and a partition has the earlier ones' numbers.
  const auto is_number = [](const arrow::Field& id) {
    return arrow::is_integer(*id.type()) || arrow::is_decimal(*id.type());
  };
  const auto ids_agree = [&](ResultColumn column, const Snapshot& table) {
    const auto id = schema.field(column);
    const auto own = AttributeSchema(table)->field(0);
    return table::CanBeId(id->type()) && (table.rows() == 0 || table::AreComparableIds(*id, *own) ||
                                          (job_.has_partition() && is_number(*id) && is_number(*own)));
  };
  if (schema.field_names() == names &&
      schema.field(kRank)->type()->Equals(job.has_dedup() ? arrow::boolean() : arrow::int32()) &&
      schema.field(kScore)->type()->Equals(arrow::float64()) && ids_agree(kQueryId, queries) &&
      ids_agree(kBaseId, base)) {
    return;
  }
  throw Error(ErrorKind::kInput,
              std::format("{} does not have the columns of this join's result", job_.out()),
              "give verify the same options as the join, also its carried columns and --partition");
}

std::vector<std::string> ResultColumns::names() const { return columns_->field_names(); }

ResultRows ResultColumns::Decode(const arrow::RecordBatch& batch) const {
  return {.query_ids = QueryIds(*batch.column(kQueryId)),
          .ranks = AsRanks(batch.column(kRank)),
          .base_ids = BaseIds(*batch.column(kBaseId)),
          .scores = std::static_pointer_cast<arrow::DoubleArray>(batch.column(kScore)),
          .query_values = Held(batch, kCarried, FirstBaseColumn()),
          .base_values = Held(batch, FirstBaseColumn(), batch.num_columns())};
}

std::shared_ptr<arrow::Array> ResultColumns::QueryIds(const arrow::Array& stored) const {
  return AsIds(stored, query_id_type_);
}

std::shared_ptr<arrow::Array> ResultColumns::BaseIds(const arrow::Array& stored) const {
  return AsIds(stored, base_id_type_);
}

arrow::ArrayVector ResultColumns::CarriedByQueries(const Rows& rows) const {
  return Carried(rows, kCarried, job_.queries().columns_size());
}

arrow::ArrayVector ResultColumns::CarriedByBase(const Rows& rows) const {
  return Carried(rows, FirstBaseColumn(), job_.base().columns_size());
}

int ResultColumns::FirstBaseColumn() const { return kCarried + job_.queries().columns_size(); }

arrow::ArrayVector ResultColumns::Carried(const Rows& rows, int result_column, int count) const {
  arrow::ArrayVector columns(count);
  for (int i = 0; i < count; ++i) {
    const auto type = table::HeldType(columns_->field(result_column + i)->type());
    const auto values = rows.batch->column(Rows::kOthers + i);
    const auto cast = values->null_count() == values->length()
                          ? arrow::MakeArrayOfNull(type, values->length())
                          : CastValues(*values, type);
    columns[i] = cast.ok() ? *cast : TextsInType(*values, type);
  }
  return columns;
}

std::shared_ptr<arrow::Array> ResultColumns::AsIds(const arrow::Array& stored,
                                                   const table::TypePtr& type) const {
  const auto ids = CastValues(stored, type);
  if (ids.ok()) return *ids;
  throw Error(ErrorKind::kInput,
              std::format("{} has ids that its inputs cannot have: {}", job_.out(), ids.status().message()),
              "give verify the same options as the join");
}

}  // namespace nearjoin::tools
