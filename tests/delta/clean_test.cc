#include "delta/clean.h"

#include "delta/deletion_vector.h"
#include "delta/tables.h"
#include "support/errors.h"
#include "support/memory_store.h"

namespace nearjoin::delta {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Runs `interruption` before its nth call from now, as another process might.
class InterruptedStore : public MemoryStore {
 public:
  void Interrupt(int calls, std::function<void()> interruption) {
    calls_left_ = calls;
    interruption_ = std::move(interruption);
  }
  bool was_interrupted() const { return calls_left_ < 0; }

  std::vector<ObjectInfo> List(const std::string& folder) override {
    return Step().MemoryStore::List(folder);
  }
  std::optional<ObjectInfo> Stat(const std::string& url) override { return Step().MemoryStore::Stat(url); }
  std::optional<std::string> Get(const std::string& url) override { return Step().MemoryStore::Get(url); }
  void Put(const std::string& url, std::string_view bytes) override { Step().MemoryStore::Put(url, bytes); }
  bool PutIfAbsent(const std::string& url, std::string_view bytes) override {
    return Step().MemoryStore::PutIfAbsent(url, bytes);
  }
  void Delete(const std::string& url) override { Step().MemoryStore::Delete(url); }

 private:
  MemoryStore& Step() {
    ++now_ms;
    if (calls_left_-- == 0) interruption_();
    return *this;
  }

