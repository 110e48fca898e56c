// The tables of one job are listed as of one moment, beside a writer that commits after every listing.
#include <filesystem>

#include "delta/layout.h"
#include "store/store_wrapper.h"
#include "store/temporary_folder.h"
#include "support/tables.h"
#include "table/listing/listing.h"
#include "table/listing/paths.h"

namespace nearjoin {
namespace {

class BusyStore : public StoreWrapper {
 public:
  BusyStore(Store* store, std::function<void(int)> commit)
      : StoreWrapper(store), commit_(std::move(commit)) {}

  std::vector<ObjectInfo> List(const std::string& folder) override {
    std::vector<ObjectInfo> objects = StoreWrapper::List(folder);
    if (!objects.empty()) commit_(++commits);
    return objects;
  }

  int commits = 0;

 private:
  std::function<void(int)> commit_;
};

class OneMoment : public testing::Test {
 protected:
  OneMoment() { std::filesystem::create_directory_symlink("t", Url("link")); }

  std::string Url(const std::string& path) const { return folder_.path() + "/" + path; }

  std::vector<table::Listing> List(Store& store, const std::vector<std::vector<std::string>>& tables) {
    std::vector<TableSpec> specs;
    for (const auto& paths : tables) {
      specs.emplace_back().set_url(Url(paths[0]));
      for (const std::string& path : std::span(paths).subspan(1)) specs.back().add_more_urls(Url(path));
    }
    return table::ListTables(store, specs, pool_);
  }

  static std::set<std::string> NamesIn(const table::Listing& listing) {
    std::set<std::string> names;
    for (const table::ListedFile& file : listing.files) names.emplace(table::NameOf(file.object.url));
    return names;
  }

  TemporaryFolder folder_;
  std::unique_ptr<Store> disk_ = OpenStore();
  Pool pool_;
};

TEST_F(OneMoment, HoldsForAFolderUnderAnySpelling) {
  const auto replace = [&](int number) {
    disk_->Put(Url(std::format("t/day=1/{}.parquet", number + 1)), "rows");
    disk_->Delete(Url(std::format("t/day=1/{}.parquet", number)));
  };
  int replaced = 0;
  replace(replaced);
  BusyStore store(disk_.get(), [&](int) { replace(++replaced); });
  for (const char* first : {"t", "link", "t/*/*.parquet", "link/day=1"}) {
    for (const char* second : {"t", "link", "link/**/*.parquet", "t/day=1"}) {
      const auto listings = List(store, {{first}, {second}, {"t"}});
      EXPECT_EQ(NamesIn(listings[0]).size(), 1);
      EXPECT_EQ(NamesIn(listings[1]), NamesIn(listings[0])) << first << " and " << second;
      EXPECT_EQ(NamesIn(listings[2]), NamesIn(listings[0])) << first << " and " << second;
      EXPECT_EQ(listings[1].files.at(0).object.url.starts_with(Url("link")), second[0] == 'l');
    }
  }
}

TEST_F(OneMoment, LeavesEachTableItsOwnFiles) {
  for (const char* name : {"t/a/1.parquet", "t/a/2.npy", "t/b/3.parquet", "t/_c/4.parquet"})
    disk_->Put(Url(name), "rows");
  const auto listings = List(*disk_, {{"t/*/*.parquet"}, {"link/a", "t/_c"}, {"t"}});
  EXPECT_THAT(NamesIn(listings[0]), testing::ElementsAre("1.parquet", "3.parquet"));
  EXPECT_THAT(NamesIn(listings[1]), testing::ElementsAre("1.parquet", "2.npy", "4.parquet"));
  EXPECT_THAT(NamesIn(listings[2]), testing::ElementsAre("1.parquet", "2.npy", "3.parquet"));
}

TEST_F(OneMoment, MakesNoEmptyTableOfAFolderThatCameSince) {
  disk_->Put(Url("t/day=0/rows.parquet"), "rows");
  BusyStore store(disk_.get(), [&](int) { disk_->Put(Url("t/day=1/rows.parquet"), "rows"); });
  EXPECT_THAT([&] { List(store, {{"t"}, {"t/day=1"}}); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("changed while it was listed")));
  EXPECT_EQ(List(store, {{"t"}, {"t/day=1"}})[1].files.size(), 1);
}

TEST_F(OneMoment, HoldsForADeltaTableUnlessAVersionIsNamed) {
  disk_->Put(delta::LogFileUrl(Url("t"), 0),
             R"({"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}})"
             "\n"
             R"({"metaData": {"id": "a", "format": {"provider": "parquet"}, "partitionColumns": [],)"
             R"( "configuration": {}, "schemaString": "{\"type\": \"struct\", \"fields\": []}"}})");
  BusyStore store(disk_.get(), [&](int version) {
    disk_->Put(delta::LogFileUrl(Url("t"), version), R"({"commitInfo": {}})");
  });
  for (const char* other : {"t", "link"}) {
    const auto listings = List(store, {{"t"}, {other}});
    EXPECT_EQ(listings[0].declared->version, listings[1].declared->version) << other;
  }
  ASSERT_GT(store.commits, 1);
  std::vector<TableSpec> specs(2);
  for (TableSpec& spec : specs) spec.set_url(Url("t"));
  specs[0].set_version(0);
  const auto listings = table::ListTables(store, specs, pool_);
  EXPECT_EQ(listings[0].declared->version, 0);
  EXPECT_GT(listings[1].declared->version, 0);
}

}  // namespace
}  // namespace nearjoin
