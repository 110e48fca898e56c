// A version that Publish reports is one that readers find, whatever became of the log meanwhile.
#include "delta/tables.h"
#include "support/errors.h"
#include "support/memory_store.h"

namespace nearjoin::delta {
namespace {

using testing::ElementsAre;

class SlowStore : public MemoryStore {
 public:
  bool PutIfAbsent(const std::string& url, std::string_view bytes) override {
    if (url.ends_with(".json") && meanwhile) std::exchange(meanwhile, nullptr)();
    return MemoryStore::PutIfAbsent(url, bytes);
  }

  std::function<void()> meanwhile;
};

TEST(Lasting, AnEntryThatLandsBehindACheckpointIsWrittenAgain) {
  SlowStore store;
  Publish(store, kTable, Job(store, "first", 1));
  store.meanwhile = [&] {
    for (int i = 1; i <= 11; ++i) Publish(store, kTable, Job(store, std::to_string(i), 1 + i));
    for (int version = 0; version < 10; ++version) store.Delete(LogFileUrl(kTable, version));
  };
  EXPECT_EQ(Publish(store, kTable, Job(store, "slow", 100, 1)), 12);
  EXPECT_THAT(Paths(store), ElementsAre("data/slow/0.pq"));
}

TEST(Lasting, ASmallCheckpointTakesFewRequests) {
  struct : MemoryStore {
    void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) override {
      ++reads;
      MemoryStore::Read(object, offset, out);
    }
    int reads = 0;
  } store;
  for (int i = 0; i <= 10; ++i) Publish(store, kTable, Job(store, std::to_string(i), 1 + i));
  store.reads = 0;
  EXPECT_THAT(Paths(store), ElementsAre("data/10/0.pq", "data/10/1.pq"));
  EXPECT_THAT(store.reads, testing::AllOf(testing::Gt(0), testing::Le(4)));
}

// As MinIO with an object on one drive of two: few reads find it, until its own bytes are put again.
class HalfStore : public MemoryStore {
 public:
  std::optional<std::string> Get(const std::string& url) override {
    return url == half && ++reads_ % reads_to_find != 0 ? std::nullopt : MemoryStore::Get(url);
  }
  bool PutIfAbsent(const std::string& url, std::string_view bytes) override {
    if (url == half && MemoryStore::Get(url) == bytes) half.clear();
    return MemoryStore::PutIfAbsent(url, bytes);
  }

  std::string half;
  int reads_to_find = 20;

 private:
  int reads_ = 0;
};

TEST(Lasting, TheNextJobMakesHalfAnEntryWhole) {
  HalfStore store;
  RequirePutIfAbsent(store, kTable + "/" + CompanionFolder("killed"));
  Publish(store, kTable, Job(store, "killed", 1, 1));
  store.half = LogFileUrl(kTable, 0);
  EXPECT_EQ(Publish(store, kTable, Job(store, "next", 2)), 1);
  EXPECT_EQ(store.half, "");
  EXPECT_THAT(Paths(store, 0), ElementsAre("data/killed/0.pq"));
}

TEST(Lasting, HalfAnEntryThatNoReadFindsIsAPassingFault) {
  HalfStore store;
  store.half = LogFileUrl("s3://bucket/out", 0);
  store.reads_to_find = 1'000'000;
  store.Put(store.half, "{}");
  EXPECT_THAT([&] { PinOutput(store, "s3://bucket/out"); },
              Fails(ErrorKind::kUnavailable, "does not deliver"));
}

// As a versioned bucket, which lists a folder that holds only the marks of deleted objects.
class VersionedStore : public MemoryStore {
 public:
  std::vector<std::string> ListNames(const std::string& folder) override {
    return folder == "s3://bucket/out" ? std::vector<std::string>{"day=1"} : MemoryStore::ListNames(folder);
  }
};

TEST(Lasting, OnlyAFolderWithObjectsIsAStrangerInABucket) {
  VersionedStore store;
  EXPECT_EQ(PinOutput(store, "s3://bucket/out").version, -1);
  store.Put("s3://bucket/out/day=1/file", "rows");
  EXPECT_THAT([&] { PinOutput(store, "s3://bucket/out"); }, Fails(ErrorKind::kUsage, "holds 'day=1'"));
}

}  // namespace
}  // namespace nearjoin::delta
