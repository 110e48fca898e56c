#include "index/moves.h"

#include <arrow/io/memory.h>
#include <arrow/table.h>
#include <parquet/arrow/reader.h>
#include <parquet/arrow/writer.h>

#include <format>
#include <utility>

#include "base/arrow_status.h"
#include "base/hash.h"
#include "index/index_format.h"
#include "store/parquet/seals.h"

namespace nearjoin {
namespace {

std::shared_ptr<arrow::Schema> MovesSchema() {
  return arrow::schema({arrow::field(kSourceRowColumn, arrow::int64(), /*nullable=*/false),
                        arrow::field("moved_to", arrow::int64())});
}

arrow::Result<Moves> Decode(std::string bytes, const std::function<bool(uint64_t)>& is_wanted) try {
  const auto footer = CheckParquet(bytes);
  parquet::ReaderProperties properties;
  properties.set_page_checksum_verification(true);
  parquet::arrow::FileReaderBuilder builder;
  ARROW_RETURN_NOT_OK(
      builder.Open(std::make_shared<arrow::io::BufferReader>(arrow::Buffer::FromString(std::move(bytes))),
                   properties, footer));
  ARROW_ASSIGN_OR_RAISE(const auto reader, builder.Build());
  ARROW_ASSIGN_OR_RAISE(const auto batches, reader->GetRecordBatchReader());
  if (!batches->schema()->Equals(*MovesSchema())) return arrow::Status::Invalid("other columns");
  Moves moves;
  for (const auto& next : *batches) {
    ARROW_ASSIGN_OR_RAISE(const Batch batch, next);
    const auto stored = ValuesOf<uint64_t>(*batch, 0);
    const auto moved_to = ValuesOf<uint64_t>(*batch, 1);
    for (size_t move = 0; move < stored.size(); ++move) {
      if (is_wanted && !is_wanted(stored[move])) continue;
      moves.from.push_back(stored[move]);
      moves.to.push_back(moved_to[move]);
    }
  }
  return moves;
} catch (const std::exception& damage) {
  BlameMemoryLimit(damage);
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

Moves ReadMoves(Store& store, const std::string& url, const std::function<bool(uint64_t)>& is_wanted) {
  if (url.empty()) return {};
  if (auto bytes = store.Get(url); bytes && Hash(*bytes) == MovesFileName::Parse(url).value().hash) {
    if (auto moves = Decode(std::move(*bytes), is_wanted); moves.ok()) return *std::move(moves);
  }
  throw Error(ErrorKind::kInput, std::format("the index's {} is missing or damaged", url), kRebuildHint);
}

}  // namespace nearjoin
