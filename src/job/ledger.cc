#include "job/ledger.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <format>

#include "base/error.h"
#include "base/hash.h"
#include "job/ended_job.pb.h"
#include "job/first_try.pb.h"
#include "job/turn.h"
#include "plan/build.h"
#include "table/packed_files.h"

namespace nearjoin {
namespace {

constexpr const char* kOpened = "opened";
constexpr const char* kOutcome = "outcome";
constexpr const char* kEnding = "ending";
constexpr const char* kCopy = "copy-";
constexpr const char* kProgress = "progress";
constexpr const char* kHistory = "/history.json";

// A late write may outlast its job, whose id may be used again.
std::string OpenedName(const std::string& run_id) { return std::format("{}/{}.json", kOpened, run_id); }

// A run takes the first of these names that holds no other run's record.
std::string RecordName(const char* stem, int number) {
  return number == 1 ? std::format("{}.json", stem) : std::format("{}.{}.json", stem, number);
}

// A record of format 1 has only the time of its run.
bool IsOfRunId(const JobStatus& status, const std::string& run_id, int64_t submitted_us) {
  return status.run_id().empty() || run_id.empty() ? status.submitted_us() == submitted_us
                                                   : status.run_id() == run_id;
}

// What the name of a record of progress tells, so that a listing finds the latest.
struct ProgressName {
  uint64_t epoch = 0;
  uint32_t revision = 0;
  uint64_t age_ms = 0;
  bool gives_way = false;

