#include "cli/job_display.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <iostream>

#include "cli/deadline.h"
#include "job/timeline.h"
#include "plan/status.h"
#include "table/file/file_errors.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kLongestInterval{60};
// The summary leaves out the timeline of a shorter job, and the phases that took a smaller share.
constexpr double kTimelineSeconds = 5;
constexpr double kLeastShareShown = 0.01;
constexpr const char* kEraseLine = "\r\x1b[K";
// A line that wrapped could not be erased.
constexpr const char* kStopWrapping = "\x1b[?7l";
constexpr const char* kWrapAgain = "\x1b[?7h";

void WarnOfSkippedRows(const Report& report) {
  if (report.skipped_rows() == 0) return;
  spdlog::warn("skipped {} invalid rows, all listed in {}", FormatCount(report.skipped_rows()),
               report.skipped_list());
  for (const InvalidRow& row : report.skipped()) spdlog::warn("{}", Describe(row));
}

std::string DescribeColumns(const std::string& vector, bool has_ids, const std::string& id) {
  return std::format("vectors from {} and ids from {}", table::Quote(vector),
                     has_ids ? table::Quote(id) : "their positions");
}

// Columns may have been chosen unasked, and a wrong choice would otherwise go unseen.
void NameColumns(const Report& report, Console& console) {
  if (report.read_16_bit_integers())
    console.Say(
        "Vectors of 16-bit integers were read as numbers. If they hold bfloat16, pass --vector-type "
        "bfloat16.");
  const std::string queries =
      DescribeColumns(report.query_vector_column(), report.has_query_id_column(), report.query_id_column());
  const std::string base =
      DescribeColumns(report.base_vector_column(), report.has_base_id_column(), report.base_id_column());
  if (queries == base && report.has_base_vector_column())
    return console.Say("{} took {}.", report.has_dropped_rows() ? "It" : "Both tables", base);
  if (report.has_query_vector_column()) console.Say("The queries took {}.", queries);
  if (report.has_base_vector_column()) console.Say("The base took {}.", base);
}

void DrawTimeline(const Report& report, Console& console) {
  console.Say("{:<34}{:>12}{:>12}{:>9}{:>8}{:>9}{:>7}{:>11}{:>9}", "", "began", "took", "workers", "store",
              "network", "disk", "computing", "waiting");
  for (const Phase& phase : report.timeline()) {
    const double seconds = phase.ended_seconds() - phase.began_seconds();
    if (seconds < kLeastShareShown * report.seconds()) continue;
    const std::string pass =
        phase.has_pass() && report.passes() > 1 ? std::format(", pass {}", phase.pass() + 1) : "";
    std::string line = std::format("  {:<32}{:>12}{:>12}", phase.activity() + pass,
                                   FormatSeconds(phase.began_seconds()), FormatSeconds(seconds));
    if (const double percent = WorkerSeconds(phase) / 100; percent > 0) {
      line += std::format("{:>9}{:>7.0f}%{:>8.0f}%{:>6.0f}%{:>10.0f}%{:>8.0f}%", phase.workers(),
                          phase.store_seconds() / percent, phase.network_seconds() / percent,
                          phase.disk_seconds() / percent, phase.computing_seconds() / percent,
                          phase.waiting_seconds() / percent);
    }
    console.Say("{}", line);
  }
}

// See CommittedStatus.
bool HasLostReport(const JobStatus& status) {
  return status.state() == JobStatus::COMMITTED && status.report().method().empty();
}

void Summarize(const JobStatus& status, Console& console) {
  const Report& report = status.report();
  const std::string version = report.has_version() ? std::format(" (version {})", report.version()) : "";
  if (HasLostReport(status))
    return console.Say("The job wrote {}{}, which no longer has its report.", status.out(), version);
  if (report.method() == "index") {
    console.Say("Indexed {} rows in {}.", FormatCount(report.base_rows()), FormatSeconds(report.seconds()));
  } else if (report.has_dropped_rows()) {
    console.Say("Kept {} rows and dropped {} in {} ({}).",
                FormatCount(report.queries() - report.dropped_rows()), FormatCount(report.dropped_rows()),
                FormatSeconds(report.seconds()), report.method());
  } else {
    console.Say("Joined {} queries with {} base rows in {} ({}).", FormatCount(report.queries()),
                FormatCount(report.base_rows()), FormatSeconds(report.seconds()), report.method());
  }
  if (report.has_method_reason()) console.Say("It ran exactly, since {}.", report.method_reason());
  NameColumns(report, console);
  if (const Recall& recall = report.recall(); recall.sample_queries() > 0 && report.has_dropped_rows()) {
    console.Say("Recall is {:.3f} on {} held-out rows that an exact run drops.", recall.mean(),
                FormatCount(recall.sample_queries()));
  } else if (recall.sample_queries() > 0) {
    console.Say("Recall is {:.3f} on {} held-out queries, and {:.3f} for their worst tenth.", recall.mean(),
                FormatCount(recall.sample_queries()), recall.worst_tenth());
  }
  if (report.has_queries_cut_off()) {
    console.Say("Queries cut off at k, with more matches within the threshold: {}.",
                FormatCount(report.queries_cut_off()));
  }
  if (const Counters& counters = report.counters();
      counters.workers_lost() > 0 || report.resumed_tasks() > 0) {
    console.Say("Workers lost: {}. Tasks redone: {}. Tasks found already done: {}.", counters.workers_lost(),
                counters.tasks_redone(), report.resumed_tasks());
  }
  for (const SatOut& each : report.sat_out())
    console.Say("Worker {} sat out: {}", each.worker(), each.cause());
  if (report.seconds() >= kTimelineSeconds) {
    DrawTimeline(report, console);
    if (!status.waits_for().empty()) console.Say("It waited most for {}.", status.waits_for());
  }
  const uint64_t kept = report.kept_rows();
  console.Say("Wrote {} rows to {}{}{}.", FormatCount(report.result_rows() - kept), status.out(), version,
              kept > 0 ? ", and kept " + FormatCount(kept) : "");
  if (StateName(status) == kOffered)
    console.Say("The Iceberg table gets them once Python commits them, in join() or wait(..., out=table).");
}

}  // namespace

