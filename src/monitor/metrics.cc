#include "monitor/metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <format>
#include <map>

#include "plan/status.h"

namespace nearjoin {
namespace {

class Metrics {
 public:
  void Gauge(const std::string& name, const std::string& help, double value,
             const prometheus::Labels& labels = {}) {
    prometheus::BuildGauge().Name("nearjoin_" + name).Help(help).Register(registry_).Add(labels).Set(value);
  }

  void Counter(const std::string& name, const std::string& help, double value,
               const prometheus::Labels& labels) {
    prometheus::BuildCounter()
        .Name("nearjoin_" + name)
        .Help(help)
        .Register(registry_)
        .Add(labels)
        .Increment(value);
  }

  std::string Text() const { return prometheus::TextSerializer().Serialize(registry_.Collect()); }

 private:
  prometheus::Registry registry_;
};

void AddWorkers(const ClusterStatus& status, Metrics& metrics) {
  const auto alive = std::ranges::count_if(status.workers(), &WorkerStatus::alive);
  metrics.Gauge("workers", "Workers, by state.", alive, {{"state", "alive"}});
  metrics.Gauge("workers", "Workers, by state.", status.workers_size() - alive, {{"state", "lost"}});
  metrics.Gauge("stragglers", "Workers far slower than the rest.",
                std::ranges::count_if(status.workers(), &WorkerStatus::straggler));
  metrics.Gauge("workers_sitting_out", "Workers that take no part in the running job, or in the last one.",
                std::ranges::count_if(status.workers(),
                                      [](const WorkerStatus& worker) { return !worker.sits_out().empty(); }));
  for (const WorkerStatus& worker : status.workers()) {
    if (!worker.alive()) continue;
    const prometheus::Labels labels = {{"worker", worker.address()}};
    metrics.Gauge("worker_pairs_per_second", "Scoring speed while busy.", worker.pairs_per_second(), labels);
    metrics.Gauge("worker_busy_ratio", "Share of the running job's time spent scoring.", worker.busy_share(),
                  labels);
  }
}

void AddJob(const JobStatus& job, Metrics& metrics) {
  const prometheus::Labels labels = {{"job_id", job.job_id()}};
  metrics.Gauge("job_progress_ratio", "Share of the job that is done.", job.progress(), labels);
  metrics.Gauge("job_queries_per_second", "Recent rate of the job.", job.queries_per_second(), labels);
  if (job.has_seconds_left())
    metrics.Gauge("job_remaining_seconds", "Estimated time left.", job.seconds_left(), labels);
  if (job.has_deadline_us() && !HasEnded(job))
    metrics.Gauge("job_late", "1 if the job is predicted to miss its deadline.", job.late() ? 1 : 0, labels);
  const Counters& counters = job.report().counters();
  for (int number = 0; number < Counters::descriptor()->field_count(); ++number) {
    const auto* field = Counters::descriptor()->field(number);
    metrics.Counter(std::format("job_{}_total", field->name()),
                    std::format("The job's {} so far.", field->name()),
                    Counters::GetReflection()->GetUInt64(counters, field), labels);
  }
}

}  // namespace

std::string FormatMetrics(const ClusterStatus& status) {
  Metrics metrics;
  metrics.Gauge("leader", "1 on the leading coordinator, and 0 on a standby.", status.leading() ? 1 : 0);
  if (!status.leading()) return metrics.Text();
  AddWorkers(status, metrics);
  std::map<std::string, int> counts{{kOffered, 0}};
  for (int state = JobStatus::State_MIN; state <= JobStatus::State_MAX; ++state)
    counts[StateName(static_cast<JobStatus::State>(state))] = 0;
  std::map<std::string, double> latest_endings;
  for (const JobStatus& job : status.jobs()) {
    ++counts[StateName(job)];
    if (job.state() != JobStatus::REFUSED) AddJob(job, metrics);
    if (job.state() == JobStatus::RUNNING) {
      metrics.Gauge("job_workers", "Workers that work on the job.",
                    std::ranges::count(status.workers(), job.job_id(), &WorkerStatus::job_id),
                    {{"job_id", job.job_id()}});
    }
    if (!HasEnded(job)) continue;
    double& latest = latest_endings[StateName(job)];
    latest = std::max(latest, static_cast<double>(job.submitted_us()) / 1e6 + job.report().seconds());
  }
  for (const auto& [state, count] : counts)
    metrics.Gauge("jobs", "Unfinished and recent jobs, by state.", count, {{"state", state}});
  for (const auto& [state, seconds] : latest_endings) {
    metrics.Gauge("last_ending_timestamp_seconds", "When a job last ended in this state.", seconds,
                  {{"state", state}});
  }
  return metrics.Text();
}

}  // namespace nearjoin