  int calls_left_ = -1;
  std::function<void()> interruption_;
};

Cleaning Clean(Store& store, const CleanOptions& options) {
  Pool pool;
  return Clean(store, kTable, options, pool);
}

std::string ProbeOf(const std::string& id) {
  return std::format("{}/{}/{}", kTable, CompanionFolder(id), kJobMarkerName);
}

std::vector<std::string> CleanAt(Store& store, const CleanOptions& options) {
  std::vector<std::string> paths;
  for (const ObjectInfo& file : Clean(store, options).deleted) {
    EXPECT_EQ(store.Stat(file.url).has_value(), options.dry_run);
    paths.push_back(file.url.substr(kTable.size() + 1));
  }
  return paths;
}

void PublishAt(MemoryStore& store, int64_t now_ms, const std::string& id,
               const std::vector<std::string>& kept = {}) {
  store.now_ms = now_ms;
  Publication job = Job(store, id, now_ms * 1000, 1);
  for (const std::string& path : kept) job.files.push_back({.path = path});
  Publish(store, kTable, job);
}

TEST(Clean, KeepsEachVersionForTheRetentionAfterItWasReplaced) {
  MemoryStore store;
  PublishAt(store, 100, "a");
  store.Put(kTable + "/_data/a/_manifest.json", "");
  PublishAt(store, 200, "b");
  PublishAt(store, 300, "c", {"data/b/0.pq"});
  PublishAt(store, 400, "d", {"data/b/0.pq"});
  store.Put(kTable + "/_data/d/_manifest.json", "");
  store.Put(kTable + "/part-of-another-tool.parquet", "");

  store.now_ms = 1000;
  EXPECT_THAT(CleanAt(store, {.retention_ms = 801, .now_ms = 1000}), IsEmpty());
  for (const bool dry_run : {true, false}) {
    EXPECT_THAT(CleanAt(store, {.retention_ms = 700, .now_ms = 1000, .dry_run = dry_run}),
                ElementsAre("_data/a/_manifest.json", "data/a/0.pq"));
  }
  EXPECT_THAT(CleanAt(store, {.now_ms = 1000}), ElementsAre("data/c/0.pq"));
  EXPECT_THAT(CleanAt(store, {.now_ms = 1000}), IsEmpty());
  EXPECT_THAT(store.ListNames(kTable + "/data"), ElementsAre("b", "d"));
  EXPECT_THAT(store.ListNames(kTable + "/_data"), ElementsAre("d"));
}

TEST(Clean, KeepsTheDeletionVectorsOfRetainedVersions) {
  MemoryStore store;
  PublishAt(store, 100, "a");
  const auto hide = [&](int64_t now_ms, const std::string& id, const std::vector<uint64_t>& rows) {
    store.now_ms = now_ms;
    DeletionVectorFile vector(CompanionFolder(id), now_ms);
    const std::string descriptor = vector.Add(rows);
    store.Put(std::format("{}/{}/{}", kTable, CompanionFolder(id), vector.name()), vector.bytes());
    Publication job = Job(store, id, now_ms * 1000, 0);
    job.files.push_back({.path = DataFolder("a") + "/0.pq", .deletion_vector = descriptor});
    Publish(store, kTable, job);
    return CompanionFolder(id) + "/" + vector.name();
  };
  const std::string replaced = hide(200, "b", {3});
  hide(300, "c", {3, 70'000});

  store.now_ms = 1000;
  EXPECT_THAT(CleanAt(store, {.retention_ms = 750, .now_ms = 1000}), IsEmpty());
  EXPECT_THAT(CleanAt(store, {.now_ms = 1000}), ElementsAre(replaced));
  const std::vector<File> files = ReadTable(store, kTable).value().files;
  ASSERT_EQ(files.size(), 1);
  EXPECT_THAT(ReadDeletedRows(store, kTable, files[0].deletion_vector), ElementsAre(3, 70'000));
}

TEST(Clean, KeepsWhatAnUnfinishedJobWroteOrMayKeep) {
  MemoryStore store;
  PublishAt(store, 100, "pinned");
  store.now_ms = 150;
  store.Put(ProbeOf("unfinished"), "");
  Job(store, "unfinished", 1, 1);
  PublishAt(store, 200, "b");
  PublishAt(store, 300, "c");
  store.Put(kTable + "/data/c/7-lost.pq", "");

  EXPECT_THAT(Clean(store, {.dry_run = true}).unfinished_jobs, ElementsAre("unfinished"));
  EXPECT_THAT(CleanAt(store, {.now_ms = 1000}), ElementsAre("data/b/0.pq", "data/c/7-lost.pq"));
  EXPECT_THAT(
      CleanAt(store, {.now_ms = 1000, .judge = AllMayGo}),
      ElementsAre("_data/unfinished/_put_if_absent.probe", "data/pinned/0.pq", "data/unfinished/0.pq"));
}

TEST(Clean, AClockThatIsAheadOfTheStoresShortensNoRetention) {
  MemoryStore store;
  PublishAt(store, 100, "a");
  PublishAt(store, 200, "b");
  store.now_ms = 699;
  EXPECT_THAT(CleanAt(store, {.retention_ms = 500, .now_ms = 9000}), IsEmpty());
  store.now_ms = 700;
  EXPECT_THAT(CleanAt(store, {.retention_ms = 500, .now_ms = 9000}), ElementsAre("data/a/0.pq"));
}

TEST(Clean, KeepsWhatNoJobWrote) {
  MemoryStore store;
  PublishAt(store, 100, "a");
  PublishAt(store, 200, "b");
  for (const char* name :
       {"data/a/0.pq.sha256", "data/a/saved/0.pq", "data/b/copy-of-0.pq", "_data/a/_SUCCESS"})
    store.Put(kTable + "/" + name, "");
  store.now_ms = 1000;
  EXPECT_THAT(CleanAt(store, {.now_ms = 1000}), ElementsAre("data/a/0.pq"));
  Pool pool;
  DeleteLeftovers(store, kTable, "b", 0, AllMayGo, pool);
  EXPECT_THAT(store.ListNames(kTable + "/data/a"), ElementsAre("0.pq.sha256", "saved"));
  EXPECT_THAT(store.ListNames(kTable + "/data/b"), ElementsAre("0.pq", "copy-of-0.pq"));
}

TEST(Clean, KeepsTheVersionsThatAJobReads) {
  MemoryStore store;
  for (const char* id : {"a", "b", "c"}) PublishAt(store, 100, id);
  EXPECT_THAT(CleanAt(store, {.now_ms = 1000, .oldest_in_use = [] { return 1; }}),
              ElementsAre("data/a/0.pq"));
}

TEST(Clean, KnowsTheNotesOfEarlierReleases) {
  MemoryStore store;
  PublishAt(store, 100, "a");
  for (const char* name : {"_withdrawn", "_writes_version_1", "_writes_version_1-17"})
    store.Put(std::format("{}/{}/{}", kTable, CompanionFolder("old"), name), "");
  EXPECT_THAT(CleanAt(store, {.now_ms = 1000}), IsEmpty());
  EXPECT_THAT(CleanAt(store, {.now_ms = 1000, .judge = AllMayGo}), testing::SizeIs(3));
}

TEST(Clean, TheEndOfAJobSparesEveryVersionThatHasItsFiles) {
  MemoryStore store;
  for (const char* id : {"a", "b", "c"}) PublishAt(store, 100, id);
  Pool pool;
  for (const std::string id : {"a", "b", "c"}) {
    store.Put(ProbeOf(id), "");
    store.Put(std::format("{}/data/{}/7-lost.pq", kTable, id), "");
    DeleteLeftovers(store, kTable, id, /*pinned_version=*/9, AllMayGo, pool);
    EXPECT_THAT(store.ListNames(std::format("{}/data/{}", kTable, id)), ElementsAre("0.pq"));
  }
  EXPECT_THAT(store.List(kTable + "/_data"), IsEmpty());
}

TEST(Clean, ADeletionOfLeftoversThatIsCutShortCanBeTakenUp) {
  Pool pool;
  for (const bool by_clean : {false, true}) {
    for (int calls = 0;; ++calls) {
      InterruptedStore store;
      PublishAt(store, 100, "a");
      store.Put(ProbeOf("cancelled"), "");
      Job(store, "cancelled", 1, 3);
      const auto withdraw = [&] { DeleteLeftovers(store, kTable, "cancelled", 0, AllMayGo, pool); };
      struct Killed {};
      store.Interrupt(calls, [] { throw Killed(); });
      try {
        withdraw();
        break;
      } catch (const Killed&) {
        if (!by_clean) withdraw();
      }
      if (by_clean) Clean(store, {.retention_ms = 9000, .now_ms = 1000, .judge = AllMayGo});
      EXPECT_THAT(store.ListNames(kTable + "/data"), ElementsAre("a")) << calls;
      EXPECT_THAT(store.List(kTable + "/_data/cancelled"), IsEmpty()) << calls;
    }
  }
}

TEST(Clean, WithoutAWriteItGoesByTheLastEntrysTimeAndSparesWhatARefreshMayKeep) {
  MemoryStore store;
  store.Put(ProbeOf("refresh"), "");
  PublishAt(store, 100, "a");
  PublishAt(store, 200, "b");
  PublishAt(store, 300, "c");
  CleanOptions options{.retention_ms = 100, .now_ms = 9000, .may_write = false};
  EXPECT_THAT(CleanAt(store, options), IsEmpty());
  options.jobs_keep_files = false;
  EXPECT_THAT(CleanAt(store, options), ElementsAre("data/a/0.pq"));
}

TEST(Clean, RefusesSomeoneElsesFolder) {
  MemoryStore store;
  store.Put(kTable + "/photo.jpg", "");
  EXPECT_THAT([&] { Clean(store, {}); }, Fails(ErrorKind::kUsage, "photo.jpg"));
}

// A refresh that pinned version 0 keeps its file, which version 1 dropped. The clean-up has seen no file of
// the refresh, and each runs in the middle of the other, at every point.
TEST(Clean, NeverDeletesAFileThatARacingJobRevives) {
  int commits = 0;
  int refusals = 0;
  for (const bool clean_is_outer : {true, false}) {
    for (int calls = 0;; ++calls) {
      InterruptedStore store;
      PublishAt(store, 100, "a");
      Publication refresh = Job(store, "refresh", 900'000, 0);
      refresh.files.push_back({.path = "data/a/0.pq"});
      PublishAt(store, 200, "b");

      const std::function<void()> clean = [&] { Clean(store, {.now_ms = 9000}); };
      const std::function<void()> publish = [&] {
        try {
          commits += Publish(store, kTable, refresh) == 2;
        } catch (const Error& error) {
          EXPECT_EQ(error.kind(), ErrorKind::kInput);
          ++refusals;
        }
      };
      store.Interrupt(calls, clean_is_outer ? publish : clean);
      (clean_is_outer ? clean : publish)();
      if (!store.was_interrupted()) break;
      for (const std::string& path : Paths(store)) {
        ASSERT_TRUE(store.Stat(std::format("{}/{}", kTable, path))) << clean_is_outer << " " << calls;
      }
    }
  }
  EXPECT_GT(commits, 2);
  EXPECT_GT(refusals, 2);
}

}  // namespace
}  // namespace nearjoin::delta
