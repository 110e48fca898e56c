// Whatever is done to a file's bytes, reading it gives valid rows or an error that names it.
#include <random>

#include "table/sample_files.h"

namespace nearjoin {
namespace {

class DamagedFiles : public TableTest {};

TEST_F(DamagedFiles, AreReadOrRefused) {
  const Columns columns = MixedColumns();
  const auto parquet_with = [&](const std::function<void(parquet::WriterProperties::Builder&)>& choose) {
    parquet::WriterProperties::Builder properties;
    choose(*properties.data_pagesize(8)->write_batch_size(2)->disable_statistics());
    return ParquetOf(columns, 3, properties.build());
  };
  const std::vector<std::string> files{
      parquet_with([](auto& properties) { properties.disable_dictionary(); }),
      parquet_with([](auto& properties) { properties.compression(parquet::Compression::SNAPPY); }),
      parquet_with(
          [](auto& properties) { properties.data_page_version(parquet::ParquetDataPageVersion::V2); }),
      IpcOf(columns, {.batch_rows = 3}),
      IpcOf(columns, {.stream = true, .compressed = true}),
      NpyOf<float>("'descr': '<f4', 'fortran_order': True, 'shape': (2, 2)", {1, 2, 3, 4})};
  int refused = 0;
  for (uint64_t seed = 0; seed < 6000 && !HasFailure(); ++seed) {
    std::mt19937_64 random(seed);
    std::string file = files[seed % files.size()];
    spec.set_skip_invalid(random() % 2 == 0);
    spec.clear_columns();
    if (!file.starts_with("\x93")) spec.add_columns(columns[1 + random() % (columns.size() - 1)].first);
    // Mostly near the start, where the ids and vectors are.
    for (uint64_t i = random() % 3; i < 3; ++i) {
      file[random() % (1 + random() % file.size())] ^= static_cast<char>(1 << random() % 8);
    }
    store.Put("/t", file);
    try {
      const std::vector<RowRange> ranges = CutRanges(Open(), 2);
      for (const RowRange& range : ranges) Read(range.first(), range.count());
    } catch (const Error& error) {
      ++refused;
      EXPECT_NE(error.kind(), ErrorKind::kInternal) << "seed " << seed << ": " << error.what();
      EXPECT_THAT(error.what(), testing::HasSubstr("/t")) << "seed " << seed;
    }
  }
  EXPECT_GT(refused, 1000);
}

}  // namespace
}  // namespace nearjoin
