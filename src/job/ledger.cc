#include "job/ledger.h"

#include <google/protobuf/util/json_util.h>

#include <format>

#include "base/error.h"
#include "delta/publish.h"

namespace nearjoin {
namespace {

constexpr const char* kPlan = "plan.json";
constexpr const char* kOutcome = "outcome.json";
constexpr const char* kEnding = "ending.json";
constexpr const char* kProgress = "progress";
constexpr const char* kScratch = "scratch";
constexpr const char* kSkipped = "skipped";

std::string JobFile(const std::string& state_url, const std::string& job_id, const std::string& name) {
  return std::format("{}/jobs/{}/{}", state_url, job_id, name);
}

}  // namespace

std::string ToJson(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.unquote_int64_if_possible = true;
  std::string json;
  const auto status = google::protobuf::util::MessageToJsonString(message, &json, options);
  Require(status.ok(), "a message that JSON can hold");
  return json;
}

bool ReadRecord(Store& store, const std::string& url, google::protobuf::Message& record) {
  const auto json = store.Get(url);
  if (!json) return false;
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  const auto version_in = [&](google::protobuf::Message& message) -> uint32_t {
    if (!google::protobuf::util::JsonStringToMessage(*json, &message, options).ok()) return 0;
    return message.GetReflection()->GetUInt32(message,
                                              message.GetDescriptor()->FindFieldByName("format_version"));
  };
  uint32_t version = version_in(record);
  if (version == 0) {
    // A later format may have changed the type of any other field.
    AnyRecord any;
    version = version_in(any);
    if (version <= kRecordVersion)
      throw Error(ErrorKind::kInput, std::format("the record {} is damaged", url));
  }
  if (version != kRecordVersion) {
    throw Error(ErrorKind::kInput, std::format("the record {} has format version {}", url, version),
                std::format("this nearjoin reads version {}; use the one that wrote it", kRecordVersion));
  }
  return true;
}

std::string LocalStateUrl(const JobSpec& spec) {
  if (!spec.single_file()) return spec.out() + "/" + delta::kStateFolder;
  const size_t name = spec.out().rfind('/') + 1;
  return std::format("{}.{}.nearjoin", spec.out().substr(0, name), spec.out().substr(name));
}

std::string ScratchFolder(const Plan& plan) {
  return JobFile(plan.state_url(), plan.job_id(), kScratch) + "/" + plan.run_id();
}
std::string SkippedFolder(const Plan& plan) {
  return JobFile(plan.state_url(), plan.job_id(), kSkipped) + "/" + plan.run_id();
}
std::string PartRoot(const Plan& plan) {
  return plan.spec().single_file() ? ScratchFolder(plan) : plan.spec().out();
}
std::string PartFolder(const Plan& plan) { return delta::DataFolder(plan.run_id()); }

template <typename Record>
std::optional<Record> Ledger::Read(const std::string& job_id, const char* name) const {
  Record record;
  if (!ReadRecord(store_, JobFile(state_url_, job_id, name), record)) return std::nullopt;
  return record;
}

template <typename Record>
Record Ledger::WriteOnce(const std::string& job_id, const char* name, Record record) const {
  record.set_format_version(kRecordVersion);
  const std::string url = JobFile(state_url_, job_id, name);
  if (store_.PutIfAbsent(url, ToJson(record))) return record;
  if (auto first = Read<Record>(job_id, name)) return *first;
  throw Error(ErrorKind::kUnavailable, std::format("the record {} exists, yet cannot be read", url));
}

Plan Ledger::Accept(const Plan& plan) const {
  Plan accepted = WriteOnce(plan.job_id(), kPlan, plan);
  Enqueue(plan.job_id());
  return accepted;
}

void Ledger::Enqueue(const std::string& job_id) const {
  store_.PutIfAbsent(state_url_ + "/queue/" + job_id, "");
}

std::vector<std::string> Ledger::QueuedJobs() const {
  std::vector<std::string> jobs;
  for (const ObjectInfo& marker : store_.List(state_url_ + "/queue")) {
    jobs.push_back(marker.url.substr(marker.url.rfind('/') + 1));
  }
  return jobs;
}

std::optional<Plan> Ledger::ReadPlan(const std::string& job_id) const { return Read<Plan>(job_id, kPlan); }

void Ledger::SaveProgress(const std::string& job_id, const std::string& run_id, uint64_t name,
                          Progress progress) const {
  progress.set_format_version(kRecordVersion);
  progress.set_run_id(run_id);
  store_.Put(std::format("{}/{:016x}.json", JobFile(state_url_, job_id, kProgress), name), ToJson(progress));
}

std::vector<Receipt> Ledger::ReadProgress(const Plan& plan, Pool& store_pool) const {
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
  std::vector<Receipt> receipts;
  for (const Progress& record : records) {
    if (record.run_id() != plan.run_id()) continue;
    receipts.insert(receipts.end(), record.receipts().begin(), record.receipts().end());
  }
  return receipts;
}

Outcome Ledger::Decide(Outcome proposal) const {
  const std::string job_id = proposal.status().job_id();
  return WriteOnce(job_id, kOutcome, std::move(proposal));
}

JobStatus Ledger::End(const JobStatus& proposal) const {
  Ending ending;
  *ending.mutable_status() = proposal;
  return WriteOnce(proposal.job_id(), kEnding, ending).status();
}

std::optional<Outcome> Ledger::ReadOutcome(const std::string& job_id) const {
  return Read<Outcome>(job_id, kOutcome);
}

std::optional<JobStatus> Ledger::ReadEnding(const std::string& job_id) const {
  const auto ending = Read<Ending>(job_id, kEnding);
  return ending ? std::optional(ending->status()) : std::nullopt;
}

void Ledger::Retire(const std::string& job_id) const {
  store_.DeleteFolder(JobFile(state_url_, job_id, kProgress));
  store_.DeleteFolder(JobFile(state_url_, job_id, kScratch));
  store_.Delete(state_url_ + "/queue/" + job_id);
}

void Ledger::Forget(const std::string& job_id) const {
  for (const char* name : {kPlan, kOutcome, kEnding}) store_.Delete(JobFile(state_url_, job_id, name));
  if (store_.List(state_url_).empty()) store_.DeleteFolder(state_url_);
}

}  // namespace nearjoin
