// Which paths may be read as plain files, and in what order.
#include "table/listing/listing.h"

#include "support/tables.h"

namespace nearjoin {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

class Listings : public TableTest {
 protected:
  void PutRow(const std::string& name, int id) {
    Put(name, {{"id", Ids(std::format("[{}]", id))}, {"vector", Floats("[[1, 2]]")}});
  }
  void Name(const std::vector<std::string>& urls) {
    spec.set_url(urls[0]);
    spec.mutable_more_urls()->Assign(urls.begin() + 1, urls.end());
  }
  ArrayPtr AllIds() { return ReadAll().batch->column(Rows::kId); }
};

TEST_F(Listings, NeverTakeAManagedTablesFilesAsPlainOnes) {
  PutRow("sub/data/dt=1/1.parquet", 1);
  for (const auto& [format, marker] :
       {std::pair{"Delta", "_delta_log/00000000000000000007.checkpoint.parquet"},
        {"Iceberg", "metadata/v3.gz.metadata.json"},
        {"Hudi", ".hoodie/hoodie.properties"},
        {"Lance", "_versions/1.manifest"}}) {
    store.Put(std::string("/t/sub/") + marker, "{}");
    for (const char* url : {"/t", "/t/sub/d*", "/t/**/*.parquet", "/t/sub/data", "/t/sub/data/dt=1",
                            "/t/sub/data/*/*.parquet", "/t/sub/data/dt=1/1.parquet"}) {
      spec.set_url(url);
      EXPECT_THAT(Refusal(), HasSubstr(std::format("files of the {} table /t/sub,", format))) << url;
    }
    spec.set_url("/t/sub");
    EXPECT_THAT(Refusal(),
                AllOf(HasSubstr(format == std::string("Delta") ? "/t/sub" : format), Not(HasSubstr("glob"))));
    store.Delete(std::string("/t/sub/") + marker);
  }
  EXPECT_THAT(AllIds(), Holds(Ids("[1]")));
}

TEST_F(Listings, HiddenNamesInATableAndTablesBesideAGlobAreNoObstacle) {
  store.Put("/t/sub/_delta_log/00000000000000000000.json", "{}");
  PutRow("sub/_extra/1.parquet", 1);
  PutRow("sub/_data/job/_centroids.parquet", 1);
  PutRow("1.parquet", 1);
  for (const char* url : {"/t/sub/_extra", "/t/sub/_data/job/_centroids.parquet", "/t/*.parquet"}) {
    spec.set_url(url);
    EXPECT_THAT(AllIds(), Holds(Ids("[1]"))) << url;
  }
  PutRow("sub/_data/job/part.parquet", 1);
  spec.set_url("/t/sub/_data");
  EXPECT_THAT(Refusal(), HasSubstr("the Delta table /t/sub"));
}

TEST_F(Listings, APartitionsValueMayEndLikeAChecksumsName) {
  PutRow("site=a.crc/1.parquet", 1);
  PutRow("site=b/1.parquet", 2);
  for (const char* name : {"site=b/1.parquet.crc", "site=b/n=1.crc", "site=b_$folder$", ".site=c/1.parquet"})
    store.Put(std::string("/t/") + name, "no table");
  for (const char* url : {"/t", "/t/*", "/t/*/*"}) {
    spec.set_url(url);
    EXPECT_THAT(AllIds(), Holds(Ids("[1, 2]"))) << url;
  }
}

TEST_F(Listings, UnpaddedNumbersAreRefusedWhereIdsArePositions) {
  for (const auto& [two, ten] : {std::pair{"part_2.pq", "part_10.pq"},
                                 {"2/v1.pq", "10/v1.pq"},
                                 {"dt=1/a-7-2", "dt=1/a-7-10"},
                                 {"part-99", "part-100"}}) {
    store.DeleteFolder("/t");
    PutRow(two, 2);
    PutRow(ten, 10);
    Name({"/t"});
    spec.set_row_ids(false);
    EXPECT_THAT(AllIds(), Holds(Ids("[10, 2]")));
    spec.set_row_ids(true);
    EXPECT_THAT(Refusal(), HasSubstr(std::format("/t/{} comes before /t/{}", ten, two)));
    Name({std::string("/t/") + two, std::string("/t/") + ten});
    EXPECT_EQ(FileAt(Open(), 0).url(), std::string("/t/") + two);
  }
}

TEST_F(Listings, PaddedNumbersHashesAndPartitionsHaveAClearOrder) {
  for (const char* name : {"p-02", "p-10", "10af3", "9c0de", "month=10/0", "month=2/0"}) PutRow(name, 0);
  spec.set_row_ids(true);
  EXPECT_EQ(ReadAll().size(), 6);
}

TEST_F(Listings, SeveralPathsKeepTheirOrderAndShareTheirPartitions) {
  PutRow("dt=1/a", 1);
  PutRow("dt=2/a", 2);
  PutRow("dt=3/a", 3);
  PutRow("dt=3/b", 4);
  spec.add_columns("dt");
  Name({"/t/dt=3", "/t/dt=1/a", "/t/dt=2/*"});
  EXPECT_THAT(AllIds(), Holds(Ids("[3, 4, 1, 2]")));
  EXPECT_THAT(ReadAll().batch->column(Rows::kOthers), Holds(Ids("[3, 3, 1, 2]")));

  spec.clear_columns();
  store.Put("s3://bucket/a", *store.Get("/t/dt=2/a"));
  Name({"s3://bucket", "/t/dt=1"});
  EXPECT_THAT(AllIds(), Holds(Ids("[2, 1]")));
  Name({"/t/dt=3", "/t/*/b"});
  EXPECT_THAT(Refusal(ErrorKind::kUsage), HasSubstr("/t/dt=3/b is in more than one"));
  Name({"/t/dt=3", "/t/dt=4"});
  EXPECT_THAT(Refusal(), HasSubstr("found no data files at /t/dt=4"));
}

TEST_F(Listings, ASavedDatasetIsTheFilesThatItsStateNames) {
  PutRow("train/data-0.arrow", 1);
  PutRow("train/data-1.arrow", 2);
  PutRow("train/cache-5f1d.arrow", 3);
  store.Put("/t/train/dataset_info.json", "{}");
  store.Put("/t/train/state.json",
            R"({"_data_files": [{"filename": "data-0.arrow"}, {"filename": "data-1.arrow"}]})");
  for (const char* url : {"/t", "/t/train", "/t/train/*.arrow"}) {
    spec.set_url(url);
    EXPECT_THAT(AllIds(), Holds(Ids("[1, 2]"))) << url;
  }
  spec.set_url("/t");
  store.Delete("/t/train/data-1.arrow");
  EXPECT_THAT(Refusal(), HasSubstr("data-1.arrow, a file of a saved Hugging Face dataset, is missing"));
  store.Put("/t/dataset_dict.json", R"({"splits": ["train", "test"]})");
  EXPECT_THAT(Refusal(), HasSubstr("name one or more of them: /t/train /t/test"));
}

// A stream commits a batch of two files during each listing, which has passed the first of them.
class RunningStream : public MemoryStore {
 public:
  std::vector<ObjectInfo> List(const std::string& folder) override {
    if (folder != "/t") return MemoryStore::List(folder);
    const int batch = batches_++;
    Put(FileOf(batch, 0), "rows");
    Put(FileOf(batch, 1), "rows");
    Put(std::format("/t/_spark_metadata/{}", batch),
        std::format("v1\n{{\"path\": \"{}\"}}\n{{\"path\": \"{}\"}}", FileOf(batch, 0), FileOf(batch, 1)));
    std::vector<ObjectInfo> objects = MemoryStore::List(folder);
    std::erase_if(objects, [&](const ObjectInfo& object) { return object.url == FileOf(batch, 0); });
    return objects;
  }

