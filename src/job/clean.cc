#include "job/clean.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <format>
#include <list>
#include <map>
#include <ranges>

#include "delta/layout.h"
#include "delta/publish.h"
#include "delta/replay.h"
#include "job/commit.h"
#include "job/ending.h"
#include "job/iceberg_output.h"
#include "job/identity.h"
#include "job/ledger.h"
#include "job/linked_output.h"
#include "job/output.h"
#include "job/readers.h"
#include "job/turn.h"
#include "job/verdicts.h"
#include "plan/status.h"
#include "store/file_store.h"
#include "store/url.h"

namespace nearjoin {
namespace {

using Files = std::vector<ObjectInfo>;

// A job's records make its id safe to retry, and tell a paused coordinator how it ended. A short --retention
// must not undo that.
constexpr int64_t kLeastRecordAgeMs = int64_t{7} * 24 * 3600 * 1000;

int64_t RecordAgeMs(const CleanRequest& request) { return std::max(request.retention_ms, kLeastRecordAgeMs); }

constexpr std::string_view kProbeContent = "probe";  // As RequirePutIfAbsent writes it.

struct JobFiles {
  Files working;
  Files tries;
  Files records;
  Files all;
  int64_t modified_ms = 0;
};

std::map<std::string, JobFiles> ListJobs(Store& store, const std::string& state_url) {
  std::map<std::string, JobFiles> jobs;
  const std::string root = state_url + "/jobs";
  for (const ObjectInfo& file : store.List(root)) {
    const std::string path = file.url.substr(root.size() + 1);
    const std::string job_id = path.substr(0, path.find('/'));
    JobFiles& job = jobs[job_id];
    job.all.push_back(file);
    job.modified_ms = std::max(job.modified_ms, file.modified_ms);
    if (IsWithin(file.url, TriesFolder(state_url, job_id))) {
      job.tries.push_back(file);
      continue;
    }
    if (path.starts_with(job_id + "/scratch/") || path.starts_with(job_id + "/progress/") ||
        path.starts_with(job_id + "/attempts/"))
      job.working.push_back(file);
    if (path.rfind('/') == job_id.size()) job.records.push_back(file);
  }
  return jobs;
}

std::optional<int64_t> OldestVersionRead(const Plan& plan, const std::string& table_url) {
  std::optional<int64_t> oldest;
  for (const VersionRead& read : VersionsRead(plan)) {
    if (IsSamePlace(read.table_url, table_url))
      oldest = std::min(oldest.value_or(read.version), read.version);
  }
  return oldest;
}

Plan BareRun(const std::string& run_id, const std::string& out) {
  Plan run;
  run.set_job_id(JobOfJobRun(run_id));
  run.set_run_id(run_id);
  run.mutable_spec()->set_out(out);
  return run;
}

// Whether a job with a later turn has written the whole table or file since that time.
bool WasReplacedSince(Store& store, const Plan& run, int64_t time_ms, Pool& pool) {
  if (IsIcebergFolder(run.spec().out())) return false;
  if (run.spec().single_file()) {
    const auto file = store.Stat(run.spec().out());
    const auto output = OpenOutput(store, run, pool);
    return file && file->modified_ms > time_ms && (output->Pin().Supersedes(run) || output->HasOtherRun());
  }
  const delta::PinnedOutput table = delta::PinOutput(store, run.spec().out());
  if (!table.versions.contains("") || table.submitted_us.at("") <= run.submitted_us()) return false;
  const auto entries = delta::ListEntries(store, run.spec().out());
  const auto entry = entries.find(table.versions.at(""));
  return entry != entries.end() && entry->second.modified_ms > time_ms;
}

// What the records say of a run that has files in the output.
struct Account {
  ending::Told told = ending::Told::kNothing;
  JobStatus ending;
  bool is_dead_draft = false;
  int64_t pinned_version = -1;
};

// The records under one state URL.
class Records {
 public:
  Records(Store& store, const CleanRequest& request, std::string url, Pool& pool)
      : store_(store), request_(request), url_(std::move(url)), ledger_(store, url_), pool_(pool) {}

