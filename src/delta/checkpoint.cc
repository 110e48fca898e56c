#include "delta/checkpoint.h"

#include <absl/strings/match.h>
#include <absl/strings/strip.h>
#include <arrow/array.h>
#include <arrow/builder.h>
#include <arrow/io/memory.h>
#include <arrow/record_batch.h>
#include <arrow/table.h>
#include <parquet/arrow/reader.h>
#include <parquet/arrow/writer.h>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "delta/layout.h"
#include "store/arrow_file.h"
#include "store/parquet/footer.h"
#include "store/parquet/seals.h"

namespace nearjoin::delta {
namespace {

using arrow::field;
using arrow::Type;

// The actions and fields that a classic checkpoint has, under the features that nearjoin writes for.
arrow::FieldVector ActionColumns(const arrow::FieldVector& statistics = {field("stats", arrow::utf8())}) {
  const auto& text = arrow::utf8();
  const auto& number = arrow::int64();
  const auto& small = arrow::int32();
  const auto& flag = arrow::boolean();
  const auto texts = arrow::list(field("element", text));
  const auto text_map = arrow::map(text, text);
  const auto action = [](const char* kind, const arrow::FieldVector& fields) {
    return field(kind, arrow::struct_(fields));
  };
  const auto vector = action(
      "deletionVector", {field("storageType", text), field("pathOrInlineDv", text), field("offset", small),
                         field("sizeInBytes", small), field("cardinality", number)});
  arrow::FieldVector add = {field("path", text),
                            field("partitionValues", text_map),
                            field("size", number),
                            field("modificationTime", number),
                            field("dataChange", flag),
                            field("tags", text_map),
                            vector};
  add.insert(add.end(), statistics.begin(), statistics.end());
  return {
      action("protocol", {field("minReaderVersion", small), field("minWriterVersion", small),
                          field("readerFeatures", texts), field("writerFeatures", texts)}),
      action("metaData", {field("id", text), field("name", text), field("description", text),
                          action("format", {field("provider", text), field("options", text_map)}),
                          field("schemaString", text), field("partitionColumns", texts),
                          field("createdTime", number), field("configuration", text_map)}),
      action("txn", {field("appId", text), field("version", number), field("lastUpdated", number)}),
      action("add", add),
      action("remove", {field("path", text), field("deletionTimestamp", number), field("dataChange", flag),
                        field("extendedFileMetadata", flag), field("partitionValues", text_map),
                        field("size", number), vector}),
  };
}

// The forms of a file's statistics that the table asks for. As a struct they have only the count of rows,
// since bounds are optional.
arrow::FieldVector StatisticsFields(const State& state) {
  auto properties = state.Properties();
  arrow::FieldVector fields;
  if (!absl::EqualsIgnoreCase(properties["delta.checkpoint.writeStatsAsJson"], "false"))
    fields.push_back(field("stats", arrow::utf8()));
  if (!absl::EqualsIgnoreCase(properties["delta.checkpoint.writeStatsAsStruct"], "true")) return fields;
  fields.push_back(field("stats_parsed", arrow::struct_({field("numRecords", arrow::int64())})));
  arrow::FieldVector keys;
  for (const Json& key : state.metadata.at("partitionColumns")) keys.push_back(field(key, arrow::utf8()));
  if (!keys.empty()) fields.push_back(field("partitionValues_parsed", arrow::struct_(keys)));
  return fields;
}

template <typename Derived, typename Base>
Derived& As(Base& base) {
  return static_cast<Derived&>(base);
}

Json ToJson(const arrow::Array& array, int64_t row) {
  if (array.IsNull(row)) return nullptr;
  switch (array.type_id()) {
    case Type::BOOL:
      return As<const arrow::BooleanArray>(array).Value(row);
    case Type::INT32:
      return As<const arrow::Int32Array>(array).Value(row);
    case Type::INT64:
      return As<const arrow::Int64Array>(array).Value(row);
    case Type::STRING:
    case Type::BINARY:
      return As<const arrow::BinaryArray>(array).GetString(row);
    case Type::LIST: {
      const auto& list = As<const arrow::ListArray>(array);
      Json items = Json::array();
      for (int i = list.value_offset(row); i < list.value_offset(row + 1); ++i) {
        items.push_back(ToJson(*list.values(), i));
      }
      return items;
    }
    case Type::MAP: {
      const auto& map = As<const arrow::MapArray>(array);
      Json items = Json::object();
      for (int i = map.value_offset(row); i < map.value_offset(row + 1); ++i) {
        items[ToJson(*map.keys(), i).get<std::string>()] = ToJson(*map.items(), i);
      }
      return items;
    }
    case Type::STRUCT: {
      Json fields = Json::object();
      for (int i = 0; i < array.num_fields(); ++i) {
        Json value = ToJson(*As<const arrow::StructArray>(array).field(i), row);
        if (!value.is_null()) fields[array.type()->field(i)->name()] = std::move(value);
      }
      return fields;
    }
    default:
      throw std::domain_error("it holds a value of type " + array.type()->ToString());
  }
}

// Covers the types of ActionColumns.
arrow::Status Append(arrow::ArrayBuilder& builder, const arrow::DataType& type, const Json& value) {
  if (value.is_null()) return builder.AppendNull();
  switch (type.id()) {
    case Type::BOOL:
      return As<arrow::BooleanBuilder>(builder).Append(value.get<bool>());
    case Type::INT32:
      return As<arrow::Int32Builder>(builder).Append(value.get<int32_t>());
    case Type::INT64:
      return As<arrow::Int64Builder>(builder).Append(value.get<int64_t>());
    case Type::STRING:
      return As<arrow::StringBuilder>(builder).Append(value.get_ref<const std::string&>());
    case Type::LIST: {
      auto& list = As<arrow::ListBuilder>(builder);
      Check(list.Append());
      for (const Json& item : value) Check(Append(*list.value_builder(), *arrow::utf8(), item));
      return {};
    }
    case Type::MAP: {
      auto& map = As<arrow::MapBuilder>(builder);
      Check(map.Append());
      for (const auto& [key, item] : value.items()) {
        Check(Append(*map.key_builder(), *arrow::utf8(), key));
        Check(Append(*map.item_builder(), *arrow::utf8(), item));
      }
      return {};
    }
    default:
      for (int i = 0; i < type.num_fields(); ++i) {
        const std::string& name = type.field(i)->name();
        const auto member = value.find(absl::StripSuffix(name, "_parsed"));
        const auto append = [&](const Json& item) {
          return Append(*builder.child(i), *type.field(i)->type(), item);
        };
        Check(member == value.end()    ? builder.child(i)->AppendNull()
              : name == "stats_parsed" ? append(ParseJson(member->get_ref<const std::string&>()))
                                       : append(*member));
      }
      return As<arrow::StructBuilder>(builder).Append();
  }
}

// deltalake 1.5 declares a tombstone's partition values as required, and writes nulls there all the same.
bool MayHaveBrokenTombstones(const parquet::SchemaDescriptor& leaves) {
  const int leaf = leaves.ColumnIndex("remove.partitionValues.key_value.value");
  return leaf >= 0 && leaves.Column(leaf)->schema_node()->is_required();
}

// The leaf columns worth reading. Others, such as parsed statistics, can outweigh them many times.
std::vector<int> WantedLeaves(const parquet::SchemaDescriptor& leaves, Detail detail) {
  const arrow::Schema known(ActionColumns());
  std::vector<int> wanted;
  for (int i = 0; i < leaves.num_columns(); ++i) {
    const std::vector<std::string> path = leaves.Column(i)->path()->ToDotVector();
    if (path.size() < 2) continue;
    if (path[0] == "remove" && detail != Detail::kEverything) continue;
    // A tombstone needs neither, and the second says that it has the first.
    if (path[0] == "remove" && (path[1] == "partitionValues" || path[1] == "extendedFileMetadata") &&
        MayHaveBrokenTombstones(leaves))
      continue;
    if (path[0] == "add" && (detail == Detail::kMetadata || (detail == Detail::kFiles && path[1] == "stats")))
      continue;
    const auto action = known.GetFieldByName(path[0]);
    const bool is_known = action && As<const arrow::StructType>(*action->type()).GetFieldByName(path[1]);
    const bool counts_rows = detail == Detail::kEverything &&
                             leaves.Column(i)->path()->ToDotString() == "add.stats_parsed.numRecords";
    if (is_known || counts_rows || (path[0] == "sidecar" && path[1] == "path")) wanted.push_back(i);
  }
  return wanted;
}

// There are dozens of leaves, and each would be a request of its own.
void PrefetchIfClose(ArrowFile& file, const parquet::RowGroupMetaData& group,
                     const std::vector<int>& leaves) {
  uint64_t first = UINT64_MAX;
  uint64_t end = 0;
  uint64_t wanted = 0;
  for (const int leaf : leaves) {
    const auto chunk = group.ColumnChunk(leaf);
    const uint64_t start =
        chunk->has_dictionary_page() ? chunk->dictionary_page_offset() : chunk->data_page_offset();
    first = std::min(first, start);
    end = std::max(end, start + chunk->total_compressed_size());
    wanted += chunk->total_compressed_size();
  }
  if (first < end && end - first <= std::min(2 * wanted + kMiB, 16 * kMiB)) file.Prefetch(first, end - first);
}

void ReadParquetActions(const std::shared_ptr<ArrowFile>& file, Detail detail, const ActionSink& sink) {
  auto parquet_reader =
      parquet::ParquetFileReader::Open(file, parquet::default_reader_properties(), ReadFooter(*file));
  const std::vector<int> leaves = WantedLeaves(*parquet_reader->metadata()->schema(), detail);
  parquet::ArrowReaderProperties properties;
  properties.set_pre_buffer(false);
  const auto reader = Unwrap(
      parquet::arrow::FileReader::Make(arrow::default_memory_pool(), std::move(parquet_reader), properties));
  for (int group = 0; group < reader->num_row_groups(); ++group) {
    const auto metadata = reader->parquet_reader()->metadata()->RowGroup(group);
    CheckReadsOf(*file, *metadata);
    PrefetchIfClose(*file, *metadata, leaves);
    const auto table = Unwrap(reader->ReadRowGroup(group, leaves));
    Check(table->ValidateFull());
    for (int column = 0; column < table->num_columns(); ++column) {
      for (const auto& actions : table->column(column)->chunks()) {
        for (int64_t row = 0; row < actions->length(); ++row) {
          if (actions->IsValid(row)) sink(table->field(column)->name(), ToJson(*actions, row));
        }
      }
    }
  }
}

// The rows of one kind of action, with every other column null.
std::shared_ptr<arrow::RecordBatch> ActionRows(const std::shared_ptr<arrow::Schema>& schema,
                                               const std::string& kind,
                                               const std::vector<const Json*>& actions) {
  arrow::ArrayVector columns;
  for (const auto& column : schema->fields()) {
    const auto builder = Unwrap(arrow::MakeBuilder(column->type()));
    if (column->name() == kind) {
      for (const Json* action : actions) Check(Append(*builder, *column->type(), *action));
    } else {
      Check(builder->AppendNulls(std::ssize(actions)));
    }
    columns.push_back(Unwrap(builder->Finish()));
  }
  return arrow::RecordBatch::Make(schema, std::ssize(actions), columns);
}

template <typename Map>
std::vector<const Json*> Values(const Map& map) {
  std::vector<const Json*> values;
  values.reserve(map.size());
  for (const auto& [key, value] : map) values.push_back(&value);
  return values;
}

}  // namespace

void ReadCheckpoint(Store& store, const ObjectInfo& object, Detail detail, const ActionSink& sink) {
  if (object.url.ends_with(".json")) {
    std::string text(object.size, '\0');
    store.Read(object, 0, text);
    ParseActions(text, sink);
  } else {
    const auto file = std::make_shared<ArrowFile>(store, object);
    file->Guard([&] { ReadParquetActions(file, detail, sink); });
  }
}

void WriteCheckpoint(Store& store, const std::string& table_url, const State& state) {
  const auto schema = arrow::schema(ActionColumns(StatisticsFields(state)));
  const auto table = Unwrap(arrow::Table::FromRecordBatches({
      ActionRows(schema, "protocol", {&state.protocol}),
      ActionRows(schema, "metaData", {&state.metadata}),
      ActionRows(schema, "txn", Values(state.transactions)),
      ActionRows(schema, "add", Values(state.files)),
      ActionRows(schema, "remove", Values(state.tombstones)),
  }));
  const auto output = Unwrap(arrow::io::BufferOutputStream::Create());
  Check(parquet::arrow::WriteTable(*table, arrow::default_memory_pool(), output,
                                   parquet::DEFAULT_MAX_ROW_GROUP_LENGTH,
                                   SealableProperties().compression(arrow::Compression::SNAPPY)->build()));
  const std::string bytes = SealParquet(Unwrap(output->Finish())->ToString());

  if (!store.PutIfAbsent(LogFileUrl(table_url, state.version, "checkpoint.parquet"), bytes)) return;
  store.Put(std::format("{}/{}/_last_checkpoint", table_url, kLogFolder),
            Json{{"version", state.version}, {"size", table->num_rows()}}.dump());
}

}  // namespace nearjoin::delta
