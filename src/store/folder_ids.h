// Tells a file system's folders apart, whatever their paths lead to later.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace nearjoin {

struct FolderId {
  std::string path;
  std::string id;
};

// The nearest folder at or above `path`, which has no links, and each above that up to its mount point. Empty
// if that cannot be told.
std::vector<FolderId> FoldersUpToMount(const std::string& path);
// One of these folders, if it has been renamed or moved to a near place. `chain` is what is left above them.
// A large file system is searched only in part. The id is empty if their old parent cannot be read.
std::optional<FolderId> FindMoved(const std::vector<std::string>& ids, const std::vector<FolderId>& chain);

}  // namespace nearjoin
