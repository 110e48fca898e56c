#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>

#include "store/access.h"
#include "store/store.h"
#include "store/temporary_folder.h"
#include "support/errors.h"

namespace nearjoin {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::Field;

class Files : public testing::Test {
 protected:
  auto At(const std::string& path) { return Field(&ObjectInfo::url, root + path); }

  TemporaryFolder folder;
  std::string root = folder.path();
  std::unique_ptr<Store> store = OpenStore();
};

TEST_F(Files, ListFollowsLinksButNotInCircles) {
  store->Put(root + "/elsewhere/part", "rows");
  store->Put(root + "/table/own", "rows");
  fs::create_symlink(root + "/elsewhere", root + "/table/day=1");
  fs::create_symlink("../elsewhere/part", root + "/table/linked");
  fs::create_symlink(".", root + "/table/circle");
  fs::create_symlink("nowhere", root + "/table/.#editor-lock");
  ASSERT_EQ(mkfifo((root + "/table/pipe").c_str(), 0600), 0);
  EXPECT_THAT(store->List(root + "/table"),
              ElementsAre(At("/table/day=1/part"), At("/table/linked"), At("/table/own")));
  EXPECT_FALSE(store->Get(root + "/table/pipe"));

  fs::create_symlink("nowhere", root + "/table/lost");
  EXPECT_THAT([&] { store->List(root + "/table"); }, Fails(ErrorKind::kInput, "lost is a link to nothing"));
  store->DeleteFolder(root + "/table");
  EXPECT_THAT(store->List(root), ElementsAre(At("/elsewhere/part")));
}

TEST_F(Files, ListToleratesFilesThatVanish) {
  store->Put(root + "/stays", "");
  const std::jthread churn([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      fs::create_directories(root + "/a/b");
      std::ofstream(root + "/a/b/c") << "x";
      fs::remove_all(root + "/a");
    }
  });
  for (int i = 0; i < 2000; ++i) ASSERT_THAT(store->List(root), testing::Contains(At("/stays")));
}

TEST_F(Files, AWriteInPlaceChangesTheVersionAndAChmodDoesNot) {
  const std::string path = root + "/input";
  std::ofstream(path) << "old";
  fs::last_write_time(path, fs::last_write_time(path) - std::chrono::seconds(1));
  const ObjectInfo pinned = *store->Stat(path);
  char bytes[3];
  fs::permissions(path, fs::perms::owner_all);
  store->Read(pinned, 0, bytes);
  std::fstream(path, std::ios::in | std::ios::out) << "new";
  EXPECT_THAT([&] { store->Read(pinned, 0, bytes); }, Fails(ErrorKind::kInput, "changed"));
}

TEST_F(Files, APinnedTimeNoticesAWriteWhoseTimeIsSetBack) {
  const std::string path = root + "/input";
  std::ofstream(path) << "old";
  const auto written = fs::last_write_time(path);
  ObjectInfo pinned = *store->Stat(path);
  pinned.pins_time = true;
  char bytes[3];
  store->Read(pinned, 0, bytes);
  // The kernel's clock ticks every few milliseconds.
  while (store->Stat(path)->modified_ms == pinned.modified_ms) std::ofstream(path) << "new";
  fs::last_write_time(path, written);
  ASSERT_EQ(store->Stat(path)->version, pinned.version);
  EXPECT_THAT([&] { store->Read(pinned, 0, bytes); }, Fails(ErrorKind::kInput, "changed"));
}

TEST_F(Files, ALinkOrAChmodExcusesNoWrite) {
  const std::string path = root + "/input";
  std::ofstream(path) << "old";
  const auto written = fs::last_write_time(path);
  ObjectInfo pinned = *store->Stat(path);
  pinned.pins_time = true;
  fs::create_hard_link(path, root + "/backup");
  fs::permissions(path, fs::perms::owner_all);
  do {
    std::ofstream(path) << "new";
    fs::last_write_time(path, written);
  } while (store->Stat(path)->modified_ms == pinned.modified_ms);
  char bytes[3];
  EXPECT_THAT([&] { store->Read(pinned, 0, bytes); }, Fails(ErrorKind::kInput, "changed"));
}

TEST_F(Files, LeavesNoTemporaryFiles) {
  store->Put(root + "/a", "");
  store->PutIfAbsent(root + "/a", "");
  store->StartUpload(root + "/b")->Append("dropped");
  EXPECT_EQ(std::distance(fs::directory_iterator(root), {}), 1);
}

TEST_F(Files, AnUploadRemovesWhatAKilledOneLeft) {
  const auto stalled = store->StartUpload(root + "/a");
  const auto other = store->StartUpload(root + "/b");
  store->StartUpload(root + "/a")->Finish();
  other->Finish();
  EXPECT_EQ(std::distance(fs::directory_iterator(root), {}), 2);
  EXPECT_THAT([&] { stalled->Finish(); }, Fails(ErrorKind::kUnavailable));
}

