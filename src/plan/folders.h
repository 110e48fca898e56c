// Where a job's files lie in the store. docs/formats.md gives the layout.
#pragma once

#include <string>

#include "plan/plan.pb.h"

namespace nearjoin {

inline constexpr const char* kScratch = "scratch";

std::string JobFile(const std::string& state_url, const std::string& job_id, const std::string& name);

std::string ScratchFolder(const Plan& plan);
std::string SkippedFolder(const Plan& plan);
// Part paths are relative to the root; this job's own are in the folder, which is relative too.
std::string PartRoot(const Plan& plan);
std::string PartFolder(const Plan& plan);

}  // namespace nearjoin
