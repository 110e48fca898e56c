#include "plan/folders.h"

#include <algorithm>
#include <filesystem>
#include <format>
#include <regex>

#include "delta/layout.h"
#include "plan/build.h"
#include "store/store.h"
#include "store/url.h"

namespace nearjoin {
namespace {

std::string RunFolder(const Plan& plan, const char* name) {
  return JobFile(plan.state_url(), plan.job_id(), name) + "/" + JobRunOf(plan);
}

std::string RevisionFolder(const Plan& plan, const char* name, uint32_t revision) {
  const std::string folder = std::format("{}.{}", RunFolder(plan, name), kBuildGeneration);
  return revision == 0 ? folder : std::format("{}+{}", folder, revision);
}

// Some readers take a partition's value from the path, and not from the log.
std::string InPartition(const Plan& plan, const std::string& folder) {
  const OutputPartition& partition = plan.spec().partition();
  return plan.spec().has_partition() ? std::format("{}/{}={}", folder, partition.key(), partition.value())
                                     : folder;
}

}  // namespace

std::string OpeningPlanIdOf(const Plan& plan) { return JobRunOf(plan) + "+opening"; }

std::string NextPlanIdOf(const Plan& plan) {
  if (plan.run_id() == OpeningPlanIdOf(plan)) return JobRunOf(plan);
  return std::format("{}+{}", JobRunOf(plan), plan.revision() + 1);
}

void TakeNextNumber(Plan& plan) {
  plan.set_run_id(NextPlanIdOf(plan));
  if (plan.run_id() != JobRunOf(plan)) plan.set_revision(plan.revision() + 1);
}

uint32_t RevisionOf(const std::string& run_id) {
  return std::strtoul(run_id.c_str() + JobRunOf(run_id).size(), nullptr, 10);
}

void BeginRevision(Plan& plan) {
  TakeNextNumber(plan);
  plan.clear_is_tentative();
  plan.clear_heritage();
}

std::string JobRunOf(const std::string& run_id) { return run_id.substr(0, run_id.find('+')); }

std::string LocalStateUrl(const JobSpec& spec) {
  if (!spec.single_file()) return spec.out() + "/" + delta::kStateFolder;
  const size_t name = spec.out().rfind('/') + 1;
  return std::format("{}.{}.nearjoin", spec.out().substr(0, name), spec.out().substr(name));
}

std::optional<std::string> OutputAround(const std::string& state_url) {
  const size_t slash = state_url.rfind('/');
  const std::string name = state_url.substr(slash + 1);
  if (name == delta::kStateFolder) return state_url.substr(0, slash);
  std::smatch file;
  if (!std::regex_match(name, file, std::regex(R"(\.([^/]+)\.nearjoin)"))) return std::nullopt;
  return state_url.substr(0, slash + 1) + file.str(1);
}

std::string EndOfLinks(const std::string& url) {
  const std::vector<std::string> paths = PathsAlongLinks(url);
  return paths.empty() ? url : paths.back();
}

bool IsSamePlace(const std::string& one, const std::string& other) {
  if (!one.starts_with('/') || !other.starts_with('/') || one == other)
    return one == other && (one.starts_with('/') || IsS3(one));
  const std::string real = FollowLinks(one);
  return !real.empty() && real == FollowLinks(other);
}

std::string FileBehindLinks(const std::string& out) {
  if (IsS3(out)) return out;
  const size_t slash = out.rfind('/');
  const std::string folder = out.substr(0, std::max<size_t>(slash, 1));
  const std::string file = FollowLinks(out);
  // The user's spelling stays where it can, since other nodes may reach the folder by other links.
  if (file.empty() || file == std::filesystem::path(FollowLinks(folder)) / out.substr(slash + 1)) return out;
  return SpellThrough(folder, file).value_or(file);
}

std::string FindSideFolder(const JobSpec& spec) {
  JobSpec target = spec;
  target.set_out(FileBehindLinks(spec.out()));
  return LocalStateUrl(target);
}

std::string JobFile(const std::string& state_url, const std::string& job_id, const std::string& name) {
  return std::format("{}/jobs/{}/{}", state_url, job_id, name);
}

std::string WorkingFolder(const Plan& plan) { return RevisionFolder(plan, kWorkingFolder, plan.revision()); }

std::string WorkingFile(const Plan& plan, uint32_t revision, uint32_t step, uint32_t index) {
  return std::format("{}/step-{}-task-{}", RevisionFolder(plan, kWorkingFolder, revision), step, index);
}

std::string WaypointFile(const Plan& plan, uint64_t name) {
  return std::format("{}/waypoint-{:016x}", RevisionFolder(plan, kWorkingFolder, /*revision=*/0), name);
}

std::string SkippedFolder(const Plan& plan) {
  const std::string folder = RevisionFolder(plan, "skipped", plan.revision());
  // After a restore, two plans may have had one revision's number.
  return plan.fingerprint() == 0 ? folder : std::format("{}-{:016x}", folder, plan.fingerprint());
}

std::string PartRoot(const Plan& plan) {
  if (!plan.spec().single_file()) return plan.spec().out();
  if (!plan.side_folder().empty())
    return std::format("{}/{}/{}", plan.side_folder(), kRunsFolder, JobRunOf(plan));
  const std::string beside = LocalStateUrl(plan.spec());
  return plan.state_url() == beside ? RunFolder(plan, kWorkingFolder) : beside + "-" + JobRunOf(plan);
}

std::string PartFolder(const Plan& plan) { return InPartition(plan, delta::DataFolder(JobRunOf(plan))); }

std::string CompanionFolder(const Plan& plan) {
  return InPartition(plan, delta::CompanionFolder(JobRunOf(plan)));
}

std::string JobMarkerUrl(const Plan& plan) {
  return std::format("{}/{}/{}", PartRoot(plan), CompanionFolder(plan), kJobMarkerName);
}

std::string ProposalsFolder(const Plan& plan) { return InPartition(plan, plan.spec().out() + "/_offers"); }

std::string JobMarkersFolder(const Plan& plan) {
  if (!plan.spec().single_file()) return std::format("{}/{}", plan.spec().out(), delta::kCompanionRoot);
  return plan.side_folder().empty() ? LocalStateUrl(plan.spec()) : plan.side_folder();
}

}  // namespace nearjoin
