#include "store/file_store.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <map>
#include <mutex>
#include <random>
#include <set>

#include "base/checksum.h"
#include "base/hash.h"
#include "base/listing_room.h"
#include "store/deadline.h"
#include "store/hidden_names.h"
#include "store/posix_files.h"
#include "store/url.h"

namespace nearjoin {
namespace {

namespace fs = std::filesystem;
using posix::CheckOpened;
using posix::Descriptor;
using posix::Entry;
using posix::Fail;
using posix::IsMissing;
using posix::StatusOf;

// A leading dot hides a file from globs and from Parquet and Delta readers.
constexpr std::string_view kTemporaryPrefix = ".nearjoin-tmp-";
// Only Python makes such a folder. Once it has removed one, nobody would do so again.
constexpr std::string_view kHandOverSuffix = ".nearjoin-hand-over";

// Inode and device numbers differ between the machines that mount a shared file system, and the change
// time moves with our own links and renames, so neither is part of the version.
ObjectInfo Describe(const std::string& path, const struct stat& status) {
  return {
      .url = path,
      .size = static_cast<uint64_t>(status.st_size),
      .version = std::format("{}-{}.{:09}", status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec),
      // A writer sets the modification time by its own clock, but only the file system sets this one.
      .modified_ms = status.st_ctim.tv_sec * 1000 + status.st_ctim.tv_nsec / 1'000'000};
}

class InputFile {
 public:
  InputFile(const ServedRoots& served, const std::string& path) : path_(path), file_(path, O_RDONLY) {
    if (!file_.is_open() && !IsMissing(errno)) Fail("read", path);
    if (file_.is_open()) CheckOpened(served, path, file_);
  }

  // Empty unless it is a regular file.
  std::optional<ObjectInfo> Info() const {
    if (!file_.is_open()) return std::nullopt;
    struct stat status{};
    if (fstat(file_.fd(), &status) != 0) Fail("read", path_);
    return S_ISREG(status.st_mode) ? std::optional(Describe(path_, status)) : std::nullopt;
  }

  bool IsStill(const ObjectInfo& pinned) const {
    const auto info = Info();
    return info && info->version == pinned.version &&
           (!pinned.pins_time || info->modified_ms == pinned.modified_ms);
  }

  // False if the file ends first.
  bool Fill(uint64_t offset, std::span<char> out) const {
    while (!out.empty()) {
      const ssize_t count = posix::ReadSome(file_, offset, out);
      if (count < 0) Fail("read", path_);
      if (count == 0) return false;
      offset += count;
      out = out.subspan(count);
    }
    return true;
  }

  // The disk is asked for all that the page cache lacks, before any of that is waited for.
  bool Fill(std::span<const Excerpts::Range> ranges) const {
    posix_fadvise(file_.fd(), 0, 0, POSIX_FADV_RANDOM);
    std::vector<Excerpts::Range> lacking;
    {
      const auto held = deadline::HoldCaller();
      for (const auto& [offset, out] : ranges) {
        if (posix::ReadCached(file_, offset, out) < out.size()) lacking.push_back({offset, out});
      }
    }
    for (const auto& [offset, out] : lacking)
      posix_fadvise(file_.fd(), offset, out.size(), POSIX_FADV_WILLNEED);
    return std::ranges::all_of(lacking, [&](const auto& range) { return Fill(range.offset, range.out); });
  }

 private:
  const std::string& path_;
  Descriptor file_;
};

// The names of the visible entries of a folder, which may vanish at any time, each with whether it is a link.
std::map<std::string, bool> Entries(const ServedRoots& served, const std::string& folder,
                                    std::string_view start = "") {
  const Descriptor opened(folder, O_PATH | O_DIRECTORY);
  if (!opened.is_open() && IsMissing(errno)) return {};
  if (!opened.is_open()) Fail("list", folder);
  CheckOpened(served, folder, opened);
  std::map<std::string, bool> entries;
  std::error_code error;
  std::error_code vanished;
  ListingRoom room;
  for (fs::directory_iterator it(served.serves_all() ? fs::path(folder) : opened.handle(), error), end;
       !error && it != end; it.increment(error)) {
    deadline::NoteProgress();
    const std::string_view path = it->path().native();
    const std::string name(path.substr(path.rfind('/') + 1));
    if (!name.starts_with(start)) continue;
    room.Add(name);
    if (!name.starts_with(kTemporaryPrefix)) entries[name] = it->is_symlink(vanished);
  }
  if (error && !IsMissing(error.value())) Fail("list", folder, error.value());
  return entries;
}

// A recursive listing that follows links.
class Walk {
 public:
  explicit Walk(const ServedRoots& served) : served_(served) {}

