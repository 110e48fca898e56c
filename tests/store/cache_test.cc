#include <gtest/gtest.h>

#include <fstream>
#include <random>
#include <thread>

#include "store/cached_store.h"
#include "support/errors.h"
#include "support/memory_store.h"

namespace nearjoin {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kPiece = Cache::kPieceBytes;

class CountingStore : public MemoryStore {
 public:
  void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) override {
    ++reads;
    bytes += out.size();
    MemoryStore::Read(object, offset, out);
  }

  std::atomic<uint64_t> reads = 0;
  std::atomic<uint64_t> bytes = 0;
};

class CacheTest : public testing::Test {
 protected:
  CacheTest() { Restart(); }
  ~CacheTest() override { fs::remove_all(folder_); }

  void Restart(uint64_t most_bytes = 100 * kPiece) {
    cache_.emplace(folder_, most_bytes);
    BeginJob();
  }
  void BeginJob() { use_ = cache_->Begin("/index", urls_); }

  ObjectInfo Put(const std::string& url, uint64_t size) {
    std::string bytes(size, '\0');
    std::ranges::generate(bytes, std::ref(random_));
    store_.Put(url, bytes);
    urls_.push_back(url);
    return store_.Stat(url).value();
  }

  // Returns the share that came from the cache.
  double ExpectTrueBytes(const ObjectInfo& object, uint64_t offset = 0, uint64_t count = UINT64_MAX) {
    std::string bytes(std::min(count, object.size - offset), '\0');
    CachedStore cached(store_, *cache_, use_);
    cached.Read(object, offset, bytes);
    EXPECT_TRUE(bytes == store_.Get(object.url).value().substr(offset, count));
    return cached.ShareFromCache();
  }

  std::vector<fs::path> Files() const { return {fs::directory_iterator(folder_ / "worker-0"), {}}; }

  const fs::path folder_ = fs::path(testing::TempDir()) / std::format("cache-{}", getpid());
  std::minstd_rand random_{1};
  CountingStore store_;
  std::vector<std::string> urls_;
  std::optional<Cache> cache_;
  Cache::Use use_{};
};

TEST_F(CacheTest, ExcerptsFetchAPieceOnceEvenIfThereIsNoRoomForIt) {
  const ObjectInfo object = Put("/index/a", 2 * kPiece);
  Restart(kPiece / 2);
  std::string read(50, '\0');
  Excerpts wanted{object, {{kPiece + 7, std::span(read).first(1)}}};
  for (uint64_t i = 1; i < read.size(); ++i)
    wanted.ranges.push_back({1000 * i, std::span(read).subspan(i, 1)});
  CachedStore(store_, *cache_, use_).ReadExcerpts({wanted});
  EXPECT_EQ(store_.bytes, kPiece + 1);
  const std::string content = store_.Get(object.url).value();
  for (const auto& [offset, out] : wanted.ranges) EXPECT_EQ(out[0], content[offset]);
}

TEST_F(CacheTest, AFileIsFetchedInOneRequestAndOutlastsTheProcess) {
  const ObjectInfo object = Put("/index/a", 3 * kPiece + 5);
  EXPECT_EQ(ExpectTrueBytes(object), 0);
  EXPECT_EQ(ExpectTrueBytes(object), 0);
  Restart();
  EXPECT_EQ(cache_->Marks(), std::vector{Cache::MarkOf(object.url)});
  EXPECT_EQ(ExpectTrueBytes(object), 1);
  EXPECT_EQ(store_.reads, 1);
}

TEST_F(CacheTest, ASmallObjectIsKeptWholeAndNoOtherLengthPassesForIt) {
  const std::string url = Put("/index/a", 5000).url;
  const auto content = store_.Get(url);
  for (const uint64_t length : {0, 3, 8, 9, 2056, 2060, 4112, 5023, 5025, 5024}) {
    store_.Put(url, content.value());
    EXPECT_EQ(CachedStore(store_, *cache_, use_).Get(url), content);
    store_.Delete(url);
    const bool is_whole = fs::file_size(Files().at(0)) == length;
    fs::resize_file(Files().at(0), length);
    Restart();
    EXPECT_EQ(CachedStore(store_, *cache_, use_).Get(url), is_whole ? content : std::nullopt) << length;
  }
  EXPECT_EQ(Files().size(), 1);
}