  static std::string FileOf(int batch, int part) {
    return std::format("/t/part-{:05}-{:08}-0b5c-4d6e-8f70-91a2b3c4d5e6-c000.parquet", part, batch);
  }

 private:
  int batches_ = 0;
};

std::vector<std::string> FilesAt(Store& store, const std::string& url) {
  TableSpec spec;
  spec.set_url(url);
  Pool pool;
  std::vector<std::string> urls;
  for (const table::ListedFile& file : table::ListTable(store, spec, pool).files)
    urls.push_back(file.object.url);
  return urls;
}

TEST(Streams, AreListedInWholeBatchesWhileTheyRun) {
  RunningStream store;
  EXPECT_THAT(FilesAt(store, "/t/_spark_metadata"),
              testing::ElementsAre(RunningStream::FileOf(0, 0), RunningStream::FileOf(0, 1)));
}

// A stream writes the second file of its batch, and commits, right after the first listing of its partition.
class LateBatch : public MemoryStore {
 public:
  std::vector<ObjectInfo> List(const std::string& folder) override {
    if (folder != "/t/day=1") return MemoryStore::List(folder);
    Put(FileOf(0), "rows");
    std::vector<ObjectInfo> objects = MemoryStore::List(folder);
    Put(FileOf(1), "rows");
    Put("/t/_spark_metadata/0",
        std::format("v1\n{{\"path\": \"{}\"}}\n{{\"path\": \"{}\"}}", FileOf(0), FileOf(1)));
    return objects;
  }

  static std::string FileOf(int part) { return "/t/day=1" + RunningStream::FileOf(0, part).substr(2); }
};

TEST(Streams, APartitionHasWholeBatches) {
  LateBatch store;
  EXPECT_THAT(FilesAt(store, "/t/day=1"), testing::ElementsAre(LateBatch::FileOf(0), LateBatch::FileOf(1)));
}

}  // namespace
}  // namespace nearjoin
