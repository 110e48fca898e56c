#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include <chrono>
#include <functional>
#include <optional>
#include <thread>
#include <utility>

#include "base/shell.h"
#include "cli/commands.h"
#include "cli/connect.h"
#include "cli/deadline.h"
#include "cli/job_display.h"
#include "cli/options.h"
#include "cli/spec_options.h"
#include "job/admission.h"
#include "job/commit.h"
#include "job/linked_output.h"
#include "node/waiting_command.h"
#include "plan/folders.h"
#include "plan/spec.h"
#include "plan/status.h"
#include "store/deadline.h"
#include "store/url.h"

namespace nearjoin {
namespace {

constexpr double kSecondsToSeeOutput = 2;  // A client whose own mount hangs submits all the same.

struct JobSettings {
  JobSpec spec;
  Schedule schedule;
  std::string job_id;
  bool detach = false;
  uint32_t min_workers = 0;
  ClusterSettings cluster;
  MachineSettings machine;
};

std::string NewJobId() {
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  return std::format("{:%Y%m%d-%H%M%S}-{}", now, RandomHex(6));
}

// A cluster waits out a fault of the store for ever. One process gives up, as a rerun loses nothing.
class StorePatience {
 public:
  explicit StorePatience(const JobSettings& settings)
      : limit_(settings.cluster.patience_seconds.value_or(IsS3(settings.spec.out()) ? kS3Seconds
                                                                                    : kDiskSeconds)) {}

  void operator()(const JobStatus& status) {
    const auto now = std::chrono::steady_clock::now();
    if (std::exchange(progress_, status.progress()) != status.progress()) stuck_since_.reset();
    if (!status.has_store_fault()) return;
    if (!stuck_since_) stuck_since_ = now;
    if (now - *stuck_since_ < limit_) return;
    throw Error(ErrorKind::kUnavailable, status.store_fault(),
                "once that is mended, run the same command again to go on from here");
  }

 private:
  // An outage passes by itself, and a full disk seldom does.
  static constexpr double kS3Seconds = 300;
  static constexpr double kDiskSeconds = 30;

