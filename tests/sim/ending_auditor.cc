#include "sim/ending_auditor.h"

#include <algorithm>
#include <filesystem>
#include <ranges>

#include "job/verdict.pb.h"
#include "plan/folders.h"
#include "plan/records.h"
#include "sim/cast.h"
#include "sim/command.h"

namespace nearjoin::sim {
namespace {

using Change = WatchedStore::Change;

std::string NameOf(const std::string& url) { return std::filesystem::path(url).filename(); }

std::string NameOf(JobStatus::State state) { return std::string(JobStatus::State_Name(state)); }

// Of a file in a run's own folder.
std::string RunInPath(const std::string& url, std::string_view parent) {
  const size_t start = url.rfind(parent) + parent.size();
  return url.substr(start, url.find('/', start) - start);
}

bool IsVerdict(const std::string& url) {
  return NameOf(url).starts_with("_verdict") || url.find("/.verdicts/") != std::string::npos;
}

// Of an outcome or an ending.
JobStatus StatusIn(Store& folder, const std::string& url) {
  Outcome outcome;
  ReadRecord(folder, url, outcome);
  return outcome.status();
}

}  // namespace

EndingAuditor::EndingAuditor(World& world, std::string out, bool is_calm)
    : world_(world), out_(std::move(out)), is_calm_(is_calm) {}

void EndingAuditor::Expect(const Job& job, std::vector<Match> rows, bool is_local) {
  jobs_[job.id] = {.partition = job.spec.partition().value(), .rows = std::move(rows), .is_local = is_local};
}

const EndingAuditor::Command& EndingAuditor::JobOf(const std::string& run_id) const {
  return jobs_.at(JobOfJobRun(run_id));
}

OutputHistory::Commit EndingAuditor::CommitOf(const std::string& run_id) const {
  return {run_id, runs_.at(run_id).turn, JobOf(run_id).partition};
}

std::optional<JobStatus::State> EndingAuditor::Recorded(const std::string& run_id,
                                                        const std::string& stem) const {
  const bool is_local = JobOf(run_id).is_local;
  WatchedStore* folder = is_local ? runs_.at(run_id).home : world_.mounts.at(kStateUrl);
  if (folder == nullptr) return std::nullopt;
  const std::string prefix = std::format("/jobs/{}/{}", JobOfJobRun(run_id), stem);
  for (const ObjectInfo& file : folder->List(is_local ? kOutputsUrl : kStateUrl)) {
    if (file.url.find(prefix) == std::string::npos) continue;
    if (const JobStatus status = StatusIn(*folder, file.url); status.run_id() == run_id)
      return status.state();
  }
  return std::nullopt;
}

std::optional<JobStatus::State> EndingAuditor::VerdictOf(const std::string& run_id) const {
  WatchedStore& home = *runs_.at(run_id).home;
  // Of a file's verdicts, the last counts.
  for (const ObjectInfo& file : home.List(kOutputsUrl) | std::views::reverse) {
    nearjoin::Verdict verdict;
    if (IsVerdict(file.url) && file.url.find(run_id) != std::string::npos &&
        ReadRecord(home, file.url, verdict))
      return verdict.outcome().status().state();
  }
  return std::nullopt;
}

void EndingAuditor::NoteWriter(Run& run) const {
  run.was_given_up |= clean_gives_up_ && world_.store.writer->address == kJanitor;
}

void EndingAuditor::OnChange(WatchedStore& folder, const std::string& url, Change change) {
  const bool is_entry = IsLogEntry(url, out_);
  if ((is_entry && change != Change::kCreated) || (IsVerdict(url) && change == Change::kReplaced) ||
      (IsVerdict(url) && change == Change::kDeleted && !is_file())) {
    return world_.Fail(std::format("{} is overwritten or deleted", url));
  }
  if (change == Change::kDeleted) return CheckDeletion(folder, url);
  if (is_entry || url == out_) ReachIfHidden("PUBLISHED");
  if (const auto voided = is_entry ? VoidedRun(url, folder.Get(url).value()) : std::nullopt) {
    reached_.insert("VOID_ENTRY");
    NoteWriter(runs_[*voided]);
    if (OutputHistory(folder, out_).CommitsOf(*voided) > 0)
      world_.Fail(std::format("{} is voided after it was published", *voided));
  } else if (is_entry || url == out_) {
    CheckCommit(folder);
  } else if (NameOf(url) == kJobMarkerName && url.find("/_data/") != std::string::npos) {
    Run& run = runs_[RunInPath(url, "/_data/")];
    if (run.home == nullptr || (run.home->is_deleted && run.turn == 0))
      std::tie(run.home, run.marker_url) = std::pair(&folder, url);
    if (&folder != world_.mounts.at(kOutputsUrl)) reached_.insert("DRAFTED_ON_A_BARE_MOUNT");
  } else if (IsVerdict(url)) {
    for (auto& [run_id, run] : runs_) {
      if (run.home != &folder || url.find(run_id) == std::string::npos) continue;
      run.has_had_verdict = true;
      NoteWriter(run);
    }
  } else if (url.starts_with(std::string(kStateUrl) + "/epochs/")) {
    ++epochs_;
  } else if (url.find("/jobs/") != std::string::npos) {
    OnRecord(folder, url);
  }
}

void EndingAuditor::OnRecord(WatchedStore& folder, const std::string& url) {
  const std::string name = NameOf(url);
  if (Plan plan; name == kPlanName && ReadRecord(folder, url, plan)) {
    Run& run = runs_[JobRunOf(plan)];
    run.turn = plan.submitted_us();
    run.pinned_version = plan.pinned_version();
  }
  if (Outcome outcome; name.starts_with("outcome") && ReadRecord(folder, url, outcome)) {
    Run& run = runs_[outcome.status().run_id()];
    for (const Part& part : outcome.parts()) run.parts.insert(part.path());
    NoteWriter(run);
  }
  if (!name.starts_with("ending")) return;
  const JobStatus ending = StatusIn(folder, url);
  Run& run = runs_[ending.run_id()];
  NoteWriter(run);
  const bool is_abort = ending.state() == JobStatus::CANCELLED || ending.state() == JobStatus::FAILED;
  run.ended_blind = is_abort && !run.has_had_verdict && (!is_calm_ || JobOf(ending.run_id()).met_upheaval);
  if (run.ended_blind) reached_.insert("ENDED_BY_A_WITNESS");
}

void EndingAuditor::CheckCommit(WatchedStore& folder) {
  const OutputHistory history(folder, out_);
  const std::string& run_id = history.commits.at(history.commits.size() - 1).run_id;
  const Run& run = runs_.at(run_id);
  const Command& job = JobOf(run_id);
  const auto require = [&](bool holds, const std::string& otherwise) {
    if (!holds) world_.Fail(std::format("{} is published {}", run_id, otherwise));
  };
  require(run.home == &folder, "in another folder than that of its marker");
  require(history.CommitsOf(run_id) == 1, "twice");
  const auto job_id_of = [](const OutputHistory::Commit& commit) { return JobOfJobRun(commit.run_id); };
  require(
      !is_file() || !job.is_local || std::ranges::count(history.commits, JobOfJobRun(run_id), job_id_of) == 1,
      "after another run of its id");
  require(!history.voided.contains(run_id), "after it was voided");
  // Only a restore of the output can have taken a reported commit.
  if (run.told && !run.lost_commit) require(false, "after it was reported as " + NameOf(*run.told));
  for (const OutputHistory::Commit& other : history.commits) {
    require(other.partition != job.partition || !JobOf(other.run_id).earlier.contains(run_id),
            std::format("over {}, which was submitted after it", other.run_id));
  }
  require(ReadRows(folder, out_, job.partition) == job.rows, "with wrong rows, or without a file");
  if (run.was_restored) reached_.insert("PUBLISHED_AFTER_A_RESTORE");
}

bool EndingAuditor::MayStillCommit(const std::string& run_id) const {
  const Run& run = runs_.at(run_id);
  const OutputHistory history(*run.home, out_);
  return !history.Settles(run_id) && !history.Supersedes(CommitOf(run_id)) && !run.told &&
         run.home->Stat(run.marker_url) && !Recorded(run_id, "ending") &&
         VerdictOf(run_id).value_or(Recorded(run_id, "outcome").value_or(JobStatus::FAILED)) ==
             JobStatus::COMMITTED;
}

void EndingAuditor::CheckDeletion(WatchedStore& folder, const std::string& url) {
  const bool is_by_clean = world_.store.writer->address == kJanitor;
  if (url != out_ && !url.ends_with(".pq")) return;
  if (LiveFiles(folder, out_).contains(url))
    return world_.Fail(std::format("{} is deleted under its readers", url));
  const std::string run_id = RunInPath(url, "/data/");
  const Run& run = runs_.at(run_id);
  if (run.home == &folder && run.parts.contains(url.substr(url.rfind("/data/") + 1)) &&
      MayStillCommit(run_id))
    world_.Fail(std::format("{} is deleted, although its run may still commit", url));
  if (!is_by_clean) return;
  ReachIfHidden("CLEANED");
  if (run.was_restored) reached_.insert("CLEANED_AFTER_A_RESTORE");
}

void EndingAuditor::ReachIfHidden(const std::string& situation) {
  if (hidden_ > 0) reached_.insert(situation + "_WHILE_HIDDEN");
}

void EndingAuditor::NoteUpheaval() {
  for (Command& job : jobs_ | std::views::values) job.met_upheaval |= job.is_submitted;
}

void EndingAuditor::NoteHidden() {
  ++hidden_;
  NoteUpheaval();
  for (const auto& [run_id, run] : runs_) {
    if (run.home != nullptr && MayStillCommit(run_id)) reached_.insert("HIDDEN_DURING_A_COMMIT");
  }
}

void EndingAuditor::NoteShown() { --hidden_; }

void EndingAuditor::NoteDeleted() {
  NoteHidden();
  NoteShown();
}

void EndingAuditor::NoteRestore(bool of_state, const WatchedStore* source, WatchedStore* copy) {
  Store& state = *world_.mounts.at(kStateUrl);
  any_restore_ = true;
  if (copy != nullptr) NoteUpheaval();
  for (auto& [run_id, run] : runs_) {
    Command& job = jobs_.at(JobOfJobRun(run_id));
    if (copy != nullptr && run.home == source) {
      run.lost_commit = OutputHistory(*run.home, out_).CommitsOf(run_id) > 0 &&
                        OutputHistory(*copy, out_).CommitsOf(run_id) == 0;
      run.home = copy;
      run.was_restored = run.lost_files = true;
    }
    if (of_state && !job.is_local) {
      run.was_restored = true;
      job.may_be_lost = !state.Stat(JobFile(kStateUrl, JobOfJobRun(run_id), kPlanName));
      run.is_unqueued =
          std::ranges::none_of(state.ListNames(std::string(kStateUrl) + "/queue"),
                               [&](auto& name) { return name.starts_with(JobOfJobRun(run_id)); });
    }
    if (!run.was_restored || Recorded(run_id, "ending")) continue;
    run.reason_may_change |= run.ended_blind;
    if (run.told) ReviseAnswer(run_id, run);
  }
}

// A restore has taken the run's ending.
void EndingAuditor::ReviseAnswer(const std::string& run_id, Run& run) {
  reached_.insert("RESTORED_TO_BEFORE_" + NameOf(*run.told));
  if (run.told == JobStatus::COMMITTED) {
    if (run.lost_commit) run.told.reset();
    return;
  }
  if (run.home == nullptr) return run.told.reset();
  const OutputHistory history(*run.home, out_);
  const auto verdict = VerdictOf(run_id);
  const bool is_proved = verdict.value_or(JobStatus::COMMITTED) != JobStatus::COMMITTED ||
                         history.Settles(run_id) || history.Supersedes(CommitOf(run_id));
  const bool has_abort = Recorded(run_id, "outcome").value_or(JobStatus::COMMITTED) != JobStatus::COMMITTED;
  run.reason_may_change |= run.lost_files && !verdict;
  if (!has_abort && !is_proved && (run.ended_blind || run.lost_files)) run.told.reset();
}

void EndingAuditor::NoteRerun(const std::string& job_id) { jobs_.at(job_id).last_answer.reset(); }

void EndingAuditor::NoteSubmit(const std::string& job_id) {
  Command& job = jobs_.at(job_id);
  if (std::exchange(job.is_submitted, true)) return;
  job.met_upheaval = hidden_ > 0;
  job.crashes_before = worker_crashes();
  for (const auto& [run_id, run] : runs_) {
    if (run.is_acknowledged) job.earlier.insert(run_id);
  }
}

void EndingAuditor::NoteCancel(const std::string& job_id) {
  jobs_.at(job_id).is_cancelled = true;
  ReachIfHidden("CANCEL");
  for (const auto& [run_id, run] : runs_) {
    if (JobOfJobRun(run_id) != job_id || !run.was_restored || Recorded(run_id, "ending")) continue;
    reached_.insert("CANCEL_AFTER_A_RESTORE");
    ReachIfHidden("CANCEL_AFTER_A_RESTORE");
  }
}

void EndingAuditor::Hear(const Address& /*from*/, const std::string& job_id, const Response& response,
                         bool was_accepted) {
  Command& job = jobs_.at(job_id);
  // Answers may overtake each other.
  if ((response.has_job() || response.has_failure()) && !(job.last_answer && IsFinal(*job.last_answer)))
    job.last_answer = response;
  if (response.has_failure()) {
    // Without a cluster, the records come and go with the output.
    const bool was_given_up = job.is_local && std::ranges::any_of(runs_, [&](const auto& run) {
                                return JobOfJobRun(run.first) == job_id && run.second.was_given_up;
                              });
    const std::string& message = response.failure().message();
    const bool is_not_found = message.starts_with("there is no job");
    const bool is_excused =
        ((was_given_up || job.may_be_lost || (job.met_upheaval && job.is_local)) && is_not_found) ||
        (job.met_upheaval && (job.is_local || job.may_be_lost || !was_accepted) && NamesOutput(message));
    if (!is_excused) world_.Fail(std::format("{} is refused: {}", job_id, message));
  }
  if (!response.has_job()) return;
  const JobStatus& status = response.job();
  job.is_accepted = runs_[status.run_id()].is_acknowledged = true;
  if (status.ending_is_unknown()) reached_.insert("UNKNOWN");
  if (status.state() > JobStatus::RUNNING) CheckEnding(job, status);
}

void EndingAuditor::CheckEnding(const Command& job, const JobStatus& status) {
  const std::string& run_id = status.run_id();
  const JobStatus::State state = status.state();
  Run& run = runs_.at(run_id);
  const auto require = [&](bool holds, const std::string& otherwise) {
    if (!holds) world_.Fail(std::format("{} is reported as {}, but {}", run_id, NameOf(state), otherwise));
  };
  reached_.insert(NameOf(state));
  if (run.told == state) return;
  if (run.told)
    require(run.reason_may_change && state != JobStatus::COMMITTED, "before as " + NameOf(*run.told));
  run.told = state;
  const OutputHistory history(run.home != nullptr ? *run.home : world_.nowhere, out_);
  if (state == JobStatus::COMMITTED)
    return require(run.lost_commit || history.CommitsOf(run_id) == 1, "it is not in the history");
  require(history.CommitsOf(run_id) == 0, "it is in the history");
  if (state == JobStatus::CANCELLED) {
    // The verdict that a clean-up writes for a witness's ending does not know its reason.
    require(job.is_cancelled || (job.is_local && run.was_given_up) || run.reason_may_change,
            "nobody asked for that");
  } else if (state == JobStatus::FAILED) {
    require((job.met_upheaval && NamesOutput(status.failure().message())) ||
                (job.is_local && run.was_given_up) || BlamesCrashes(status.failure(), job.crashes_before),
            "for no good cause: " + status.failure().message());
  } else {
    const auto is_later = [&](const OutputHistory::Commit& other) {
      return other.partition == job.partition && !job.earlier.contains(other.run_id);
    };
    require(run.lost_files || std::ranges::any_of(history.commits, is_later), "no later job has published");
  }
}

bool EndingAuditor::MayBeUnknown(const std::string& run_id) const {
  const Run& run = runs_.at(run_id);
  if (run.home == nullptr) return false;
  if (run.home != world_.mounts.at(kOutputsUrl)) {
    // A witness needs no output to abort a run. But a later leader, which never saw it, proposes no failure.
    const bool has_witness = is_calm_ && !JobOf(run_id).is_local && !any_restore_;
    const auto outcome = Recorded(run_id, "outcome");
    return !has_witness || (outcome ? outcome == JobStatus::COMMITTED : epochs_ > 1);
  }
  const OutputHistory history(*run.home, out_);
  if (!run.was_restored || history.Settles(run_id)) return false;
  // Nothing can void a file whose parts are lost, and a log without the pinned version may be half
  // restored.
  const bool lacks_version = std::ssize(history.commits) + std::ssize(history.voided) <= run.pinned_version;
  return !run.home->Stat(run.marker_url) || (run.lost_files && (is_file() || lacks_version));
}

std::vector<std::string> EndingAuditor::Overdue() const {
  std::vector<std::string> overdue;
  for (const auto& [run_id, run] : runs_) {
    const Command& job = JobOf(run_id);
    if (!run.is_acknowledged || job.is_local || job.may_be_lost || run.is_unqueued) continue;
    if (!Recorded(run_id, "ending") && !MayBeUnknown(run_id)) overdue.push_back(run_id);
  }
  return overdue;
}

void EndingAuditor::ForgetLastAnswers() {
  for (Command& job : jobs_ | std::views::values) {
    if (job.is_accepted && !job.is_local) job.last_answer.reset();
  }
}

bool EndingAuditor::IsAnswered(const std::string& job_id) const {
  const auto& answer = jobs_.at(job_id).last_answer;
  return answer &&
         (IsFinal(*answer) || (answer->job().ending_is_unknown() && MayBeUnknown(answer->job().run_id())));
}

std::string EndingAuditor::LastAnswer(const std::string& job_id) const {
  const auto& answer = jobs_.at(job_id).last_answer;
  if (!answer) return "nothing";
  const JobStatus& status = answer->job();
  return std::format("{} {}{}{}", NameOf(status.state()), status.store_fault(), status.failure().message(),
                     answer->failure().message());
}

bool EndingAuditor::HasCommitted(const std::string& job_id) const {
  const auto& answer = jobs_.at(job_id).last_answer;
  return answer && answer->job().state() == JobStatus::COMMITTED;
}

}  // namespace nearjoin::sim
