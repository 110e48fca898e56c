#include "store/disk.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <format>
#include <mutex>
#include <set>
#include <utility>
#include <vector>

#include "base/arithmetic.h"
#include "base/error.h"

namespace nearjoin {
namespace {

constexpr uint64_t kCellBytes = 2 * kMiB;
// The system lets one thread at a time write to a file.
constexpr size_t kVolumes = 8;

// A nameless, sparse file of the system, which lends its cells to any number of scratch files.
class Volume {
 public:
  Volume(const std::filesystem::path& folder, bool bypasses_cache) : folder_(folder) {
    std::string path = folder / "nearjoin-XXXXXX";
    descriptor_ = mkostemp(path.data(), O_CLOEXEC);
    if (descriptor_ < 0) Fail("make", errno);
    unlink(path.c_str());
    // Readers name every byte that they want.
    posix_fadvise(descriptor_, 0, 0, POSIX_FADV_RANDOM);
    // Only a hint, which some file systems refuse.
    if (bypasses_cache) fcntl(descriptor_, F_SETFL, O_DIRECT);
  }
  ~Volume() { close(descriptor_); }

  // Returns its offset.
  off_t TakeCell() {
    const std::scoped_lock lock(mutex_);
    if (!free_cells_.empty()) return free_cells_.extract(free_cells_.begin()).value();
    return std::exchange(end_, end_ + static_cast<off_t>(kCellBytes));
  }

  // A file system that makes no holes keeps the cell's room for its next taker.
  void FreeCell(off_t cell) {
    fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, cell, kCellBytes);
    const std::scoped_lock lock(mutex_);
    free_cells_.insert(cell);
  }

  // These two return how many of the bytes they moved.
  size_t Write(off_t offset, std::string_view bytes) {
    const ssize_t written = TEMP_FAILURE_RETRY(pwrite(descriptor_, bytes.data(), bytes.size(), offset));
    if (written < 0) Fail("write", errno);
    return written;
  }

  size_t Read(off_t offset, std::span<char> bytes) const {
    const ssize_t read = TEMP_FAILURE_RETRY(pread(descriptor_, bytes.data(), bytes.size(), offset));
    if (read <= 0) Fail("read", read < 0 ? errno : EIO);
    return read;
  }

  bool ReadAtOnce(off_t offset, std::span<char> bytes) const {
    const iovec place{bytes.data(), bytes.size()};
    return preadv2(descriptor_, &place, 1, offset, RWF_NOWAIT) == std::ssize(bytes);
  }

  void Prefetch(off_t offset, uint64_t size) const {
    posix_fadvise(descriptor_, offset, static_cast<off_t>(size), POSIX_FADV_WILLNEED);
  }

 private:
  [[noreturn]] void Fail(std::string_view action, int code) const {
    const bool lacks_files = code == EMFILE || code == ENFILE;
    throw Error(
        lacks_files ? ErrorKind::kUnavailable : ErrorKind::kInput,
        std::format("cannot {} a scratch file in {}: {}", action, folder_.string(),
                    std::generic_category().message(code)),
        lacks_files ? "raise `ulimit -n`" : "give --scratch a folder on a sound local disk with room");
  }

  std::filesystem::path folder_;
  int descriptor_;
  std::mutex mutex_;
  std::set<off_t> free_cells_;
  off_t end_ = 0;
};

// The cells of files that have ended, until their room is given back.
class SpentCells {
 public:
  void Add(std::shared_ptr<Volume> volume, std::vector<off_t> cells) {
    const std::scoped_lock lock(mutex_);
    files_.emplace_back(std::move(volume), std::move(cells));
  }

  // False if there is none.
  bool FreeOne() {
    std::unique_lock lock(mutex_);
    if (files_.empty()) return false;
    const std::shared_ptr<Volume> volume = files_.back().first;
    std::vector<off_t>& cells = files_.back().second;
    const off_t cell = cells.back();
    cells.pop_back();
    if (cells.empty()) files_.pop_back();
    lock.unlock();
    volume->FreeCell(cell);
    return true;
  }

 private:
  std::mutex mutex_;
  std::vector<std::pair<std::shared_ptr<Volume>, std::vector<off_t>>> files_;
};

// A job may have thousands of scratch files, and a process only so many open ones. So they share a few
// volumes, each of which is open while some file uses it.
class LocalDisk final : public Disk {
 public:
  LocalDisk(std::filesystem::path folder, Deferrer later)
      : folder_(std::move(folder)), later_(std::move(later)) {}