  // Readers ignore some names, and all below them: they are `hidden`.
  void Visit(const std::string& path, bool is_link, bool hidden) {
    if (is_link && hidden && !served_.MayRead(path)) return;
    if (is_link) served_.CheckRead(path);
    const auto status = StatusOf(path);
    if (!status) {
      if (!is_link || hidden) return;
      posix::FailToFollow(path);  // To skip it would silently drop rows.
    }
    if (S_ISREG(status->st_mode) && !ancestors_.empty()) {
      room_.Add(path);
      objects.push_back(Describe(path, *status));
    }
    if (!S_ISDIR(status->st_mode)) return;
    const fs::path real = is_link || ancestors_.empty() ? fs::path(FollowLinks(path))
                                                        : ancestors_.back()->real / fs::path(path).filename();
    if (!real.empty() && std::ranges::count(ancestors_, real, &Folder::real) > 0) return;
    const Folder folder{real, {status->st_dev, status->st_ino}, Entries(served_, path)};
    RequireNoHiddenCircle(path, folder);
    ancestors_.push_back(&folder);
    for (const auto& [name, is_inner_link] : folder.entries)
      Visit(fs::path(path) / name, is_inner_link, hidden || (IsHiddenFolder(name) && name != kStreamLog));
    ancestors_.pop_back();
  }

  std::vector<ObjectInfo> objects;

 private:
  struct Folder {
    fs::path real;
    std::pair<dev_t, ino_t> numbers;  // They repeat among the volumes of one share.
    std::map<std::string, bool> entries;
  };

  // A file server may follow links itself, and show them as folders.
  void RequireNoHiddenCircle(const std::string& path, const Folder& folder) const {
    for (const Folder* above : ancestors_) {
      if (above->numbers != folder.numbers || above->entries != folder.entries) continue;
      throw Error(ErrorKind::kInput, std::format("{} seems to lead back to a folder above it", path),
                  "remove the link or the mount");
    }
  }

  const ServedRoots& served_;
  std::vector<const Folder*> ancestors_;
  ListingRoom room_;
};

// A path may lead through folders that we cannot open, or on a file system with nothing to sync.
void SyncFolder(const std::string& folder) {
  const Descriptor file(folder, O_RDONLY | O_DIRECTORY);
  if (file.is_open() && fsync(file.fd()) == 0) return;
  if (errno == EACCES || errno == EINVAL) return;
  // A disk that has turned read-only after an error will lose what was not synced.
  Fail("sync", folder, errno);
}

// Readers see the file already, so no fault may pass for a refusal.
void SyncFolderOfPlaced(const fs::path& file) {
  try {
    SyncFolder(file.parent_path());
  } catch (const Error& error) {
    throw Error(ErrorKind::kUnavailable, error.what(), error.hint());
  }
}

// Makes folders, and remembers which ones have a durable entry in their parent. One that exists already
// may have been made a moment ago by a process that has not synced it, so it is synced once too.
class Folders {
 public:
  void Make(const ServedRoots& served, const fs::path& folder) {
    if (folder.parent_path() == posix::kHandles) return;  // A folder that is held is never made again.
    const bool exists = StatusOf(folder).has_value();
    if (!folder.has_relative_path() || (exists && IsDurable(folder))) return;
    Make(served, folder.parent_path());
    if (!exists) {
      if (folder.native().ends_with(kHandOverSuffix)) {
        throw Error(ErrorKind::kInput, std::format("{}/ does not exist", folder.native()),
                    "it lasts only as long as its call in Python, and every node must see it");
      }
      // A root may lack the folders above it.
      const ServedRoots all({});
      const Entry entry(served.IsAboveRoot(folder) ? all : served, folder);
      if (mkdir(entry.path().c_str(), 0777) != 0 && (errno != EEXIST || !StatusOf(folder)))
        Fail("create", folder);
    }
    // A read-only file system above the mount that we write has nothing of ours to sync.
    if (!exists || !IsReadOnly(folder.parent_path())) SyncFolder(folder.parent_path());
    const std::lock_guard lock(mutex_);
    if (durable_.size() >= kMaxRemembered) durable_.clear();
    durable_.insert(folder);
  }

