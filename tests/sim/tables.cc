#include "sim/tables.h"

#include <arrow/api.h>
#include <arrow/io/memory.h>
#include <parquet/arrow/reader.h>
#include <parquet/arrow/writer.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <format>

#include "base/arrow_status.h"

namespace nearjoin::sim {
namespace {

template <typename ValueBuilder>
std::shared_ptr<arrow::Array> VectorColumn(const std::vector<Row>& rows) {
  const auto values = std::make_shared<ValueBuilder>();
  arrow::ListBuilder lists(arrow::default_memory_pool(), values);
  for (const Row& row : rows) {
    Check(lists.Append());
    for (const double value : row.vector) Check(values->Append(value));
  }
  return Unwrap(lists.Finish());
}

template <typename Builder, typename Get>
std::shared_ptr<arrow::Array> Column(const auto& rows, Get get) {
  Builder builder;
  for (const auto& row : rows) {
    const std::optional value = get(row);
    Check(value ? builder.Append(*value) : builder.AppendNull());
  }
  return Unwrap(builder.Finish());
}

std::shared_ptr<arrow::Array> IdColumn(const auto& rows, bool are_strings, auto id) {
  return are_strings
             ? Column<arrow::StringBuilder>(rows, [&](const auto& row) { return get<std::string>(row.*id); })
             : Column<arrow::Int64Builder>(rows, [&](const auto& row) { return get<int64_t>(row.*id); });
}

void WriteParquet(Store& store, const std::string& url, const arrow::Table& table, int row_group_rows) {
  const auto out = Unwrap(arrow::io::BufferOutputStream::Create());
  Check(parquet::arrow::WriteTable(table, arrow::default_memory_pool(), out, row_group_rows,
                                   parquet::WriterProperties::Builder().disable_dictionary()->build()));
  store.Put(url, std::string_view(*Unwrap(out->Finish())));
}

std::optional<int64_t> IntegerAt(const arrow::Array* column, int64_t row) {
  if (column == nullptr || column->IsNull(row)) return std::nullopt;
  if (column->type_id() == arrow::Type::INT32) return column->data()->GetValues<int32_t>(1)[row];
  return column->data()->GetValues<int64_t>(1)[row];
}

std::optional<Id> IdAt(const arrow::Array* column, int64_t row) {
  if (column == nullptr || column->IsNull(row)) return std::nullopt;
  if (arrow::is_integer(column->type_id())) return *IntegerAt(column, row);
  return Unwrap(column->GetScalar(row))->ToString();
}

std::string Text(const Id& id) {
  return std::visit([](const auto& value) { return std::format("{}", value); }, id);
}

}  // namespace

bool Row::valid() const {
  return std::ranges::none_of(vector, [](double value) { return std::isnan(value); });
}

std::vector<Row> Table::Rows() const {
  std::vector<Row> rows;
  for (const auto& file : files) rows.insert(rows.end(), file.begin(), file.end());
  return rows;
}

void Table::WriteFile(Store& store, size_t file) const {
  const std::vector<Row>& rows = files[file];
  const auto ids = IdColumn(rows, string_ids, &Row::id);
  const auto vectors =
      is_double ? VectorColumn<arrow::DoubleBuilder>(rows) : VectorColumn<arrow::FloatBuilder>(rows);
  const auto table = arrow::Table::Make(
      arrow::schema({{"id", ids->type()},
                     {"vector", vectors->type()},
                     {"key", arrow::int64()},
                     {"tag", arrow::int64()}}),
      {ids, vectors, Column<arrow::Int64Builder>(rows, [](const Row& row) { return row.key; }),
       Column<arrow::Int64Builder>(rows, [](const Row& row) { return row.tag; })});
  WriteParquet(store, std::format("{}/{:05}.parquet", url, file), *table, row_group_rows);
}

void Table::Write(Store& store) const {
  for (size_t file = 0; file < files.size(); ++file) WriteFile(store, file);
  if (exclusions) exclusions->Write(store);
}

void Table::WriteChanges(Store& store, const Table& earlier) const {
  for (size_t file = 0; file < files.size(); ++file) {
    if (file >= earlier.files.size() || files[file] != earlier.files[file]) WriteFile(store, file);
  }
}

void Exclusions::Write(Store& store) const {
  constexpr int kRowGroupRows = 64;
  const auto query_ids = IdColumn(pairs, string_query_ids, &std::pair<Id, Id>::first);
  const auto base_ids = IdColumn(pairs, string_base_ids, &std::pair<Id, Id>::second);
  const auto schema = arrow::schema({{"query_id", query_ids->type()}, {"base_id", base_ids->type()}});
  WriteParquet(store, url, *arrow::Table::Make(schema, {query_ids, base_ids}), kRowGroupRows);
}

std::string Match::ToString() const {
  return std::format("(query {}, rank {}, base {}, score {}, tags {} and {})", Text(query_id),
                     rank.value_or(-1), base_id ? Text(*base_id) : "null",
                     std::bit_cast<double>(score_bits.value_or(0)), query_tag.value_or(-1),
                     base_tag.value_or(-1));
}

std::vector<Match> ReadMatches(std::string bytes) {
  const auto file = std::make_shared<arrow::io::BufferReader>(arrow::Buffer::FromString(std::move(bytes)));
  parquet::ArrowReaderProperties properties;
  properties.set_pre_buffer(false);
  parquet::arrow::FileReaderBuilder builder;
  Check(builder.Open(file));
  const auto batch =
      Unwrap(Unwrap(Unwrap(builder.properties(properties)->Build())->ReadTable())->CombineChunksToBatch());
  const auto column = [&](const char* name) { return batch->GetColumnByName(name).get(); };
  const arrow::Array* scores = column("score");
  const auto* kept = dynamic_cast<const arrow::BooleanArray*>(column("keep"));

  std::vector<Match> matches;
  for (int64_t row = 0; row < batch->num_rows(); ++row) {
    if (scores == nullptr) {
      matches.push_back({.query_id = IdAt(column("source_row"), row).value(),
                         .rank = IntegerAt(column("centroid"), row),
                         .base_id = IdAt(column("id"), row),
                         .base_tag = IntegerAt(column("tag"), row)});
      continue;
    }
    const bool is_dropped = kept != nullptr && !kept->Value(row);
    matches.push_back({.query_id = IdAt(column(kept != nullptr ? "id" : "query_id"), row).value(),
                       .rank = is_dropped ? 1 : IntegerAt(column("rank"), row),
                       .base_id = IdAt(column(kept != nullptr ? "duplicate_of" : "base_id"), row),
                       .score_bits = scores->IsNull(row)
                                         ? std::nullopt
                                         : std::optional(scores->data()->GetValues<uint64_t>(1)[row]),
                       .query_tag = IntegerAt(column("query_tag"), row),
                       .base_tag = IntegerAt(column("base_tag"), row)});
  }
  return matches;
}

}  // namespace nearjoin::sim
