#include "store/folder_ids.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <format>

#include "store/deadline.h"
#include "store/url.h"

namespace nearjoin {
namespace {

namespace fs = std::filesystem;

bool Describe(const fs::path& path, struct statx& status) {
  return statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE | STATX_INO | STATX_BTIME, &status) ==
         0;
}

// An inode's number may be used again, and a device's differs between machines.
std::string IdOf(const struct statx& status) {
  const auto birth = (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : statx_timestamp{};
  return std::format("{}-{}.{}", status.stx_ino, birth.tv_sec, birth.tv_nsec);
}

}  // namespace

std::vector<FolderId> FoldersUpToMount(const std::string& path) {
  if (!path.starts_with('/')) return {};
  return WithDeadline(path, [path] {
    std::vector<FolderId> chain;
    std::pair<uint32_t, uint32_t> device;
    for (fs::path folder = path;; folder = folder.parent_path()) {
      struct statx status{};
      if (!Describe(folder, status) && errno != ENOENT) return std::vector<FolderId>();
      if (S_ISDIR(status.stx_mode)) {
        const auto below = std::exchange(device, {status.stx_dev_major, status.stx_dev_minor});
        if (!chain.empty() && below != device) return chain;
        chain.push_back({folder, IdOf(status)});
      }
      if ((status.stx_attributes & kStatxMountRoot) != 0 || !folder.has_relative_path()) return chain;
    }
  });
}

bool MayHoldFolder(const std::string& parent, const std::string& id) {
  return WithDeadline(parent, [=] {
    std::error_code error;
    for (fs::directory_iterator entry(parent, error); entry != fs::directory_iterator();
         entry.increment(error)) {
      if (struct statx status{}; Describe(entry->path(), status) && IdOf(status) == id) return true;
    }
    return static_cast<bool>(error);
  });
}

}  // namespace nearjoin