  std::chrono::duration<double> limit_;
  double progress_ = 0;
  std::optional<std::chrono::steady_clock::time_point> stuck_since_;
};

// The command may give up on a job whose ending is unknown, and its report then says why.
void Show(const JobStatus& latest, ProgressLine& progress, Console& console) {
  if (latest.ending_is_unknown()) console.Record(JobToJson(latest));
  if (!console.quiet) progress.Show(latest);
}

JobStatus AwaitEnding(Client& client, const JobStatus& status, Console& console,
                      const std::function<void(const JobStatus&)>& check = {}) {
  console.Record({{"job_id", status.job_id()}});
  ProgressLine progress;
  bool has_warned = false;
  return client.Await(status, [&](const JobStatus& latest) {
    if (latest.late() && !std::exchange(has_warned, true)) progress.Warn(DescribeLateness(latest));
    Show(latest, progress, console);
    if (check) check(latest);
  });
}

void Follow(Client& client, const JobStatus& status, Console& console) {
  ReportOutcome(AwaitEnding(client, status, console), console);
}

JobStatus Submit(Client& client, const std::string& job_id, const JobSettings& settings,
                 WaitingCommand& command, const Console& console) {
  ProgressLine progress;
  const auto show = [&](const JobStatus& waiting) {
    if (!console.quiet) progress.Show(waiting);
  };
  JobStatus status;
  try {
    status =
        client.Submit(job_id, settings.spec, settings.min_workers, settings.schedule, command.Age(), show);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kUnavailable) command.NoteRefusal();
    throw;
  }
  if (!settings.job_id.empty() && HasEnded(status)) {
    spdlog::warn("job {} has already ended, and this is its report; to run it again, give a new --job-id",
                 job_id);
  }
  return status;
}

JobStatus CancelAndWait(Client& client, const std::string& job_id, Console& console,
                        const JobSpec* submitted = nullptr) {
  ProgressLine progress;
  return client.Cancel(job_id, [&](const JobStatus& latest) { Show(latest, progress, console); }, submitted);
}

// A command that must wait for its output keeps its place. Tells whether the path passes a link.
bool ResolveOutput(JobSettings& settings, WaitingCommand& command) {
  StorePatience patience(settings);
  const std::string out = settings.spec.out();
  bool is_linked = false;
  const auto resolve = [&] {
    is_linked = EndOfLinks(out) != out;
    settings.spec = ResolveLinkedOutput(*OpenStore(), settings.spec);
  };
  while (const auto fault = FaultOf(resolve, /*gives_up=*/true)) {
    if (fault->kind() != ErrorKind::kUnavailable) {
      command.NoteRefusal();
      throw Error(*fault);
    }
    JobStatus status;
    SetWaitingForStore(status, fault->what());
    patience(status);
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  return is_linked;
}

// A link that is out of sight may be on a share that is away.
bool IsSwitched(const std::string& out, const std::string& file) {
  bool is_switched = false;
  const auto look = [&] { is_switched = !LeadsTo(out, file) && (IsLink(out) || OpenStore()->Stat(out)); };
  if (out != file) FaultOf(look, /*gives_up=*/true);
  return is_switched;
}

// An interrupted job that this command took up loses by its old turn, and ends with the command's own.
bool HasLostToAnEarlierJob(const JobSpec& spec, const JobStatus& accepted, const JobStatus& ending) {
  if (ending.state() != JobStatus::SUPERSEDED || ending.submitted_us() <= accepted.submitted_us())
    return false;
  Pool pool;
  return CheckOutput(*OpenStore(), {.spec = spec, .state_url = LocalStateUrl(spec)}, pool) <
         ending.submitted_us();
}

// The command's rows are still to be written, by another job.
struct BeginAgain {
  std::optional<JobStatus> left;  // The job at the file that its link has left.
};

// Empty if it was interrupted, which it has reported. Throws BeginAgain.
std::optional<JobStatus> RunOnce(const JobSettings& settings, const std::string& out, WaitingCommand& command,
                                 bool is_linked, Console& console) {
  Client client = StartInProcess(settings.spec, out, settings.machine, settings.cluster.patience_seconds);
  const char* hint = "run the same command again to go on from here";
  std::optional<JobStatus> status;
  try {
    status = Submit(client, settings.job_id, settings, command, console);
    // Once a link is switched, only the note leads a retry to the job's turn.
    if (!is_linked) command.NoteAcceptance();
    StorePatience patience(settings);
    JobStatus ending = AwaitEnding(client, *status, console, [&](const JobStatus& latest) {
      if (latest.has_store_fault() && IsSwitched(out, settings.spec.out())) throw BeginAgain{latest};
      patience(latest);
    });
    if (HasLostToAnEarlierJob(settings.spec, *status, ending)) throw BeginAgain();
    return ending;
  } catch (const Interrupted&) {  // NOLINT(bugprone-empty-catch)
  }
  // This exit code says that the output is as it was, so a job that has begun to commit is seen to its end.
  try {
    if (status) status = client.Halt(status->job_id());
    if (!status || status->state() == JobStatus::QUEUED) {
      console.Fail(ExitCode::kInterrupted, "interrupted", hint);
      return std::nullopt;
    }
    if (!HasEnded(*status))
      spdlog::warn("the job is already ending; press Ctrl-C again to leave without waiting");
    return AwaitEnding(client, *status, console, StorePatience(settings));
  } catch (const Interrupted&) {
    console.Fail(ExitCode::kInterrupted, "interrupted again, so the job may have committed", hint);
    return std::nullopt;
  }
}

// Readers go by the link. If that is switched, the command begins again with its place in the order. Its note
// stays until it has committed where they look.
void RunInProcess(const JobSettings& asked, Console& console) {
  const std::string& out = asked.spec.out();
  const int64_t began_us = absl::ToUnixMicros(absl::Now());
  for (WaitingCommand command(asked.job_id, asked.spec);; command.BeginAgain()) {
    JobSettings settings = asked;
    const bool is_linked = ResolveOutput(settings, command);
    std::optional<JobStatus> ending;
    try {
      ending = RunOnce(settings, out, command, is_linked, console);
    } catch (const BeginAgain& again) {
      if (again.left) LeaveFile(*OpenStore(), settings.spec, again.left->job_id());
      continue;
    }
    if (!ending) return;
    const bool has_committed = ending->state() == JobStatus::COMMITTED;
    const bool has_rows = has_committed || ending->state() == JobStatus::SUPERSEDED;
    if (has_rows && IsSwitched(out, settings.spec.out())) continue;
    if (has_committed) command.NoteAcceptance();
    if (ending->submitted_us() < began_us) command.NoteEarlierTurn();
    ending->set_out(out);
    return ReportOutcome(*ending, console);
  }
}

std::string OptionsOf(const ClusterSettings& settings) {
  return " --cluster " + ForShell(settings.cluster) +
         (settings.credentials.empty() ? "" : " --credentials " + ForShell(settings.credentials));
}

void RunOnCluster(const JobSettings& settings, Console& console) {
  console.cluster_options = OptionsOf(settings.cluster);
  if (settings.machine.threads != 0 || settings.machine.memory_bytes != 0) {
    spdlog::warn("--threads and --memory have no effect with --cluster: its workers have their own");
  }
  if (!settings.machine.scratch.folder.empty() || settings.machine.scratch.most_bytes) {
    spdlog::warn("--scratch and --scratch-size have no effect with --cluster: its workers have their own");
  }
  SetDeadlines(Deadlines::kOnAll, kSecondsToSeeOutput);
  Client client = ConnectToCluster(settings.cluster);
  const std::string job_id = settings.job_id.empty() ? NewJobId() : settings.job_id;
  console.Record({{"job_id", job_id}});
  std::optional<JobStatus> accepted;
  try {
    {
      WaitingCommand command(job_id, settings.spec, client.key());
      accepted = Submit(client, job_id, settings, command, console);
      command.NoteAcceptance();
    }
    if (!settings.detach || HasEnded(*accepted)) return Follow(client, *accepted, console);
    if (accepted->late()) spdlog::warn("{}", DescribeLateness(*accepted));
    console.Record(JobToJson(*accepted));
    console.Say("{}", job_id);
  } catch (const Interrupted&) {
    spdlog::warn("cancelling job {}; press Ctrl-C again to leave without waiting", job_id);
    // If the id is another job's, this is refused, and that job is left alone.
    const JobStatus outcome = CancelAndWait(client, job_id, console, accepted ? nullptr : &settings.spec);
    if (outcome.state() != JobStatus::CANCELLED) return ReportOutcome(outcome, console);
    console.Record(JobToJson(outcome));
    console.Fail(ExitCode::kInterrupted, std::format("interrupted; job {} was cancelled", job_id));
  } catch (const Error& error) {
    if (!accepted || error.kind() != ErrorKind::kUnavailable) throw;
    throw Error(
        error.kind(), error.what(),
        std::format("the job goes on when the cluster is back; follow it with `nearjoin wait {}`", job_id));
  }
}

void RunJob(JobSettings& settings, Console& console) {
  JobSpec& spec = settings.spec;
  SettleDedup(spec);
  spec.set_single_file(spec.kind() == JobSpec::JOIN && spec.out().ends_with(".parquet"));
  ValidateSpec(spec);
  if (!HasThreshold(spec)) spec.clear_k_is_default();  // To name the default then changes nothing.
  settings.cluster.cluster.empty() ? RunInProcess(settings, console) : RunOnCluster(settings, console);
}

void Wait(JobSettings& settings, Console& console) {
  console.cluster_options = OptionsOf(settings.cluster);
  Client client = ConnectToCluster(settings.cluster);
  Follow(client, client.Watch(settings.job_id, {}), console);
}

void Cancel(JobSettings& settings, Console& console) {
  Client client = ConnectToCluster(settings.cluster);
  const JobStatus status = CancelAndWait(client, settings.job_id, console);
  console.Record(JobToJson(status));
  if (status.state() != JobStatus::CANCELLED) {
    throw Error(ErrorKind::kUsage,
                std::format("it is too late to cancel job {}: {}", status.job_id(), DescribeJob(status)));
  }
  console.Say("Job {} is cancelled.", status.job_id());
}

void AddRunningOptions(CLI::App& command, JobSettings& settings, const char* table = "--base") {
  command.get_option(table)->required();
  command.get_option("--out")->required();
  AddMachineOptions(command, settings.machine, "without --cluster");
  CLI::Option* cluster = AddClusterOptions(command, settings.cluster);
  command
      .add_option("--job-id", settings.job_id,
                  "Name the job, so that running the command again starts no second one")
      ->each(ValidateJobId)
      ->type_name("ID")
      ->group("Running");
  command.add_flag("--detach", settings.detach, "Print the job's id once it is accepted, and do not wait")
      ->needs(cluster)
      ->group("Running");
  command
      .add_option("--min-workers", settings.min_workers,
                  "Wait, for as long as it takes, until so many workers are up")
      ->transform(AtLeastOne())
      ->needs(cluster)
      ->type_name("N")
      ->group("Running");
  command
      .add_option_function<std::string>(
          "--deadline",
          [&settings](const std::string& text) {
            settings.schedule.set_deadline_us(
                absl::ToUnixMicros(ParseDeadline(text, absl::Now(), absl::LocalTimeZone())));
          },
          "Warn if the job will end after this: 06:00, 2027-01-06T06:00Z or 4h")
      ->type_name("TIME")
      ->group("Running");
  command
      .add_option_function<int32_t>(
          "--priority", [&settings](int32_t priority) { settings.schedule.set_priority(priority); },
          "The highest gets workers first, also from running jobs (default: 0)")
      ->transform(WholeNumber(INT32_MIN, INT32_MAX))
      ->needs(cluster)
      ->type_name("N")
      ->group("Running");
}

void AddJobChoice(const Subcommand<JobSettings>& command) {
  command.app.add_option("job,--job-id", command.settings.job_id, "The job's id")
      ->type_name("ID")
      ->required();
  AddClusterOptions(command.app, command.settings.cluster)->required();
}

}  // namespace

void AddJobCommands(CLI::App& app, Console& console) {
  const auto join =
      AddCommand(app, "join", "Find the k nearest base rows of every query row", console, RunJob);
  AddJoinOptions(join.app, join.settings.spec);
  join.app.get_option("--queries")->required();
  AddRunningOptions(join.app, join.settings);

  const auto dedup =
      AddCommand(app, "dedup", "Tell which rows to keep, and which are near an earlier one", console, RunJob);
  AddDedupOptions(dedup.app, dedup.settings.spec);
  AddRunningOptions(dedup.app, dedup.settings, "--table");

  const auto index = AddCommand(app, "index", "Build or refresh an index of a base table", console, RunJob);
  AddIndexOptions(index.app, index.settings.spec);
  AddRunningOptions(index.app, index.settings);

  AddJobChoice(AddCommand(app, "wait", "Follow a job on a cluster until it ends", console, Wait));
  AddJobChoice(AddCommand(app, "cancel", "Cancel a job on a cluster", console, Cancel));
}

}  // namespace nearjoin