 private:
  static constexpr size_t kMaxRemembered = 4096;

  static bool IsReadOnly(const fs::path& folder) {
    return access(folder.c_str(), W_OK) != 0 && errno == EROFS;
  }

  bool IsDurable(const std::string& folder) {
    const std::lock_guard lock(mutex_);
    return durable_.contains(folder);
  }

  std::mutex mutex_;
  std::set<std::string> durable_;
};

// How the names of the temporary files for `path` start.
std::string TemporaryStem(const fs::path& path) {
  return path.parent_path() / std::format("{}{:016x}-", kTemporaryPrefix, Hash(path.filename().native()));
}

std::string NewTemporary(const fs::path& path) {
  std::random_device random;
  return std::format("{}{:08x}{:08x}", TemporaryStem(path), random(), random());
}

std::vector<std::string> TemporariesOf(const fs::path& path) {
  std::vector<std::string> found;
  const std::string stem = TemporaryStem(path);
  std::error_code ignored;
  for (fs::directory_iterator it(path.parent_path(), ignored), end; it != end; it.increment(ignored)) {
    if (it->path().native().starts_with(stem)) found.push_back(it->path());
  }
  return found;
}

// A killed upload leaves a large hidden file. If its writer is only slow, that one gets a passing fault.
void RemoveOtherTemporaries(const fs::path& path, const std::string& own) {
  for (const std::string& other : TemporariesOf(path)) {
    if (fs::path(other) != own) unlink(other.c_str());
  }
}

class FileUpload final : public Upload {
 public:
  FileUpload(const ServedRoots& served, const std::string& path,
             const std::optional<struct stat>& replaced = {})
      : path_(path),
        entry_(served, path),
        temporary_(NewTemporary(entry_.path())),
        replaced_version_(VersionOf(replaced)),
        file_(temporary_, O_RDWR | O_CREAT | O_EXCL, replaced ? 0600 : 0666) {
    if (!file_.is_open()) Fail("write", path_);
    if (replaced) CopyAccess(*replaced);
  }
  ~FileUpload() override { unlink(temporary_.c_str()); }

  void Append(std::string_view bytes) override {
    try {
      Write(bytes);
    } catch (const Error&) {
      // The next try may need their room.
      RemoveOtherTemporaries(entry_.path(), temporary_);
      throw;
    }
    {
      const auto held = deadline::HoldCaller();
      appended_crc_ = Crc32(bytes, appended_crc_);
    }
    // Only a hint: the disk starts on these bytes while the next are copied.
    sync_file_range(file_.fd(), 0, 0, SYNC_FILE_RANGE_WRITE);
  }

  void Write(std::string_view bytes) {
    while (!bytes.empty()) {
      const ssize_t count = posix::WriteSome(file_, bytes);
      if (count < 0) Fail("write", path_);
      bytes.remove_prefix(count);
    }
  }

  void Check() override {
    Sync();
    ReadBack();
    is_checked_ = true;
  }

  void Finish() override {
    if (!is_checked_) Check();
    std::ignore = deadline::HoldCaller();  // A write that was given up goes no further.
    // One that another upload has removed must not remove that one's in turn.
    if (!StatusOf(temporary_)) Fail("write", path_, ENOENT);
    // An upload that began before this step has finished by its end, or never will. One that begins later
    // does the same to this one.
    RemoveOtherTemporaries(entry_.path(), temporary_);
    if (VersionOf(StatusOf(path_)) != replaced_version_)
      throw Error(ErrorKind::kUnavailable,
                  std::format("cannot write {}: it was replaced meanwhile", path_.native()));
    Rename();
    SyncFolderOfPlaced(path_);
  }

  void Replace() {
    Sync();
    Rename();
    SyncFolder(path_.parent_path());
  }

