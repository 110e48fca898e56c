// Which files and columns make a table, and what is refused.
#include <format>

#include "support/tables.h"
#include "table/listing/stored_listing.h"
#include "table/opening/open_snapshot.h"
#include "table/opening/table_columns.h"

namespace nearjoin {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

class Snapshots : public TableTest {
 protected:
  void PutRow(const std::string& name, int id) {
    Put(name, {{"id", Ids(std::format("[{}]", id))}, {"vector", Floats("[[1, 2]]")}});
  }
  ArrayPtr AllIds() { return ReadAll().batch->column(Rows::kId); }
};

TEST_F(Snapshots, TakesFilesInByteOrderAndLeavesMarkersOut) {
  PutRow("b/part-10.parquet", 2);
  PutRow("b/part-9.parquet", 3);
  PutRow("B", 1);
  Put("a.parquet", {{"id", Json(arrow::null(), "[]")}, {"vector", Json(arrow::float64(), "[]")}});
  for (const std::string marker :
       {"_SUCCESS", ".B.crc", "_temporary/0/x.parquet", "b_$folder$", ".DS_Store"}) {
    store.Put("/t/" + marker, "junk");
  }
  EXPECT_THAT(AllIds(), Holds(Ids("[1, 2, 3]")));
  EXPECT_EQ(FileAt(snapshot, 1).url(), "/t/b/part-10.parquet");
  EXPECT_EQ(Read(3, 0).size(), 0);
}

TEST_F(Snapshots, Globs) {
  PutRow("a/1.parquet", 1);
  PutRow("a/deep/2.parquet", 2);
  PutRow("b/3.parquet", 3);
  PutRow("[x].parquet", 4);
  store.Put("/t/a/notes.txt", "notes");
  for (const auto& [glob, ids] : {std::pair{"*/*.parquet", "[1, 3]"},
                                  {"**/*.parquet", "[4, 1, 2, 3]"},
                                  {"[b-c]", "[3]"},
                                  {"a/?.parquet", "[1]"},
                                  {"[x].parquet", "[4]"}}) {
    spec.set_url(std::string("/t/") + glob);
    EXPECT_THAT(AllIds(), Holds(Ids(ids))) << glob;
  }
  spec.set_url("/t/*.npy");
  EXPECT_THAT(Refusal(), HasSubstr("found no data files at /t/*.npy"));
}

TEST_F(Snapshots, HivePartitionsAreColumns) {
  PutRow("zip=007/year=2026/0.parquet", 1);
  PutRow("zip=a%2Fb/year=__HIVE_DEFAULT_PARTITION__/0.parquet", 2);
  spec.add_columns("ZIP");
  spec.add_columns("year");
  const Rows rows = ReadAll();
  EXPECT_THAT(rows.batch->column(Rows::kOthers), Holds(Json(arrow::large_utf8(), R"(["007", "a/b"])")));
  EXPECT_THAT(rows.batch->column(Rows::kOthers + 1), Holds(Ids("[2026, null]")));
}

TEST_F(Snapshots, EmptyTables) {
  EXPECT_THAT(Refusal(), HasSubstr("found no data files at /t"));
  store.Put("/t/_SUCCESS", "");
  EXPECT_EQ(ReadAll().size(), 0);
  Put("0", {{"id", Json(arrow::utf8(), "[]")}, {"vector", Floats("[]")}});
  EXPECT_THAT(AllIds(), Holds(Json(arrow::large_utf8(), "[]")));
  EXPECT_EQ(snapshot.dims(), 0);
  EXPECT_TRUE(CutRanges(snapshot, 10).empty());
}

TEST_F(Snapshots, IdsOfEveryType) {
  const auto check = [&](const auto& stored, const auto& declared, const auto& held, const std::string& ids) {
    Put("0",
        {{"id", Unwrap(arrow::compute::Cast(*Json(held, ids), stored))}, {"vector", Floats("[[1], [2]]")}});
    EXPECT_THAT(AllIds(), Holds(Json(held, ids)));
    EXPECT_TRUE(AttributeSchema(snapshot)->field(0)->type()->Equals(declared)) << stored->ToString();
  };
  check(arrow::int8(), arrow::int8(), arrow::int64(), "[-128, 127]");
  check(arrow::uint32(), arrow::uint32(), arrow::int64(), "[0, 4294967295]");
  check(arrow::uint64(), arrow::uint64(), arrow::uint64(), "[0, 18446744073709551615]");
  const auto& text = arrow::large_utf8();
  check(arrow::utf8(), arrow::utf8(), text, R"(["", "é"])");
  check(arrow::utf8_view(), text, text, R"(["short", "longer than twelve bytes"])");
  check(arrow::dictionary(arrow::int8(), text), arrow::utf8(), text, R"(["b", "a"])");
}

TEST_F(Snapshots, PositionsAreIdsForVectorsAloneOrOnRequest) {
  Put("0", {{"embedding", Floats("[[1], [2]]")}});
  EXPECT_THAT(AllIds(), Holds(Ids("[0, 1]")));
  Put("1", {{"id", Ids("[7]")}, {"embedding", Floats("[[3]]")}});
  EXPECT_THAT(Refusal(), HasSubstr(R"(/t/0 has no column "id")"));
  spec.set_row_ids(true);
  EXPECT_THAT(AllIds(), Holds(Ids("[0, 1, 2]")));
}

TEST_F(Snapshots, MissingColumnsAreRefusedWithTheLikelyOnes) {
  const ArrayPtr vectors = Floats("[[1]]");
  Put("0", {{"year", Ids("[1]")},
            {"doc_id", Ids("[1]")},
            {"a", vectors},
            {"b", vectors},
            {"tokens", Json(arrow::list(arrow::int64()), "[[1]]")}});
  EXPECT_THAT(Refusal(),
              testing::EndsWith(R"(no column "vector"; pass --vector-column with one of "a", "b")"));
  spec.set_vector_column("year");
  EXPECT_THAT(Refusal(), HasSubstr("a vector is a list"));
  spec.set_vector_column("a");
  EXPECT_THAT(Refusal(), HasSubstr(R"(pass --id-column with one of "doc_id", "year", or pass --row-ids)"));
  spec.set_id_column("b");
  EXPECT_THAT(Refusal(), HasSubstr("ids are integers or strings"));
  spec.set_id_column("doc_id");
  spec.add_columns("yaer");
  EXPECT_THAT(Refusal(), HasSubstr(R"(no column "yaer"; its columns are "year")"));
}

TEST_F(Snapshots, LetterCaseMattersOnlyWhereItTellsColumnsApart) {
  Put("0", {{"ID", Ids("[1]")}, {"Id", Ids("[2]")}, {"Vector", Floats("[[1]]")}, {"other", Floats("[[2]]")}});
  EXPECT_THAT(Refusal(), HasSubstr(R"(several columns that could be "id": "ID", "Id")"));
  spec.set_id_column("Id");
  EXPECT_THAT(AllIds(), Holds(Ids("[2]")));
  EXPECT_EQ(VectorsOf(ReadAll()), Vectors{{1}});
}

TEST_F(Snapshots, FilesMayDifferInOrderAndWidth) {
  Put("0",
      {{"id", Json(arrow::int32(), "[1]")}, {"vector", Json(arrow::large_list(arrow::int8()), "[[-1, 2]]")}});
  Put("1", {{"note", Json(arrow::utf8(), R"(["x"])")},
            {"VECTOR", Json(arrow::fixed_size_list(arrow::float64(), 2), "[[0.1, 4]]")},
            {"id", Ids("[5000000000]")}});
  spec.add_columns("note");
  const Rows rows = ReadAll();
  EXPECT_EQ(VectorsOf(rows), (Vectors{{-1, 2}, {0.1, 4}}));
  EXPECT_THAT(rows.batch->column(Rows::kId), Holds(Ids("[1, 5000000000]")));
  EXPECT_THAT(rows.batch->column(Rows::kOthers), Holds(Json(arrow::large_utf8(), R"([null, "x"])")));
  EXPECT_EQ(VectorsOf({rows.batch->Slice(1)}), (Vectors{{0.1, 4}}));

  Put("2", {{"id", Json(arrow::utf8(), R"(["a"])")}, {"vector", Floats("[[1, 2]]")}});
  EXPECT_THAT(Refusal(), HasSubstr(R"(column "id" has type "string" in /t/2, but "int64")"));
}

TEST_F(Snapshots, InvalidRowsFailOrAreListed) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"null", "the vector is null"},
      {"[]", "the vector is empty"},
      {"[1, null]", "the vector has a null value"},
      {"[1, 2, 3]", "the vector has 3 values, where others have 2"},
      {"[1, NaN]", "value 1 of the vector is NaN"},
      {"[-Inf, 1]", "value 0 of the vector is infinite"},
      {"[1, -1.1e150]", "the vector's largest value, 1.1e+150, is outside 1e-150..1e+150"},
      {"[0, 9e-151]", "the vector's largest value, 9e-151, is outside 1e-150..1e+150"}};
  for (const auto& [vector, cause] : cases) {
    Put("0", {{"id", Ids("[1, 2, 3, 4]")},
              {"vector", Json(arrow::list(arrow::float64()),
                              "[" + vector + ", [0, 0], [1e150, 1e-300], [1e-150, 0]]")}});
    spec.set_skip_invalid(false);
    EXPECT_THAT(Refusal(), HasSubstr("/t/0, row 0: " + cause));
    spec.set_skip_invalid(true);
    EXPECT_THAT(AllIds(), Holds(Ids("[2, 3, 4]")));
    EXPECT_EQ(skipped.back().cause(), cause);
  }
  Put("0", {{"id", Ids("[1, null, 3]")}, {"vector", Floats("[[1], [2], [Inf]]")}});
  skipped.clear();
  EXPECT_THAT(PositionsOf(ReadAll()), ElementsAre(0));
  EXPECT_EQ(std::pair(skipped.at(0).row(), skipped.at(0).cause()),
            std::pair(uint64_t{1}, std::string("the id is null")));
  Put("0", {{"vector", Floats("[null, []]")}});
  EXPECT_EQ(ReadAll().size(), 0);
}

