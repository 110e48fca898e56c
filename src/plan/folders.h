// Where a job's files lie in the store. docs/formats.md gives the layout.
#pragma once

#include <optional>
#include <string>

#include "plan/plan.pb.h"

namespace nearjoin {

// A job run is one accepted use of a job's id. Its opening and each revision of its plan have a plan id of
// their own, which adds a suffix to the name of the job run's folders and commit, which JobRunOf gives.
std::string OpeningPlanIdOf(const Plan& plan);
std::string NextPlanIdOf(const Plan& plan);
void TakeNextNumber(Plan& plan);
uint32_t RevisionOf(const std::string& run_id);
// It inherits nothing.
void BeginRevision(Plan& plan);
std::string JobRunOf(const std::string& run_id);
inline std::string JobRunOf(const Plan& plan) { return JobRunOf(plan.run_id()); }
inline std::string JobOfJobRun(const std::string& run) { return run.substr(0, run.rfind('-')); }

inline constexpr const char* kWorkingFolder = "scratch";

// Where a job without a cluster keeps its records: inside or beside its output, which is no link to a file.
// See job/linked_output.h.
std::string LocalStateUrl(const JobSpec& spec);
// The output whose records those are. Empty if no job without a cluster keeps any there.
std::optional<std::string> OutputAround(const std::string& state_url);
// The path after its last link, even if nothing is there.
std::string EndOfLinks(const std::string& url);
// By way of links. False for anything but two URLs.
bool IsSamePlace(const std::string& one, const std::string& other);
std::string FileBehindLinks(const std::string& out);
// What all jobs for one .parquet output share. It lies beside the file that links lead to.
std::string FindSideFolder(const JobSpec& spec);
inline constexpr const char* kRunsFolder = "runs";

std::string JobFile(const std::string& state_url, const std::string& job_id, const std::string& name);
inline constexpr const char* kPlanName = "plan.json";
// Has the records of commands that were put off. See Ledger::NoteTry.
inline constexpr const char* kTriesFolder = "scratch/tries";
inline std::string TriesFolder(const std::string& state_url, const std::string& job_id) {
  return JobFile(state_url, job_id, kTriesFolder);
}

// Each generation of builds and each revision of the plan has its own two folders, since it cuts the work in
// its own way.
std::string WorkingFolder(const Plan& plan);
std::string SkippedFolder(const Plan& plan);
// The product that a task of this or an earlier revision has stored.
std::string WorkingFile(const Plan& plan, uint32_t revision, uint32_t step, uint32_t index);
std::string WaypointFile(const Plan& plan, uint64_t name);

// A part's path is relative to PartRoot, which is always on the output's store. This job's own parts are in
// PartFolder, and its other files in CompanionFolder. Both are relative to the root too.
std::string PartRoot(const Plan& plan);
std::string PartFolder(const Plan& plan);
std::string CompanionFolder(const Plan& plan);
// The coordinator that made the plan wrote this file, and it stays until the job has ended. A node that
// cannot find it is looking at some other folder with the output's name, as when a share is not mounted.
std::string JobMarkerUrl(const Plan& plan);
// The markers of all unfinished jobs for the plan's output lie below this folder.
std::string JobMarkersFolder(const Plan& plan);

// The name alone tells, since Iceberg's removal of orphan files may take any other mark.
inline bool IsIcebergFolder(const std::string& out) { return out.ends_with(".nearjoin-iceberg"); }
// Has the offers for the rows of an Iceberg table that the job replaces. See job/iceberg_output.h.
std::string ProposalsFolder(const Plan& plan);

}  // namespace nearjoin