TEST_F(CacheTest, AnyRangesFetchEachByteOnce) {
  const ObjectInfo object = Put("/index/a", 4 * kPiece - 1000);
  for (int turn = 0; turn < 60; ++turn)
    ExpectTrueBytes(object, random_() % object.size, random_() % (1 << random_() % 24));
  ExpectTrueBytes(object);
  EXPECT_EQ(store_.bytes, object.size);
}

TEST_F(CacheTest, ThreadsShareASmallCache) {
  const ObjectInfo object = Put("/index/a", 3 * kPiece);
  Restart(2 * kPiece);
  for (int job = 0; job < 8; ++job) {
    BeginJob();
    std::array<std::jthread, 4> threads;
    for (std::jthread& thread : threads)
      thread =
          std::jthread([&, offset = random_() % object.size] { ExpectTrueBytes(object, offset, kPiece); });
  }
}

TEST_F(CacheTest, AnotherVersionOfAFileIsFetched) {
  ExpectTrueBytes(Put("/index/a", 1000));
  BeginJob();
  EXPECT_EQ(ExpectTrueBytes(Put("/index/a", 1000)), 0);
}

TEST_F(CacheTest, DamageIsMended) {
  const ObjectInfo object = Put("/index/a", 2 * kPiece);
  const std::vector<std::function<void(const fs::path&, const fs::path&)>> damages{
      [](auto& file, auto&) { fs::resize_file(file, kPiece); },
      [](auto& file, auto&) { fs::remove_all(file.parent_path()); },
      [](auto& file, auto& other) { fs::copy_file(other, file, fs::copy_options::overwrite_existing); },
      [](auto& file, auto&) { std::fstream(file).seekp(kPiece / 3) << "wrong"; },
  };
  for (const auto& damage : damages) {
    ExpectTrueBytes(object);
    damage(Files().at(0), Files().at(1));
    BeginJob();
    EXPECT_LE(ExpectTrueBytes(object), 0.5);
    BeginJob();
    EXPECT_EQ(ExpectTrueBytes(object), 1);
  }
}

TEST_F(CacheTest, ATableThatIsTooLargeKeepsAPartThere) {
  const ObjectInfo object = Put("/index/a", 4 * kPiece);
  ExpectTrueBytes(Put("/index/older", 3 * kPiece));
  Restart(5 * kPiece / 2);
  EXPECT_EQ(Files().size(), 2);
  for (const double share : {0.0, 0.5, 0.5}) {
    BeginJob();
    EXPECT_EQ(ExpectTrueBytes(object), share);
    EXPECT_EQ(Files().size(), 2);
  }
}

TEST_F(CacheTest, OnlyFilesThatHaveLeftTheirTableAreDeleted) {
  ExpectTrueBytes(Put("/index/a", 10));
  ExpectTrueBytes(Put("/index/b", 10));
  std::ofstream(folder_ / "worker-0/1-2-3.txt") << "someone else's";
  cache_->Begin("/other", {});
  urls_.pop_back();
  Restart();
  EXPECT_EQ(cache_->Marks(), std::vector{Cache::MarkOf("/index/a")});
  Restart(1);
  EXPECT_EQ(Files(), std::vector{folder_ / "worker-0/1-2-3.txt"});
}

TEST_F(CacheTest, EachProcessHasAPrivateFolder) {
  ExpectTrueBytes(Put("/index/a", 10));
  EXPECT_TRUE(Cache(folder_, kPiece).Marks().empty());
  EXPECT_EQ(fs::status(folder_ / "worker-1").permissions(), fs::perms::owner_all);
  EXPECT_EQ(fs::status(Files().at(0)).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_THAT([&] { Cache(Files().at(0), kPiece); }, Fails(ErrorKind::kUsage, "cannot keep a cache"));
}

}  // namespace
}  // namespace nearjoin
