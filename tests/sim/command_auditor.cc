#include "sim/command_auditor.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <ranges>

#include "plan/folders.h"
#include "sim/command.h"
#include "sim/output_history.h"

namespace nearjoin::sim {
namespace {

// Of a command that had to wait: a write and a ping, and this share of its wait.
constexpr double kMarginSeconds = 0.2;
constexpr double kMarginShare = 0.1;

std::string NameOf(JobStatus::State state) { return std::string(JobStatus::State_Name(state)); }

}  // namespace

void CommandAuditor::Expect(Job job) {
  Account& account = jobs_[job.name];
  job.writers.merge(account.writers);
  static_cast<Job&>(account) = std::move(job);
}

const WatchedStore* CommandAuditor::ViewOf(const Address& command) const {
  const Mounts& own = world_.at(command).mounts;
  return (own.contains(kOutputsUrl) ? own : world_.mounts).at(kOutputsUrl);
}

void CommandAuditor::NoteUpheaval() {
  for (Account& job : jobs_ | std::views::values) job.met_upheaval |= job.began_at != kUnlimited;
  for (Run& run : runs_ | std::views::values) run.met_upheaval = true;
  // Once the folders have changed places.
  world_.timeline.After(0, [this] {
    shares_.insert(world_.mounts.at(kOutputsUrl));
    for (auto& [command, run] : runs_) run.views.insert(ViewOf(command));
  });
}

void CommandAuditor::NoteHidden() {
  ++hidden_;
  NoteUpheaval();
}

void CommandAuditor::NoteShown() {
  --hidden_;
  NoteUpheaval();
}

void CommandAuditor::NoteDeleted() {
  NoteUpheaval();
  for (Account& job : jobs_ | std::views::values) job.may_lack_folder |= job.met_upheaval;
}

void CommandAuditor::NoteCommand(const Address& command, const std::string& name, bool is_link_to_nothing) {
  Account& job = jobs_.at(name);
  if (job.began_at != kUnlimited) reached_.insert("RETRY");
  job.began_at = std::min(job.began_at, world_.timeline.now());
  job.met_upheaval |= hidden_ > 0;
  job.named_link_to_nothing |= is_link_to_nothing;
  shares_.insert(world_.mounts.at(kOutputsUrl));
  runs_[command] = {.job = &job, .views = {ViewOf(command)}, .met_upheaval = hidden_ > 0};
}

bool CommandAuditor::Precedes(const Account& one, const Account& other, const WatchedStore* folder) const {
  const auto life = one.lives.find(HomeOf(one, folder));
  if (life == one.lives.end()) return false;
  if (life->second.accepted_at < other.began_at) return true;
  const double wait = std::min(life->second.accepted_at, world_.timeline.now()) - one.began_at;
  return !one.met_upheaval && life->second.heard_at + kMarginSeconds + kMarginShare * wait < other.began_at;
}

void CommandAuditor::OnChange(WatchedStore& folder, const std::string& changed, WatchedStore::Change change) {
  if (change == WatchedStore::Change::kDeleted) deleters_[changed].insert(world_.store.writer->address);
  if (changed != out_ && !IsLogEntry(changed, out_)) return;
  std::set<std::string> live;
  for (const auto& [url, partition] : LiveFiles(folder, out_)) live.insert(url);
  if (std::exchange(live_files_[&folder], live) == live && !live.contains(out_)) return;
  for (const std::string& url : live) {
    if (damaged_parts_.contains(folder.Get(url).value_or("")))
      return world_.Fail(std::format("the damaged part {} is published", url));
  }
  const auto rows = ReadRows(folder, out_);
  const Address& writer = world_.store.writer->address;
  const auto all = jobs_ | std::views::values;
  const auto job = std::ranges::find_if(
      all, [&](const Account& each) { return each.writers.contains(writer) && each.rows == rows; });
  if (job == all.end()) return world_.Fail(std::format("{} publishes the rows of none of its jobs", writer));
  const Account& account = *job;
  const auto is_same = [&](const Result& result) {
    return result.job == &account && HomeOf(account, result.folder) == HomeOf(account, &folder);
  };
  if (!account.id.empty() && std::ranges::any_of(results_, is_same))
    world_.Fail(std::format("{} is published twice", account.name));
  if (const auto life = account.lives.find(HomeOf(account, &folder));
      life != account.lives.end() &&
      life->second.ending.value_or(JobStatus::COMMITTED) != JobStatus::COMMITTED) {
    world_.Fail(std::format("{} is published after it was reported as {}", account.name,
                            NameOf(*life->second.ending)));
  }
  results_.push_back({&folder, &account, OutputHistory(folder, out_).commits.back().run_id});
  if (!damaged_parts_.empty()) reached_.insert("PUBLISHED_AFTER_DAMAGE");
  CheckOrder();
}

void CommandAuditor::CheckOrder() {
  for (auto replaced = results_.begin(); replaced != results_.end(); ++replaced) {
    for (const Result& later : std::ranges::subrange(replaced + 1, results_.end())) {
      if (later.folder == replaced->folder && later.job->rows != replaced->job->rows &&
          Precedes(*later.job, *replaced->job, later.folder)) {
        world_.Fail(std::format("{} replaces {}, whose command began after it had its place", later.job->name,
                                replaced->job->name));
      }
    }
  }
}

void CommandAuditor::Hear(const Address& command, const Response& response) {
  Run& run = runs_.at(command);
  Account& job = *run.job;
  const double now = world_.timeline.now();
  if (response.has_failure()) return CheckRefusal(run, response.failure().message());
  if (response.has_try_again() && !job.is_local && !causes.storm) {
    job.lives[nullptr].heard_at = std::min(job.lives[nullptr].heard_at, now);
    reached_.insert("TOLD_TO_WAIT");
  }
  if (!response.has_job()) return;
  if (!std::exchange(run.is_accepted, true) && (!job.is_local || run.views.size() == 1)) {
    run.home = HomeOf(job, *run.views.begin());
    Life& life = job.lives[*run.home];
    job.may_lack_folder |= life.accepted_at == kUnlimited && job.met_upheaval;
    life.accepted_at = std::min(life.accepted_at, now);
  }
  if (IsFinal(response)) return CheckEnding(run, response.job());
  if (!response.job().ending_is_unknown()) return;
  reached_.insert("UNKNOWN");
  if (!job.met_upheaval && !causes.storm && !causes.refused_writes && !WasForgotten(job, response.job()))
    world_.Fail(std::format("{} is unknown for no good cause: {}", job.name, response.job().store_fault()));
}

bool CommandAuditor::IsClash(const Account& job, const std::string& message) const {
  return absl::StrContains(message, "was used before, with other options") &&
         std::ranges::any_of(jobs_ | std::views::values, [&](const Account& other) {
           return other.id == job.id && other.rows != job.rows && other.began_at != kUnlimited;
         });
}

// Nothing stays beside a file of a job without an id that was killed, and one that is paused looks the same.
bool CommandAuditor::WasForgotten(const Account& job, const JobStatus& status) const {
  if (!job.id.empty() || !out_.ends_with(".parquet")) return false;
  JobSpec spec;
  spec.set_out(out_);
  spec.set_single_file(true);
  const auto deleters = deleters_.find(JobFile(LocalStateUrl(spec), status.job_id(), kPlanName));
  return deleters != deleters_.end() && deleters->second != job.writers;
}

bool CommandAuditor::BlamesLink(const Account& job, const std::string& message) {
  return (job.named_link_to_nothing || job.met_upheaval) &&
         absl::StrContains(message, "is a link to nothing");
}

void CommandAuditor::CheckRefusal(const Run& run, const std::string& message) {
  Account& job = *run.job;
  reached_.insert("REFUSED");
  const auto life = job.lives.find(HomeOf(job, *run.views.begin()));
  const bool was_accepted = life != job.lives.end() && life->second.accepted_at != kUnlimited;
  // The id is free again.
  if (!was_accepted && life != job.lives.end()) job.lives.erase(life);
  const bool may_lack_records = job.is_local && run.views.size() > 1;
  const bool is_of_output =
      NamesOutput(message) && (job.is_local || !was_accepted) && (run.met_upheaval || causes.refused_writes);
  if (!is_of_output && !BlamesLink(job, message) &&
      !(IsClash(job, message) && (!was_accepted || may_lack_records)))
    world_.Fail(std::format("{} is refused: {}", job.name, message));
}

void CommandAuditor::CheckEnding(const Run& run, const JobStatus& status) {
  Account& job = *run.job;
  const JobStatus::State state = status.state();
  const auto require = [&](bool holds, const std::string& otherwise) {
    if (holds) return;
    world_.Fail(std::format("{} is reported as {}, but {}: {}", job.name, NameOf(state), otherwise,
                            status.failure().message()));
  };
  reached_.insert(NameOf(state));
  if (run.home) {
    const auto told = std::exchange(job.lives[*run.home].ending, state);
    require(told.value_or(state) == state, "before as " + NameOf(told.value_or(state)));
  }
  if (state == JobStatus::COMMITTED) return CheckCommit(run, status);
  require(std::ranges::none_of(results_,
                               [&](const Result& result) {
                                 return result.job == &job && HomeOf(job, result.folder) == run.home;
                               }),
          "it was published");
  require(HasCause(run, status), "for no good cause");
}

void CommandAuditor::CheckCommit(const Run& run, const JobStatus& status) {
  const Account& job = *run.job;
  // Commands without an id may share the work and the result.
  const auto is_its = [&](const Result& result) {
    return result.job->rows == job.rows && (!job.id.empty() || result.run_id == status.run_id()) &&
           (job.is_local ? run.views : shares_).contains(result.folder);
  };
  const auto results = results_ | std::views::reverse;
  const auto latest = std::ranges::find_if(results, is_its);
  if (latest == results.end())
    return world_.Fail(
        std::format("{} is reported as COMMITTED, but its user has never had its rows", job.name));
  if (latest->job != &job) {
    results_.insert(latest.base(), {latest->folder, &job, latest->run_id});
    CheckOrder();
  }
  // A report that is gone names no method.
  if (!status.report().method().empty() && status.report().result_rows() != job.rows.size()) {
    world_.Fail(std::format("the report of {} has {} rows in place of {}", job.name,
                            status.report().result_rows(), job.rows.size()));
  }
}

bool CommandAuditor::HasCause(const Run& run, const JobStatus& status) const {
  const Account& job = *run.job;
  const bool may_be_given_up = job.is_local && causes.clean_gives_up;
  if (status.state() == JobStatus::CANCELLED) return may_be_given_up;
  if (status.state() == JobStatus::SUPERSEDED) {
    return std::ranges::any_of(results_, [&](const Result& other) {
      return other.job != &job && !Precedes(*other.job, job, other.folder);
    });
  }
  const std::string& message = status.failure().message();
  const auto says = [&](const char* words) { return absl::StrContains(message, words); };
  return ((job.met_upheaval || WasForgotten(job, status)) && NamesOutput(message)) ||
         (may_be_given_up && says("was withdrawn")) || (causes.refused_writes && says("Read-only")) ||
         (!damaged_parts_.empty() && says(".pq")) || BlamesLink(job, message) || IsClash(job, message) ||
         BlamesCrashes(status.failure(), 0);
}

bool CommandAuditor::MayStayUnknown(const std::string& name) const {
  const Account& job = jobs_.at(name);
  const auto life = job.lives.find(nullptr);
  const bool was_accepted = life != job.lives.end() && life->second.accepted_at != kUnlimited;
  return !job.is_local && (was_accepted ? job.may_lack_folder : job.met_upheaval);
}

bool CommandAuditor::IsPublished(const std::string& name) const {
  return std::ranges::any_of(results_, [&](const Result& result) {
    return result.job->name == name && result.folder == world_.mounts.at(kOutputsUrl);
  });
}

void CommandAuditor::RequireEnding(const Address& command, const Response& last) {
  const Account& job = *runs_.at(command).job;
  if (IsFinal(last) || (last.job().ending_is_unknown() && MayStayUnknown(job.name))) return;
  world_.Fail(std::format("the last retry of {} exits with 4: {}{}", job.name, last.job().store_fault(),
                          last.try_again().message()));
}

}  // namespace nearjoin::sim