  const std::string& url() const { return url_; }

  // Returns the working files of jobs that have ended or are given up.
  Files Survey() {
    Files working;
    for (const auto& [job_id, files] : ListJobs(store_, url_)) {
      const auto has_ended = [&] { return !files.working.empty() && ledger_.ReadEnding(job_id); };
      if (is_local()) ForgetIfOld(job_id, files);
      if (!(is_local() && GivesUp(job_id, files)) && !has_ended()) continue;
      retired_.push_back(job_id);
      std::ranges::copy(unplanned_.contains(job_id) ? unplanned_.at(job_id) : files.working,
                        std::back_inserter(working));
    }
    return working;
  }

  Account AccountOf(const std::string& run_id, std::span<const ObjectInfo> files) {
    const auto plan = ledger_.ReadPlan(JobOfJobRun(run_id));
    const bool has_plan = plan && JobRunOf(*plan) == run_id;
    if (std::ranges::all_of(files, delta::IsOfDraft) &&
        (EndsAsSuperseded(run_id, files.back()) ||
         (!has_plan && IsDeadDraft(run_id, files.back(), plan || EndingOfRun(run_id)))))
      return {.is_dead_draft = true};
    if (given_up_.contains(run_id)) return {.told = ending::Told::kUncommitted};
    if (!has_plan) return {.told = is_local() ? ToldWithoutPlan(run_id, files) : ending::Told::kNothing};
    if (!is_local() && !IsSamePlace(plan->spec().out(), request_.out)) return {};
    const auto ending = ledger_.ReadEnding(*plan);
    return {.told = ToldOf(ending),
            .ending = ending.value_or(JobStatus()),
            .pinned_version = plan->pinned_version()};
  }

  std::optional<int64_t> OldestInUse() const {
    std::optional<int64_t> oldest;
    for (const std::string& job_id : ledger_.QueuedJobs()) {
      std::optional<Plan> plan;
      try {
        plan = ledger_.ReadPlan(job_id);
      } catch (const DamagedRecord& damage) {
        spdlog::warn("keeping all versions for job {}, since {}", job_id, damage.what());
        return 0;
      }
      if (!plan || given_up_.contains(JobRunOf(*plan))) continue;
      const auto version = OldestVersionRead(*plan, request_.out);
      if (version && !ledger_.ReadEnding(*plan)) oldest = std::min(oldest.value_or(*version), *version);
    }
    return oldest;
  }

  // Those of a file's jobs that Finish deletes.
  const Files& spent_records() const { return spent_records_; }

  // After the output is cleaned.
  void Finish() const {
    // A cluster's job stays in the queue until a leader has put it in the history.
    for (const std::string& job_id : retired_) {
      if (!unplanned_.contains(job_id)) {
        is_local() ? ledger_.Retire(job_id) : ledger_.DeleteWorkingFiles(job_id);
      } else if (!ledger_.ReadPlan(job_id)) {
        // The id is free for a new job, so only what was listed goes.
        for (const ObjectInfo& file : unplanned_.at(job_id)) store_.Delete(file.url);
        ledger_.Dequeue(job_id);
        const auto late = ledger_.ReadPlan(job_id);
        if (late && !ledger_.ReadEnding(*late)) RestoreMarker(store_, *late);
        store_.DeleteEmptyFolders(std::format("{}/jobs/{}", url_, job_id));
      }
    }
    for (const auto& [job_id, run_id] : forgotten_) {
      if (const auto plan = ledger_.ReadPlan(job_id); plan && JobRunOf(*plan) != run_id) continue;
      ledger_.Dequeue(job_id);
      ledger_.Forget(job_id);
    }
  }

 private:
  bool is_local() const { return url_ != request_.state_url; }

