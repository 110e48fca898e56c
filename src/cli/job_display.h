// How a job is shown: while it runs, and once it has ended.
#pragma once

#include <chrono>
#include <string>

#include "cli/console.h"
#include "plan/job.pb.h"

namespace nearjoin {

// On a terminal it keeps one line up to date. In a log it adds lines, ever more rarely.
// A short job shows nothing.
class ProgressLine {
 public:
  ProgressLine();
  ~ProgressLine();
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;

  void Show(const JobStatus& status);
  void Warn(const std::string& text) const;

 private:
  const bool on_terminal_;
  std::chrono::seconds interval_{2};
  std::chrono::steady_clock::time_point next_;
  const std::chrono::steady_clock::time_point silent_until_ = next_;
  bool drawn_ = false;
  bool has_told_method_ = false;
};

// A few words, such as "scoring: 42%, 1.2M queries/s, 3 min 20 s left".
std::string DescribeJob(const JobStatus& status);

// The status, with its report and the report's counters at the top level.
Json JobToJson(const JobStatus& status);

// Prints the summary of a job that committed, or fails the command with the reason why it did not.
void ReportOutcome(const JobStatus& status, Console& console);

}  // namespace nearjoin