  auto operator<=>(const ProgressName&) const = default;
};

std::string ProgressPrefix(const std::string& run_id) {
  return std::format("{:016x}", Hash(JobRunOf(run_id)));
}

std::optional<ProgressName> FindLatestProgress(Store& store, const std::string& state_url, const Plan& plan) {
  std::optional<ProgressName> latest;
  const std::string prefix = ProgressPrefix(plan.run_id());
  for (const std::string& file : store.ListNames(JobFile(state_url, plan.job_id(), kProgress))) {
    const std::vector<std::string_view> words = absl::StrSplit(file, '-');
    if (ProgressName name;
        words.size() == 6 && words[0] == prefix && absl::SimpleAtoi(words[1], &name.epoch) &&
        absl::SimpleAtoi(words[2], &name.revision) && absl::SimpleAtoi(words[3], &name.age_ms) &&
        absl::SimpleAtob(words[4], &name.gives_way))
      latest = std::max(latest.value_or(name), name);
  }
  return latest;
}

std::string MinWorkersFolder(const std::string& state_url, const Plan& plan) {
  return std::format("{}/{}.min-workers", JobFile(state_url, plan.job_id(), kWorkingFolder), JobRunOf(plan));
}

// The plan is stored and may yet run, so nobody may hear that the job was refused.
void AfterAcceptance(const std::function<void()>& write) {
  try {
    write();
  } catch (const Error& error) {
    throw Error(ErrorKind::kUnavailable, error.what(), error.hint());
  }
}

bool IsLaidOut(const Plan& plan) { return !plan.has_opening() && !plan.steps().empty(); }

template <typename Record>
std::string PackedJson(Record record) {
  PackFiles(record);
  return ToJson(record);
}

// What proved an ending proves it again, so the run takes the next name.
template <typename Record>
bool IsDamagedEnding(const std::function<void()>& read) {
  try {
    read();
    return false;
  } catch (const DamagedRecord&) {
    if (std::is_same_v<Record, Ending>) return true;
    throw;
  }
}

// The records may have been moved, or be named in another way. Without a cluster they go with their output.
void Relocate(Plan& plan, const std::string& state_url) {
  const bool has_moved_output =
      plan.state_url() != state_url && plan.state_url() == LocalStateUrl(plan.spec());
  if (const auto out = has_moved_output ? OutputAround(state_url) : std::nullopt) {
    plan.mutable_spec()->set_out(*out);
    if (!plan.side_folder().empty()) plan.set_side_folder(state_url);
  }
  plan.set_state_url(state_url);
}

Error NoPlanError(const std::string& state_url) {
  return {ErrorKind::kInput, std::format("a worker finds no plan under {}", state_url),
          "every node must see the same files under --state"};
}

}  // namespace

template <typename Record>
std::optional<Record> Ledger::Read(const std::string& job_id, const char* name) const {
  Record record;
  const std::string url = JobFile(state_url_, job_id, name);
  if (!(std::string_view(name) == kPlanName ? ReadRequest(job_id, record) : ReadRecord(store_, url, record)))
    return std::nullopt;
  if (!UnpackFiles(record))
    throw Error(ErrorKind::kInput, std::format("the record {} is damaged", url), "", url);
  if constexpr (std::is_same_v<Record, Plan>) Relocate(record, state_url_);
  return record;
}

template <typename Record>
Record Ledger::WriteOnce(const std::string& job_id, const char* name, Record record) const {
  record.set_format_version(FormatVersionOf(record));
  const std::string url = JobFile(state_url_, job_id, name);
  if (store_.PutIfAbsent(url, PackedJson(record))) return record;
  if (auto first = Read<Record>(job_id, name)) return *first;
  throw Error(ErrorKind::kUnavailable, std::format("the record {} exists, yet cannot be read", url));
}

template <typename Record>
std::optional<Record> Ledger::ReadOfRun(const std::string& job_id, const char* stem, const Plan* plan) const {
  std::optional<Plan> stored;
  for (int number = 1;; ++number) {
    std::optional<Record> record;
    if (IsDamagedEnding<Record>([&] { record = Read<Record>(job_id, RecordName(stem, number).c_str()); }))
      continue;
    if (record && plan == nullptr) stored = Read<Plan>(job_id, kPlanName);
    if (stored) plan = &*stored;
    if (!record || plan == nullptr || IsOfRunId(record->status(), JobRunOf(*plan), plan->submitted_us()))
      return record;
  }
}

template <typename Record>
Record Ledger::WriteOnceForRun(const char* stem, const Record& record) const {
  const JobStatus& own = record.status();
  for (int number = 1;; ++number) {
    Record first;
    if (IsDamagedEnding<Record>(
            [&] { first = WriteOnce(own.job_id(), RecordName(stem, number).c_str(), record); }))
      continue;
    if (IsOfRunId(first.status(), own.run_id(), own.submitted_us())) return first;
  }
}

Plan Ledger::Accept(const Plan& plan) const {
  Plan accepted = WriteOnce(plan.job_id(), kPlanName, plan);
  PutInQueue(plan.job_id(), PackedJson(accepted));
  return accepted;
}

// The deletion of an earlier job's plan may land after its id has been used again. So the queue has a copy.
bool Ledger::RestorePlan(const std::string& job_id) const {
  const auto copy = store_.Get(state_url_ + "/queue/" + job_id);
  if (!copy || !copy->starts_with('{')) return false;
  store_.PutIfAbsent(JobFile(state_url_, job_id, kPlanName), *copy);
  return true;
}

// That copy also stands in for a plan that is damaged.
bool Ledger::ReadRequest(const std::string& job_id, google::protobuf::Message& plan) const {
  const std::string url = JobFile(state_url_, job_id, kPlanName);
  try {
    return ReadRecord(store_, url, plan) || (RestorePlan(job_id) && ReadRecord(store_, url, plan));
  } catch (const DamagedRecord& damage) {
    try {
      plan.Clear();
      if (!ReadRecord(store_, state_url_ + "/queue/" + job_id, plan)) throw;
    } catch (const DamagedRecord&) {
      throw DamagedRecord(damage);
    }
  }
  try {
    store_.Put(url, ToJson(plan));
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;  // Otherwise this process may only read.
  }
  return true;
}

// The ending goes first, since alone it counts for no other run, and the plan alone would be a job.
void Ledger::AcceptEnded(const Plan& plan, const JobStatus& ending) const {
  End(ending);
  WriteOnce(plan.job_id(), kPlanName, plan);
}

bool Ledger::IsQueued(const Plan& plan) const {
  return store_.Get(state_url_ + "/queue/" + plan.job_id()).value_or("").find(JobRunOf(plan)) !=
         std::string::npos;
}

bool Ledger::Requeue(const Plan& plan) const {
  const auto accepted = Read<Plan>(plan.job_id(), kPlanName);
  if (!accepted || JobRunOf(*accepted) != JobRunOf(plan)) return false;
  PutInQueue(plan.job_id(), PackedJson(*accepted));
  return true;
}

void Ledger::PutInQueue(const std::string& job_id, const std::string& copy_of_plan) const {
  AfterAcceptance([&] { store_.PutIfAbsent(state_url_ + "/queue/" + job_id, copy_of_plan); });
}

std::vector<std::string> Ledger::QueuedJobs() const { return ListQueue(false); }
std::vector<std::string> Ledger::OlderQueuedJobs() const { return ListQueue(true); }

std::set<std::string> Ledger::KnownJobs() const {
  std::set<std::string> jobs;
  for (const char* folder : {"/queue", "/jobs"}) {
    for (std::string& job_id : store_.ListNames(state_url_ + folder)) jobs.insert(std::move(job_id));
  }
  return jobs;
}

std::vector<std::string> Ledger::ListQueue(bool only_older) const {
  std::vector<std::string> jobs;
  for (const ObjectInfo& marker : store_.List(state_url_ + "/queue")) {
    if (!only_older || marker.size == 0) jobs.push_back(marker.url.substr(marker.url.rfind('/') + 1));
  }
  return jobs;
}

std::optional<Plan> Ledger::ReadPlan(const std::string& job_id) const {
  auto accepted = Read<Plan>(job_id, kPlanName);
  if (!accepted || IsLaidOut(*accepted)) return accepted;
  try {
    if (auto latest = ReadRevised(*accepted)) return latest;
  } catch (const DamagedRecord&) {
    // The request is enough for all but running the job and publishing it, which meet this error again.
    return accepted;
  }
  return accepted;
}

std::optional<Plan> Ledger::ReadNext(const Plan& plan) const {
  return Read<Plan>(plan.job_id(), OpenedName(NextPlanIdOf(plan)).c_str());
}

std::optional<Plan> Ledger::ReadRevised(const Plan& plan) const {
  std::optional<Plan> latest;
  std::optional<ProgressName> progress;
  for (const Plan* current = &plan; auto next = ReadNext(*current);
       current = &latest.emplace(std::move(*next))) {
    if (!IsLaidOut(*current)) continue;
    if (!progress) progress = FindLatestProgress(store_, state_url_, plan);
    if (progress && progress->revision <= current->revision()) break;
  }
  return latest;
}

Plan Ledger::ReadRun(const std::string& job_id, const std::string& run_id) const {
  auto plan = Read<Plan>(job_id, kPlanName);
  if (plan && plan->run_id() != run_id) plan = Read<Plan>(job_id, OpenedName(run_id).c_str());
  if (plan && plan->run_id() == run_id) return std::move(*plan);
  throw NoPlanError(state_url_);
}

void Ledger::RequireJob(const std::string& job_id) const {
  if (!store_.Stat(JobFile(state_url_, job_id, kPlanName)) && !RestorePlan(job_id))
    throw NoPlanError(state_url_);
}

bool Ledger::StoreIfFirst(Plan& plan) const {
  plan.set_fingerprint(Hash(CanonicalBytes(plan)));
  Plan first = WriteOnce(plan.job_id(), OpenedName(plan.run_id()).c_str(), plan);
  if (first.fingerprint() != plan.fingerprint()) return false;
  plan = std::move(first);
  return true;
}

void Ledger::StoreOpened(const Plan& plan) const {
  Require(plan.format_version() == kBuildGeneration, "a plan to be upgraded before it is revised");
  Plan stored = plan;
  StoreIfFirst(stored);
}

Plan Ledger::StoreRevision(Plan plan) const {
  while (!StoreIfFirst(plan)) TakeNextNumber(plan);
  return plan;
}

void Ledger::LowerMinWorkers(const Plan& plan, uint32_t workers) const {
  AfterAcceptance([&] {
    store_.Put(std::format("{}/{}", MinWorkersFolder(state_url_, plan), workers), "");
    DeleteLateFiles(plan.job_id());
  });
}

uint32_t Ledger::ReadMinWorkers(const Plan& plan) const {
  uint32_t fewest = plan.min_workers();
  for (const std::string& name : store_.ListNames(MinWorkersFolder(state_url_, plan))) {
    if (uint32_t workers = 0; absl::SimpleAtoi(name, &workers)) fewest = std::min(fewest, workers);
  }
  return fewest;
}

void Ledger::NoteTry(const std::string& job_id, const JobSpec& spec, uint64_t name, int64_t waited_us) const {
  FirstTry record;
  record.set_format_version(FormatVersionOf(record));
  *record.mutable_spec() = spec;
  record.set_waited_us(waited_us);
  store_.Put(std::format("{}/{:016x}.json", TriesFolder(state_url_, job_id), name), ToJson(record));
  // Without a plan, an ending is only that of a dead draft.
  if (store_.Stat(JobFile(state_url_, job_id, kPlanName))) DeleteLateFiles(job_id);
}

int64_t Ledger::AgeOfFirstTry(const std::string& job_id, uint64_t name,
                              const std::function<bool(const JobSpec&)>& is_same_job) const {
  const std::string folder = TriesFolder(state_url_, job_id);
  if (store_.ListNames(folder).empty()) return 0;
  const std::string clock = std::format("{}/{:016x}.clock", folder, name);
  store_.PutUnsynced(clock, "");
  const std::vector<ObjectInfo> files = store_.List(folder);
  const auto now = std::ranges::find(files, clock, &ObjectInfo::url);
  if (now == files.end())
    throw Error(ErrorKind::kUnavailable, std::format("{} was written, yet is not listed", clock));
  int64_t age_us = 0;
  for (const ObjectInfo& file : files) {
    FirstTry first;
    try {
      if (file.size == 0 || !ReadRecord(store_, file.url, first)) continue;
    } catch (const DamagedRecord&) {
      continue;
    }
    if (!is_same_job(first.spec())) continue;
    const int64_t stored_us = file.modified_ms * 1000;
    age_us =
        std::max(age_us, first.waited_us() + now->modified_ms * 1000 - stored_us - LagOfStamp(stored_us));
  }
  store_.Delete(clock);
  return age_us;
}

bool Ledger::WasRunning(const Plan& plan) const {
  const auto latest = FindLatestProgress(store_, state_url_, plan);
  return latest && !latest->gives_way;
}

void Ledger::SaveProgress(const std::string& job_id, const std::string& run_id, uint64_t name,
                          Progress progress, ProgressStamp stamp) const {
  progress.set_format_version(FormatVersionOf(progress));
  progress.set_run_id(run_id);
  store_.Put(std::format("{}/{}-{}-{}-{:.0f}-{:d}-{:016x}.json", JobFile(state_url_, job_id, kProgress),
                         ProgressPrefix(run_id), stamp.epoch, RevisionOf(run_id),
                         1000 * progress.report().seconds(), stamp.gives_way, name),
             ToJson(progress));
  // The clean-up comes after the ending, so either it finds this file, or this finds the ending.
  DeleteLateFiles(job_id);
}

Progress Ledger::ReadProgress(const Plan& plan, Pool& store_pool) const {
  const auto files = store_.List(JobFile(state_url_, plan.job_id(), kProgress));
  std::vector<Progress> records(files.size());
  store_pool.ParallelFor(files.size(), [&](size_t file) {
    try {
      ReadRecord(store_, files[file].url, records[file]);
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::kUnavailable) throw;
      records[file].Clear();  // The tasks of a damaged record are simply done again.
    }
  });
  Progress all;
  for (const Progress& record : records) {
    // Another generation of builds may have cut other tasks, or given other scores.
    if (record.run_id() != plan.run_id() || record.format_version() != FormatVersionOf(record)) continue;
    if (record.plan_fingerprint() != plan.fingerprint()) continue;
    all.mutable_receipts()->MergeFrom(record.receipts());
    if (record.report().seconds() > all.report().seconds()) *all.mutable_report() = record.report();
  }
  return all;
}

