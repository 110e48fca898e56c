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

namespace nearjoin::tools {
namespace {

ObjectInfo Pin(Store& store, const std::string& url) {
  if (const auto object = store.Stat(url)) return *object;
  throw Error(ErrorKind::kInput, std::format("there is no result at {}", url),
              "give the --out of a finished join");
}

Error NotPartitioned(const std::string& url, const OutputPartition& partition) {
  return {ErrorKind::kUsage, std::format("{} is not partitioned by {}", url, partition.key())};
}

// Calls `read` with a reader of the file. Its `footer` is read unless it is given.
template <typename Read>
auto WithReader(Store& store, const ObjectInfo& object, const std::shared_ptr<parquet::FileMetaData>& footer,
                const Read& read) {
  const auto file = std::make_shared<ArrowFile>(store, object);
  return file->Guard([&] {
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

ResultReader::ResultReader(Store& store, const std::string& url, const OutputPartition& partition,
                           Share share)
    : store_(store), url_(url), share_(share) {
  share.Validate();
  if (const auto table = store.Stat(url) ? std::nullopt : delta::ReadTable(store, url)) {
    files_ = FilesOf(*table, url, partition);
    for (const std::string& file : files_) identity_ = Hash(file, identity_);
    schema_ = table->schema;
    if (!partition.key().empty())
      schema_ = Unwrap(schema_->RemoveField(schema_->GetFieldIndex(partition.key())));
    return;
  }
  files_ = {url};
  const ObjectInfo object = Pin(store, url);
  identity_ = Hash(object.version);
  WithReader(store, object, nullptr, [&](auto& reader) { Check(reader.GetSchema(&schema_)); });
  if (!partition.key().empty()) throw NotPartitioned(url, partition);
}

void ResultReader::ForEachBatch(const std::vector<std::string>& columns, Pool& pool,
                                const std::function<void(const arrow::RecordBatch&)>& visit) const {
  ForEachGroup(columns, share_, pool, [&](const GroupReader& read) { visit(*read(columns.size())); });
}

void ResultReader::ForEachWantedBatch(const std::vector<std::string>& columns, Pool& pool,
                                      const std::function<bool(const arrow::Array&)>& is_wanted,
                                      const std::function<void(const arrow::RecordBatch&)>& visit) const {
  ForEachGroup(columns, {}, pool, [&](const GroupReader& read) {
    if (is_wanted(*read(1)->column(0))) visit(*read(columns.size()));
  });
}

void ResultReader::ForEachGroup(const std::vector<std::string>& columns, Share share, Pool& pool,
                                const std::function<void(const GroupReader&)>& visit) const {
  arrow::FieldVector wanted;
  for (const std::string& name : columns) {
    wanted.push_back(schema_->GetFieldByName(name));
    if (wanted.back() != nullptr) continue;
    throw Error(ErrorKind::kInput, std::format("{} has no column {}", url_, name),
                "give the --out of a finished join");
  }
  // With too few files to go round, the parts share their row groups.
  const bool shares_files = files_.size() >= share.parts;
  pool.ParallelFor(files_.size(), [&](size_t file) {
    if (shares_files && !share.Has(file)) return;
    const ObjectInfo object = Pin(store_, files_[file]);
    const auto footer =
        WithReader(store_, object, nullptr, [](auto& reader) { return reader.parquet_reader()->metadata(); });
    pool.ParallelFor(footer->num_row_groups(), [&](int group) {
      if (!shares_files && !share.Has(file + group)) return;
      WithReader(store_, object, footer, [&](auto& reader) {
        visit([&](size_t count) {
          return ReadColumns(reader, group, {wanted.begin(), wanted.begin() + count});
        });
      });
    });
  });
}

}  // namespace nearjoin::tools
