// Keeps a clean-up from deleting a file that a publisher is bringing back.
//
// A job may keep files of its pinned version that a version in between has dropped. Each side announces
// itself in the store and then looks for the other, so in any race at least one of them yields.
#pragma once

#include <span>
#include <string>

#include "store/store.h"

namespace nearjoin::delta {

// In a job's folder: until the job ends, no file that was ever published may be deleted.
inline constexpr const char* kRevivalMarker = "_revives_files";

// The publisher's side. Throws kInput if a file (relative to the table) is gone, or about to go.
void SecureRevival(Store& store, const std::string& url, const std::string& job_id,
                   std::span<const std::string> paths);

// The clean-up's side. Afterwards it must look at the job folders and the log again, before it deletes.
// Returns the time by the store's clock, unless another clean-up has deleted all of the files already.
std::optional<int64_t> AnnounceDoomed(Store& store, const std::string& url,
                                      std::span<const ObjectInfo> files);
// Drops the announcements of any clean-up whose files are all gone.
void ForgetDoomed(Store& store, const std::string& url);

}  // namespace nearjoin::delta
