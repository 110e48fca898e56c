#include "index/moves.h"

#include <arrow/io/memory.h>
#include <arrow/table.h>
#include <parquet/arrow/reader.h>
#include <parquet/arrow/writer.h>

#include <format>
#include <utility>

#include "base/arrow_status.h"
#include "index/index_format.h"
#include "store/parquet/seals.h"

namespace nearjoin {
namespace {

std::shared_ptr<arrow::Schema> MovesSchema() {
  return arrow::schema({arrow::field(kSourceRowColumn, arrow::int64(), /*nullable=*/false),
                        arrow::field("moved_to", arrow::int64())});
}

arrow::Result<Batch> Decode(std::string bytes) try {
  const auto footer = CheckParquet(bytes);
  parquet::ReaderProperties properties;
  properties.set_page_checksum_verification(true);
  parquet::arrow::FileReaderBuilder builder;
  ARROW_RETURN_NOT_OK(
      builder.Open(std::make_shared<arrow::io::BufferReader>(arrow::Buffer::FromString(std::move(bytes))),
                   properties, footer));
  ARROW_ASSIGN_OR_RAISE(const auto reader, builder.Build());
  ARROW_ASSIGN_OR_RAISE(const auto batches, reader->GetRecordBatchReader());
  ARROW_ASSIGN_OR_RAISE(const auto table, batches->ToTable());
  if (!table->schema()->Equals(*MovesSchema())) return arrow::Status::Invalid("other columns");
  return table->CombineChunksToBatch();
} catch (const std::exception& damage) {
  return arrow::Status::Invalid(damage.what());
}

}  // namespace

std::string EncodeMoves(Moves moves) {
  // A rewrite tends to keep the order of rows, so both columns rise in small steps.
  const auto properties =
      SealableProperties().disable_dictionary()->encoding(parquet::Encoding::DELTA_BINARY_PACKED)->build();
  const auto column = [](std::vector<uint64_t>& numbers) {
    return Unwrap(ToArray(std::move(numbers))->View(arrow::int64()));
  };
  const auto table = arrow::Table::Make(MovesSchema(), {column(moves.from), column(moves.to)});
  const auto out = Unwrap(arrow::io::BufferOutputStream::Create());
  Check(parquet::arrow::WriteTable(*table, arrow::default_memory_pool(), out,
                                   parquet::DEFAULT_MAX_ROW_GROUP_LENGTH, properties));
  return SealParquet(Unwrap(out->Finish())->ToString());
}

Moves ReadMoves(Store& store, const std::string& url) {
  if (url.empty()) return {};
  const auto rows = Decode(store.Get(url).value_or(""));
  if (!rows.ok()) {
    throw Error(ErrorKind::kInput, std::format("the index's {} is missing or damaged", url),
                "run `nearjoin index` again, with --compact");
  }
  const auto stored = ValuesOf<uint64_t>(**rows, 0);
  const auto moved_to = ValuesOf<uint64_t>(**rows, 1);
  return {{stored.begin(), stored.end()}, {moved_to.begin(), moved_to.end()}};
}

}  // namespace nearjoin
