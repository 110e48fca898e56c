// The store on a local or shared POSIX file system.
#pragma once

#include <memory>

#include "store/served_roots.h"
#include "store/store.h"

namespace nearjoin {

// `served` must outlive the store, which checks only the links that a listing comes across.
std::unique_ptr<Store> OpenFileStore(const ServedRoots& served);

// So that the folder, and those above it, outlast a power loss.
void MakeDurable(const std::string& folder);

// The same for the name of a file, if it exists. It needs no room, and no right to write.
void SyncNameOf(const std::string& path);

// The hidden files of the uploads to `path` that are under way, or were killed. No listing shows them.
std::vector<ObjectInfo> ListTemporaries(const std::string& path);

}  // namespace nearjoin