ProgressLine::ProgressLine() : on_terminal_(isatty(STDERR_FILENO) == 1), next_(Clock::now() + interval_) {}

ProgressLine::~ProgressLine() {
  if (drawn_) std::cerr << kEraseLine;
}

void ProgressLine::Show(const JobStatus& status) {
  if (Clock::now() < silent_until_) return;
  if (status.report().has_method_reason() && !std::exchange(has_told_method_, true)) {
    std::cerr << std::format("{}The join runs exactly, since {}.\n", drawn_ ? kEraseLine : "",
                             Printable(status.report().method_reason()));
  }
  if (Clock::now() < next_) return;
  drawn_ = on_terminal_;
  std::cerr << (on_terminal_ ? std::format("{}{}{}{}", kEraseLine, kStopWrapping,
                                           Printable(DescribeJob(status)), kWrapAgain)
                             : Printable(DescribeJob(status)) + '\n');
  if (on_terminal_) return;
  interval_ = std::min(interval_ * 3 / 2, kLongestInterval);
  next_ = Clock::now() + interval_;
}

void ProgressLine::Warn(const std::string& text) const {
  if (drawn_) std::cerr << kEraseLine;
  spdlog::warn("{}", text);
}

std::string DescribeJob(const JobStatus& status) {
  std::string state = StateName(status);
  const char* late = status.late() ? ", late" : "";
  if (state == kOffered)
    return std::format("offered to Iceberg in {}{}", FormatSeconds(status.report().seconds()), late);
  if (status.state() == JobStatus::COMMITTED && !HasLostReport(status))
    return std::format("{} in {}{}", state, FormatSeconds(status.report().seconds()), late);
  if (status.has_failure()) return std::format("{}: {}", state, status.failure().message());
  if (HasEnded(status)) return state;
  std::string text = status.activity().empty() ? state : status.activity();
  const bool names_cause = text.starts_with("waiting for");
  if (status.state() == JobStatus::RUNNING)
    text += std::format(": {}%", static_cast<int>(status.progress() * 100));
  if (status.queries_per_second() > 0)
    text += std::format(", {} queries/s", FormatRate(status.queries_per_second()));
  if (status.has_seconds_left()) text += std::format(", {} left", FormatSeconds(status.seconds_left()));
  text += late;
  return names_cause || status.waits_for().empty() ? text : text + "; waits for " + status.waits_for();
}

Json JobToJson(const JobStatus& status) {
  Json json = JsonOf(status);
  Json report = JsonOf(status.report());
  report.update(JsonOf(status.report().counters()));
  if (HasLostReport(status)) {
    for (auto& [name, value] : report.items()) {
      if (name != "version" && name != "partition" && name != "metric") value = nullptr;
    }
  }
  json.update(report);
  json.erase("report");
  json.erase("counters");
  return json;
}

void ReportOutcome(const JobStatus& status, Console& console) {
  console.Record(JobToJson(status));
  switch (status.state()) {
    case JobStatus::COMMITTED:
      WarnOfSkippedRows(status.report());
      if (status.report().has_empty_input())
        spdlog::warn("--{} had no rows to use, so the result has no matches", status.report().empty_input());
      if (status.late()) spdlog::warn("{}", DescribeLateness(status));
      return Summarize(status, console);
    case JobStatus::CANCELLED:
      return console.Fail(ExitCode::kCancelled, std::format("job {} was cancelled", status.job_id()));
    case JobStatus::SUPERSEDED:
      return console.Fail(ExitCode::kSuperseded,
                          std::format("job {} wrote nothing, as a later job had already replaced {}",
                                      status.job_id(), status.out()));
    default:
      return console.Fail(ToError(status.failure()));
  }
}

}  // namespace nearjoin
