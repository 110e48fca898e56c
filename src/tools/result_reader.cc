#include "tools/result_reader.h"

#include <parquet/arrow/reader.h>
#include <parquet/file_reader.h>

#include <algorithm>
#include <format>

#include "base/arrow_status.h"
#include "store/arrow_file.h"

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
        parquet::ParquetFileReader::Open(file, parquet::default_reader_properties(), footer), properties)));
  });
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

ResultReader::ResultReader(Store& store, const std::string& url, const OutputPartition& partition)
    : store_(store) {
  if (const auto table = store.Stat(url) ? std::nullopt : delta::ReadTable(store, url)) {
    files_ = FilesOf(*table, url, partition);
    schema_ = table->schema;
    if (!partition.key().empty())
      schema_ = Unwrap(schema_->RemoveField(schema_->GetFieldIndex(partition.key())));
    return;
  }
  files_ = {url};
  WithReader(store, Pin(store, url), nullptr, [&](auto& reader) { Check(reader.GetSchema(&schema_)); });
  if (!partition.key().empty()) throw NotPartitioned(url, partition);
}

void ResultReader::ForEachBatch(Pool& pool,
                                const std::function<void(const arrow::RecordBatch&)>& visit) const {
  pool.ParallelFor(files_.size(), [&](size_t file) {
    const ObjectInfo object = Pin(store_, files_[file]);
    const auto footer =
        WithReader(store_, object, nullptr, [](auto& reader) { return reader.parquet_reader()->metadata(); });
    pool.ParallelFor(footer->num_row_groups(), [&](int group) {
      WithReader(store_, object, footer, [&](auto& reader) {
        visit(*Unwrap(Unwrap(reader.ReadRowGroup(group))->CombineChunksToBatch()));
      });
    });
  });
}

}  // namespace nearjoin::tools
