// Takes back a version whose files another tool's vacuum deleted while its entry was on its way.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "store/store.h"

namespace nearjoin::delta {

// The path of a file that the job's entry adds, and that its folder lacks.
std::optional<std::string> FindLostFile(Store& store, const std::string& url, const std::string& job_id,
                                        int64_t version);

// Adds a version with the content of the one before the job's. The job then counts as unpublished.
// Does nothing, and returns false, unless the table still has the job's content, that lacks a file, and the
// earlier content lacks none.
bool UndoIfBroken(Store& store, const std::string& url, const std::string& job_id, int64_t version,
                  int64_t now_ms);

}  // namespace nearjoin::delta