TEST_F(Snapshots, TooManyDimsAreRefusedAtOnce) {
  const auto wide = arrow::fixed_size_list(arrow::float32(), kMaxDims + 1);
  Put("0", {{"vector", Unwrap(arrow::FixedSizeListArray::FromArrays(
                           Unwrap(arrow::MakeArrayFromScalar(arrow::FloatScalar(1), kMaxDims + 1)), wide))}});
  EXPECT_THAT(Refusal([&] { Open(); }, ErrorKind::kUsage), HasSubstr("8193 dims, and the limit is 8192"));
}

TEST_F(Snapshots, SparkVectorsMayBeDenseOrSparse) {
  const auto type = arrow::struct_({{"type", arrow::int8()},
                                    {"size", arrow::int32()},
                                    {"indices", arrow::list(arrow::int32())},
                                    {"values", arrow::list(arrow::float64())}});
  Put("0", {{"features", Json(type, "[[1, null, null, [1, 2]], [1, null, null, [3, 4]]]")}});
  EXPECT_EQ(VectorsOf(ReadAll()), (Vectors{{1, 2}, {3, 4}}));
  Put("0", {{"features", Json(type, "[[0, 3, [0], [4]], [0, 3, [2], [7]]]")}});
  EXPECT_EQ(VectorsOf(ReadAll()), (Vectors{{4, 0, 0}, {0, 0, 7}}));
}

