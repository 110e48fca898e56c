#include "store/folder_ids.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <deque>
#include <filesystem>
#include <format>
#include <set>

#include "store/deadline.h"
#include "store/url.h"

namespace nearjoin {
namespace {

namespace fs = std::filesystem;

bool Describe(const fs::path& path, struct statx& status, int flags = 0) {
  return statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | flags, STATX_TYPE | STATX_INO | STATX_BTIME,
               &status) == 0;
}

std::pair<uint32_t, uint32_t> DeviceOf(const struct statx& status) {
  return {status.stx_dev_major, status.stx_dev_minor};
}

// An inode's number may be used again, and a device's differs between machines.
std::string IdOf(const struct statx& status) {
  const auto birth = (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : statx_timestamp{};
  return std::format("{}-{}.{}", status.stx_ino, birth.tv_sec, birth.tv_nsec);
}

// Visits the folders of one file system, the nearest first.
class Search {
 public:
  Search(std::vector<std::string> ids, const std::vector<FolderId>& chain)
      : ids_(std::move(ids)), mount_(chain.back().path) {
    Describe(mount_, root_);
    Add(chain.front().path);
  }

  std::optional<FolderId> Run() {
    std::error_code error;
    std::optional<FolderId> found = LookInNext(error);
    if (error) return FolderId();
    // Without birth times, any new folder may have got the id of a deleted one.
    if (ids_.front().ends_with("-0.0")) return found;
    for (entries_left_ = kMostEntries; !found && !line_.empty() && entries_left_ > 0;)
      found = LookInNext(error);
    return found;
  }

 private:
  static constexpr size_t kMostFolders = 1000;
  static constexpr int64_t kMostEntries = 20'000;

  void Add(const fs::path& folder) {
    if (seen_.size() < kMostFolders && seen_.insert(folder).second) line_.push_back(folder);
  }

  std::optional<FolderId> LookInNext(std::error_code& error) {
    const fs::path folder = std::move(line_.front());
    line_.pop_front();
    if (folder != mount_) Add(folder.parent_path());
    for (fs::directory_iterator entry(folder, error), end; entry != end && entries_left_-- > 0;
         entry.increment(error)) {
      deadline::NoteProgress();
      // These flags leave other mounts alone, which may hang.
      struct statx status{};
      if (!Describe(entry->path(), status, AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC) ||
          !S_ISDIR(status.stx_mode) || DeviceOf(status) != DeviceOf(root_))
        continue;
      if (std::ranges::count(ids_, IdOf(status)) > 0) return FolderId{entry->path(), IdOf(status)};
      Add(entry->path());
    }
    return std::nullopt;
  }

  const std::vector<std::string> ids_;
  const fs::path mount_;
  struct statx root_{};
  std::deque<fs::path> line_;
  std::set<fs::path> seen_;
  int64_t entries_left_ = INT64_MAX;
};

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
        const auto below = std::exchange(device, DeviceOf(status));
        if (!chain.empty() && below != device) return chain;
        chain.push_back({folder, IdOf(status)});
      }
      if ((status.stx_attributes & kStatxMountRoot) != 0 || !folder.has_relative_path()) return chain;
    }
  });
}

std::optional<FolderId> FindMoved(const std::vector<std::string>& ids, const std::vector<FolderId>& chain) {
  if (ids.empty()) return std::nullopt;
  return WithDeadline(chain.front().path, [=] { return Search(ids, chain).Run(); });
}

}  // namespace nearjoin
