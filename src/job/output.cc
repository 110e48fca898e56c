#include "job/output.h"

#include <google/protobuf/util/json_util.h>

#include <format>

#include "base/hash.h"
#include "job/admission.h"
#include "job/commit.h"

namespace nearjoin {

std::string DigestOf(JobSpec options) {
  options.clear_out();
  return std::format("{:016x}", Hash(EssenceOf(options)));
}

std::string DigestOfNote(const std::string& json) {
  JobSpec options;
  return google::protobuf::util::JsonStringToMessage(json, &options).ok() ? DigestOf(options) : "";
}

JobStatus CommittedStatus(const Plan& plan, const std::string& run, int64_t turn,
                          std::optional<Report> report) {
  JobStatus status = StatusOf(plan);
  status.set_run_id(run);
  status.set_submitted_us(turn);
  status.set_state(JobStatus::COMMITTED);
  status.set_progress(1);
  if (!report) {
    report.emplace().set_metric(plan.spec().metric());
    if (plan.spec().has_partition()) *report->mutable_partition() = plan.spec().partition();
  }
  *status.mutable_report() = std::move(*report);
  return status;
}

Error LostOptionsError(const Plan& plan) {
  return {ErrorKind::kUsage,
          std::format("job id '{}' was used before for {}, which no longer has its options", plan.job_id(),
                      plan.spec().out()),
          "that job has committed; give any other its own --job-id"};
}

}  // namespace nearjoin