TEST_F(Snapshots, AnUnreadableFileIsNeverSkipped) {
  PutRow("0", 1);
  const std::string whole = *store.Get("/t/0");
  spec.set_skip_invalid(true);
  for (const auto& [bytes, cause] : {std::pair<std::string, std::string>{"", "no bytes"},
                                     {whole.substr(0, whole.size() - 1), "cut short"},
                                     {"id,vector\r\n1,\"[1,2]\"\r\n", "such as CSV"},
                                     {std::string("\0\1\2", 3), "not a Parquet file"}}) {
    store.Put("/t/1", bytes);
    EXPECT_THAT(Refusal(), AllOf(HasSubstr("cannot read /t/1"), HasSubstr(cause)));
  }
}

TEST_F(Snapshots, PageChecksumsAreVerified) {
  std::string file =
      ParquetOf({{"vector", Floats("[[1234.5]]")}}, 10,
                parquet::WriterProperties::Builder().enable_page_checksum()->disable_statistics()->build());
  const float value = 1234.5;
  file.at(file.find(std::string_view(reinterpret_cast<const char*>(&value), sizeof value))) ^= 1;
  store.Put("/t", file);
  EXPECT_THAT(Refusal(), HasSubstr("checksum"));
}

TEST_F(Snapshots, AChangedFileIsNotRead) {
  PutRow("0", 1);
  Open();
  PutRow("0", 2);
  EXPECT_THAT(Refusal([&] { Read(0, 1); }), HasSubstr("/t/0"));
}