  std::string name() const override { return folder_; }
  std::unique_ptr<File> Create() override;

  std::shared_ptr<Volume> LeastUsedVolume(bool bypasses_cache) {
    const std::scoped_lock lock(mutex_);
    std::weak_ptr<Volume>& least = *std::ranges::min_element(bypasses_cache ? uncached_ : cached_, {},
                                                             &std::weak_ptr<Volume>::use_count);
    std::shared_ptr<Volume> volume = least.lock();
    if (!volume) least = volume = std::make_shared<Volume>(folder_, bypasses_cache);
    return volume;
  }

  void Free(std::shared_ptr<Volume> volume, std::vector<off_t> cells) {
    if (cells.empty()) return;
    spent_->Add(std::move(volume), std::move(cells));
    later_([spent = spent_] {
      while (spent->FreeOne()) continue;
    });
  }

  // The room that is taken does not grow while some waits to be given back.
  off_t TakeCellOf(Volume& volume) {
    spent_->FreeOne();
    return volume.TakeCell();
  }

 private:
  std::filesystem::path folder_;
  Deferrer later_;
  std::shared_ptr<SpentCells> spent_ = std::make_shared<SpentCells>();
  std::mutex mutex_;
  std::array<std::weak_ptr<Volume>, kVolumes> cached_;
  std::array<std::weak_ptr<Volume>, kVolumes> uncached_;
};

class LocalFile final : public Disk::File {
 public:
  explicit LocalFile(LocalDisk& disk) : disk_(disk), volume_(disk.LeastUsedVolume(false)) {}
  ~LocalFile() override { disk_.Free(std::move(volume_), std::move(cells_)); }

  void Append(std::string_view bytes) override {
    while (!bytes.empty()) {
      if (size_ == cells_.size() * kCellBytes) cells_.push_back(disk_.TakeCellOf(*volume_));
      const size_t written = volume_->Write(PlaceOf(size_), bytes.substr(0, InOneCell(size_, bytes.size())));
      bytes.remove_prefix(written);
      size_ += written;
    }
  }

  void Read(uint64_t offset, std::span<char> bytes) const override {
    while (!bytes.empty()) {
      const size_t read = volume_->Read(PlaceOf(offset), bytes.first(InOneCell(offset, bytes.size())));
      bytes = bytes.subspan(read);
      offset += read;
    }
  }

  bool ReadAtOnce(uint64_t offset, std::span<char> bytes) const override {
    const uint64_t size = InOneCell(offset, bytes.size());
    return volume_->ReadAtOnce(PlaceOf(offset), bytes.first(size)) &&
           (size == bytes.size() || ReadAtOnce(offset + size, bytes.subspan(size)));
  }

  void Prefetch(uint64_t offset, uint64_t size) const override {
    for (const uint64_t end = offset + size; offset < end; offset += InOneCell(offset, end - offset))
      volume_->Prefetch(PlaceOf(offset), InOneCell(offset, end - offset));
  }

  void BypassCache() override {
    Require(cells_.empty(), "a file to bypass the cache from its start");
    volume_ = disk_.LeastUsedVolume(true);
  }

 private:
  off_t PlaceOf(uint64_t offset) const {
    return cells_.at(offset / kCellBytes) + static_cast<off_t>(offset % kCellBytes);
  }
  static uint64_t InOneCell(uint64_t offset, uint64_t size) {
    return std::min(size, kCellBytes - offset % kCellBytes);
  }

  LocalDisk& disk_;
  std::shared_ptr<Volume> volume_;
  std::vector<off_t> cells_;
  uint64_t size_ = 0;
};

std::unique_ptr<Disk::File> LocalDisk::Create() { return std::make_unique<LocalFile>(*this); }

}  // namespace

std::unique_ptr<Disk> OpenDisk(std::filesystem::path folder, Deferrer later) {
  return std::make_unique<LocalDisk>(std::move(folder), std::move(later));
}

std::optional<FolderRoom> RoomIn(const std::filesystem::path& folder) {
  struct statfs status{};
  if (access((folder / ".").c_str(), W_OK | X_OK) != 0 || statfs(folder.c_str(), &status) != 0)
    return std::nullopt;
  return FolderRoom{status.f_bavail * status.f_bsize,
                    status.f_type == TMPFS_MAGIC || status.f_type == RAMFS_MAGIC};
}

}  // namespace nearjoin
