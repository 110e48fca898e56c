// Filters: their syntax and types, what they leave unread, and random ones against a plain evaluation.
#include <cmath>
#include <numeric>
#include <random>

#include "support/tables.h"
#include "table/opening/filter_sample.h"

namespace nearjoin {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

class Filters : public TableTest {
 protected:
  static ArrayPtr VectorsFor(int64_t rows) {
    return Unwrap(arrow::FixedSizeListArray::FromArrays(
        Unwrap(arrow::MakeArrayFromScalar(arrow::FloatScalar(1), 2 * rows)), 2));
  }

  // A table of this one column, named x.
  void PutColumn(const std::shared_ptr<arrow::DataType>& type, const std::string& values,
                 int64_t group_rows = 1) {
    const ArrayPtr column = Json(type, values);
    store.Put("/t/0", ParquetOf({{"x", column}, {"vector", VectorsFor(column->length())}}, group_rows));
    spec.set_row_ids(true);
  }

  // The positions that pass, read as a job reads them.
  std::vector<uint64_t> Passing(const std::string& where, uint64_t range_rows = 1000) {
    spec.set_where(where);
    std::vector<uint64_t> positions;
    for (const RowRange& range : CutRanges(Open(), range_rows)) {
      std::ranges::copy(PositionsOf(Read(range.first(), range.count())), std::back_inserter(positions));
    }
    return positions;
  }