TEST_F(Files, AnUploadWithoutRoomFreesWhatAKilledOneLeft) {
  const auto stalled = store->StartUpload(root + "/a");
  rlimit before{};
  getrlimit(RLIMIT_FSIZE, &before);
  const rlimit no_room{1, before.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &no_room);
  EXPECT_ANY_THROW(store->StartUpload(root + "/a")->Append("too long"));
  setrlimit(RLIMIT_FSIZE, &before);
  EXPECT_TRUE(fs::is_empty(root));
}

TEST_F(Files, AWrongPathIsALastingFault) {
  store->Put(root + "/folder/file", "");
  EXPECT_THAT([&] { store->Put(root + "/folder/file/x/y", ""); },
              Fails(ErrorKind::kInput, "Not a directory"));
  EXPECT_THAT([&] { store->Put(root + "/folder", ""); }, Fails(ErrorKind::kInput, "Is a directory"));
  EXPECT_THAT([&] { store->StartUpload(root + "/folder"); }, Fails(ErrorKind::kInput, "Is a directory"));
  EXPECT_THAT([&] { store->Get("relative"); }, Fails(ErrorKind::kUsage, "not an absolute path"));
}

TEST_F(Files, AFolderThatWasRemovedIsMadeAgain) {
  store->Put(root + "/a/b/c", "1");
  fs::remove_all(root + "/a");
  store->Put(root + "/a/b/c", "2");
  EXPECT_EQ(store->Get(root + "/a/b/c"), "2");
}

TEST_F(Files, ServedRootsHoldAgainstLinksAndDots) {
  store->Put(root + "/served/data", "data");
  store->Put(root + "/served-not/secret", "secret");
  fs::create_symlink(root + "/served", root + "/alias");
  const auto guarded = OpenStore({root + "/alias/"});
  EXPECT_EQ(guarded->Get(root + "/alias/data"), "data");
  guarded->Put(root + "/served/new/file", "");
  EXPECT_EQ(guarded->List(root + "/alias").size(), 2);

  const auto outside = Fails(ErrorKind::kUsage, "outside the folders");
  fs::create_symlink("../served-not", root + "/served/escape");
  for (const std::string path :
       {"/served-not/secret", "/served/../served-not/secret", "/served/escape/secret",
        "/served/escape/new/file", "/served/none/../escape/secret"}) {
    EXPECT_THAT([&] { guarded->Get(root + path); }, outside) << path;
    EXPECT_THAT([&] { guarded->Put(root + path, ""); }, outside) << path;
  }
  EXPECT_THAT([&] { guarded->List(root + "/served"); }, outside);
  EXPECT_THAT([&] { guarded->Delete(root + "/alias"); }, outside);
  EXPECT_EQ(store->Get(root + "/served-not/secret"), "secret");
}

TEST_F(Files, AHeldFolderGetsEveryCallWhateverTakesItsPath) {
  for (const auto& opened : {OpenStore(), OpenStore({root})}) {
    store->Put(root + "/share/old", "rows");
    const auto held = opened->Hold(root + "/share");
    fs::rename(root + "/share", root + "/covered");
    store->Put(root + "/share/other", "");

    const auto upload = held->StartUpload(root + "/share/old");
    upload->Append("new rows");
    upload->Finish();
    EXPECT_TRUE(held->PutIfAbsent(root + "/share/deep/record", "record"));
    held->Delete(root + "/share/other");
    EXPECT_THAT(held->List(root + "/share"), ElementsAre(At("/share/deep/record"), At("/share/old")));
    EXPECT_THAT(held->ListNamesAnywhere(root + "/share", "o"), ElementsAre("old"));
    std::string bytes(3, '\0');
    held->Read(held->Stat(root + "/share/old").value(), 0, bytes);
    EXPECT_EQ(bytes, "new");
    EXPECT_THAT([&] { held->StartUpload(root + "/share/deep"); },
                Fails(ErrorKind::kInput, root + "/share/deep"));

    EXPECT_THAT(held->List(root),
                ElementsAre(At("/covered/deep/record"), At("/covered/old"), At("/share/other")));
    for (const char* name : {"/share", "/covered"}) store->DeleteFolder(root + name);
  }
}

TEST_F(Files, AHoldOfAFolderThatIsMissingOrDeletedFindsNothingAndWritesNothing) {
  const auto missing = store->Hold(root + "/share");
  store->Put(root + "/share/file", "");
  const auto deleted = store->Hold(root + "/share");
  store->DeleteFolder(root + "/share");
  store->Put(root + "/share/file", "");
  for (const auto& held : {missing, deleted}) {
    EXPECT_FALSE(held->Stat(root + "/share/file"));
    EXPECT_THAT([&] { held->Put(root + "/share/deep/new", ""); },
                Fails(ErrorKind::kUnavailable, root + "/share"));
  }
  EXPECT_THAT(store->List(root), ElementsAre(At("/share/file")));
}

