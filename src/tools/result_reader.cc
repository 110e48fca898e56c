#include "tools/result_reader.h"

#include <parquet/arrow/reader.h>
#include <parquet/file_reader.h>

#include <format>

#include "base/arrow_status.h"
#include "delta/log.h"
#include "store/arrow_file.h"

namespace nearjoin::tools {
namespace {

ObjectInfo Pin(Store& store, const std::string& url) {
  if (const auto object = store.Stat(url)) return *object;
  throw Error(ErrorKind::kInput, std::format("there is no result at {}", url),
              "give the --out of a finished join");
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

ResultReader::ResultReader(Store& store, const std::string& url) : store_(store) {
  if (const auto table = store.Stat(url) ? std::nullopt : delta::ReadTable(store, url)) {
    schema_ = table->schema;
    for (const delta::File& file : table->files) {
      if (file.deleted_rows > 0) {
        throw Error(ErrorKind::kInput, std::format("rows of {} have been deleted since it was written", url));
      }
      files_.push_back(file.url);
    }
    return;
  }
  files_ = {url};
  WithReader(store, Pin(store, url), nullptr, [&](auto& reader) { Check(reader.GetSchema(&schema_)); });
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