Outcome Ledger::Decide(const Outcome& proposal) const { return WriteOnceForRun(kOutcome, proposal); }

JobStatus Ledger::End(const JobStatus& proposal) const {
  Ending ending;
  *ending.mutable_status() = proposal;
  return WriteOnceForRun(kEnding, ending).status();
}

std::optional<Outcome> Ledger::ReadOutcome(const Plan& plan) const {
  return ReadOfRun<Outcome>(plan.job_id(), kOutcome, &plan);
}

std::optional<JobStatus> Ledger::ReadEnding(const Plan& plan) const {
  const auto ending = ReadOfRun<Ending>(plan.job_id(), kEnding, &plan);
  return ending ? std::optional(ending->status()) : std::nullopt;
}

std::optional<Outcome> Ledger::ReadOutcome(const std::string& job_id) const {
  return ReadOfRun<Outcome>(job_id, kOutcome, nullptr);
}

std::optional<JobStatus> Ledger::ReadEnding(const std::string& job_id) const {
  const auto ending = ReadOfRun<Ending>(job_id, kEnding, nullptr);
  return ending ? std::optional(ending->status()) : std::nullopt;
}

void Ledger::CopyIfEnded(const Plan& plan) const {
  auto ending = JobRunOf(plan) == plan.job_id() ? std::nullopt : ReadEnding(plan);
  if (!ending || !store_.Stat(JobFile(state_url_, plan.job_id(), kPlanName))) return;
  ending->set_run_id(JobRunOf(plan));
  CopyEnding(plan.spec(), *ending);
}

