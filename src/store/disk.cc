#include "store/disk.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cerrno>
#include <format>

#include "base/error.h"

namespace nearjoin {
namespace {

class LocalFile final : public Disk::File {
 public:
  explicit LocalFile(const std::filesystem::path& folder) : folder_(folder) {
    std::string path = folder / "nearjoin-XXXXXX";
    descriptor_ = mkostemp(path.data(), O_CLOEXEC);
    if (descriptor_ < 0) Fail("make", errno);
    unlink(path.c_str());
    // Readers name every byte that they want.
    posix_fadvise(descriptor_, 0, 0, POSIX_FADV_RANDOM);
  }
  ~LocalFile() override { close(descriptor_); }

  void Append(std::string_view bytes) override {
    while (!bytes.empty()) {
      const ssize_t written = TEMP_FAILURE_RETRY(write(descriptor_, bytes.data(), bytes.size()));
      if (written < 0) Fail("write", errno);
      bytes.remove_prefix(written);
    }
  }

  void Read(uint64_t offset, std::span<char> bytes) const override {
    while (!bytes.empty()) {
      const ssize_t read =
          TEMP_FAILURE_RETRY(pread(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset)));
      if (read <= 0) Fail("read", read < 0 ? errno : EIO);
      bytes = bytes.subspan(read);
      offset += read;
    }
  }

  void Prefetch(uint64_t offset, uint64_t size) const override {
    posix_fadvise(descriptor_, static_cast<off_t>(offset), static_cast<off_t>(size), POSIX_FADV_WILLNEED);
  }

  // Only a hint, which some file systems refuse.
  void BypassCache() override { fcntl(descriptor_, F_SETFL, O_DIRECT); }

 private:
  [[noreturn]] void Fail(std::string_view action, int code) const {
    throw Error(ErrorKind::kInput,
                std::format("cannot {} a scratch file in {}: {}", action, folder_.string(),
                            std::generic_category().message(code)),
                "give --scratch a folder on a sound local disk with room");
  }

  std::filesystem::path folder_;
  int descriptor_;
};

class LocalDisk final : public Disk {
 public:
  explicit LocalDisk(std::filesystem::path folder) : folder_(std::move(folder)) {}

  std::string name() const override { return folder_; }
  std::unique_ptr<File> Create() override { return std::make_unique<LocalFile>(folder_); }

 private:
  std::filesystem::path folder_;
};

}  // namespace

std::unique_ptr<Disk> OpenDisk(std::filesystem::path folder) {
  return std::make_unique<LocalDisk>(std::move(folder));
}

std::optional<FolderRoom> RoomIn(const std::filesystem::path& folder) {
  struct statfs status{};
  if (access((folder / ".").c_str(), W_OK | X_OK) != 0 || statfs(folder.c_str(), &status) != 0)
    return std::nullopt;
  return FolderRoom{status.f_bavail * status.f_bsize,
                    status.f_type == TMPFS_MAGIC || status.f_type == RAMFS_MAGIC};
}

}  // namespace nearjoin