  void Rename() {
    if (rename(temporary_.c_str(), entry_.path().c_str()) != 0) Fail("write", path_);
  }

  bool PlaceIfAbsent() {
    Sync();
    const bool won = link(temporary_.c_str(), entry_.path().c_str()) == 0;
    if (!won && errno != EEXIST) Fail("link", path_);
    unlink(temporary_.c_str());
    // The loser syncs too: the winner may have died before it did.
    won ? SyncFolderOfPlaced(path_) : SyncFolder(path_.parent_path());
    return won;
  }

 private:
  // S3 compares each upload with its checksum, and a file system does not.
  void ReadBack() const {
    std::string piece(1 << 20, '\0');
    uint32_t crc = 0;
    const auto read = [&](uint64_t at) {
      constexpr int kMostTries = 8;  // A fault here costs the whole file.
      for (int tries = 1;; ++tries) {
        if (const ssize_t count = posix::ReadSome(file_, at, piece); count >= 0) return count;
        if (tries == kMostTries) Fail("read back", path_);
      }
    };
    for (uint64_t at = 0;;) {
      const ssize_t count = read(at);
      if (count == 0) break;
      crc = Crc32(std::string_view(piece).substr(0, count), crc);
      at += count;
    }
    if (crc == appended_crc_) return;
    throw Error(ErrorKind::kUnavailable,
                std::format("cannot write {}: other bytes were read back", path_.native()),
                "try again once the file system is healthy");
  }

  static std::string VersionOf(const std::optional<struct stat>& status) {
    return status ? Describe("", *status).version : "";
  }

  // Nobody may read the new file who could not read the old one. So a step that is refused leaves it closed.
  void CopyAccess(const struct stat& replaced) {
    constexpr const char* kAccessList = "system.posix_acl_access";
    const int fd = file_.fd();
    const bool has_group =
        fchown(fd, replaced.st_uid, replaced.st_gid) == 0 || fchown(fd, -1, replaced.st_gid) == 0;
    std::string list(XATTR_SIZE_MAX, '\0');
    const ssize_t size = getxattr(path_.c_str(), kAccessList, list.data(), list.size());
    if (size <= 0) fremovexattr(fd, kAccessList);
    if (size > 0 && has_group && fsetxattr(fd, kAccessList, list.data(), size, 0) == 0) return;
    const mode_t mode = replaced.st_mode & 0777;
    fchmod(fd, has_group && size <= 0 ? mode : (mode & 0707) | (mode & (mode << 3) & 0070));
  }

  void Sync() {
    // The kernel's own stamps are milliseconds apart, so two quick writes could share a version.
    timespec times[2] = {{.tv_nsec = UTIME_OMIT}, {}};
    clock_gettime(CLOCK_REALTIME, &times[1]);
    futimens(file_.fd(), times);
    if (fsync(file_.fd()) != 0) Fail("write", path_);
    std::ignore = deadline::HoldCaller();  // A write that was given up goes no further.
  }

  fs::path path_;
  Entry entry_;
  std::string temporary_;
  std::string replaced_version_;
  uint32_t appended_crc_ = 0;
  bool is_checked_ = false;
  Descriptor file_;
};

class FileStore final : public Store {
 public:
  explicit FileStore(const ServedRoots& served) : served_(served) {}

  std::vector<ObjectInfo> List(const std::string& folder) override {
    Walk walk(served_);
    walk.Visit(folder, /*is_link=*/false, /*hidden=*/false);
    std::ranges::sort(walk.objects, {}, &ObjectInfo::url);
    return std::move(walk.objects);
  }

  std::vector<std::string> ListNames(const std::string& folder) override {
    return ListNamesAnywhere(folder, "");
  }

  std::vector<std::string> ListNamesAnywhere(const std::string& folder, const std::string& start) override {
    std::vector<std::string> names;
    for (const auto& entry : Entries(served_, folder, start)) names.push_back(entry.first);
    return names;
  }

  std::optional<ObjectInfo> Stat(const std::string& url) override {
    const auto status = StatusOf(url);
    return status && S_ISREG(status->st_mode) ? std::optional(Describe(url, *status)) : std::nullopt;
  }

