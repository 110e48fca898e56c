// Folders that Hugging Face's `save_to_disk` wrote. Their state.json names the data files, and the others
// beside it, such as caches of `map`, are not part of the dataset.
#pragma once

#include <vector>

#include "base/pool.h"
#include "store/store.h"

namespace nearjoin::table {

// Drops from `files` those that lie in such a folder and are not its data. Throws kInput for a dataset that
// lacks a file, and for a dictionary of splits.
void DropFilesBesideSavedDatasets(Store& store, std::vector<ObjectInfo>& files, Pool& pool);

}  // namespace nearjoin::table
