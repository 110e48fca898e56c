#include "index/freshness.h"

#include "plan/build.h"
#include "plan/records.h"
#include "support/tables.h"

namespace nearjoin {
namespace {

class RecallTest : public TableTest {
 protected:
  RecallTest() {
    for (const char* name : {"a", "b"}) PutRows(name);
    spec.add_columns("note");
    spec.add_columns("price");
    index.manifest.set_format_version(kIndexVersion);
    *index.manifest.mutable_base() = Open();
    index.manifest.mutable_base()->set_rules(kBuildGeneration);
  }

  void PutRows(const std::string& name) {
    Put(name, {{"id", Ids("[1, 2]")},
               {"vector", Floats("[[1, 2], [3, 4]]")},
               {"note", Json(arrow::utf8(), R"(["x", "y"])")},
               {"price", Ids("[5, 6]")},
               {"size", Ids("[7, 8]")}});
  }

  std::optional<Snapshot> Recall() {
    return RecallBase(store, index, spec, table::ListTable(store, spec, pool), pool);
  }

  StoredIndex index;
};

TEST_F(RecallTest, GivesTheSnapshotOfAnyOfTheColumnsWithoutReadingAFile) {
  for (const std::vector<std::string>& columns : {std::vector<std::string>{"price", "note"}, {"price"}, {}}) {
    spec.mutable_columns()->Assign(columns.begin(), columns.end());
    Snapshot opened = Open();
    store.reads = 0;
    const Snapshot recalled = Recall().value();
    EXPECT_EQ(store.reads, 0);
    EXPECT_GE(recalled.attribute_bytes(), opened.attribute_bytes());
    opened.set_rules(kBuildGeneration);
    opened.set_attribute_bytes(recalled.attribute_bytes());
    EXPECT_EQ(ToJson(recalled), ToJson(opened));
  }
}

TEST_F(RecallTest, GivesNothingIfTheTableIsReadInAnotherWay) {
  const TableSpec same = spec;
  spec.add_columns("size");
  EXPECT_FALSE(Recall());
  spec = same;
  spec.set_where("size > 7");
  EXPECT_FALSE(Recall());
  spec = same;
  spec.set_id_column("price");
  EXPECT_FALSE(Recall());
}

TEST_F(RecallTest, GivesNothingThatAnotherGenerationListed) {
  index.manifest.mutable_base()->set_rules(kBuildGeneration - 1);
  EXPECT_FALSE(Recall());
}

TEST_F(RecallTest, GivesNothingOnceAFileIsAddedOrRewritten) {
  PutRows("c");
  EXPECT_FALSE(Recall());
  store.Delete("/t/c");
  EXPECT_TRUE(Recall());
  PutRows("b");
  EXPECT_FALSE(Recall());
}

}  // namespace
}  // namespace nearjoin
