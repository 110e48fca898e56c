#include "store/parquet/batches.h"

#include <arrow/record_batch.h>
#include <arrow/type.h>
#include <arrow/util/byte_size.h>
#include <arrow/util/string.h>
#include <parquet/arrow/reader.h>
#include <parquet/file_reader.h>

#include <algorithm>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "store/parquet/footer.h"
#include "store/parquet/seals.h"

namespace nearjoin {
namespace {

constexpr int64_t kBatchBytes = kMiB;
constexpr int64_t kMostBatchRows = 1024;

std::vector<int> WantedLeaves(const parquet::SchemaDescriptor& stored, const arrow::Schema& wanted) {
  std::vector<int> leaves;
  for (int leaf = 0; leaf < stored.num_columns(); ++leaf) {
    const auto is_its_column = [&](const auto& column) {
      return arrow::internal::AsciiEqualsCaseInsensitive(column->name(), stored.GetColumnRoot(leaf)->name());
    };
    if (std::ranges::any_of(wanted.fields(), is_its_column)) leaves.push_back(leaf);
  }
  return leaves;
}

}  // namespace

void ReadBatches(const std::shared_ptr<ArrowFile>& file, const arrow::Schema& wanted,
                 const std::function<void(const arrow::RecordBatch&)>& sink) {
  file->Guard([&] {
    const auto footer = ReadFooter(*file);
    // A column that its writer had as a dictionary would come with all of that in each batch.
    DropArrowSchema(*footer);
    const std::vector<int> leaves = WantedLeaves(*footer->schema(), wanted);
    if (leaves.empty()) return;
    parquet::ReaderProperties pages;
    pages.enable_buffered_stream();
    pages.set_buffer_size(kBatchBytes);
    pages.set_page_checksum_verification(true);
    parquet::ArrowReaderProperties values(/*use_threads=*/false);
    values.set_pre_buffer(false);
    values.set_coerce_int96_timestamp_unit(arrow::TimeUnit::MICRO);
    const auto reader = Unwrap(parquet::arrow::FileReader::Make(
        arrow::default_memory_pool(), parquet::ParquetFileReader::Open(file, pages, footer), values));
    if (footer->num_rows() == 0)
      sink(
          *Unwrap(arrow::RecordBatch::MakeEmpty(Unwrap(reader->GetRecordBatchReader({}, leaves))->schema())));
    for (int index = 0; index < footer->num_row_groups(); ++index) {
      const auto group = footer->RowGroup(index);
      CheckReadsOf(*file, *group);
      reader->set_batch_size(1);
      const auto batches = Unwrap(reader->GetRecordBatchReader({index}, leaves));
      int64_t rows = 0;
      while (const auto batch = Unwrap(batches->Next())) {
        Check(batch->ValidateFull());
        rows += batch->num_rows();
        sink(*batch);
        // A dictionary hides how large the rows are, so the last ones tell.
        const int64_t fitting =
            batch->num_rows() * kBatchBytes / (1 + Unwrap(arrow::util::ReferencedBufferSize(*batch)));
        reader->set_batch_size(
            std::clamp<int64_t>(fitting, 1, std::min(2 * batch->num_rows(), kMostBatchRows)));
      }
      if (rows != group->num_rows()) throw std::domain_error("it has other rows than its footer says");
    }
  });
}

}  // namespace nearjoin
