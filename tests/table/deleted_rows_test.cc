// Delta's deletion vectors. tests/e2e/inputs/test_inputs.py reads tables that deltalake wrote.
#include <nlohmann/json.hpp>

#include "delta/layout.h"
#include "support/tables.h"

namespace nearjoin {
namespace {

class DeletedRows : public TableTest {
 protected:
  // A Delta table of one file, without its rows 1, 3 and 5.
  void PutTable(const Columns& columns) {
    const std::string file = ParquetOf(columns, 4);
    store.Put("/t/a", file);
    const std::string schema = R"({"type": "struct", "fields": [{"name": "id", "type": "long"},
        {"name": "vector", "type": {"type": "array", "elementType": "float"}}]})";
    const nlohmann::json vector{{"storageType", "i"},
                                {"pathOrInlineDv", "^Bg9^0rr910000000000iXQKl0rr91000625c8Xg0rri41POJ5"},
                                {"sizeInBytes", 38},
                                {"cardinality", 3}};
    const std::vector<nlohmann::json> actions{
        {{"protocol",
          {{"minReaderVersion", 3}, {"minWriterVersion", 7}, {"readerFeatures", {"deletionVectors"}}}}},
        {{"metaData", {{"schemaString", schema}}}},
        {{"add", {{"path", "a"}, {"size", file.size()}, {"deletionVector", vector}}}}};
    std::string log;
    for (const auto& action : actions) log += action.dump() + "\n";
    store.Put(delta::LogFileUrl("/t", 0), log);
  }
};

TEST_F(DeletedRows, HaveNoPositionAndNeedNotBeValid) {
  PutTable({{"id", Ids("[10, null, 12, 13, 14, 15, 16]")},
            {"vector", Floats("[[0, 0], [1], [2, 2], [3, 3, 3], [4, 4], [NaN, 5], [6, 6]]")}});
  const Rows all = ReadAll();
  EXPECT_EQ(VectorsOf(all), (Vectors{{0, 0}, {2, 2}, {4, 4}, {6, 6}}));
  EXPECT_THAT(all.batch->column(Rows::kId), Holds(Ids("[10, 12, 14, 16]")));
  EXPECT_THAT(PositionsOf(all), testing::ElementsAre(0, 1, 2, 3));
  for (uint64_t first = 0; first < 4; ++first) {
    for (uint64_t count = 0; first + count <= 4; ++count) {
      EXPECT_TRUE(Read(first, count).batch->Equals(*all.batch->Slice(first, count)));
    }
  }
}

TEST_F(DeletedRows, StayDeletedUnderAFilter) {
  PutTable({{"id", Ids("[10, 11, 12, 13, 14, 15, 16]")},
            {"vector", Floats("[[0], [1], [2], [3], [4], [5], [6]]")}});
  spec.set_row_ids(true);
  spec.set_where("id > 14");
  EXPECT_THAT(PositionsOf(ReadAll()), testing::ElementsAre(3));
  EXPECT_EQ(std::pair(RowsToRead(snapshot), ExpectedMatches(snapshot)),
            (std::pair<uint64_t, uint64_t>(2, 1)));
  spec.set_where("id IN (11, 12, 13, 14)");
  EXPECT_EQ(VectorsOf(ReadAll()), (Vectors{{2}, {4}}));
  EXPECT_THAT(PositionsOf(Read(2, 2)), testing::ElementsAre(2));
}

TEST_F(DeletedRows, CountInTheNumberOfAnInvalidRow) {
  PutTable({{"id", Ids("[0, 1, 2, 3, 4, 5]")}, {"vector", Floats("[[0], [1], [2], [3], null, [5]]")}});
  EXPECT_THAT(Refusal(), testing::HasSubstr("/t/a, row 4: the vector is null"));
}

}  // namespace
}  // namespace nearjoin
