// The paths that a job reads.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "plan/job.pb.h"
#include "store/store.h"

namespace nearjoin {

std::vector<std::string> InputPaths(const JobSpec& spec);

// The first on a file system where this node finds nothing, or may not look, as when a share is not mounted.
std::optional<std::string> FindUnseenInput(Store& store, const JobSpec& spec);

}  // namespace nearjoin
