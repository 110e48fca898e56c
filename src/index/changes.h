// What became of the stored rows of a run whose base files are gone or have changed.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>

#include "store/store.h"

namespace nearjoin {

// From a row's stored source row to the one that it has now, or to kRemoved.
using Changes = absl::flat_hash_map<uint64_t, uint64_t>;
inline constexpr uint64_t kRemoved = UINT64_MAX;

// As a Parquet file.
std::string EncodeChanges(const Changes& changes);
// None for an empty URL. Throws kInput if the file is missing or damaged.
Changes ReadChanges(Store& store, const std::string& url);

}  // namespace nearjoin
