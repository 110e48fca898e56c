// What every Store must do. tests/e2e/s3/test_s3.py runs these on MinIO too, by naming a bucket.
#include <arrow/buffer.h>

#include <atomic>
#include <cstdlib>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "base/hash.h"
#include "base/pool.h"
#include "store/arrow_file.h"
#include "store/temporary_folder.h"
#include "support/errors.h"
#include "support/memory_store.h"

namespace nearjoin {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;
using testing::IsEmpty;

constexpr const char* kBucketVariable = "NEARJOIN_TEST_BUCKET";

class Contract : public testing::TestWithParam<std::string> {
 protected:
  std::vector<std::string> Paths() {
    std::vector<std::string> paths;
    for (const ObjectInfo& object : store->List(root)) paths.push_back(object.url.substr(root.size() + 1));
    return paths;
  }

  std::string Read(const ObjectInfo& object, uint64_t offset, size_t size) {
    std::string bytes(size, '\0');
    store->Read(object, offset, bytes);
    return bytes;
  }

  TemporaryFolder folder;
  std::unique_ptr<Store> store = GetParam() == "Memory" ? std::make_unique<MemoryStore>() : OpenStore();
  std::string root = (GetParam() == "S3" ? std::getenv(kBucketVariable) : "") + folder.path();
};

TEST_P(Contract, PutsGetsAndDeletes) {
  const std::string url = root + "/a/b/object";
  EXPECT_EQ(store->Get(url), std::nullopt);
  for (const std::string& bytes : {std::string("one"), std::string(), std::string("t\0o", 3)}) {
    store->Put(url, bytes);
    EXPECT_EQ(store->Get(url), bytes);
    EXPECT_EQ(store->Stat(url)->size, bytes.size());
  }
  EXPECT_FALSE(store->Stat(root + "/a"));
  EXPECT_FALSE(store->Get(root + "/a"));
  store->Delete(url);
  store->Delete(url);
  EXPECT_FALSE(store->Stat(url));
}

TEST_P(Contract, ListsAnyNameInByteOrder) {
  const std::vector<std::string> names = {" lead",     "%41", "B",     "a b+c&<d>", "a-x",
                                          "a/k=v#?/z", "a0",  "tab\t", "é"};
  for (const std::string& name : names) store->Put(std::format("{}/{}", root, name), name);
  store->Put(root + "-sibling", "");
  EXPECT_THAT(Paths(), ElementsAreArray(names));
  EXPECT_THAT(store->ListNames(root),
              ElementsAre(" lead", "%41", "B", "a", "a b+c&<d>", "a-x", "a0", "tab\t", "é"));
  EXPECT_THAT(store->ListNamesAnywhere(root, "a"), ElementsAre("a", "a b+c&<d>", "a-x", "a0"));
  for (const ObjectInfo& object : store->List(root)) {
    EXPECT_EQ(std::format("{}/{}", root, Read(object, 0, object.size)), object.url);
    EXPECT_EQ(store->Stat(object.url)->version, object.version);
  }
  EXPECT_THAT(store->List(root + "/missing"), IsEmpty());
  EXPECT_THAT(store->List(root + "/B"), IsEmpty());

  store->DeleteFolder(root);
  EXPECT_THAT(store->ListNames(root), IsEmpty());
  EXPECT_TRUE(store->Stat(root + "-sibling"));
  store->Delete(root + "-sibling");
}

TEST_P(Contract, ListsAndDeletesMoreThanAPage) {
  constexpr size_t kObjects = 1100;
  Pool(8).ParallelFor(kObjects, [&](size_t i) { store->Put(std::format("{}/many/{}", root, i), ""); });
  EXPECT_EQ(store->List(root).size(), kObjects);
  EXPECT_EQ(store->ListNames(root + "/many").size(), kObjects);
  store->DeleteFolder(root + "/many");
  EXPECT_THAT(Paths(), IsEmpty());
}

TEST_P(Contract, ListsNumberedNamesAndThoseBetweenThem) {
  std::vector<std::string> names{"_SUCCESS", "p-09\u00e9", "p-0:", "p-0a", "p-1", "p-10/a", "p-9", "q"};
  for (int number = 0; number < 1100; ++number) names.push_back(std::format("p-{:05}", number));
  Pool(8).ParallelFor(names.size(), [&](size_t i) { store->Put(root + "/" + names[i], ""); });
  std::ranges::sort(names);
  EXPECT_EQ(Paths(), names);
}

TEST_P(Contract, ReadsOnlyThePinnedVersion) {
  const std::string url = root + "/object";
  store->Put(url, "0123456789");
  const ObjectInfo pinned = *store->Stat(url);
  EXPECT_EQ(Read(pinned, 3, 4), "3456");
  EXPECT_EQ(Read(pinned, 10, 0), "");
  EXPECT_THAT([&] { Read(pinned, 8, 3); }, Fails(ErrorKind::kInput));
  for (const char* other : {"9876543210", "01"}) {
    store->Put(url, other);
    EXPECT_THAT([&] { Read(pinned, 3, 4); }, Fails(ErrorKind::kInput, "changed or deleted"));
  }
  store->Delete(url);
  EXPECT_THAT([&] { Read(pinned, 3, 4); }, Fails(ErrorKind::kInput, "changed or deleted"));
}

TEST_P(Contract, ReadsExcerptsOnlyOfThePinnedVersions) {
  store->Put(root + "/digits", "0123456789");
  store->Put(root + "/letters", "abc");
  std::string read(6, '.');
  const std::span<char> out(read);
  const std::vector<Excerpts> all{
      {*store->Stat(root + "/digits"), {{7, out.first(3)}, {1, out.subspan(3, 1)}}},
      {*store->Stat(root + "/letters"), {{0, out.last(2)}}}};
  store->ReadExcerpts(all);
  EXPECT_EQ(read, "7891ab");
  EXPECT_THAT(([&] { store->ReadExcerpts({{all[1].object, {{2, out.first(2)}}}}); }),
              Fails(ErrorKind::kInput));
  store->Put(root + "/letters", "cba");
  EXPECT_THAT([&] { store->ReadExcerpts(all); }, Fails(ErrorKind::kInput, "changed or deleted"));
}

TEST_P(Contract, PutIfAbsentHasOneWinner) {
  RequirePutIfAbsent(*store, root);
  Pool pool(8);
  for (int round = 0; round < 20; ++round) {
    const std::string url = std::format("{}/{}/record", root, round);
    std::atomic<int> winners = 0;
    std::atomic<size_t> winner = 0;
    pool.ParallelFor(8, [&](size_t i) {
      if (!store->PutIfAbsent(url, std::to_string(i))) return;
      ++winners;
      winner = i;
    });
    ASSERT_EQ(winners, 1);
    ASSERT_EQ(store->Get(url), std::to_string(winner));
  }
}

TEST_P(Contract, AnUploadThatWasOvertakenPutsNothingBack) {
  for (const uint64_t size : {uint64_t{1}, 17 * kMiB}) {  // One request to S3, or several.
    const std::string url = root + "/" + std::to_string(size);
    for (const char* newer : {"the first", "the second"}) {
      const auto slow = store->StartUpload(url);
      slow->Append(std::string(size, 'x'));
      const auto quick = store->StartUpload(url);
      quick->Append(newer);
      quick->Finish();
      EXPECT_THAT([&] { slow->Finish(); }, Fails(ErrorKind::kUnavailable));
      EXPECT_TRUE(store->Get(url) == newer) << size;
    }
  }
}

TEST_P(Contract, DeletingEmptyFoldersSparesEveryObject) {
  for (const char* path : {"/a/b/gone", "/c/d/kept"}) store->Put(root + path, "");
  store->Delete(root + "/a/b/gone");
  store->DeleteEmptyFolders(root);
  EXPECT_THAT(store->ListNames(root), ElementsAre("c"));
  EXPECT_THAT(Paths(), ElementsAre("c/d/kept"));
}

TEST_P(Contract, AnUploadShowsOnlyOnceFinished) {
  const std::string url = root + "/large";
  for (const uint64_t pieces : {0, 1, 32, 37}) {  // Around the size of S3's parts.
    store->Put(url, "old");
    std::string whole;
    const auto upload = store->StartUpload(url);
    auto dropped = store->StartUpload(url);
    for (uint64_t i = 0; i < pieces; ++i) {
      const std::string piece(kMiB, static_cast<char>(i));
      upload->Append(piece);
      dropped->Append(piece);
      whole += piece;
    }
    dropped.reset();
    EXPECT_EQ(store->Get(url), "old");
    EXPECT_THAT(Paths(), ElementsAre("large"));
    upload->Finish();
    EXPECT_EQ(Hash(Read(*store->Stat(url), 0, whole.size())), Hash(whole));
  }
}

TEST_P(Contract, TheStoresErrorComesBackThroughArrow) {
  const std::string url = root + "/object";
  store->Put(url, "0123456789");
  ArrowFile file(*store, *store->Stat(url));
  const auto read = [&](int64_t position) {
    return file.Guard([&] { return Unwrap(file.ReadAt(position, 5))->ToString(); });
  };
  EXPECT_EQ(read(7), "789");
  EXPECT_THAT([&] { read(11); }, Fails(ErrorKind::kInput, "cannot read " + url));
  store->Delete(url);
  EXPECT_THAT([&] { read(0); }, Fails(ErrorKind::kInput, "changed or deleted"));
}

std::vector<std::string> Kinds() {
  if (std::getenv(kBucketVariable) != nullptr) return {"S3"};
  return {"Memory", "File"};
}

INSTANTIATE_TEST_SUITE_P(Stores, Contract, testing::ValuesIn(Kinds()),
                         [](const auto& test) { return test.param; });

TEST(RequirePutIfAbsent, RefusesAStoreThatIgnoresIt) {
  struct Careless : MemoryStore {
    bool PutIfAbsent(const std::string& url, std::string_view bytes) override {
      Put(url, bytes);
      return true;
    }
  } store;
  EXPECT_THAT([&] { RequirePutIfAbsent(store, "/state"); },
              Fails(ErrorKind::kUsage, "ignores put-if-absent"));
}

}  // namespace
}  // namespace nearjoin
