#include "partition/match_keys.h"

#include <arrow/array.h>
#include <arrow/record_batch.h>

#include <algorithm>
#include <format>

#include "base/arrow_status.h"
#include "table/filter/comparisons.h"

namespace nearjoin {
namespace {

bool IsText(const arrow::DataType& type) {
  return arrow::is_base_binary_like(type.id()) || arrow::is_binary_view_like(type.id());
}

bool HasExactBytes(const arrow::DataType& type) {
  return arrow::is_fixed_width(type.id()) && !arrow::is_floating(type.id());
}

std::shared_ptr<arrow::LargeBinaryArray> AsBytes(std::shared_ptr<arrow::Array> column) {
  const auto type = column->type();
  if (arrow::is_integer(type->id()) || type->id() == arrow::Type::BOOL) {
    // Integers are compared as decimal text, so that their width and sign do not matter.
    column = Cast(column, arrow::large_utf8());
  } else if (!IsText(*type)) {
    column = Unwrap(column->View(arrow::fixed_size_binary(type->byte_width())));
  }
  return std::static_pointer_cast<arrow::LargeBinaryArray>(Cast(column, arrow::large_binary()));
}

}  // namespace

void RequireComparableKeys(std::string_view option, const arrow::Field& query_column,
                           const arrow::Field& base_column) {
  const arrow::DataType& query = *query_column.type();
  const arrow::DataType& base = *base_column.type();
  if (arrow::is_string(query.id()) && arrow::is_string(base.id())) return;
  if (table::IsBytes(query_column.type()) && table::IsBytes(base_column.type())) return;
  if (arrow::is_integer(query.id()) && arrow::is_integer(base.id())) return;
  if (query.Equals(base) && HasExactBytes(query)) return;
  throw Error(
      ErrorKind::kUsage,
      std::format("{} column '{}' is {} in the queries and {} in the base", option, query_column.name(),
                  query.ToString(), base.ToString()),
      "keys are strings, bytes or integers on both sides, or the same boolean, date, time or decimal type");
}

void RequireGroupKey(const arrow::Field& column) {
  if (IsText(*column.type()) || HasExactBytes(*column.type())) return;
  throw Error(ErrorKind::kUsage,
              std::format("--distinct-on column '{}' is {}", column.name(), column.type()->ToString()),
              "keys are strings, bytes, integers, booleans, dates, times or decimals");
}

MatchKeys::MatchKeys(const arrow::RecordBatch& batch, ColumnRange columns) {
  std::vector<std::shared_ptr<arrow::LargeBinaryArray>> values;
  values.reserve(columns.count);
  for (int column = columns.first; column < columns.end(); ++column)
    values.push_back(AsBytes(batch.column(column)));
  ends_.reserve(batch.num_rows());
  for (int64_t row = 0; row < batch.num_rows(); ++row) {
    if (std::ranges::all_of(values, [&](const auto& column) { return column->IsValid(row); })) {
      for (const auto& column : values) {
        const std::string_view value = column->GetView(row);
        const auto length = static_cast<uint32_t>(value.size());
        bytes_.append(reinterpret_cast<const char*>(&length), sizeof length).append(value);
      }
    }
    ends_.push_back(bytes_.size());
  }
}

KeyNumbers::KeyNumbers(const std::vector<Batch>& batches, ColumnRange columns, Pool& pool) {
  std::vector<MatchKeys> keys(batches.size());
  pool.ParallelFor(batches.size(), [&](size_t batch) { keys[batch] = MatchKeys(*batches[batch], columns); });
  for (const MatchKeys& of_batch : keys) {
    for (size_t row = 0; row < of_batch.size(); ++row)
      of_rows_.push_back(number_of_key_.try_emplace(of_batch[row], distinct()).first->second);
  }
}

std::vector<uint32_t> KeyNumbers::OfQueries(const arrow::RecordBatch& queries, ColumnRange columns) const {
  const MatchKeys keys(queries, columns);
  std::vector<uint32_t> numbers(keys.size(), kNone);
  for (size_t query = 0; query < keys.size(); ++query) {
    const auto found = number_of_key_.find(keys[query]);
    if (found != number_of_key_.end() && !keys[query].empty()) numbers[query] = found->second;
  }
  return numbers;
}

}  // namespace nearjoin