  std::optional<JobStatus> EndingOfRun(const std::string& run_id) const {
    const auto ending = ledger_.ReadEnding(BareRun(run_id, request_.out));
    return ending && ending->run_id() == run_id ? ending : std::nullopt;
  }

  // If the output is moved or deleted under a job without a cluster, its plan goes too. But it leaves an
  // ending, or at least a note.
  ending::Told ToldWithoutPlan(const std::string& run_id, std::span<const ObjectInfo> files) {
    if (!IsOlder(std::ranges::max(files, {}, &ObjectInfo::modified_ms).modified_ms, request_.retention_ms))
      return ending::Told::kNothing;
    if (const auto ending = EndingOfRun(run_id)) return ToldOf(ending);
    // A cluster's job names its records there, and only those can end it.
    const auto is_note = [](const ObjectInfo& file) {
      return file.url.ends_with(delta::kOrphanMarker) && file.size == 0;
    };
    const bool is_orphan =
        std::ranges::any_of(files, is_note) && std::ranges::none_of(files, delta::IsJobMarker);
    return is_orphan ? ending::Told::kUncommitted : ending::Told::kNothing;
  }

  // This machine's clock may be ahead of the store's, which only a write can tell.
  bool IsOlder(int64_t modified_ms, int64_t age_ms) {
    if (modified_ms >= request_.now_ms - age_ms) return false;
    if (request_.dry_run) return true;
    if (!request_.may_write) return false;
    if (!store_now_ms_) {
      const std::string clock = url_ + "/clock";
      store_.Put(clock, "");
      store_now_ms_ = store_.Stat(clock).value_or(ObjectInfo()).modified_ms;
      store_.Delete(clock);
    }
    return modified_ms < *store_now_ms_ - age_ms;
  }

  // A table's first job has pinned no version, by which a log that is not back yet would show.
  bool MayBeInMissingLog(const Plan& plan) const {
    if (plan.spec().single_file() || plan.spec().has_iceberg()) return false;
    if (!store_.ListNames(std::format("{}/{}", request_.out, delta::kLogFolder)).empty()) return false;
    const auto verdict = ReadVerdict(store_, plan);
    return verdict && WordOf(verdict->outcome()) == ending::Word::kCommit;
  }

  bool GivesUp(const std::string& job_id, const JobFiles& files) {
    if (!request_.may_write || ledger_.ReadEnding(job_id)) return false;
    const auto plan = ledger_.ReadPlan(job_id);
    if (!plan) {
      if (files.working.empty() || !IsOlder(files.modified_ms, request_.retention_ms)) return false;
      Files spent = files.working;
      std::erase_if(spent, [&](const ObjectInfo& file) {
        return delta::IsOfDraft(file) && !IsDeadDraft(RunOfMarker(file.url), file, /*id_is_taken=*/false);
      });
      return !spent.empty() && unplanned_.emplace(job_id, std::move(spent)).second;
    }
    std::optional<Outcome> outcome;
    FaultOf([&] { outcome = ledger_.ReadOutcome(*plan); });
    // The plan may be newer than the listing.
    const auto stored = store_.Stat(JobFile(url_, job_id, kPlanName));
    const int64_t modified_ms = std::max(files.modified_ms, stored.value_or(ObjectInfo()).modified_ms);
    if (HasExpired(files) && HasLostItsMarker(store_, *plan)) {
      Forget(job_id, JobRunOf(*plan), files);
      return true;
    }
    // Without its marker or its log, the job may have ended long ago.
    if (WordOf(outcome) != ending::Word::kAbort &&
        (!SeesOutput(store_, *plan) || !IsOlder(modified_ms, request_.retention_ms) ||
         AwaitsLog(store_, *plan)))
      return false;
    if (MayBeInMissingLog(*plan)) return false;
    // A dry run supposes that only a job which has proposed to commit may resist.
    const auto ending = !request_.dry_run ? Cancel(*plan)
                        : WordOf(outcome) == ending::Word::kCommit
                            ? std::nullopt
                            : std::optional(Cancelled(StatusOf(*plan)).status());
    // A file refers to no part, so all of its job can go, even without an ending. But a retry needs the
    // records.
    const bool goes =
        plan->spec().single_file() && (!IsNamed(*plan) || !ledger_.ReadPlan(job_id) ||
                                       (ToldOf(ending) != ending::Told::kUncommitted && HasExpired(files)));
    if (goes) Forget(job_id, JobRunOf(*plan), files);
    if (goes || request_.dry_run) given_up_.insert(JobRunOf(*plan));
    return goes || request_.dry_run || ending;
  }