  std::string Refused(const std::string& where, ErrorKind kind = ErrorKind::kUsage) {
    spec.set_where(where);
    return Refusal([&] { Open(); }, kind);
  }
};

TEST_F(Filters, FollowSqlsSyntax) {
  Put("0", {{"a b", Ids("[1, 2, 3]")},
            {"date", Json(arrow::utf8(), R"(["it's", "", null])")},
            {"Nota", Json(arrow::boolean(), "[true, false, null]")},
            {"vector", VectorsFor(3)}});
  spec.set_row_ids(true);
  EXPECT_THAT(Passing("\"a b\" = 1 or `a b`==2 AND\n\"a b\"<>2"), ElementsAre(0));
  EXPECT_THAT(Passing("NOT \"a b\" = 1 AND 3 > \"a b\""), ElementsAre(1));
  EXPECT_THAT(Passing("\"a b\" not between +2 and 2.5e0 and 1 = 1.0"), ElementsAre(0, 2));
  EXPECT_THAT(Passing("date = 'it''s' OR date IS NULL"), ElementsAre(0, 2));
  EXPECT_THAT(Passing("nota"), ElementsAre(0));
  EXPECT_THAT(Passing("not nota"), ElementsAre(1));
  EXPECT_THAT(Passing("date NOT IN ('a', NULL) OR date = NULL"), ElementsAre());
  EXPECT_THAT(Passing("TRUE"), ElementsAre(0, 1, 2));
}

TEST_F(Filters, TellNullListsFromEmptyOnesAndFromListsOfNulls) {
  for (const auto& [type, values] : std::vector<std::pair<std::shared_ptr<arrow::DataType>, std::string>>{
           {arrow::list(arrow::float32()), "[[1, 2], null, [], [null], null, [null, 3], null]"},
           {arrow::large_list(arrow::utf8()), R"([["a"], null, [], [null], null, [null, ""], null])"},
           {arrow::list(arrow::list(arrow::int8())), "[[[1]], null, [], [null], null, [[]], null]"},
           {arrow::fixed_size_list(arrow::int8(), 1), "[[1], null, [2], [null], null, [3], null]"}}) {
    for (const int64_t group_rows : {1, 3, 7}) {
      SCOPED_TRACE(std::format("{} in groups of {}", type->ToString(), group_rows));
      PutColumn(type, values, group_rows);
      EXPECT_THAT(Passing("x IS NULL"), ElementsAre(1, 4, 6));
      EXPECT_THAT(Passing("x IS NOT NULL", 2), ElementsAre(0, 2, 3, 5));
    }
  }
}

TEST_F(Filters, SayWhereTheSyntaxIsWrong) {
  PutColumn(arrow::int64(), "[1]");
  for (const auto& [where, problem] : std::vector<std::pair<std::string, std::string>>{
           {" ", "a column or a value at its end"},
           {"x = 1 AND", "a column or a value at its end"},
           {"x = 1 AND OR x", R"(a column or a value at "OR x")"},
           {"x = 2027-01-01", R"(or the end at "-01-01")"},
           {"x LIKE 'a%'", R"(at "LIKE 'a%'")"},
           {"lower(x) = 'a'", R"-(at "(x) = 'a'")-"},
           {"x = 'a", "a closing quote"},
           {"(x = 1", "a closing bracket"},
           {"x IN ()", "a column or a value"},
           {"x IN (1 2)", "a comma"},
           {"x IS 1", "needs NULL"},
           {"x NOT 1", "IN or BETWEEN"},
           {"x = 1e", "a number"},
           {"x = 0x1", "a number"},
           {std::string(100'000, '('), "at most 100 levels"}}) {
    EXPECT_THAT(Refused(where), HasSubstr(problem)) << where.substr(0, 20);
  }
}

TEST_F(Filters, RefuseUnknownColumnsAndMismatchedTypes) {
  PutColumn(arrow::utf8(), R"(["en"])");
  EXPECT_THAT(Refused("x = \"en\"", ErrorKind::kInput),
              AllOf(HasSubstr(R"(no column "en")"), HasSubstr("single quotes")));
  EXPECT_THAT(Refused("x IN ('en', 7)"), HasSubstr(R"(compares the column "x" (string) with the value "7")"));
  EXPECT_THAT(Refused("x > DATE '2027-01-01'"), HasSubstr("with the time"));
  EXPECT_THAT(Refused("x"), HasSubstr("(string)"));
  EXPECT_THAT(Refused("vector = vector"), HasSubstr("only IS NULL"));
  PutColumn(arrow::int8(), "[1]");
  EXPECT_THAT(Refused("x = '1'"), HasSubstr("without quotes"));
  PutColumn(arrow::date32(), "[1]");
  EXPECT_THAT(Refused("x = '2027-02-30'"), HasSubstr("write a date as"));
  EXPECT_THAT(Refused("x = 20270101"), HasSubstr("write a date as"));
  PutColumn(arrow::timestamp(arrow::TimeUnit::SECOND, "Asia/Tokyo"), "[0]");
  EXPECT_THAT(Refused("x = '1970-01-01'"), HasSubstr("offset"));
  EXPECT_THAT(Passing("x = '1970-01-01 09:00:00+09:00'"), ElementsAre(0));
}

TEST_F(Filters, CompareNumbersExactly) {
  PutColumn(arrow::int64(), "[9007199254740992, 9007199254740993, -1]");
  EXPECT_THAT(Passing("x = 9007199254740993"), ElementsAre(1));
  EXPECT_THAT(Passing("x > 9007199254740992.5"), ElementsAre(1));
  EXPECT_THAT(Passing("x < 18446744073709551615 AND x IN (-1.0, 0.5)"), ElementsAre(2));
  PutColumn(arrow::uint64(), "[0, 18446744073709551615]");
  EXPECT_THAT(Passing("x > -1 AND x != 18446744073709551615"), ElementsAre(0));
  EXPECT_THAT(Passing("x > 1"), ElementsAre(1));
  PutColumn(arrow::decimal128(5, 2), R"(["1.10", "1.11", "-999.99"])");
  EXPECT_THAT(Passing("x IN (1.1, 1.111) OR x < -999.985"), ElementsAre(0, 2));
  for (const auto& type : {arrow::float32(), arrow::float64()}) {
    PutColumn(type, "[0.1, -0.0, NaN, 3]", 2);
    EXPECT_THAT(Passing("x IN (0.1, 0)"), ElementsAre(0, 1));
    EXPECT_THAT(Passing("x != 3 AND NOT x < 1"), ElementsAre(2));
  }
  PutColumn(arrow::float16(), "[0.5, -2, 1]");
  EXPECT_THAT(Passing("x < 0.75"), ElementsAre(0, 1));
  PutColumn(arrow::float16(), "[0.1, 0.3, 0.7, Inf]");
  EXPECT_THAT(Passing("x <= 0.3"), ElementsAre(0, 1));
  EXPECT_THAT(Passing("x IN (0.1, 0.7, 1e6)"), ElementsAre(0, 2));
  PutColumn(arrow::int64(), "[1]");
  EXPECT_THAT(Passing("x < 1e50"), ElementsAre(0));
  EXPECT_THAT(Refused("x < 1e76"), HasSubstr("1e76"));
}

TEST_F(Filters, CompareTheLongestDecimalsExactly) {
  const std::string large = "6" + std::string(38, '0');
  const std::string tiny = "0." + std::string(44, '0') + "1";
  const std::string zero = "0." + std::string(45, '0');
  Put("0", {{"large", Json(arrow::decimal256(50, 0), std::format(R"(["1", "{0}", "-{0}"])", large))},
            {"tiny", Json(arrow::decimal256(50, 45), std::format(R"(["{0}", "{1}", "-{0}"])", tiny, zero))},
            {"longest", Json(arrow::decimal256(76, 0), R"(["0", "1", "2"])")},
            {"whole", Ids("[0, 0, 0]")},
            {"vector", VectorsFor(3)}});
  spec.set_row_ids(true);
  EXPECT_THAT(Passing("large > 1.5"), ElementsAre(1));
  EXPECT_THAT(Passing("large < whole"), ElementsAre(2));
  EXPECT_THAT(Passing("tiny > whole"), ElementsAre(0));
  EXPECT_THAT(Passing("tiny = whole OR tiny > 1e20"), ElementsAre(1));
  EXPECT_THAT(Passing("longest > whole AND longest <= large AND longest > 0"), ElementsAre(1));
  EXPECT_THAT(Passing("large > tiny"), ElementsAre(0, 1));
  EXPECT_THAT(Passing("longest > 1.5"), ElementsAre(2));
  EXPECT_THAT(Passing("large > 1e-30"), ElementsAre(0, 1));
  EXPECT_THAT(Refused("large > 1e-77"), HasSubstr("76 digits"));
}

TEST_F(Filters, LookUpTheShortestDecimals) {
  for (const auto& type : {arrow::decimal32(5, 2), arrow::decimal64(15, 2)}) {
    PutColumn(type, R"(["100.00", "0.01", null, "0.00"])");
    EXPECT_THAT(Passing("x IN (100, 0, 0.001)"), ElementsAre(0, 3));
    EXPECT_THAT(Passing("x NOT IN (100, 0)"), ElementsAre(1));
  }
}

TEST_F(Filters, CompareTimesOfAnyUnitsExactly) {
  using arrow::TimeUnit;
  Put("0", {{"day", Json(arrow::date32(), "[0, 2932896, null]")},
            {"ms", Json(arrow::timestamp(TimeUnit::MILLI), "[0, 500, -1]")},
            {"ns", Json(arrow::timestamp(TimeUnit::NANO), "[0, 500000001, -1]")},
            {"utc", Json(arrow::timestamp(TimeUnit::MILLI, "UTC"), "[1, 0, 0]")},
            {"tokyo", Json(arrow::timestamp(TimeUnit::MICRO, "Asia/Tokyo"), "[1000, 1, 0]")},
            {"opens", Json(arrow::time32(TimeUnit::MILLI), "[28800000, 30600000, 30600001]")},
            {"closes", Json(arrow::time64(TimeUnit::NANO), "[28800000000001, 30600000000000, 0]")},
            {"took", Json(arrow::duration(TimeUnit::SECOND), "[1, 2, 3]")},
            {"limit", Json(arrow::duration(TimeUnit::MILLI), "[1001, 2000, 2999]")},
            {"vector", VectorsFor(3)}});
  spec.set_row_ids(true);
  for (const auto& [where, rows] : std::vector<std::pair<std::string, std::vector<uint64_t>>>{
           {"ms < ns", {1, 2}},
           {"ns > ms", {1, 2}},
           {"ms = ns", {0}},
           {"ns < day", {1}},
           {"day < utc", {0}},
           {"utc = tokyo", {0, 2}},
           {"opens < closes", {0}},
           {"took <= limit", {0, 1}},
           {"ms = '1970-01-01 00:00:00.500000'", {1}},
           {"ms > '1969-12-31 23:59:59.999001'", {0, 1}},
           {"ms NOT IN ('1970-01-01 00:00:00.0005', '1970-01-01')", {1, 2}},
           {"ns BETWEEN '0001-01-01' AND '9999-12-31'", {0, 1, 2}},
           {"ns = TIMESTAMP '1970-01-01T00:00:00.500000001'", {1}},
           {"day = '1970-01-01 00:00:00'", {0}},
           {"day < '9999-12-31 00:00:01'", {0, 1}},
           {"utc = '1970-01-01 00:00:00.001 UTC'", {0}},
           {"tokyo > '1970-01-01 09:00:00.0000005 +09:00'", {0, 1}},
           {"opens <= '08:30'", {0, 1}},
           {"opens > TIME '08:30:00.0005'", {2}}}) {
    EXPECT_EQ(Passing(where), rows) << where;
  }
  for (const char* where :
       {"ms = utc", "day = tokyo", "opens = ms", "took = opens", "took = 1", "ms = '1970-01-01T00Z'",
        "ms = '1970-01-01.5'", "ms = '1970-01-01 00:00:00.0000000001'"}) {
    EXPECT_THAT(Refused(where), HasSubstr("the filter compares")) << where;
  }
  EXPECT_THAT(Refused("opens = '8 am'"), HasSubstr("write a time of day"));
}

TEST_F(Filters, RuleOutNothingByBoundsThatCannotBeCompared) {
  Put("0", {{"x", Ids("[1152921504606846977, 1152921504606846979]")},
            {"y", Json(arrow::float64(), "[1.5, 1.5]")},
            {"vector", VectorsFor(2)}});
  spec.set_row_ids(true);
  EXPECT_THAT(Passing("x > y"), ElementsAre(0, 1));
  EXPECT_THAT(Passing("x < y"), ElementsAre());
}

TEST_F(Filters, CompareFoldersAsWhatTheySpell) {
  for (const char* folder :
       {"month=01/sold=true/price=-1.5/hour=2027-01-05 02%3A00%3A00.000000/at=08%3A30%3A00",
        "month=09/sold=False/price=10/hour=2027-01-05T10%3A00/at=09%3A00%3A00",
        "month=12/sold=NULL/price=9.50/hour=2027-01-06/at=23%3A00%3A00"}) {
    Put(std::string(folder) + "/0", {{"x", Ids("[9]")}, {"vector", VectorsFor(1)}});
  }
  spec.set_row_ids(true);
  for (const auto& [where, rows] : std::vector<std::pair<std::string, std::vector<uint64_t>>>{
           {"month >= 9", {1, 2}},
           {"month = x", {1}},
           {"month >= '09'", {1, 2}},
           {"month IN ('01', 'none')", {0}},
           {"NOT sold AND x = 9", {1}},
           {"sold = 'true'", {0}},
           {"price > 9.5", {1}},
           {"price = 9.5 AND x = 9", {2}},
           {"hour = '2027-01-05 02:00:00'", {0}},
           {"hour >= '2027-01-05 10:00:00' AND x = 9", {1, 2}},
           {"at <= '09:00'", {0, 1}}}) {
    EXPECT_EQ(Passing(where), rows) << where;
  }
  for (const char* where : {"month >= '9'", "price BETWEEN '1' AND '11'"})
    EXPECT_THAT(Refused(where), HasSubstr("without quotes")) << where;
  EXPECT_THAT(Refused("hour = '2027-1-5'"), HasSubstr("write a time as"));
}

TEST_F(Filters, TakeFoldersInAnyLetterCaseForOneColumn) {
  for (const char* name : {"Day=1/0", "day=1/0", "day=2/0"}) Put(name, {{"vector", VectorsFor(1)}});
  spec.set_row_ids(true);
  spec.add_columns("day");
  EXPECT_THAT(Passing("day = 1"), ElementsAre(0, 1));
  EXPECT_THAT(ReadAll().batch->column(Rows::kOthers), Holds(Ids("[1, 1]")));
  Put("DAY=1/0", {{"day", Ids("[1]")}, {"vector", VectorsFor(1)}});
  EXPECT_THAT(Passing("day = 1"), ElementsAre(0, 1, 2));
  Put("Day=1/day=2/0", {{"vector", VectorsFor(1)}});
  EXPECT_THAT(Refused("day = 1", ErrorKind::kInput), HasSubstr("two values to one column"));
}

TEST_F(Filters, KnowAColumnThatOnlyFilesWhichTheyRuleOutHave) {
  Put("day=1/0", {{"id", Ids("[1]")}, {"vector", VectorsFor(1)}});
  Put("day=2/0", {{"id", Ids("[2]")}, {"price", Ids("[5]")}, {"vector", VectorsFor(1)}});
  EXPECT_THAT(Passing("day = 3 AND price > 0"), ElementsAre());
  EXPECT_THAT(Passing("day = 1 AND price IS NULL"), ElementsAre(0));
  EXPECT_THAT(Refused("day = 3 AND prize > 0", ErrorKind::kInput), HasSubstr("prize"));
  spec.add_columns("price");
  for (const char* where : {"day = 3", "id > 2", "day = 1"}) {
    Passing(where);
    EXPECT_EQ(*AttributeSchema(snapshot)->field(1)->type(), *arrow::int64()) << where;
  }
}

TEST_F(Filters, TakeLongLists) {
  PutColumn(arrow::int64(), "[1, 2, 4999, 5000]", 2);
  std::string list = "x IN (0";
  std::string chain = "x = 0";
  for (int odd = 1; odd < 5000; odd += 2) {
    list += std::format(", {}", odd);
    if (odd < 500) chain += std::format(" OR x = {}", odd);
  }
  EXPECT_THAT(Passing(list + ")"), ElementsAre(0, 2));
  EXPECT_THAT(Passing(chain), ElementsAre(0));
}

TEST_F(Filters, NeedNoPartitionThatCannotMatch) {
  store.Put("/t/dt=2027-01-01/0", "damaged");
  Put("dt=2027-01-02/0", {{"id", Ids("[1, 2]")}, {"vector", VectorsFor(2)}});
  store.Put("/t/dt=__HIVE_DEFAULT_PARTITION__/0", "damaged");
  for (const char* where : {"dt = '2027-01-02'", "NOT (DT < DATE '2027-01-02' OR id > 5)"}) {
    EXPECT_EQ(Passing(where).size(), 2);
    EXPECT_EQ(snapshot.files_size(), 1);
  }
  store.Delete("/t/dt=2027-01-01/0");
  EXPECT_THAT(Refused("dt = '2027-1-2'"), HasSubstr("write a date as"));
}

TEST_F(Filters, KeepPositionsAndReadOnlyGroupsThatMayMatch) {
  for (const char* name : {"day=1/0", "day=2/0"}) {
    store.Put(std::string("/t/") + name,
              ParquetOf({{"x", Ids("[0, 1, 2, null, 4, 5, 6, 7]")}, {"vector", VectorsFor(8)}}, 2));
  }
  spec.set_row_ids(true);
  EXPECT_THAT(Passing("day = 2 AND x IN (1, 6, 7)"), ElementsAre(9, 14, 15));
  EXPECT_EQ(snapshot.rows(), 16);
  EXPECT_EQ(RowsToRead(snapshot), 4);
  EXPECT_EQ(ExpectedMatches(snapshot), 3);
  EXPECT_THAT(Read(0, 16).batch->column(Rows::kId), Holds(Ids("[9, 14, 15]")));
  EXPECT_THAT(Passing("x IS NULL OR x > 100"), ElementsAre(3, 11));
  EXPECT_EQ(RowsToRead(snapshot), 4);
  EXPECT_THAT(Passing("day > 2"), ElementsAre());
}

TEST_F(Filters, FindAColumnInFilesOrFoldersAndTakeItAsNullElsewhere) {
  const ArrayPtr one = VectorsFor(1);
  Put("day=1/0", {{"day", Json(arrow::int8(), "[1]")}, {"vector", one}});
  Put("day=2/0", {{"x", Json(arrow::float32(), "[1]")}, {"vector", one}});
  Put("loose", {{"day", Ids("[2]")}, {"x", Ids("[1]")}, {"vector", one}});
  spec.set_row_ids(true);
  EXPECT_THAT(Passing("day = 2"), ElementsAre(1, 2));
  EXPECT_THAT(Passing("day = 1"), ElementsAre(0));
  EXPECT_THAT(Passing("x = 1"), ElementsAre(1, 2));
  EXPECT_THAT(Passing("x IS NULL"), ElementsAre(0));
}

TEST_F(Filters, DoNotValidateTheRowsThatTheyDrop) {
  Put("0", {{"id", Ids("[0, null, 2, 3, 4, 5, 6]")},
            {"model", Ids("[1, 1, 2, 1, 1, 2, 3]")},
            {"vector", Floats("[[1], [NaN], [1, 2], null, [1], [3, 4], [5, 6, 7]]")}});
  spec.set_where("model = 2");
  EXPECT_EQ(VectorsOf(ReadAll()), (Vectors{{1, 2}, {3, 4}}));
  EXPECT_THAT(Passing("model = 1 AND id IS NOT NULL AND vector IS NOT NULL"), ElementsAre(0, 4));
  spec.set_where("model >= 2");
  EXPECT_THAT(Refusal(), HasSubstr("row 6: the vector has 3 values"));
  spec.set_skip_invalid(true);
  EXPECT_THAT(Passing("model >= 2"), ElementsAre(2, 5));
  EXPECT_EQ(skipped.size(), 1);
}

TEST_F(Filters, EstimateTheirMatchesAndKeepNoRoomForOtherRows) {
  constexpr int64_t kRows = 1'000'000;
  std::mt19937 random(1);
  std::vector<int64_t> values(kRows);
  for (int64_t& value : values) value = random() % 100;
  const auto matches = static_cast<double>(std::ranges::count(values, 7));
  const auto column = std::make_shared<arrow::Int64Array>(kRows, arrow::Buffer::Wrap(values));
  store.Put("/t/0", ParquetOf({{"id", column}, {"vector", VectorsFor(kRows)}}, 100'000));
  spec.set_where("id = 7");
  const Rows rows = ReadAll();
  EXPECT_EQ(rows.size(), matches);
  EXPECT_NEAR(ExpectedMatches(snapshot), matches, matches / 10);
  EXPECT_EQ(MostMatches(snapshot), kRows);
  table::BoundMatches(store, snapshot, pool);
  EXPECT_EQ(MostMatches(snapshot), matches);
  EXPECT_LT(rows.batch->column_data(Rows::kVector)->child_data[0]->buffers[1]->parent()->size(),
            10 * matches);
}

TEST_F(Filters, NeverBoundTheirMatchesByASample) {
  constexpr int64_t kFiles = 64;
  constexpr int64_t kRows = 20'000;
  std::vector<int64_t> places(kRows);
  std::iota(places.begin(), places.end(), 0);
  const auto column = std::make_shared<arrow::Int64Array>(kRows, arrow::Buffer::Wrap(places));
  const std::string file = ParquetOf({{"id", column}, {"vector", VectorsFor(kRows)}}, kRows);
  for (int i = 0; i < kFiles; ++i) store.Put(std::format("/t/{}", i), file);
  for (const auto& [where, of_each_file] :
       {std::pair{"id >= 5000", 15'000}, {"id < 4000", 4000}, {"id = 19999", 1}, {"id < 5 AND id > 5", 0}}) {
    spec.set_where(where);
    Open();
    const double matches = kFiles * of_each_file;
    EXPECT_NEAR(ExpectedMatches(snapshot), matches, matches / 5) << where;
    EXPECT_GE(MostMatches(snapshot), matches) << where;
    table::BoundMatches(store, snapshot, pool);
    EXPECT_GE(MostMatches(snapshot), matches) << where;
    EXPECT_LE(MostMatches(snapshot), 2 * matches) << where;
  }
}

// A row's values, by column; and SQL's false, null and true as 0, 1 and 2, so that AND is min and OR is max.
using Row = std::array<std::optional<double>, 4>;
struct Drawn {
  std::string text;
  std::function<int(const Row&)> truth;
};
constexpr std::array kNames{"part", "sorted", "real", "text"};
constexpr int kText = 3;

Drawn DrawCondition(std::mt19937& random, int depth) {
  const int kind = depth == 0 ? 3 + random() % 4 : random() % 7;
  if (kind < 3) {
    const Drawn a = DrawCondition(random, depth - 1);
    const Drawn b = DrawCondition(random, depth - 1);
    if (kind == 0) return {"NOT " + a.text, [=](const Row& row) { return 2 - a.truth(row); }};
    return {std::format("({} {} {})", a.text, kind == 1 ? "AND" : "OR", b.text), [=](const Row& row) {
              return kind == 1 ? std::min(a.truth(row), b.truth(row)) : std::max(a.truth(row), b.truth(row));
            }};
  }
  const int column = random() % kNames.size();
  const auto draw_value = [&] { return random() % 6 + (column != kText && random() % 8 == 0 ? 0.5 : 0); };
  const auto spell = [&](double value) {
    return column == kText ? std::format("'{}'", value) : std::format("{}", value);
  };
  const double value = draw_value();
  if (kind == 3)
    return {std::format("{} IS NULL", kNames[column]), [=](const Row& row) { return row[column] ? 0 : 2; }};
  if (kind == 4) {
    const std::optional other = random() % 4 == 0 ? std::nullopt : std::optional(draw_value());
    return {std::format("{} IN ({}, {})", kNames[column], spell(value), other ? spell(*other) : "NULL"),
            [=](const Row& row) {
              if (!row[column]) return 1;
              return row[column] == value || row[column] == other ? 2 : other ? 0 : 1;
            }};
  }
  constexpr std::array kSymbols{"=", "!=", "<", "<=", ">", ">="};
  const int symbol = random() % kSymbols.size();
  const int other = column != kText && random() % 4 == 0 ? static_cast<int>(random() % kText) : -1;
  return {std::format("{} {} {}", kNames[column], kSymbols[symbol], other < 0 ? spell(value) : kNames[other]),
          [=](const Row& row) {
            const auto right = other < 0 ? value : row[other];
            if (!row[column] || !right) return 1;
            const double a = *row[column];
            const double b = *right;
            return std::array{a == b, a != b, (a < b), a <= b, (a > b), a >= b}[symbol] ? 2 : 0;
          }};
}

TEST_F(Filters, EqualAPlainEvaluation) {
  constexpr int kFileRows = 18;
  std::mt19937 random(0);
  std::vector<Row> rows;
  for (const std::optional<double> part : {std::optional(1.0), {2.0}, {4.0}, {}}) {
    std::array<std::string, kNames.size()> lists;
    for (int i = 0; i < kFileRows; ++i) {
      Row& row = rows.emplace_back(
          Row{part, i / 3, std::array{0.0, 1.5, 3.0, 4.5}[i / 6 + random() % 2], i / 4 + random() % 2});
      if (random() % 8 == 0) row[2] = NAN;
      for (size_t column = 1; column < row.size(); ++column) {
        if (random() % 6 == 0 || (part == 2 && i / 3 == static_cast<int>(column))) row[column].reset();
        const std::string value =
            std::isnan(row[column].value_or(0)) ? "NaN" : std::format("{}", row[column].value_or(0));
        lists[column] += (i > 0 ? "," : "[") + (!row[column]      ? "null"
                                                : column == kText ? '"' + value + '"'
                                                                  : value);
      }
    }
    store.Put(std::format("/t/part={}/0", part ? std::format("{}", *part) : "NULL"),
              ParquetOf({{"sorted", Json(arrow::int16(), lists[1] + "]")},
                         {"real", Json(arrow::float32(), lists[2] + "]")},
                         {"text", Json(arrow::utf8(), lists[kText] + "]")},
                         {"vector", VectorsFor(kFileRows)}},
                        3));
  }
  spec.set_row_ids(true);
  int pruning = 0;
  constexpr int kFilters = 400;
  for (int i = 0; i < kFilters; ++i) {
    const Drawn drawn = DrawCondition(random, i % 4);
    std::vector<uint64_t> expected;
    for (uint64_t row = 0; row < rows.size(); ++row) {
      if (drawn.truth(rows[row]) == 2) expected.push_back(row);
    }
    ASSERT_EQ(Passing(drawn.text, 5 + random() % 40), expected) << drawn.text;
    ASSERT_EQ(ExpectedMatches(snapshot), expected.size()) << drawn.text;
    pruning += RowsToRead(snapshot) < rows.size();
  }
  EXPECT_GT(pruning, kFilters / 2);
}

}  // namespace
}  // namespace nearjoin
