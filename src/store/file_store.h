// The store on a local or shared POSIX file system.
#pragma once

#include <memory>

#include "store/served_roots.h"
#include "store/store.h"

namespace nearjoin {

// `served` must outlive the store, which checks only the links that a listing comes across.
std::unique_ptr<Store> OpenFileStore(const ServedRoots& served);

}  // namespace nearjoin
