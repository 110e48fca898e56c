// What a write to a file system keeps, and what it reports, when the disk or another writer gets in its way.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <functional>

#include "store/file_store.h"
#include "store/store.h"
#include "store/temporary_folder.h"
#include "support/errors.h"

namespace {

// If set, it is asked before each sync, with whether that is of a folder, and gives an error code or 0.
thread_local std::function<int(bool)> on_sync;

}  // namespace

// Takes the place of the C library's in this program.
extern "C" int fsync(int fd) {
  struct stat status{};
  if (const int code = on_sync && fstat(fd, &status) == 0 ? on_sync(S_ISDIR(status.st_mode)) : 0; code != 0) {
    errno = code;
    return -1;
  }
  return static_cast<int>(syscall(SYS_fsync, fd));
}

namespace nearjoin {
namespace {

namespace fs = std::filesystem;

class Replacing : public testing::Test {
 protected:
  ~Replacing() override { on_sync = nullptr; }

  void Replace(const std::string& url, std::string_view bytes) {
    const auto upload = store->StartUpload(url);
    upload->Append(bytes);
    upload->Finish();
  }

  TemporaryFolder folder;
  std::string file = std::string(folder.path()) + "/file";
  std::unique_ptr<Store> store = OpenStore();
};

TEST_F(Replacing, AWriteFailsIfTheDiskTurnsReadOnlyBeforeItsNameIsSynced) {
  store->Put(file, "old");
  on_sync = [](bool is_folder) { return is_folder ? EROFS : 0; };
  const auto fails = Fails(ErrorKind::kInput, "cannot sync");
  const auto may_have_landed = Fails(ErrorKind::kUnavailable, "cannot sync");
  EXPECT_THAT([&] { store->PutIfAbsent(file + "2", "new"); }, may_have_landed);
  EXPECT_THAT([&] { store->Put(file, "new"); }, fails);
  EXPECT_THAT([&] { Replace(file, "new"); }, may_have_landed);
}

TEST_F(Replacing, OfTwoUploadsThatOverlapOnlyOneFinishes) {
  const auto first = store->StartUpload(file);
  std::unique_ptr<Upload> second;
  on_sync = [&](bool /*is_folder*/) {
    if (!second) second = store->StartUpload(file);
    return 0;
  };
  first->Finish();
  EXPECT_THAT([&] { second->Finish(); }, Fails(ErrorKind::kUnavailable));
}

TEST_F(Replacing, AnUploadKeepsTheModeAndTheLinkThatLeadsToTheFile) {
  store->Put(file, "old");
  fs::create_symlink(file, file + "-link");
  for (const auto mode : {fs::perms{0600}, fs::perms{0666}}) {
    fs::permissions(file, mode);
    Replace(file + "-link", "new");
    EXPECT_EQ(fs::status(file).permissions(), mode);
    EXPECT_EQ(store->Get(file), "new");
  }
}

// The file store gets a path after the check, and so is where a swapped link would take effect.
TEST_F(Replacing, ALinkThatIsSwappedAfterTheCheckDoesNotLeadOutOfTheServedRoots) {
  const std::string root = file + "/served";
  const std::string outside = file + "/outside";
  const ServedRoots served({root});
  const auto confined = OpenFileStore(served);
  confined->Put(root + "/way/rows", "own");
  store->Put(outside + "/rows", "other");
  const auto upload = confined->StartUpload(root + "/way/new");
  fs::rename(root + "/way", root + "/moved");
  fs::create_symlink(outside, root + "/way");

  upload->Finish();
  const auto is_refused = Fails(ErrorKind::kUsage, "outside the folders");
  EXPECT_THAT([&] { confined->Get(root + "/way/rows"); }, is_refused);
  EXPECT_THAT([&] { confined->List(root + "/way"); }, is_refused);
  EXPECT_THAT([&] { confined->Put(root + "/way/rows", ""); }, is_refused);
  EXPECT_THAT([&] { confined->Put(root + "/way/inner/rows", ""); }, is_refused);
  EXPECT_THAT([&] { confined->StartUpload(root + "/way/rows"); }, is_refused);
  EXPECT_THAT([&] { confined->Delete(root + "/way/rows"); }, is_refused);
  EXPECT_THAT([&] { confined->DeleteFolder(root + "/way/inner"); }, is_refused);
  EXPECT_THAT(store->ListNames(outside), testing::ElementsAre("rows"));
  EXPECT_EQ(store->Get(outside + "/rows"), "other");
  EXPECT_THAT(confined->ListNames(root + "/moved"), testing::ElementsAre("new", "rows"));
}

}  // namespace
}  // namespace nearjoin
