#include "tools/result_reader.h"

#include <arrow/array.h>
#include <parquet/arrow/reader.h>
#include <parquet/file_reader.h>

#include <algorithm>
#include <format>

#include "base/arrow_status.h"
#include "base/hash.h"
#include "store/arrow_file.h"
#include "store/parquet/footer.h"
#include "store/parquet/seals.h"
#include "table/reading/table_file.h"

namespace nearjoin::tools {
namespace {

ObjectInfo StatResult(Store& store, const std::string& url) {
  if (const auto object = store.Stat(url)) return *object;
  throw Error(ErrorKind::kInput, std::format("there is no result at {}", url),
              "give the --out of a finished join");
}

Error NotPartitioned(const std::string& url, const OutputPartition& partition) {
  return {ErrorKind::kUsage, std::format("{} is not partitioned by {}", url, partition.key())};
}

// Calls `read` with a reader of the file. Its `footer` is read unless it is given. If so, `read` may
// read that `group`.
template <typename Read>
auto WithReader(Store& store, const ObjectInfo& object, const std::shared_ptr<parquet::FileMetaData>& footer,
                const Read& read, int group = 0) {
  const auto file = std::make_shared<ArrowFile>(store, object);
  return file->Guard([&] {
    if (footer) CheckReadsOf(*file, *footer->RowGroup(group));
    parquet::ArrowReaderProperties properties(/*use_threads=*/false);
    properties.set_pre_buffer(false);
    return read(*Unwrap(parquet::arrow::FileReader::Make(
        arrow::default_memory_pool(),
        parquet::ParquetFileReader::Open(file, parquet::default_reader_properties(),
                                         footer ? footer : ReadFooter(*file)),
        properties)));
  });
}

std::shared_ptr<arrow::RecordBatch> ReadColumns(parquet::arrow::FileReader& reader, int group,
                                                arrow::FieldVector wanted) {
  const auto footer = reader.parquet_reader()->metadata();
  std::vector<int> leaves;
  for (int leaf = 0; leaf < footer->num_columns(); ++leaf) {
    const std::string& name = footer->schema()->GetColumnRoot(leaf)->name();
    if (std::ranges::count(wanted, name, &arrow::Field::name) > 0) leaves.push_back(leaf);
  }
  const auto read = Unwrap(Unwrap(reader.ReadRowGroup(group, leaves))->CombineChunksToBatch());
  arrow::ArrayVector columns;
  for (auto& field : wanted) {
    const auto column = read->GetColumnByName(field->name());
    columns.push_back(column ? column : Unwrap(arrow::MakeArrayOfNull(field->type(), read->num_rows())));
    field = field->WithType(columns.back()->type());
  }
  return arrow::RecordBatch::Make(arrow::schema(wanted), read->num_rows(), columns);
}

}  // namespace

std::vector<std::string> FilesOf(const delta::Table& table, const std::string& url,
                                 const OutputPartition& partition) {
  const bool wants_all = partition.key().empty();
  if (!wants_all && std::ranges::count(table.partition_columns, partition.key()) == 0)
    throw NotPartitioned(url, partition);
  std::vector<std::string> files;
  for (const delta::File& file : table.files) {
    if (!wants_all && file.partition_values.at(partition.key()) != partition.value()) continue;
    if (file.deleted_rows > 0) {
      throw Error(ErrorKind::kInput,
                  std::format("{} still holds rows that were deleted from the table", file.url),
                  "read the table with a Delta reader, or compact it first");
    }
    files.push_back(file.url);
  }
  return files;
}

PinnedResult PinResult(Store& store, const std::string& url, const OutputPartition& partition) {
  PinnedResult result;
  result.set_url(url);
  std::shared_ptr<arrow::Schema> schema;
  if (const auto table = store.Stat(url) ? std::nullopt : delta::ReadTable(store, url)) {
    for (const std::string& file : FilesOf(*table, url, partition)) {
      result.add_files(file);
      result.set_identity(Hash(file, result.identity()));
    }
    schema = table->schema;
    if (!partition.key().empty())
      schema = Unwrap(schema->RemoveField(schema->GetFieldIndex(partition.key())));
  } else {
    result.add_files(url);
    const ObjectInfo object = StatResult(store, url);
    result.set_identity(Hash(object.version));
    WithReader(store, object, nullptr, [&](auto& reader) { Check(reader.GetSchema(&schema)); });
    if (!partition.key().empty()) throw NotPartitioned(url, partition);
  }
  result.set_schema(table::SchemaToBytes(schema->fields()));
  return result;
}

ResultReader::ResultReader(Store& store, PinnedResult result, Share share)
    : store_(store),
      result_(std::move(result)),
      share_(share),
      schema_(table::SchemaFromBytes(result_.schema())) {
  share.Validate();
}

void ResultReader::ForEachBatch(const std::vector<std::string>& columns, Pool& pool,
                                const std::function<void(const arrow::RecordBatch&)>& visit) const {
  arrow::FieldVector wanted;
  for (const std::string& name : columns) {
    wanted.push_back(schema_->GetFieldByName(name));
    if (wanted.back() != nullptr) continue;
    throw Error(ErrorKind::kInput, std::format("{} has no column {}", result_.url(), name),
                "give the --out of a finished join");
  }
  // With too few files to go round, the parts share their row groups.
  const size_t files = result_.files_size();
  const bool shares_files = files >= share_.parts;
  pool.ParallelFor(files, [&](size_t file) {
    if (shares_files && !share_.Has(file)) return;
    const ObjectInfo object = StatResult(store_, result_.files(file));
    const auto footer =
        WithReader(store_, object, nullptr, [](auto& reader) { return reader.parquet_reader()->metadata(); });
    pool.ParallelFor(footer->num_row_groups(), [&](int group) {
      if (!shares_files && !share_.Has(file + group)) return;
      WithReader(
          store_, object, footer, [&](auto& reader) { visit(*ReadColumns(reader, group, wanted)); }, group);
    });
  });
}

}  // namespace nearjoin::tools
