// Tells a file system's folders apart, whatever their paths lead to later.
#pragma once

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
// False only if `parent` can be read, and has no folder with this id.
bool MayHoldFolder(const std::string& parent, const std::string& id);

}  // namespace nearjoin