void Ledger::CopyEnding(const JobSpec& spec, const JobStatus& ending) const {
  EndedJob copy;
  copy.set_format_version(FormatVersionOf(copy));
  *copy.mutable_spec() = spec;
  *copy.mutable_status() = ending;
  store_.Put(JobFile(state_url_, ending.job_id(), std::format("{}{}.json", kCopy, ending.run_id())),
             ToJson(copy));
}

std::optional<std::pair<Plan, JobStatus>> Ledger::ReadEndedCopy(const std::string& job_id) const {
  std::optional<EndedJob> latest;
  for (const std::string& name : store_.ListNames(std::format("{}/jobs/{}", state_url_, job_id))) {
    try {
      if (EndedJob copy; name.starts_with(kCopy) &&
                         ReadRecord(store_, JobFile(state_url_, job_id, name), copy) &&
                         (!latest || latest->status().submitted_us() < copy.status().submitted_us()))
        latest = std::move(copy);
    } catch (const DamagedRecord&) {
      continue;
    }
  }
  if (!latest) return std::nullopt;
  Plan request;
  request.set_job_id(job_id);
  request.set_run_id(latest->status().run_id());
  request.set_submitted_us(latest->status().submitted_us());
  request.set_state_url(state_url_);
  *request.mutable_spec() = latest->spec();
  return std::pair(std::move(request), latest->status());
}

