// Where a job's files lie in the store. docs/formats.md gives the layout.
#pragma once

#include <string>

#include "plan/plan.pb.h"

namespace nearjoin {

inline constexpr const char* kScratch = "scratch";

// Where a job without a cluster keeps its records: inside or beside its output.
std::string LocalStateUrl(const JobSpec& spec);

std::string JobFile(const std::string& state_url, const std::string& job_id, const std::string& name);

// Each generation of builds has its own, so that none reads what another worked out.
std::string ScratchFolder(const Plan& plan);
std::string SkippedFolder(const Plan& plan);

// Part paths are relative to the root; this job's own are in the folder, which is relative too.
// The root is always on the output's store.
std::string PartRoot(const Plan& plan);
std::string PartFolder(const Plan& plan);
// The plan's author wrote this file, which stays until the job has ended. A node that does not find it sees
// some other store under the output's name, as when a share is not mounted.
std::string ProbeUrl(const Plan& plan);

}  // namespace nearjoin