TEST_F(Files, AViewGivesItselfOnlyWhileThePathNamesItsFolder) {
  const std::string share = root + "/share";
  const auto missing = store->Hold(share);
  EXPECT_EQ(missing->Hold(share), missing);
  store->Put(share + "/file", "");
  EXPECT_NE(missing->Hold(share), missing);
  const auto held = store->Hold(share);
  fs::rename(share, root + "/moved");
  EXPECT_NE(held->Hold(share), held);
  fs::copy(root + "/moved", share, fs::copy_options::recursive | fs::copy_options::create_hard_links);
  EXPECT_NE(held->Hold(share), held);
  fs::remove_all(share);
  fs::create_symlink("moved", share);
  EXPECT_EQ(held->Hold(share), held);
}

TEST_F(Files, AHoldLeadsNoCallOutsideTheServedRoots) {
  store->Put(root + "/secret/file", "secret");
  store->Put(root + "/served/out/own", "");
  fs::create_symlink(root + "/secret", root + "/served/out/escape");
  const auto guarded = OpenStore({root + "/served"});
  const auto held = guarded->Hold(root + "/served/out");
  fs::rename(root + "/served/out", root + "/served/moved");
  const auto outside = Fails(ErrorKind::kUsage, "outside the folders");
  EXPECT_THAT([&] { held->Get(root + "/served/out/escape/file"); }, outside);
  EXPECT_THAT([&] { held->Put(root + "/served/out/escape/file", ""); }, outside);
}

TEST_F(Files, AProcessHoldsTheFolderAboveItsOutputUntilThatIsDeleted) {
  fs::create_directory(root + "/share");
  const std::string out = root + "/share/new/out";
  const auto holding = OpenStoreHolding({out});
  fs::rename(root + "/share", root + "/covered");
  holding->Put(out + "/part", "");
  EXPECT_FALSE(holding->Hold(out)->Stat(out + "/part"));  // That goes by the path.
  EXPECT_THAT(store->List(root), ElementsAre(At("/covered/new/out/part")));
  store->DeleteFolder(root + "/covered");
  holding->Put(out + "/ending", "");
  EXPECT_THAT(store->List(root), ElementsAre(At("/share/new/out/ending")));
}

TEST_F(Files, AFolderThatAllJobsShareIsAsOpenAsItsParent) {
  for (const auto mode : {fs::perms(0777), fs::perms(02770)}) {
    store->DeleteFolder(root + "/shared");
    fs::create_directory(root + "/shared");
    fs::permissions(root + "/shared", mode);
    MakeAsOpenAsParent(root + "/shared/new");
    EXPECT_EQ(fs::status(root + "/shared/new").permissions(), mode);
  }
}

TEST_F(Files, AFolderThatRootMakesForAllJobsIsItsParentsOwners) {
  constexpr uid_t kNobody = 65534;
  fs::create_directory(root + "/own");
  fs::permissions(root + "/own", fs::perms(0750));
  if (chown((root + "/own").c_str(), kNobody, kNobody) != 0) GTEST_SKIP() << "It needs root.";
  MakeAsOpenAsParent(root + "/own/new");
  struct stat made{};
  ASSERT_EQ(stat((root + "/own/new").c_str(), &made), 0);
  EXPECT_EQ(made.st_uid, kNobody);
  EXPECT_EQ(made.st_gid, kNobody);
  EXPECT_EQ(made.st_mode & ALLPERMS, 0750);
}

TEST_F(Files, NormalizeUrlGivesOneFormForEachSpelling) {
  fs::create_directories(root + "/real/deep");
  fs::create_symlink("real/deep", root + "/link");
  const std::pair<std::string, std::string> kCases[] = {
      {"/a/./b//c/../d/", "/a/b/d"},
      {"/", "/"},
      {"out", fs::current_path() / "out"},
      {"12:30", fs::current_path() / "12:30"},
      {root + "/link/../x", root + "/real/x"},
      {"file:///a/b%20c+d", "/a/b c+d"},
      {"file:/a", "/a"},
      {"file://localhost/a", "/a"},
      {"s3://bucket/", "s3://bucket"},
      {"S3A://bucket//a/../b%20/", "s3://bucket/b%20"},
      {"s3://bucket/../other", "s3://bucket/other"},
  };
  for (const auto& [path, url] : kCases) EXPECT_EQ(NormalizeUrl(path), url);
  for (const char* path : {"", "gs://bucket/a", "s3://", "s3://key:secret@bucket/a", "file://host/a"}) {
    EXPECT_THAT([&] { NormalizeUrl(path); }, Fails(ErrorKind::kUsage)) << path;
  }
}

}  // namespace
}  // namespace nearjoin
