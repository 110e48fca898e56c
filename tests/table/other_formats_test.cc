// Arrow IPC, .npy and .fvecs files.
#include <arrow/util/float16.h>

#include <numeric>

#include "table/sample_files.h"

namespace nearjoin {
namespace {

using testing::HasSubstr;

class OtherFormats : public TableTest {};

TEST_F(OtherFormats, EveryRangeOfAnIpcFileOrStream) {
  const Columns columns = MixedColumns();
  for (size_t i = 2; i < columns.size(); ++i) spec.add_columns(columns[i].first);
  for (int variant = 0; variant < 8; ++variant) {
    store.Put("/t", IpcOf(columns, {.batch_rows = variant % 2 == 0 ? 2 : 5,
                                    .stream = variant / 2 % 2 == 0,
                                    .compressed = variant / 4 == 0}));
    const auto whole = ReadAll().batch;
    EXPECT_EQ(VectorsOf({whole}), (Vectors{{1, 2}, {3, 4}, {5, 6}, {7, 8}, {9, 0.5}}));
    for (int i = Rows::kId; i < whole->num_columns(); ++i) {
      const ArrayPtr& written = columns[i == Rows::kId ? 0 : i - 1].second;
      EXPECT_THAT(whole->column(i), Holds(Unwrap(arrow::compute::Cast(*written, whole->column(i)->type()))));
    }
    for (uint64_t first = 0; first < 5; ++first) {
      for (uint64_t count = 0; first + count <= 5; ++count) {
        EXPECT_TRUE(Read(first, count).batch->Equals(*whole->Slice(first, count))) << variant;
      }
    }
  }
}

TEST_F(OtherFormats, InvalidRowsOfAnIpcFile) {
  spec.set_skip_invalid(true);
  store.Put("/t", IpcOf({{"vector", Floats("[[1, 2], null, [3], [4, null], [NaN, 5], [6, 7], []]")}}, {}));
  EXPECT_EQ(VectorsOf(ReadAll()), (Vectors{{1, 2}, {6, 7}}));
  ASSERT_EQ(skipped.size(), 5);
  EXPECT_EQ(skipped[2].cause(), "the vector has a null value");
}

TEST_F(OtherFormats, ARangeOfAGiantRecordBatchReadsOnlyItself) {
  const auto ids = Unwrap(arrow::MakeArrayFromScalar(arrow::StringScalar("some id"), 100'000));
  const auto values = Unwrap(arrow::MakeArrayFromScalar(arrow::FloatScalar(1), 800'000));
  store.Put("/t",
            IpcOf({{"id", ids}, {"vector", Unwrap(arrow::FixedSizeListArray::FromArrays(values, 8))}}, {}));
  EXPECT_GE(Open().attribute_bytes(), 100'000 * (7 + 8));
  store.bytes_read = 0;
  EXPECT_EQ(Read(70'000, 100).size(), 100);
  EXPECT_LT(store.bytes_read, 10'000);
}

TEST_F(OtherFormats, ManyRecordBatchesOnS3TakeOneRequest) {
  const auto values = Unwrap(arrow::MakeArrayFromScalar(arrow::FloatScalar(1), 2'560'000));
  spec.set_url("s3://bucket/t");
  store.Put(spec.url(), IpcOf({{"vector", Unwrap(arrow::FixedSizeListArray::FromArrays(values, 256))}},
                              {.batch_rows = 1000}));
  Open();
  store.reads = 0;
  EXPECT_EQ(VectorsOf(Read(2000, 6000)), Vectors(6000, std::vector<double>(256, 1)));
  EXPECT_EQ(store.reads, 2);  // With the schema.
}

TEST_F(OtherFormats, ATruncatedIpcFileIsRefused) {
  const std::string file = IpcOf(MixedColumns(), {.batch_rows = 2});
  for (size_t size = 6; size < file.size(); size += 8) {
    store.Put("/t", file.substr(0, size));
    EXPECT_THAT(Refusal(), HasSubstr("cannot read /t"));
  }
}

TEST_F(OtherFormats, TheViewOfANullStringMayHoldAnything) {
  const std::string json = std::format(R"([null, "{}"])", std::string(100'000, 'x'));
  const ArrayPtr text = Json(arrow::utf8_view(), json);
  text->data()->GetMutableValues<arrow::BinaryViewType::c_type>(1)[0].inlined.size = -100'000;
  store.Put("/t", IpcOf({{"id", Ids("[1, 2]")}, {"vector", Floats("[[1], [2]]")}, {"text", text}}, {}));
  spec.add_columns("text");
  EXPECT_THAT(ReadAll().batch->column(Rows::kOthers), Holds(Json(arrow::large_utf8(), json)));
}

TEST_F(OtherFormats, TwoIpcStreamsInOneFileAreRefused) {
  const std::string stream = IpcOf(MixedColumns(), {.stream = true});
  store.Put("/t", stream + stream);
  EXPECT_THAT(Refusal(), HasSubstr("more follows the end of its stream"));
}

TEST_F(OtherFormats, NpyHeadersOfOtherWriters) {
  for (const std::string header : {"{'shape': (2, 2), 'fortran_order': False, 'descr': '<f4'}",
                                   R"({"descr":"<f4","fortran_order":False,"shape":(2L,2L,)})",
                                   "{'descr' : '<f4', 'fortran_order': False, 'shape': (2, 1, 2)}"}) {
    store.Put("/t", "\x93NUMPY" + BytesOf<uint16_t>({1, static_cast<uint16_t>(header.size())}) + header +
                        BytesOf<float>({1, 2, 3, 4}));
    EXPECT_EQ(VectorsOf(ReadAll()), (Vectors{{1, 2}, {3, 4}})) << header;
  }
}

TEST_F(OtherFormats, Npy) {
  store.Put("/t/a.npy",
            NpyOf<float>("'descr': '<f4', 'fortran_order': False, 'shape': (2, 2)", {1, 2, 3, 4}));
  store.Put("/t/b.npy",
            NpyOf<int8_t>("'descr': '|i1', 'fortran_order': True, 'shape': (3, 2)", {5, 7, 9, 6, 8, -1}));
  store.Put("/t/c.npy", NpyOf<float>("'descr': '<f4', 'fortran_order': False, 'shape': (0,)", {}));
  EXPECT_EQ(VectorsOf(ReadAll()), (Vectors{{1, 2}, {3, 4}, {5, 6}, {7, 8}, {9, -1}}));
  EXPECT_EQ(VectorsOf(Read(3, 1)), (Vectors{{7, 8}}));

  for (const auto& [header, cause] :
       {std::pair{"'descr': '|O', 'shape': (2, 1)", "dtype"},
        {"'descr': '>f4', 'shape': (2, 1)", "little-endian"},
        {"'descr': '<f4', 'shape': (2,)", "not a matrix"},
        {"'descr': '<f4', 'shape': (2, 2)", "cut short"},
        {"'descr': '<f4', 'shape': (1, 1)", "more than one array"},
        {"'descr': '<f4', 'shape': (2, 1)", "/t/c.npy, row 0: the vector has 1 values"}}) {
    store.Put("/t/c.npy", NpyOf<float>(std::string("'fortran_order': False, ") + header, {1, 2}));
    EXPECT_THAT(Refusal(), HasSubstr(cause));
  }
}

TEST_F(OtherFormats, EveryHalfPrecisionValueWidensExactly) {
  std::vector<uint16_t> halves(1 << 16);
  std::iota(halves.begin(), halves.end(), 0);
  store.Put("/t", NpyOf("'descr': '<f2', 'fortran_order': False, 'shape': (65536, 1)", halves));
  spec.set_skip_invalid(true);
  const Rows rows = ReadAll();
  EXPECT_EQ(skipped.size(), 2048);  // Infinities and NaNs.
  const Vectors vectors = VectorsOf(rows);
  for (size_t i = 0; i < vectors.size(); ++i) {
    ASSERT_EQ(vectors[i][0], arrow::util::Float16::FromBits(rows.positions()[i]).ToDouble());
  }
}

TEST_F(OtherFormats, Fvecs) {
  const std::string length = BytesOf<int32_t>({2});
  const std::string rows = length + BytesOf<float>({1, 2}) + length + BytesOf<float>({3, 4});
  store.Put("/t/a.fvecs", rows);
  EXPECT_EQ(VectorsOf(ReadAll()), (Vectors{{1, 2}, {3, 4}}));
  store.Put("/t/a.fvecs", rows + BytesOf<int32_t>({1, 0, 0}));
  EXPECT_THAT(Refusal(), HasSubstr("differ in length"));
}

}  // namespace
}  // namespace nearjoin