  // Its parts go only once an outcome is stored, and they may have filled the disk. Nothing needs the queue's
  // copy of its plan any more.
  void MakeRoomToCancel(const Plan& plan) const {
    const auto propose = [&] { ledger_.Decide(Cancelled(StatusOf(plan))); };
    const auto fault = FaultOf(propose, /*gives_up=*/true);
    if (fault && fault->kind() == ErrorKind::kUnavailable) ledger_.Dequeue(plan.job_id());
  }

  // Returns the job's ending, if it has one.
  std::optional<JobStatus> Cancel(const Plan& plan) {
    try {
      MakeRoomToCancel(plan);
      const CommitOptions options{.now_us = request_.now_ms * 1000, .gives_up = true};
      const JobStatus status = Commit(store_, plan, Cancelled(StatusOf(plan)), options, pool_);
      if (HasEnded(status)) return ledger_.End(status);
      if (ToError(status.failure()).kind() == ErrorKind::kUnavailable) throw ToError(status.failure());
      return std::nullopt;
    } catch (const Error&) {
      // Its own process may have ended it meanwhile, and deleted the folders that were being written.
      auto ending = ledger_.ReadEnding(plan);
      if (!ending && ledger_.ReadPlan(plan.job_id())) throw;
      return ending;
    }
  }

  bool HasExpired(const JobFiles& files) { return IsOlder(files.modified_ms, RecordAgeMs(request_)); }

  void Forget(const std::string& job_id, const std::string& run_id, const JobFiles& files) {
    forgotten_[job_id] = run_id;
    spent_records_.insert(spent_records_.end(), files.records.begin(), files.records.end());
  }

  // Beside a file, a later job may leave no records by which these could expire.
  void ForgetIfOld(const std::string& job_id, const JobFiles& files) {
    if (IsWithin(url_, request_.out) || !HasExpired(files)) return;
    const auto ending = ledger_.ReadEnding(job_id);
    if (!ending) return;
    const auto plan = ledger_.ReadPlan(job_id);
    Forget(job_id, plan ? JobRunOf(*plan) : ending->run_id(), files);
  }

  Plan DraftOf(const std::string& run_id, const ObjectInfo& marker) const {
    Plan run = BareRun(run_id, request_.out);
    run.mutable_spec()->set_single_file(!IsWithin(marker.url, request_.out));
    if (run.spec().single_file()) run.mutable_spec()->set_out(FileBehindLinks(request_.out));
    run.set_state_url(url_);
    run.set_submitted_us(ReadMarker(store_, marker).turn);
    return run;
  }

  // Of a marker or a probe without a plan. That may be about to be stored, however short the retention is. So
  // the id must be taken, or the plan be long overdue, or a later job have replaced the rows.
  bool IsDeadDraft(const std::string& run_id, const ObjectInfo& marker, bool id_is_taken) {
    const bool is_own = IsMarkerOf(store_, store_.Get(marker.url).value_or(""), url_);
    if (delta::IsJobMarker(marker) && !is_own) return false;
    if ((is_own && id_is_taken) || IsOlder(marker.modified_ms, RecordAgeMs(request_))) return true;
    // Any other marker goes only with an ending. See EndsAsSuperseded.
    return (!delta::IsJobMarker(marker) || IsWithin(marker.url, url_)) &&
           WasReplacedSince(store_, DraftOf(run_id, marker), marker.modified_ms, pool_) &&
           IsOlder(marker.modified_ms, request_.retention_ms);
  }

