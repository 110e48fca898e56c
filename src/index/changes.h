// Records what became of a run's stored rows after their base files were removed or changed.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>

#include "store/store.h"

namespace nearjoin {

// Maps a row's source row, as stored, to the one that it has now, or to kRemoved.
using Changes = absl::flat_hash_map<uint64_t, uint64_t>;
inline constexpr uint64_t kRemoved = UINT64_MAX;

// As a Parquet file.
std::string EncodeChanges(const Changes& changes);
// An empty URL means that there are no changes. Throws kInput if the file is missing or damaged.
Changes ReadChanges(Store& store, const std::string& url);

}  // namespace nearjoin