  std::optional<std::string> Get(const std::string& url) override {
    const InputFile file(served_, url);
    const auto info = file.Info();
    if (!info) return std::nullopt;
    std::string bytes(info->size, '\0');
    if (!file.Fill(0, bytes) || !file.IsStill(*info)) Fail("read", url, EBUSY);
    return bytes;
  }

  void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) override {
    const InputFile file(served_, object.url);
    // A write moves the time stamp before the data, so one check after the read covers all of it.
    if (!file.Info() || !file.Fill(offset, out) || !file.IsStill(object)) throw ChangedError(object);
  }

  void ReadExcerpts(const std::vector<Excerpts>& all) override {
    for (const auto& [object, ranges] : all) {
      const InputFile file(served_, object.url);
      if (!file.Info() || !file.Fill(ranges) || !file.IsStill(object)) throw ChangedError(object);
    }
  }

  void Put(const std::string& url, std::string_view bytes) override { Stage(url, bytes)->Replace(); }

  void PutUnsynced(const std::string& url, std::string_view bytes) override { Stage(url, bytes)->Rename(); }

  bool PutIfAbsent(const std::string& url, std::string_view bytes) override {
    return Stage(url, bytes)->PlaceIfAbsent();
  }

  std::unique_ptr<Upload> StartUpload(const std::string& url) override {
    const auto replaced = StatusOf(url);
    if (!replaced) return Stage(url, {});
    if (!S_ISREG(replaced->st_mode)) Fail("write", url, S_ISDIR(replaced->st_mode) ? EISDIR : EEXIST);
    return std::make_unique<FileUpload>(served_, IsLink(url) ? FollowLinks(url) : url, replaced);
  }

  void Delete(const std::string& url) override {
    const Entry entry(served_, url);
    if (unlink(entry.path().c_str()) != 0 && !IsMissing(errno)) Fail("delete", url);
  }

  void DeleteFolder(const std::string& folder) override {
    if (Stat(folder)) return;
    const Entry entry(served_, folder);
    std::error_code error;
    do {
      fs::remove_all(entry.path(), error);
    } while (error.value() == ENOENT);  // Someone else is deleting it too.
    if (error && !IsMissing(error.value())) Fail("delete", folder, error.value());
  }

  // It reports no fault, so no caller would try again.
  void DeleteEmptyFolders(const std::string& folder) override {
    if (!TryToDeleteEmptyFolders(folder)) TryToDeleteEmptyFolders(folder);
  }

 private:
  bool TryToDeleteEmptyFolders(const std::string& folder) {
    bool is_sound = true;
    std::error_code error;
    std::error_code ignored;
    for (fs::directory_iterator it(folder, error), end; it != end; it.increment(error)) {
      if (it->path().filename().native().starts_with(kTemporaryPrefix))
        is_sound &= unlink(Entry(served_, it->path()).path().c_str()) == 0;
      if (it->is_directory(ignored) && !it->is_symlink(ignored))
        is_sound &= TryToDeleteEmptyFolders(it->path());
    }
    const Entry entry(served_, folder);
    return rmdir(entry.path().c_str()) == 0 || IsMissing(errno) || (errno == ENOTEMPTY && is_sound && !error);
  }

  std::unique_ptr<FileUpload> Stage(const std::string& path, std::string_view bytes) {
    folders_.Make(served_, fs::path(path).parent_path());
    auto upload = std::make_unique<FileUpload>(served_, path);
    upload->Write(bytes);
    return upload;
  }

  const ServedRoots& served_;
  Folders folders_;
};

}  // namespace

std::unique_ptr<Store> OpenFileStore(const ServedRoots& served) {
  return std::make_unique<FileStore>(served);
}

void MakeDurable(const std::string& folder) { Folders().Make(ServedRoots({}), folder); }

void SyncNameOf(const std::string& path) {
  if (StatusOf(path)) SyncFolderOfPlaced(path);
}

std::vector<ObjectInfo> ListTemporaries(const std::string& path) {
  std::vector<ObjectInfo> files;
  for (const std::string& temporary : TemporariesOf(FollowLinks(path))) {
    const auto status = StatusOf(temporary);
    if (status && S_ISREG(status->st_mode)) files.push_back(Describe(temporary, *status));
  }
  return files;
}

}  // namespace nearjoin