  // Of a job that never reached the queue, and whose rows a later job has since replaced.
  bool EndsAsSuperseded(const std::string& run_id, const ObjectInfo& marker) {
    if (!delta::IsJobMarker(marker) || !IsWithin(marker.url, request_.out)) return false;
    // An earlier release's probe may have landed late under this name, and names no records.
    const std::string content = store_.Get(marker.url).value_or("");
    if (content != kProbeContent && !IsMarkerOf(store_, content, url_)) return false;
    const Plan run = DraftOf(run_id, marker);
    if (!WasReplacedSince(store_, run, marker.modified_ms, pool_) || ledger_.ReadEnding(run) ||
        std::ranges::count(ledger_.QueuedJobs(), run.job_id()) > 0 ||
        !IsOlder(marker.modified_ms, request_.retention_ms))
      return false;
    if (store_.Stat(VerdictUrl(run)) || OpenOutput(store_, run, pool_)->FindPublished()) return false;
    // Its plan may yet land.
    JobStatus ending = StatusOf(run);
    ending.set_state(JobStatus::SUPERSEDED);
    if (!request_.dry_run && content != kProbeContent) ledger_.End(ending);
    return true;
  }

  Store& store_;
  const CleanRequest& request_;
  const std::string url_;
  const Ledger ledger_;
  Pool& pool_;
  std::optional<int64_t> store_now_ms_;
  std::set<std::string> given_up_;                // By run, where no stored ending may say so.
  std::map<std::string, std::string> forgotten_;  // The run of each job.
  std::map<std::string, Files> unplanned_;        // The working files of each id without a plan.
  Files spent_records_;
  std::vector<std::string> retired_;
};

// A command that names only files has not said which S3 is meant.
bool MayAsk(const CleanRequest& request, const std::string& url) { return !IsS3(url) || IsS3(request.out); }

// By the jobs in `states`, and by those of the clusters that the table's log names.
std::optional<int64_t> OldestInUse(Store& store, const CleanRequest& request,
                                   const std::list<Records>& states, Pool& pool) {
  std::set<std::string> others = StatesOfWriters(store, request.out);
  std::set<std::optional<int64_t>> versions;
  for (const Records& records : states) {
    others.erase(records.url());
    versions.insert(records.OldestInUse());
  }
  for (const std::string& url : others) {
    if (!MayAsk(request, url)) continue;
    try {
      // That cluster may be gone for good. If not, it can write this table, so its jobs have left notes.
      if (request.state_url.empty() && store.ListNames(url).empty())
        spdlog::warn("there are no job records in {}, so its jobs count only by their notes", url);
      versions.insert(Records(store, request, url, pool).OldestInUse());
    } catch (const Error& error) {
      const std::string objection =
          std::format("cannot tell which versions the jobs in {} need: {}", url, error.what());
      if (error.kind() == ErrorKind::kUnavailable || request.state_url.empty()) {
        throw Error(error.kind(), objection,
                    "run `clean` with access to them, or name with --state where the records are now");
      }
      spdlog::warn("{}", objection);  // The user has said where they are now.
    }
  }
  versions.erase(std::nullopt);
  return versions.empty() ? std::nullopt : *versions.begin();
}

enum class Reader : uint8_t { kUnknown, kUnfinished, kGone };

Reader FindReader(Store& store, const CleanRequest& request, const ReadingNote& note) {
  const Plan run = BareRun(note.run_id, "");
  for (const std::string& url : {request.state_url, note.records.url}) {
    if (url.empty() || (url != request.state_url && !MayAsk(request, url))) continue;
    try {
      const Ledger ledger(store, url);
      if (ledger.ReadEnding(run)) return Reader::kGone;
      const auto plan = ledger.ReadPlan(run.job_id());
      if (plan && JobRunOf(*plan) == note.run_id) return Reader::kUnfinished;
      // Its records have expired, unless these are another cluster's, or a bare mount point.
      const bool is_overdue = note.file.modified_ms < request.now_ms - kLeastRecordAgeMs;
      if ((plan || is_overdue) && store.Get(IdentityUrl(url)) == note.records.identity.value_or(""))
        return Reader::kGone;
    } catch (const Error& error) {
      spdlog::debug("cannot look for job {}: {}", run.job_id(), error.what());
    }
  }
  return Reader::kUnknown;
}

// Returns the notes of jobs that will read no more. The others keep their versions.
Files FindSpentNotes(Store& store, const CleanRequest& request, const std::set<std::string>& ended_runs) {
  Files spent;
  for (const ReadingNote& note : ListReadingNotes(store, request.out)) {
    const Reader reader = ended_runs.contains(note.run_id) ? Reader::kGone : FindReader(store, request, note);
    if (reader == Reader::kGone) spent.push_back(note.file);
    if (reader != Reader::kUnknown) continue;
    if (note.records.url.empty()) {
      spdlog::warn("keeping version {} for job {}, whose note {} cannot be read; give its cluster's --state",
                   note.version, JobOfJobRun(note.run_id), note.file.url);
      continue;
    }
    spdlog::warn(
        "keeping version {} for job {}, which is not found in {}; if that job is gone for good, delete {}",
        note.version, JobOfJobRun(note.run_id), note.records.url, note.file.url);
  }
  return spent;
}

using Accounts = std::function<Account(const std::string& run_id, std::span<const ObjectInfo> files)>;

delta::Cleaning CleanTable(Store& store, const CleanRequest& request, const Accounts& account_of,
                           delta::CleanOptions options, Pool& pool) {
  const delta::PinnedOutput table = delta::PinOutput(store, request.out);
  options.jobs_keep_files = table.is_index || table.schema.empty();
  std::set<std::string> ended_runs;  // A refresh reads the table that it writes.
  const Writing writing = request.dry_run     ? Writing::kPretended
                          : request.may_write ? Writing::kReal
                                              : Writing::kBarred;
  options.judge = [&](const std::string& run_id, auto files, const delta::State& log) -> delta::Fate {
    const Account account = account_of(run_id, files);
    if (account.is_dead_draft || account.told != ending::Told::kNothing) ended_runs.insert(run_id);
    if (account.is_dead_draft) return {.parts_go = true, .marker_goes = true};
    Plan run = BareRun(run_id, request.out);
    run.set_pinned_version(account.pinned_version);
    return FateInTable(store, run, account.told, account.ending, log, writing);
  };
  std::optional<Files> spent;
  options.versions_in_use = [&] {
    if (!spent) spent = FindSpentNotes(store, request, ended_runs);
    std::set<int64_t> versions;
    for (const ReadingNote& note : ListReadingNotes(store, request.out)) {
      if (std::ranges::count(*spent, note.file.url, &ObjectInfo::url) == 0) versions.insert(note.version);
    }
    return versions;
  };
  delta::Cleaning cleaning = delta::Clean(store, request.out, options, pool);
  for (const ObjectInfo& note : spent.value_or(Files())) {
    if (!request.dry_run) store.Delete(note.url);
    cleaning.deleted.push_back(note);
  }
  return cleaning;
}

// By run. Earlier releases gave each of a cluster's jobs a side folder of its own.
std::map<std::string, std::string> FindPartRoots(Store& store, const JobSpec& spec,
                                                 const std::string& side_folder) {
  std::map<std::string, std::string> roots;
  for (const std::string& stem :
       {std::format("{}/{}/", side_folder, kRunsFolder), LocalStateUrl(spec) + "-"}) {
    const size_t slash = stem.rfind('/');
    for (const std::string& name : store.ListNames(stem.substr(0, std::max<size_t>(slash, 1)))) {
      const std::string folder = stem.substr(0, slash + 1) + name;
      if (folder.starts_with(stem)) roots[folder.substr(stem.size())] = folder;
    }
  }
  return roots;
}

// The folders beside one file, in which jobs write their parts. No reader needs them.
delta::Cleaning CleanSideFolders(Store& store, const JobSpec& spec, const EndingOf& ending_of,
                                 const delta::CleanOptions& options) {
  const std::string side_folder = FindSideFolder(spec);
  // These come first, so that the job of any upload that is under way shows as unfinished.
  const Files temporaries = IsS3(spec.out()) ? Files() : ListTemporaries(spec.out());
  delta::Cleaning cleaning;
  for (const auto& [run_id, folder] : FindPartRoots(store, spec, side_folder)) {
    const std::string parts = std::format("{}/{}", folder, delta::DataFolder(run_id));
    const std::string companions = std::format("{}/{}", folder, delta::CompanionFolder(run_id));
    Files files = store.List(parts);
    std::ranges::move(store.List(companions), std::back_inserter(files));
    if (files.empty()) continue;
    // Its records may go just after its marker, without which it is never published.
    const bool is_marked = std::ranges::any_of(files, delta::IsOfDraft);
    if (is_marked &&
        !ending::ProofsFor({.kind = ending::Kind::kFile, .ending = ending_of(run_id, files)}).parts_go) {
      cleaning.unfinished_jobs.push_back(run_id);
      continue;
    }
    std::ranges::copy(files, std::back_inserter(cleaning.deleted));
    if (options.dry_run) continue;
    // Only what was listed goes, since a draft may be about to write its marker. That goes first.
    std::ranges::stable_partition(files, delta::IsJobMarker);
    for (const ObjectInfo& file : files) store.Delete(file.url);
    store.DeleteEmptyFolders(store.List(side_folder).empty() && IsWithin(folder, side_folder) ? side_folder
                                                                                              : folder);
  }
  for (const ObjectInfo& file : temporaries) {
    if (!cleaning.unfinished_jobs.empty() || file.modified_ms > options.now_ms - options.retention_ms)
      continue;
    if (!options.dry_run) store.Delete(file.url);
    cleaning.deleted.push_back(file);
  }
  return cleaning;
}

bool MayHaveLeftParts(Store& store, const Ledger& ledger, const std::string& job_id) {
  try {
    const auto ending = ledger.ReadEnding(job_id);
    if (ending && ending->state() == JobStatus::COMMITTED) return false;  // The output's log knows its files.
    const auto plan = ledger.ReadPlan(job_id);
    const auto has_files = [&](const std::string& folder) {
      return !store.List(std::format("{}/{}", PartRoot(*plan), folder)).empty();
    };
    Pool one_call_at_a_time;
    return plan && (has_files(PartFolder(*plan)) || has_files(CompanionFolder(*plan))) &&
           !OpenOutput(store, *plan, one_call_at_a_time)->FindPublished();
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    return true;
  }
}

delta::Cleaning CleanOnce(Store& unheld, const CleanRequest& request, Pool& store_pool) {
  Plan place;
  JobSpec& spec = *place.mutable_spec();
  spec.set_out(request.out);
  spec.set_single_file(request.out.ends_with(".parquet") && unheld.List(request.out).empty());
  if (spec.single_file()) place.set_side_folder(FindSideFolder(spec));
  const auto held = request.out.empty() ? nullptr : HoldOutput(unheld, place);
  Store& store = held ? *held : unheld;
  std::list<Records> states;
  if (!request.state_url.empty()) states.emplace_back(store, request, request.state_url, store_pool);
  if (spec.single_file() && !request.dry_run && request.may_write) GatherRecords(store, spec);
  const std::string local_url = spec.single_file() ? place.side_folder() : LocalStateUrl(spec);
  if (!request.out.empty() && local_url != request.state_url)
    states.emplace_back(store, request, local_url, store_pool);
  // A survey may give jobs up, so a folder that is no table of ours is refused first.
  if (!request.out.empty() && !spec.single_file() && !IsIcebergFolder(request.out))
    delta::PinOutput(store, request.out);
  Files working_files;
  for (Records& records : states) std::ranges::move(records.Survey(), std::back_inserter(working_files));

  delta::CleanOptions options{.retention_ms = request.retention_ms,
                              .now_ms = request.now_ms,
                              .dry_run = request.dry_run,
                              .may_write = request.may_write};
  const Accounts account_of = [&](const std::string& run_id, std::span<const ObjectInfo> files) {
    for (Records& records : states) {
      const Account account = records.AccountOf(run_id, files);
      if (account.is_dead_draft || account.told != ending::Told::kNothing) return account;
    }
    return Account();
  };
  const EndingOf ending_of = [&](const std::string& run_id, std::span<const ObjectInfo> files) {
    const Account account = account_of(run_id, files);
    return account.is_dead_draft ? ending::Told::kUncommitted : account.told;
  };
  options.oldest_in_use = [&] { return OldestInUse(store, request, states, store_pool); };
  delta::Cleaning cleaning;
  if (IsIcebergFolder(request.out)) {
    cleaning = CleanIcebergOutput(store, spec, ending_of, request.dry_run, store_pool);
  } else if (spec.single_file()) {
    cleaning = CleanSideFolders(store, spec, ending_of, options);
  } else if (!request.out.empty()) {
    cleaning = CleanTable(store, request, account_of, options, store_pool);
  }
  if (!request.may_write) return cleaning;
  std::ranges::move(working_files, std::back_inserter(cleaning.deleted));
  for (const Records& records : states) {
    if (!request.dry_run) records.Finish();
    const Files& spent = records.spent_records();
    std::ranges::copy(spent, std::back_inserter(cleaning.deleted));
    // A dry run may find some of them again.
    std::ranges::copy_if(ExpireRecords(store, records.url(), RecordAgeMs(request), request.dry_run),
                         std::back_inserter(cleaning.deleted), [&](const ObjectInfo& file) {
                           return std::ranges::count(spent, file.url, &ObjectInfo::url) == 0;
                         });
  }
  return cleaning;
}

}  // namespace

delta::Cleaning Clean(Store& store, const CleanRequest& request, Pool& store_pool) {
  std::optional<Error> fault;
  try {
    return CleanOnce(store, request, store_pool);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kUnavailable || request.dry_run) throw;
    fault = error;
  }
  // The store may be full, so room is made first.
  CleanRequest frugal = request;
  frugal.may_write = false;
  const Files freed = CleanOnce(store, frugal, store_pool).deleted;
  if (freed.empty()) throw Error(*fault);
  delta::Cleaning cleaning = CleanOnce(store, request, store_pool);
  cleaning.deleted.insert(cleaning.deleted.begin(), freed.begin(), freed.end());
  return cleaning;
}

std::vector<ObjectInfo> ExpireRecords(Store& store, const std::string& state_url, int64_t age_ms,
                                      bool dry_run) {
  const Ledger ledger(store, state_url);
  const std::map<std::string, JobFiles> jobs = ListJobs(store, state_url);
  const std::vector<std::string> queued = ledger.QueuedJobs();
  // This machine's clock may be ahead of the store's.
  int64_t latest_ms = 0;
  for (const auto& [job_id, files] : jobs) latest_ms = std::max(latest_ms, files.modified_ms);
  std::vector<ObjectInfo> deleted;
  for (const auto& [job_id, files] : jobs) {
    if (!files.working.empty() || latest_ms - files.modified_ms <= age_ms ||
        std::ranges::count(queued, job_id) > 0 || MayHaveLeftParts(store, ledger, job_id))
      continue;
    deleted.insert(deleted.end(), files.tries.begin(), files.tries.end());
    if (!dry_run) ledger.Expire(job_id, files.all);
    deleted.insert(deleted.end(), files.records.begin(), files.records.end());
  }
  return deleted;
}

}  // namespace nearjoin
