#include "plan/folders.h"

#include <format>

#include "delta/publish.h"

namespace nearjoin {

std::string JobFile(const std::string& state_url, const std::string& job_id, const std::string& name) {
  return std::format("{}/jobs/{}/{}", state_url, job_id, name);
}

std::string ScratchFolder(const Plan& plan) {
  return JobFile(plan.state_url(), plan.job_id(), kScratch) + "/" + plan.run_id();
}
std::string SkippedFolder(const Plan& plan) {
  return JobFile(plan.state_url(), plan.job_id(), "skipped") + "/" + plan.run_id();
}
std::string PartRoot(const Plan& plan) {
  return plan.spec().single_file() ? ScratchFolder(plan) : plan.spec().out();
}
std::string PartFolder(const Plan& plan) { return delta::DataFolder(plan.run_id()); }

}  // namespace nearjoin
