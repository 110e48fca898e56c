#include <algorithm>
#include <chrono>
#include <ranges>

#include "cli/commands.h"
#include "cli/connect.h"
#include "cli/job_display.h"
#include "cli/options.h"

namespace nearjoin {
namespace {

constexpr int kEventsShown = 5;

struct StatusSettings {
  std::string job_id;
  ClusterSettings cluster;
};

void SayJob(const JobStatus& job, Console& console) {
  console.Say("Job {} -> {}: {}", job.job_id(), job.out(), DescribeJob(job));
}

void SayCluster(const ClusterStatus& status, Console& console) {
  uint32_t alive = 0;
  uint64_t threads = 0;
  uint64_t memory_bytes = 0;
  for (const WorkerStatus& worker : status.workers() | std::views::filter(&WorkerStatus::alive)) {
    ++alive;
    threads += worker.threads();
    memory_bytes += worker.memory_bytes();
  }
  console.Say("Workers: {} alive, with {} threads and {} in all", alive, threads, FormatBytes(memory_bytes));
  for (const WorkerStatus& worker : status.workers()) {
    if (!worker.sits_out().empty()) {
      console.Say("Worker {} sits out: {}", worker.address(), worker.sits_out());
    } else if (!worker.alive() || worker.straggler()) {
      console.Say("Worker {} is {}", worker.address(), worker.alive() ? "slow" : "lost");
    }
  }
  if (status.jobs().empty()) console.Say("No jobs");
  for (const JobStatus& job : status.jobs()) {
    if (job.state() != JobStatus::RUNNING) continue;
    console.Say("Job {} -> {}: {}; on {} of {} workers", job.job_id(), job.out(), DescribeJob(job),
                std::ranges::count(status.workers(), job.job_id(), &WorkerStatus::job_id), alive);
  }
  for (const JobStatus& job : status.jobs()) {
    if (job.state() != JobStatus::RUNNING) SayJob(job, console);
  }
  for (const Event& event :
       status.events() | std::views::drop(std::max(0, status.events_size() - kEventsShown))) {
    console.Say("{:%F %T} UTC: {}", std::chrono::sys_seconds(std::chrono::seconds(event.time_ms() / 1000)),
                event.text());
  }
}

void ShowStatus(StatusSettings& settings, Console& console) {
  Client client = ConnectToCluster(settings.cluster);
  if (!settings.job_id.empty()) {
    const JobStatus job = client.Look(settings.job_id);
    console.Record(JobToJson(job));
    return SayJob(job, console);
  }
  const ClusterStatus status = client.Survey();
  Json json = JsonOf(status);
  std::ranges::transform(status.jobs(), json["jobs"].begin(), JobToJson);
  console.Record(json);
  SayCluster(status, console);
  console.Say("Status page: {} (it asks for the token in {})", status.page_url(), kPageTokenName);
}

}  // namespace

void AddStatusCommand(CLI::App& app, Console& console) {
  const auto status =
      AddCommand(app, "status", "Show a cluster's workers and jobs, or one job", console, ShowStatus);
  status.app.add_option("job,--job-id", status.settings.job_id, "Show only this job")->type_name("ID");
  AddClusterOptions(status.app, status.settings.cluster)->required();
}

}  // namespace nearjoin