TEST_F(Snapshots, APassingFaultOfTheStoreKeepsItsKind) {
  const auto ids = Unwrap(arrow::MakeArrayFromScalar(arrow::Int64Scalar(1), 100'000));
  store.Put("/t", ParquetOf({{"id", ids}, {"vector", Unwrap(arrow::FixedSizeListArray::FromArrays(ids, 1))}},
                            60'000, parquet::WriterProperties::Builder().disable_dictionary()->build()));
  ReadAll();
  const uint64_t reads = store.reads;
  for (store.failing_read = 1; store.failing_read <= reads; ++store.failing_read) {
    store.reads = 0;
    EXPECT_THAT(Refusal(ErrorKind::kUnavailable), HasSubstr("the store is busy"));
  }
}

TEST_F(Snapshots, TinyFilesAreSpreadOverRanges) {
  for (int file = 0; file < 600; ++file) PutRow(std::to_string(file), file);
  EXPECT_EQ(CutRanges(Open(), 1000).size(), 3);
}

TEST_F(Snapshots, RangesEndAtCutsOrSplitEvenly) {
  DataFile& file = *snapshot.add_files();
  file.set_rows(100);
  for (const int cut : {10, 20, 30, 95}) file.add_cuts(cut);
  snapshot.set_rows(100);
  std::vector<uint64_t> counts;
  for (const RowRange& range : CutRanges(snapshot, 28)) counts.push_back(range.count());
  EXPECT_THAT(counts, ElementsAre(20, 10, 22, 22, 26));
  EXPECT_EQ(CutRanges(snapshot, UINT64_MAX).size(), 1);
}

TEST_F(TableTest, SharesThatAreSurveyedApartGiveTheSameSnapshot) {
  // There are more files than the filter's sample has stretches, and the ids outgrow their first type.
  for (int file = 0; file < 150; ++file) {
    Put(std::format("day={}/{}.parquet", file % 5, file),
        {{"id",
          Json(file < 100 ? arrow::int32() : arrow::int64(), std::format("[{}, {}]", file, 1000 + file))},
         {"vector", Floats(file % 40 == 7 ? "[[1, 2, 3], [4, 5, 6]]" : "[[1, 2], [3, 4]]")},
         {"size", Ids(file % 40 == 7 ? "[3, 9]" : "[1, 9]")}});
  }
  spec.add_columns("day");
  for (const char* where : {"", "day = 2", "size = 3", "size = 9 AND id < 20"}) {
    spec.set_where(where);
    const table::ListedTable listed{spec,
                                    table::FromStored(table::ToStored(table::ListTable(store, spec, pool)))};
    SurveyedFiles surveyed;
    for (const uint32_t share : {2, 0, 1})
      surveyed.MergeFrom(table::SurveyShare(store, listed, share, 3, pool));
    EXPECT_EQ(table::OpenListed(store, listed, pool, &surveyed).DebugString(), Open().DebugString()) << where;
  }
}

TEST_F(TableTest, AShareOpensNoFileButItsOwnOnceTheColumnsAreKnown) {
  for (const char* name : {"a.parquet", "b.parquet"})
    Put(name, {{"id", Ids("[1, 2]")}, {"vector", Floats("[[1, 2], [3, 4]]")}});
  table::Listing listing = table::ListTable(store, spec, pool);
  table::LearnColumns(store, spec, listing);
  const table::ListedTable listed{spec, table::FromStored(table::ToStored(listing))};
  store.reads = 0;
  const SurveyedFiles surveyed = table::SurveyShare(store, listed, 1, 2, pool);
  EXPECT_EQ(store.reads, 1);
  EXPECT_EQ(surveyed.files(0).file().rows(), 2);
}

class RecalledFacts : public Snapshots {
 protected:
  // Returns how many files were not known.
  size_t Reopen(uint32_t generation = 1) {
    table::ListedTable listed{spec, table::ListTable(store, spec, pool), true, generation};
    table::RecallFacts(store, earlier_, listed, pool);
    listed.listing = table::FromStored(table::ToStored(listed.listing));
    const SurveyedFiles surveyed = table::SurveyShare(store, listed, 0, 1, pool);
    for (const SurveyedFiles* given : {&surveyed, static_cast<const SurveyedFiles*>(nullptr)}) {
      Snapshot opened = earlier_ = table::OpenListed(store, listed, pool, given);
      opened.clear_facts();
      EXPECT_EQ(opened.DebugString(), Open().DebugString());
    }
    return std::ranges::count(listed.listing.files, std::string(), &table::ListedFile::facts);
  }

 private:
  Snapshot earlier_;
};

TEST_F(RecalledFacts, GiveTheSnapshotThatOpeningEveryFileWould) {
  for (int file = 0; file < 6; ++file)
    Put(std::format("day={}/{}", file % 2, file),
        {{"id", Json(arrow::int16(), "[1]")}, {"vector", Floats("[[1, 2]]")}});
  EXPECT_EQ(Reopen(), 6);
  EXPECT_EQ(Reopen(), 0);
  Put("day=1/wide", {{"id", Ids("[1]")}, {"vector", Json(arrow::list(arrow::float64()), "[[1, 2]]")}});
  EXPECT_EQ(Reopen(), 1);
  EXPECT_TRUE(snapshot.is_double());
  store.Delete("/t/day=1/wide");
  EXPECT_EQ(Reopen(), 0);
  PutRow("day=0/2", 7);
  EXPECT_EQ(Reopen(), 1);
  spec.add_columns("day");
  EXPECT_EQ(Reopen(), 6);
  spec.set_where("day = 1");
  EXPECT_EQ(Reopen(), 6);
  EXPECT_EQ(Reopen(), 3);  // Those that it rules out are not known.
  spec.set_row_ids(true);
  EXPECT_EQ(Reopen(), 6);
  EXPECT_EQ(Reopen(), 0);
  EXPECT_EQ(Reopen(/*generation=*/2), 6);
}

TEST_F(TableTest, APreviewGuessesTheSizeFromAFewFiles) {
  for (int file = 0; file < 100; ++file)
    Put(std::format("{}.parquet", file), {{"id", Ids("[1, 2]")}, {"vector", Floats("[[1, 2], [3, 4]]")}});
  const Snapshot preview = table::Preview(store, {spec, table::ListTable(store, spec, pool)}, pool);
  EXPECT_EQ(preview.rows(), 200);
  EXPECT_EQ(preview.dims(), 2);
  EXPECT_LT(store.reads, 20);
}

}  // namespace
}  // namespace nearjoin
