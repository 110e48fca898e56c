#include "table/parquet/parquet_writer.h"

#include <parquet/arrow/reader.h>
#include <parquet/statistics.h>

#include <numeric>

#include "support/tables.h"

namespace nearjoin {
namespace {

class ParquetWriter : public TableTest {
 protected:
  static std::unique_ptr<parquet::arrow::FileReader> ReaderOf(std::string bytes) {
    return Unwrap(parquet::arrow::OpenFile(
        std::make_shared<arrow::io::BufferReader>(arrow::Buffer::FromString(std::move(bytes))),
        arrow::default_memory_pool()));
  }

  // As Arrow's own reader sees it.
  static std::shared_ptr<arrow::RecordBatch> Decode(std::string bytes) {
    return Unwrap(Unwrap(ReaderOf(std::move(bytes))->ReadTable())->CombineChunksToBatch());
  }

  const std::shared_ptr<arrow::RecordBatch> batch =
      BatchOf({{"a", Ids("[-5, 7, 7, null]")},
               {"b", Json(arrow::large_utf8(), R"(["é", "", "z", "a"])")},
               {"c", Json(arrow::fixed_size_list(arrow::float32(), 2), "[[1, 2], [3, 4], [5, 6], [7, 8]]")},
               {"d", Json(arrow::float64(), "[0.5, null, -1e300, 0]")}});
  const std::shared_ptr<arrow::Schema> schema = arrow::schema(
      {arrow::field("id", arrow::int32()), arrow::field("name", arrow::utf8()),
       arrow::field("vector", arrow::list(arrow::float32())), arrow::field("score", arrow::float64())});

  void ExpectRows(const arrow::RecordBatch& found, const arrow::RecordBatch& written) const {
    ASSERT_TRUE(found.schema()->Equals(*schema)) << found.schema()->ToString();
    for (int i = 0; i < schema->num_fields(); ++i) {
      EXPECT_THAT(found.column(i),
                  Holds(Unwrap(arrow::compute::Cast(*written.column(i), schema->field(i)->type()))));
    }
  }
};

TEST_F(ParquetWriter, CastsColumnsByPlace) {
  ExpectRows(*Decode(EncodeParquet(*batch, schema)), *batch);
  ExpectRows(*Decode(EncodeParquet(*batch->Slice(1, 2), schema)), *batch->Slice(1, 2));
  ExpectRows(*Decode(EncodeParquet(*batch->Slice(0, 0), schema)), *batch->Slice(0, 0));
}

void Concatenate(Store& store, const std::vector<std::string>& parts,
                 const std::shared_ptr<arrow::Schema>& schema, Pool& pool) {
  const auto upload = store.StartUpload("/out");
  ConcatenateParquet(store, parts, schema, *upload, pool);
  upload->Finish();
}

TEST_F(ParquetWriter, ConcatenatesPartsInOrderWithTheirStatistics) {
  store.Put("/2", EncodeParquet(*batch->Slice(0, 3), schema));
  store.Put("/1", EncodeParquet(*batch->Slice(3, 0), schema));
  store.Put("/0", EncodeParquet(*batch->Slice(3, 1), schema));
  Concatenate(store, {"/2", "/1", "/0"}, schema, pool);
  ExpectRows(*Decode(*store.Get("/out")), *batch);

  const auto metadata = ReaderOf(*store.Get("/out"))->parquet_reader()->metadata();
  const auto ids =
      std::static_pointer_cast<parquet::Int32Statistics>(metadata->RowGroup(0)->ColumnChunk(0)->statistics());
  EXPECT_EQ(std::pair(ids->min(), ids->max()), std::pair(-5, 7));
}

TEST_F(ParquetWriter, ADictionarySurvivesConcatenationAndGivesWayToManyValues) {
  std::vector<int64_t> ids(200'000);
  for (size_t row = 0; row < ids.size(); ++row) ids[row] = (row < 100'000 ? row % 250 : row) * 1'000'003;
  const auto rows =
      BatchOf({{"id", std::make_shared<arrow::Int64Array>(ids.size(), arrow::Buffer::Wrap(ids))}});
  store.Put("/few", EncodeParquet(*rows->Slice(0, 100'000), rows->schema(), "id"));
  store.Put("/many", EncodeParquet(*rows->Slice(100'000), rows->schema(), "id"));
  Concatenate(store, {"/few", "/many"}, rows->schema(), pool);
  EXPECT_TRUE(Decode(*store.Get("/out"))->Equals(*rows));
  EXPECT_TRUE(ReaderOf(*store.Get("/out"))
                  ->parquet_reader()
                  ->metadata()
                  ->RowGroup(0)
                  ->ColumnChunk(0)
                  ->has_dictionary_page());
}

TEST_F(ParquetWriter, WritesVectorsOverManyPagesAndRowGroups) {
  std::vector<double> numbers(1'200'000);
  std::iota(numbers.begin(), numbers.end(), 0);
  const auto values = std::make_shared<arrow::DoubleArray>(numbers.size(), arrow::Buffer::Wrap(numbers));
  for (const int dims : {1, 100}) {
    const ArrayPtr vectors = Unwrap(arrow::FixedSizeListArray::FromArrays(values, dims))->Slice(3);
    const ArrayPtr other = values->Slice(0, vectors->length());
    for (const auto& rows : {BatchOf({{"v", vectors}}), BatchOf({{"v", vectors}, {"x", other}})}) {
      EXPECT_TRUE(Decode(EncodeParquet(*rows, rows->schema()))->Equals(*rows));
    }
  }
}

TEST_F(ParquetWriter, EncodesRowGroupsSideBySide) {
  std::vector<int64_t> numbers(1'500'000);
  std::iota(numbers.begin(), numbers.end(), 0);
  const auto values = std::make_shared<arrow::Int64Array>(numbers.size(), arrow::Buffer::Wrap(numbers));
  const auto rows = BatchOf({{"id", values}, {"x", values}});
  Pool threads(3);
  const std::string file = EncodeParquet(*rows, rows->schema(), "id", &threads);
  EXPECT_GT(ReaderOf(file)->num_row_groups(), 2);
  EXPECT_TRUE(Decode(file)->Equals(*rows));
}

TEST_F(ParquetWriter, NoPartsMakeAnEmptyFile) {
  Concatenate(store, {}, schema, pool);
  ExpectRows(*Decode(*store.Get("/out")), *batch->Slice(0, 0));
}

TEST_F(ParquetWriter, AMissingPartLeavesTheOldFile) {
  store.Put("/out", "old");
  EXPECT_THAT(Refusal([&] { Concatenate(store, {"/gone"}, schema, pool); }), testing::HasSubstr("/gone"));
  EXPECT_EQ(store.Get("/out"), "old");
}

}  // namespace
}  // namespace nearjoin