int64_t Ledger::LatestClaim(const std::string& out) const {
  int64_t latest = 0;
  for (const std::string& name : store_.ListNames(std::format("{}/claims/{:016x}", state_url_, Hash(out)))) {
    if (int64_t time = 0; absl::SimpleAtoi(name, &time)) latest = std::max(latest, time);
  }
  return latest;
}

void Ledger::SaveHistory(History history) const {
  history.set_format_version(FormatVersionOf(history));
  store_.Put(state_url_ + kHistory, ToJson(history));
}

std::string Ledger::HistoryVersion() const {
  try {
    return store_.Stat(state_url_ + kHistory).value_or(ObjectInfo()).version;
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    return "";
  }
}

History Ledger::ReadHistory() const {
  History history;
  try {
    ReadRecord(store_, state_url_ + kHistory, history);
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    history.Clear();
  }
  return history;
}

void Ledger::Expire(const std::string& job_id, std::span<const ObjectInfo> files) const {
  // The plan goes first, since alone it is a job that has not ended. The copy holds the id to the last.
  for (const char* stem : {kPlanName, kOpened, kOutcome, kEnding, kCopy, kTriesFolder}) {
    for (const ObjectInfo& file : files) {
      if (file.url.starts_with(JobFile(state_url_, job_id, stem)) &&
          store_.Stat(file.url).value_or(ObjectInfo()).version == file.version)
        store_.Delete(file.url);
    }
  }
  store_.DeleteEmptyFolders(std::format("{}/jobs/{}", state_url_, job_id));
}

void Ledger::Retire(const std::string& job_id) const {
  DeleteWorkingFiles(job_id);
  Dequeue(job_id);
}

void Ledger::DeleteWorkingFiles(const std::string& job_id) const {
  store_.DeleteFolder(JobFile(state_url_, job_id, kProgress));
  store_.DeleteFolder(JobFile(state_url_, job_id, kWorkingFolder));
  store_.DeleteFolder(JobFile(state_url_, job_id, kAttemptsFolder));
}

void Ledger::DeleteLateFiles(const std::string& job_id) const {
  if (ReadEnding(job_id)) DeleteWorkingFiles(job_id);
}

void Ledger::Dequeue(const std::string& job_id) const { store_.Delete(state_url_ + "/queue/" + job_id); }

void Ledger::Forget(const std::string& job_id) const {
  Expire(job_id, store_.List(std::format("{}/jobs/{}", state_url_, job_id)));
  // Another process may be starting a job here just now.
  if (store_.List(state_url_).empty()) store_.DeleteEmptyFolders(state_url_);
}

}  // namespace nearjoin
