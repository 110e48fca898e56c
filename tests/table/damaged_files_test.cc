// Whatever is done to a file's bytes, reading it gives an error that names it, the rows that Arrow's own
// reader finds, or the rows that were written. Set NEARJOIN_FUZZ_SEEDS for a longer run.
#include <arrow/ipc/reader.h>
#include <parquet/arrow/reader.h>

#include <cstdlib>
#include <random>

#include "table/sample_files.h"

namespace nearjoin {
namespace {

using TablePtr = std::shared_ptr<arrow::Table>;

arrow::Result<TablePtr> ReadWithArrow(const std::string& file) {
  const auto input = std::make_shared<arrow::io::BufferReader>(arrow::Buffer::FromString(file));
  const arrow::ipc::IpcReadOptions options{.use_threads = false};
  if (file.ends_with("PAR1")) {
    ARROW_ASSIGN_OR_RAISE(const auto reader, parquet::arrow::OpenFile(input, arrow::default_memory_pool()));
    return reader->ReadTable();
  }
  if (file.starts_with("ARROW1")) {
    ARROW_ASSIGN_OR_RAISE(const auto reader, arrow::ipc::RecordBatchFileReader::Open(input, options));
    return reader->ToTable();
  }
  ARROW_ASSIGN_OR_RAISE(const auto reader, arrow::ipc::RecordBatchStreamReader::Open(input, options));
  return reader->ToTable();
}

// The same rows in a sound file, unless Arrow refuses this one.
std::optional<std::string> RewriteWithArrow(const std::string& file) try {
  const TablePtr table = Unwrap(ReadWithArrow(file));
  Check(table->ValidateFull());
  const auto out = Unwrap(arrow::io::BufferOutputStream::Create());
  const auto writer = Unwrap(arrow::ipc::MakeStreamWriter(out, table->schema()));
  Check(writer->WriteTable(*table));
  Check(writer->Close());
  return Unwrap(out->Finish())->ToString();
} catch (const std::exception&) {
  return std::nullopt;
}

std::string SampleFile(const Columns& columns, uint64_t layout) {
  if (layout == 0) return IpcOf(columns, {.batch_rows = 7});
  if (layout == 1) return IpcOf(columns, {.batch_rows = 7, .stream = true});
  if (layout == 2) return IpcOf(columns, {.stream = true, .compressed = true});
  parquet::WriterProperties::Builder properties;
  properties.data_pagesize(layout == 3 ? 1000 : 30)->write_batch_size(4)->disable_statistics();
  if (layout <= 4) properties.disable_dictionary();
  if (layout == 5) properties.compression(parquet::Compression::SNAPPY);
  if (layout == 6) properties.data_page_version(parquet::ParquetDataPageVersion::V2);
  return ParquetOf(columns, 12, properties.disable_write_page_index()->build());
}
constexpr uint64_t kLayouts = 7;

class DamagedFiles : public TableTest {
 protected:
  // Each valid row as text, read in small ranges. Empty if the file is refused.
  std::optional<std::vector<std::string>> RowsOf(const std::string& file, uint64_t range_rows) try {
    store.Put("/t", file);
    std::vector<std::string> rows;
    for (const RowRange& range : CutRanges(Open(), range_rows)) {
      const auto batch = Read(range.first(), range.count()).batch;
      for (int64_t row = 0; row < batch->num_rows(); ++row) {
        std::string& text = rows.emplace_back();
        for (const auto& column : batch->columns()) text += column->Slice(row, 1)->ToString();
      }
    }
    return rows;
  } catch (const Error& error) {
    EXPECT_NE(error.kind(), ErrorKind::kInternal) << error.what();
    EXPECT_THAT(error.what(), testing::HasSubstr("/t"));
    return std::nullopt;
  }

  static void Damage(std::string& file, std::mt19937_64& random) {
    const uint64_t at = random() % file.size();
    file[at] = static_cast<char>(random() % 4 == 0 ? random() : file[at] ^ 1 << random() % 8);
  }
};

TEST_F(DamagedFiles, AreRefusedOrReadAsArrowReadsThem) {
  Columns columns = MixedColumns();
  for (auto& [name, column] : columns) column = Unwrap(arrow::Concatenate(arrow::ArrayVector(4, column)));
  const char* const asked = std::getenv("NEARJOIN_FUZZ_SEEDS");
  const uint64_t seeds = asked != nullptr ? std::stoull(asked) : 6000;
  uint64_t refused = 0;
  for (uint64_t seed = 0; seed < seeds && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto& other = columns[2 + random() % (columns.size() - 2)];
    spec.set_skip_invalid(random() % 2 == 0);
    spec.clear_columns();
    spec.add_columns(other.first);
    const std::string sound = SampleFile({columns[0], columns[1], other}, seed % kLayouts);
    std::string file = sound;
    Damage(file, random);
    const auto rows = RowsOf(file, 1 + random() % 15);
    refused += rows ? 0 : 1;
    if (!rows || rows == RowsOf(sound, 100)) continue;
    const auto rewritten = RewriteWithArrow(file);
    ASSERT_TRUE(rewritten) << "Arrow refuses byte " << std::ranges::mismatch(file, sound).in1 - file.begin()
                           << " with " << other.first << ": " << ReadWithArrow(file).status();
    EXPECT_EQ(rows, RowsOf(*rewritten, 100));
  }
  EXPECT_GT(refused, seeds / 6);
}

TEST_F(DamagedFiles, ManyFaultsAtOnceGiveRowsOrAnErrorThatNamesTheFile) {
  const Columns columns = MixedColumns();
  std::vector<std::string> files{
      NpyOf<float>("'descr': '<f4', 'fortran_order': True, 'shape': (2, 2)", {1, 2, 3, 4})};
  for (uint64_t layout = 0; layout < kLayouts; ++layout) files.push_back(SampleFile(columns, layout));
  int refused = 0;
  for (uint64_t seed = 0; seed < 6000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::string file = files[seed % files.size()];
    spec.set_skip_invalid(random() % 2 == 0);
    spec.clear_columns();
    if (!file.starts_with("\x93")) spec.add_columns(columns[1 + random() % (columns.size() - 1)].first);
    // Mostly near the start, where the ids and vectors are.
    for (uint64_t i = random() % 3; i < 3; ++i) {
      file[random() % (1 + random() % file.size())] ^= static_cast<char>(1 << random() % 8);
    }
    refused += RowsOf(file, 2) ? 0 : 1;
  }
  EXPECT_GT(refused, 1000);
}

}  // namespace
}  // namespace nearjoin
