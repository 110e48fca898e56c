// Any range of any Parquet layout gives the rows that were written, and reads little else.
#include <parquet/column_writer.h>
#include <parquet/file_writer.h>

#include <numeric>
#include <random>

#include "base/arithmetic.h"
#include "support/tables.h"
#include "table/file/types.h"
#include "table/parquet/parquet_writer.h"

namespace nearjoin {
namespace {

using testing::HasSubstr;

// Rows whose values fit every element type. An empty vector stands for a null one, and NaN for a null value.
struct Model {
  Vectors vectors;

  Model(uint64_t rows, uint64_t dims) {
    for (uint64_t row = 0; row < rows; ++row) {
      auto& vector = vectors.emplace_back(dims);
      for (uint64_t dim = 0; dim < dims; ++dim) vector[dim] = (row * 31 + dim * 7 + row / 101) % 101;
    }
  }

  bool IsValid(uint64_t row, uint64_t dims) const {
    return vectors[row].size() == dims && std::ranges::none_of(vectors[row], [](double v) { return v != v; });
  }

  Columns ToColumns(const std::shared_ptr<arrow::DataType>& element) const {
    const auto values = std::make_shared<arrow::FloatBuilder>();
    arrow::ListBuilder lists(arrow::default_memory_pool(), values);
    const auto tag = std::make_shared<arrow::Int32Builder>();
    arrow::ListBuilder tags(arrow::default_memory_pool(), tag);
    arrow::StringBuilder ids;
    for (size_t row = 0; row < vectors.size(); ++row) {
      Check(lists.Append(!vectors[row].empty()));
      for (const double value : vectors[row])
        Check(value != value ? values->AppendNull() : values->Append(value));
      Check(ids.Append(std::to_string(row)));
      Check(tags.Append());
      for (size_t i = 0; i < row % 4; ++i) Check(tag->Append(row));
    }
    const ArrayPtr id_array = Unwrap(ids.Finish());
    const ArrayPtr tag_array = Unwrap(tags.Finish());
    return {{"id", id_array},
            {"vector", Unwrap(arrow::compute::Cast(*Unwrap(lists.Finish()), arrow::list(element)))},
            {"tags", tag_array},
            {"both", Unwrap(arrow::StructArray::Make({id_array, tag_array},
                                                     std::vector<std::string>{"id", "tags"}))}};
  }
};

class ParquetLayout : public TableTest {
 protected:
  void ExpectRange(const Model& model, const Columns& columns, uint64_t first, uint64_t count) {
    skipped.clear();
    const Rows rows = Read(first, count);
    Vectors vectors;
    std::vector<uint64_t> positions;
    for (uint64_t row = first; row < first + count; ++row) {
      if (!model.IsValid(row, snapshot.dims())) continue;
      vectors.push_back(model.vectors[row]);
      positions.push_back(row);
    }
    ASSERT_EQ(PositionsOf(rows), positions);
    ASSERT_EQ(skipped.size(), count - positions.size());
    ASSERT_TRUE(VectorsOf(rows) == vectors);
    const auto& ids = static_cast<const arrow::LargeStringArray&>(*rows.batch->column(Rows::kId));
    for (size_t i = 0; i < positions.size(); ++i) ASSERT_EQ(ids.GetView(i), std::to_string(positions[i]));
    for (int other = 0; other < spec.columns_size(); ++other) {
      const ArrayPtr& written = columns[2 + other].second;
      const ArrayPtr held = Unwrap(arrow::compute::Cast(*written, table::HeldType(written->type())));
      for (size_t i = 0; i < positions.size(); ++i) {
        ASSERT_TRUE(rows.batch->column(Rows::kOthers + other)->RangeEquals(i, i + 1, positions[i], held));
      }
    }
  }
};

std::shared_ptr<parquet::WriterProperties> RandomProperties(std::mt19937_64& random) {
  parquet::WriterProperties::Builder builder;
  builder.data_pagesize(50 + random() % 3000)->write_batch_size(1 + random() % 200);
  builder.compression(std::array{parquet::Compression::UNCOMPRESSED, parquet::Compression::SNAPPY,
                                 parquet::Compression::ZSTD}[random() % 3]);
  if (random() % 2 == 0) builder.disable_write_page_index();
  if (random() % 2 == 0) builder.data_page_version(parquet::ParquetDataPageVersion::V2);
  if (random() % 2 == 0) builder.enable_page_checksum();
  if (random() % 2 == 0) builder.dictionary_pagesize_limit(150);
  if (random() % 2 == 0) builder.disable_dictionary();
  if (random() % 3 == 0) builder.encoding("vector.list.element", parquet::Encoding::BYTE_STREAM_SPLIT);
  return builder.build();
}

TEST_F(ParquetLayout, RandomFilesAndRanges) {
  spec.add_columns("tags");
  spec.add_columns("both");
  for (uint64_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const uint64_t rows = 20 + random() % 400;
    const uint64_t dims = 1 + random() % 70;
    Model model(rows, dims);
    spec.set_skip_invalid(seed % 2 == 0);
    for (uint64_t i = 0; spec.skip_invalid() && i < rows / 10; ++i) {
      auto& vector = model.vectors[random() % rows];
      vector.resize(std::array<uint64_t, 5>{0, dims - 1, dims + 1, 2 * dims, dims}[random() % 5]);
      if (vector.size() == dims) vector[random() % dims] = NAN;
    }
    const Columns columns =
        model.ToColumns(std::array{arrow::float16(), arrow::float32(), arrow::float64(), arrow::int8(),
                                   arrow::uint8(), arrow::int64()}[random() % 6]);
    store.Put("/t", ParquetOf(columns, 10 + random() % rows, RandomProperties(random)));
    ASSERT_EQ(Open().dims(), dims);
    ExpectRange(model, columns, 0, rows);
    for (int i = 0; i < 5; ++i) {
      const uint64_t first = random() % rows;
      ExpectRange(model, columns, first, random() % (rows - first + 1));
    }
  }
}

// Lengths that cancel out leave the footer and the page headers looking even.
TEST_F(ParquetLayout, NamesTheFirstUnevenRowWhicheverRangeFails) {
  for (uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Model model(300, 8);
    const uint64_t odd = random() % 150;
    const int extra = std::array{-1, 1, 8}[seed % 3];
    model.vectors[odd].resize(8 + extra);
    for (int i = 0; i < std::abs(extra); ++i) model.vectors[200 + 9 * i].resize(extra > 0 ? 7 : 9);
    store.Put("/t", ParquetOf(model.ToColumns(arrow::float32()), 300, RandomProperties(random)));
    int failures = 0;
    for (const RowRange& range : CutRanges(Open(), 1 + random() % 40)) {
      const std::string refusal = Refusal([&] { Read(range.first(), range.count()); });
      if (refusal == "nothing was refused") continue;
      EXPECT_THAT(refusal, HasSubstr(std::format("/t, row {}: the vector has {} values", odd, 8 + extra)));
      ++failures;
    }
    EXPECT_GT(failures, 0);
  }
}

TEST_F(ParquetLayout, AGiantRowGroupIsReadAboutOnce) {
  const Model model(70'000, 64);
  const Columns columns = model.ToColumns(arrow::float64());
  for (const int variant : {0, 1, 2, 3}) {
    SCOPED_TRACE(variant);
    parquet::WriterProperties::Builder properties;
    properties.disable_dictionary()->data_pagesize(200'000)->write_batch_size(1000);
    if (variant % 2 == 0) properties.disable_write_page_index();
    spec.set_skip_invalid(variant >= 2);
    const std::string file = ParquetOf(columns, 1 << 20, properties.build());
    store.Put("/t", file);
    Open();
    store.bytes_read = 0;
    for (const RowRange& range : CutRanges(snapshot, 5000))
      ExpectRange(model, columns, range.first(), range.count());
    EXPECT_LT(store.bytes_read, file.size() * 1.25);
    store.bytes_read = 0;
    ExpectRange(model, columns, 61'234, 100);
    EXPECT_LT(store.bytes_read, kMiB);
  }
}

// As DuckDB writes them.
TEST_F(ParquetLayout, AGiantPageIsReadInParts) {
  Model model(30'000, 50);
  std::mt19937_64 random(1);
  for (auto& vector : std::span(model.vectors).first(15'000)) {
    std::ranges::generate(vector, [&] { return static_cast<float>(random()); });
  }
  model.vectors[20'000].clear();
  spec.set_skip_invalid(true);
  const Columns columns = model.ToColumns(arrow::float32());
  for (const auto codec : {parquet::Compression::SNAPPY, parquet::Compression::UNCOMPRESSED}) {
    parquet::WriterProperties::Builder properties;
    properties.disable_dictionary()->data_pagesize(1 << 30)->max_rows_per_page(1 << 30)->compression(codec);
    store.Put("/t", ParquetOf(columns, 1 << 20, properties.build()));
    for (const RowRange& range : CutRanges(Open(), 7777))
      ExpectRange(model, columns, range.first(), range.count());
    store.bytes_read = 0;
    ExpectRange(model, columns, 100, 100);
    EXPECT_LT(store.bytes_read, kMiB);
  }
}

TEST_F(ParquetLayout, ARowGroupOnS3TakesARequestForEachColumn) {
  const Model model(40'000, 64);
  const Columns columns = model.ToColumns(arrow::float32());
  spec.set_url("s3://bucket/t");
  store.Put(spec.url(),
            ParquetOf(columns, 20'000, parquet::WriterProperties::Builder().disable_dictionary()->build()));
  Open();
  store.reads = 0;
  ExpectRange(model, columns, 20'000, 20'000);
  EXPECT_EQ(store.reads, 3);  // With the footer.
}

TEST_F(ParquetLayout, RowGroupsOfLittleButVectorsOnS3TakeOneRequest) {
  const Model model(8000, 256);
  Columns columns = model.ToColumns(arrow::float32());
  columns.resize(2);
  spec.set_url("s3://bucket/t");
  store.Put(spec.url(),
            ParquetOf(columns, 1000, parquet::WriterProperties::Builder().disable_dictionary()->build()));
  Open();
  store.reads = store.bytes_read = 0;
  ExpectRange(model, columns, 2000, 4000);
  EXPECT_EQ(store.reads, 2);  // With the footer.
  EXPECT_LT(store.bytes_read, 4000 * 1024 * 1.04);
  store.bytes_read = 0;
  ExpectRange(model, columns, 2000, 10);
  EXPECT_LT(store.bytes_read, 2 * kMiB);
}

TEST_F(ParquetLayout, TheFirstVectorsOfARowGroupOnS3TakeOneRequest) {
  const Model model(16'000, 256);
  spec.set_url("s3://bucket/t");
  store.Put(
      spec.url(),
      ParquetOf(
          model.ToColumns(arrow::float32()), 8000,
          parquet::WriterProperties::Builder().disable_dictionary()->data_pagesize(256 << 10)->build()));
  Open();
  for (const uint64_t rows : {1, 300, 1100}) {
    store.reads = store.bytes_read = 0;
    const Rows read = ReadRows(store, snapshot, RangeOf(8000, rows), /*attributes=*/0);
    EXPECT_EQ(store.reads, 2) << rows;  // With the footer.
    EXPECT_LT(store.bytes_read, rows * 1024 + kMiB / 2);
    EXPECT_TRUE(
        read.batch->Equals(*Unwrap(Read(8000, rows).batch->SelectColumns({Rows::kVector, Rows::kPosition}))));
  }
}

TEST_F(ParquetLayout, AGiantRowGroupOnS3WithNoPageIndexTakesFewRequests) {
  const Model model(48'000, 256);
  const Columns columns = model.ToColumns(arrow::float32());
  parquet::WriterProperties::Builder properties;
  const std::string file =
      ParquetOf(columns, 1 << 20, properties.disable_dictionary()->disable_write_page_index()->build());
  spec.set_url("s3://bucket/t");
  store.Put("s3://bucket/t/0", file);
  Open();
  EXPECT_LE(store.reads, 15);
  store.reads = store.bytes_read = 0;
  const std::vector<RowRange> ranges = CutRanges(snapshot, 20'000);
  for (const RowRange& range : ranges) ExpectRange(model, columns, range.first(), range.count());
  EXPECT_EQ(store.reads, 2 * ranges.size());  // One for each column.
  EXPECT_LT(store.bytes_read, file.size() * 1.05);

  // Among many files, the store's bandwidth counts for more.
  for (int copy = 1; copy <= 8; ++copy) store.Put(std::format("s3://bucket/t/{}", copy), file);
  store.bytes_read = 0;
  Open();
  EXPECT_LT(store.bytes_read, 9 * file.size() * 0.05);
}

TEST_F(ParquetLayout, ALargeFileOfOurOwnOnS3TakesTwoRequests) {
  const auto zeros = [](const auto& zero, int64_t count) {
    return Unwrap(arrow::MakeArrayFromScalar(zero, count));
  };
  const auto rows =
      BatchOf({{"id", zeros(arrow::Int64Scalar(0), 1 << 16)},
               {"vector",
                Unwrap(arrow::FixedSizeListArray::FromArrays(zeros(arrow::FloatScalar(0), 1 << 24), 256))}});
  spec.set_url("s3://bucket/t");
  store.Put(spec.url(), EncodeParquet(*rows, rows->schema()));
  Open();
  store.reads = 0;
  EXPECT_THAT(Read(0, 1 << 16).batch->column(Rows::kVector), Holds(rows->column(1)));
  EXPECT_EQ(store.reads, 2);
}

TEST_F(ParquetLayout, AnyRowsOfOurOwnFileTakeAFewRequests) {
  const Model model(12'000, 256);
  Columns columns = model.ToColumns(arrow::float32());
  columns[1].second =
      Unwrap(arrow::compute::Cast(*columns[1].second, arrow::fixed_size_list(arrow::float32(), 256)));
  const auto rows = BatchOf({columns[0], columns[1]});
  spec.set_url("s3://bucket/t");
  store.Put(spec.url(), EncodeParquet(*rows, rows->schema()));
  Open();
  // A group has 6,000 rows, and a page 257.
  for (const uint64_t first : {0, 256, 257, 2569, 2570, 5700, 5910, 5911, 5999, 6000, 9000, 11'999}) {
    for (const uint64_t count : {1, 2, 600}) {
      store.reads = 0;
      ExpectRange(model, columns, first, std::min(count, 6000 - first % 6000));
      EXPECT_LE(store.reads, 4) << first;  // The footer, the first header, the vectors and the ids.
    }
  }
}

// Spark's legacy format and Hive give lists two levels, and Protocol Buffers' writer only one.
TEST_F(ParquetLayout, LegacyLists) {
  using parquet::Repetition;
  using parquet::schema::GroupNode;
  const auto element = [](const char* name) {
    return parquet::schema::PrimitiveNode::Make(name, Repetition::REPEATED, parquet::Type::FLOAT);
  };
  for (const auto& column :
       {element("vector"),
        GroupNode::Make("vector", Repetition::OPTIONAL, {element("array")}, parquet::ConvertedType::LIST)}) {
    const auto out = Unwrap(arrow::io::BufferOutputStream::Create());
    const auto writer = parquet::ParquetFileWriter::Open(
        out, std::static_pointer_cast<GroupNode>(GroupNode::Make("schema", Repetition::REQUIRED, {column})));
    const int16_t top = column->is_group() ? 2 : 1;
    const std::vector<int16_t> definitions{top, top, static_cast<int16_t>(top - 1), top, top};
    const std::vector<int16_t> repetitions{0, 1, 0, 0, 1};
    const std::vector<float> values{1, 2, 3, 4};
    static_cast<parquet::FloatWriter*>(writer->AppendRowGroup()->NextColumn())
        ->WriteBatch(5, definitions.data(), repetitions.data(), values.data());
    writer->Close();
    store.Put("/t", Unwrap(out->Finish())->ToString());
    spec.set_skip_invalid(true);
    EXPECT_EQ(VectorsOf(ReadAll()), (Vectors{{1, 2}, {3, 4}}));
    EXPECT_EQ(skipped.back().cause(), "the vector is empty");
  }
}

}  // namespace
}  // namespace nearjoin
