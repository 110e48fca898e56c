#include "delta/log.h"

#include <arrow/type.h>
#include <arrow/util/key_value_metadata.h>

#include <algorithm>

#include "delta/protocol.h"
#include "delta/replay.h"
#include "delta/schema.h"
#include "delta/strays.h"

namespace nearjoin::delta {
namespace {

// The name under which the log keeps a column's partition values.
std::string StoredName(const Table& table, const arrow::Field& column) {
  if (table.column_mapping == ColumnMapping::kNone) return column.name();
  const auto& notes = column.metadata();
  if (!notes || !notes->Contains(kPhysicalNameKey) ||
      (table.column_mapping == ColumnMapping::kId && !notes->Contains(kFieldIdKey))) {
    throw std::domain_error(std::format("it maps its columns, but not '{}'", column.name()));
  }
  return *notes->Get(kPhysicalNameKey);
}

File DescribeFile(const std::string& url, const Json& add, const Table& table,
                  const std::map<std::string, std::string>& stored_names) {
  File file{.url = ResolvePath(url, add.at("path")), .size = Count(add.at("size"))};
  for (const std::string& column : table.partition_columns) {
    const Json value = add.at("partitionValues").value(stored_names.at(column), Json());
    // The protocol reads an empty string as null, whatever the column's type.
    const bool is_null = value.is_null() || value.get_ref<const std::string&>().empty();
    file.partition_values[column] = is_null ? std::nullopt : std::optional(value.get<std::string>());
  }
  if (const auto vector = add.find("deletionVector"); vector != add.end()) {
    file.deletion_vector = vector->dump();
    file.deleted_rows = Count(vector->at("cardinality"));
  }
  return file;
}

Table DescribeTable(const std::string& url, const State& state) {
  RequireReadable(state, url);
  Table table{.version = state.version,
              .schema = ParseSchema(state.metadata.at("schemaString")),
              .partition_columns = state.metadata.value("partitionColumns", std::vector<std::string>()),
              .properties = state.Properties(),
              .column_mapping = ColumnMappingOf(state)};
  std::map<std::string, std::string> stored_names;
  for (const auto& column : table.schema->fields()) stored_names[column->name()] = StoredName(table, *column);
  for (const std::string& column : table.partition_columns) {
    if (!table.schema->GetFieldByName(column)) {
      throw DamagedError(url, std::format("its partition column '{}' is not in its schema", column));
    }
  }
  table.files.reserve(state.files.size());
  for (const auto& [key, add] : state.files) {
    table.files.push_back(DescribeFile(url, add, table, stored_names));
    if (state.room != nullptr) state.room->Add(table.files.back().url);
  }
  std::ranges::sort(table.files, {}, &File::url);
  if (const auto twice = std::ranges::adjacent_find(table.files, {}, &File::url);
      twice != table.files.end()) {
    throw DamagedError(url, std::format("it holds {} twice", twice->url));
  }
  return table;
}

}  // namespace

std::optional<Table> ReadTable(Store& store, const std::string& url, std::optional<int64_t> version,
                               ListingRoom* room) {
  return Parsing(url, [&] {
    auto state = Replay(store, url, Detail::kFiles, version, nullptr, room);
    if (state) TakeFilesOfStrays(store, *state);
    return state ? std::optional(DescribeTable(url, *state)) : std::nullopt;
  });
}

}  // namespace nearjoin::delta
