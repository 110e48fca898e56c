#include "sim/auditor.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <sstream>

#include "delta/deletion_vector.h"
#include "delta/log.h"
#include "job/ledger.h"
#include "sim/cast.h"
#include "sim/oracle.h"
#include "sim/output_history.h"

namespace nearjoin::sim {
namespace {

std::string FirstDifference(const std::vector<Match>& found, const std::vector<Match>& wanted) {
  const auto [got, want] = std::ranges::mismatch(found, wanted);
  return std::format("{} rows for {}, and {} in place of {}", found.size(), wanted.size(),
                     got == found.end() ? "nothing" : got->ToString(),
                     want == wanted.end() ? "nothing" : want->ToString());
}

// `clean` may end a dead draft of the job. The run that has the id then takes the next name, such as
// ending.2.json.
bool IsRecord(const std::string& url, const std::string& stem) {
  return url.substr(url.rfind('/') + 1).starts_with(stem + ".");
}

}  // namespace

Auditor::Auditor(World& world) : world_(world) {
  world.store.watchers.emplace_back([this](const std::string& url, WatchedStore::Change change) {
    try {
      OnChange(url, change);
    } catch (const std::exception& exception) {
      world_.Fail(std::format("a reader fails after a change to {}: {}", url, exception.what()));
    }
  });
}

void Auditor::Expect(const Job& job, Answer answer) {
  ExpectAnything(job);
  const auto is_empty = [](const Table& table, const TableSpec& spec) {
    return ValidRows(table, spec)->empty();
  };
  if (answer && !job.spec.allow_empty())
    jobs_[job.id].empty_inputs +=
        is_empty(job.queries, job.spec.queries()) || is_empty(job.base, job.spec.base());
  jobs_[job.id].answers.push_back(std::move(answer));
}

void Auditor::ExpectAnything(const Job& job) {
  jobs_[job.id].out = job.spec.out();
  jobs_[job.id].partition = job.spec.partition().value();
  outputs_[job.spec.out()].is_one_file = job.spec.single_file();
}

void Auditor::NoteSubmit(const std::string& job_id) {
  Record& job = jobs_.at(job_id);
  if (std::exchange(job.submitted, true)) return;
  job.crashes_before = worker_crashes();
  for (const auto& [other_id, other] : jobs_) {
    if (other.accepted) job.earlier.insert(other_id);
  }
}

void Auditor::OnChange(const std::string& url, WatchedStore::Change change) {
  const bool created = change == WatchedStore::Change::kCreated;
  for (const auto& [out, output] : outputs_) {
    const bool is_entry = url.starts_with(out + "/_delta_log/") && url.ends_with(".json");
    if (is_entry && created) CheckVersion(out, url);
    if (url == out) CheckOneFile(out);
    // Only `clean` is told the retention.
    const bool is_janitor = world_.store.writer != nullptr && world_.store.writer->address == kJanitor;
    const bool is_needed = replaced_files_stay_ || !is_janitor ? output.published_files.contains(url)
                                                               : output.live_files.contains(url);
    if (!created && (is_entry || is_needed)) {
      world_.Fail(std::format("{} is part of a version, and was overwritten or deleted", url));
    }
  }
  for (const char* record : {"outcome", "ending"}) {
    if (change == WatchedStore::Change::kReplaced && IsRecord(url, record))
      world_.Fail(std::format("{} is written twice", url));
  }
  if (!created || !url.ends_with(".json")) return;
  for (auto& [job_id, job] : jobs_) {
    if (url.starts_with(std::format("{}/jobs/{}/", kStateUrl, job_id))) OnRecord(job_id, job, url);
  }
}

void Auditor::OnRecord(const std::string& job_id, Record& job, const std::string& url) {
  const Ledger ledger(world_.store, kStateUrl);
  const bool is_request = url.ends_with("/plan.json");
  if (is_request) job.has_ending = ledger.ReadEnding(job_id).has_value();
  if (Plan plan;
      (is_request || url.find("/opened/") != std::string::npos) && ReadRecord(world_.store, url, plan)) {
    if (job.is_planned && plan.revision() == 0 && !plan.has_opening()) return;
    for (size_t excuse = 0; excuse < failure_excuses_.size(); ++excuse) {
      if (failure_excuses_[excuse].holds(plan, job.is_planned)) job.failure_excuses.insert(excuse);
    }
    if (job.is_planned) return;
    job.is_planned = !plan.steps().empty();
    if (job.is_planned) on_plan(plan);
  } else if (const auto outcome = IsRecord(url, "outcome") ? ledger.ReadOutcome(job_id) : std::nullopt) {
    job.stored_states.insert(outcome->status().state());
  } else if (const auto ending = IsRecord(url, "ending") ? ledger.ReadEnding(job_id) : std::nullopt) {
    job.has_ending = true;
    job.stored_states.insert(ending->state());
    on_ending(*ending);
  }
}

void Auditor::CheckVersion(const std::string& out, const std::string& entry_url) {
  Output& output = outputs_.at(out);
  const int64_t version = std::ssize(output.publishers);
  if (entry_url != std::format("{}/_delta_log/{:020}.json", out, version)) {
    return world_.Fail(std::format("{} leaves a gap in the log", entry_url));
  }
  std::string job_id;
  std::set<std::string> changed_partitions;
  bool removes_rows = false;
  const std::string entry = world_.store.Get(entry_url).value();
  if (const auto withdrawn = VoidedRun(entry_url, entry)) {
    Record& job = jobs_.at(JobOfJobRun(*withdrawn));
    if (job.out != out) world_.Fail(std::format("{} is withdrawn from another's output", *withdrawn));
    if (job.version) world_.Fail(std::format("{} is withdrawn after it was published", *withdrawn));
    if (std::exchange(job.withdrawn, true)) world_.Fail(std::format("{} is withdrawn twice", *withdrawn));
    return output.publishers.push_back("");
  }
  std::istringstream lines(entry);
  for (std::string line; std::getline(lines, line);) {
    const auto action = nlohmann::json::parse(line);
    const auto file = [&](const char* kind) { return out + "/" + action[kind]["path"].get<std::string>(); };
    if (action.contains("add")) {
      const auto& values = action["add"]["partitionValues"];
      changed_partitions.insert(output.live_files[file("add")] = values.empty() ? "" : values.front());
      output.deletion_vectors[file("add")] =
          action["add"].contains("deletionVector") ? action["add"]["deletionVector"].dump() : "";
    }
    if (action.contains("remove")) {
      removes_rows = true;
      if (const auto removed = output.live_files.extract(file("remove")))
        changed_partitions.insert(removed.mapped());
    }
    if (action.contains("commitInfo")) job_id = action["commitInfo"]["nearjoinJobId"];
  }
  // An index's lists, manifest and deletion vectors belong to the version too.
  std::erase_if(output.live_files, [](const auto& file) { return !file.first.ends_with(".pq"); });
  for (const ObjectInfo& file : world_.store.List(std::format("{}/_data/{}", out, job_id))) {
    if (file.url.ends_with("/_lists.bin") || file.url.ends_with("/_manifest.json"))
      output.live_files.try_emplace(file.url);
  }
  for (const auto& [url, descriptor] : output.deletion_vectors) {
    if (descriptor.empty() || !output.live_files.contains(url)) continue;
    output.live_files.try_emplace(
        std::format("{}/_data/{}/{}", out, job_id, delta::DeletionVectorFileName(descriptor)));
  }
  job_id.resize(job_id.rfind('-'));

  Record& job = jobs_.at(job_id);
  std::set<std::string> files;
  for (const auto& [url, partition] : output.live_files) {
    if (partition == job.partition) files.insert(url);
  }
  output.published_files.insert(files.begin(), files.end());
  changed_partitions.erase(job.partition);
  if (!changed_partitions.empty()) world_.Fail(std::format("{} changes another partition", job_id));
  if (removes_rows && job.empty_inputs > 0 && job.empty_inputs == job.answers.size())
    world_.Fail(std::format("{} replaces rows, although an input is empty", job_id));
  if (job.version) world_.Fail(std::format("{} has a second version", job_id));
  if (job.withdrawn) world_.Fail(std::format("{} is published after it was withdrawn", job_id));
  if (job.ending) world_.Fail(std::format("{} is published after its end was reported", job_id));
  for (const std::string& replaced : output.publishers) {
    if (!replaced.empty() && jobs_.at(replaced).partition == job.partition &&
        jobs_.at(replaced).earlier.contains(job_id)) {
      world_.Fail(
          std::format("{} replaces the result of {}, which was submitted after it", job_id, replaced));
    }
  }
  job.version = version;
  output.publishers.push_back(job_id);
  CheckRows(job_id, files);
  on_version(job_id);
}

// Only its rows tell whose result a file is, and several jobs may have the same.
void Auditor::CheckOneFile(const std::string& out) {
  auto bytes = world_.store.Get(out);
  if (!bytes) return world_.Fail(std::format("{} is deleted", out));
  Answer rows = ReadMatches(std::move(*bytes));
  std::ranges::sort(*rows);
  std::set<std::string> writers;
  for (auto& [job_id, job] : jobs_) {
    if (job.out != out || !job.stored_states.contains(JobStatus::COMMITTED)) continue;
    if (std::ranges::count(job.answers, rows) == 0) continue;
    writers.insert(job_id);
    job.published = rows;
  }
  if (writers.empty()) return world_.Fail(std::format("{} is not the result of a job that commits", out));
  for (const auto& [job_id, job] : jobs_) {
    if (job.out == out && job.published && std::ranges::includes(job.earlier, writers))
      world_.Fail(
          std::format("{} replaces the file of {}, which was submitted after it", *writers.begin(), job_id));
  }
  std::ranges::for_each(writers, on_version);
}

bool Auditor::MayBeSuperseded(const Record& job) const {
  return std::ranges::any_of(jobs_, [&](const auto& entry) {
    const auto& [other_id, other] = entry;
    if (&other == &job || other.out != job.out || other.partition != job.partition) return false;
    // One file is claimed by a job that is certain to write it.
    const bool has_won = outputs_.at(job.out).is_one_file ? other.stored_states.contains(JobStatus::COMMITTED)
                                                          : other.version.has_value();
    return has_won && !job.earlier.contains(other_id);
  });
}

void Auditor::CheckRows(const std::string& job_id, const std::set<std::string>& files) {
  std::vector<Match> found;
  for (const std::string& url : files) {
    auto bytes = world_.store.Get(url);
    if (!bytes) return world_.Fail(std::format("{} is published without {}", job_id, url));
    if (!url.ends_with(".pq")) continue;
    const std::string& out = jobs_.at(job_id).out;
    const auto hidden = delta::ReadDeletedRows(world_.store, out, outputs_.at(out).deletion_vectors.at(url));
    for (uint64_t row = 0; Match& match : ReadMatches(std::move(*bytes))) {
      if (!std::ranges::binary_search(hidden, row++)) found.push_back(std::move(match));
    }
  }
  std::ranges::sort(found);
  const std::vector<Answer>& answers = jobs_.at(job_id).answers;
  const Answer& published = jobs_.at(job_id).published = found;
  if (answers.empty() || std::ranges::count(answers, published) > 0) return;
  world_.Fail(answers.front()
                  ? std::format("{} has a wrong result: {}", job_id, FirstDifference(found, *answers.front()))
                  : std::format("{} is published although its input is bad", job_id));
}

bool Auditor::HadRows(const Record& job) const {
  return std::ranges::any_of(jobs_, [&](const auto& entry) {
    const Record& other = entry.second;
    return other.out == job.out && other.partition == job.partition && other.published &&
           !other.published->empty();
  });
}

bool Auditor::Excuses(const Record& job, const Failure& failure) const {
  switch (static_cast<ErrorKind>(failure.kind())) {
    case ErrorKind::kInput:
      if (failure.hint().ends_with("--allow-empty")) return job.empty_inputs > 0 && HadRows(job);
      return failure.message().find("/in/") != std::string::npos &&
             (job.answers.size() != 1 || !job.answers.front());
    case ErrorKind::kUnavailable:
      return BlamesCrashes(failure, job.crashes_before);
    default:
      return false;
  }
}

void Auditor::Hear(const Address& from, const std::string& job_id, const Response& response,
                   bool was_accepted) {
  Record& job = jobs_.at(job_id);
  if (response.has_failure()) {
    job.refused = true;
    const auto holds = [&](const auto& excuse) { return excuse(from, job_id, response.failure()); };
    const bool is_misfit =
        allows_misfits_ && response.failure().message().starts_with("the job does not fit");
    if (was_accepted ||
        !(is_misfit || Excuses(job, response.failure()) || std::ranges::any_of(refusal_excuses_, holds))) {
      world_.Fail(std::format("{} job {} is refused: {}", was_accepted ? "the accepted" : "the sound", job_id,
                              response.failure().message()));
    }
  } else if (response.has_job()) {
    job.accepted = true;
    if (response.job().state() > JobStatus::RUNNING) CheckEnding(job, response.job());
  }
}

void Auditor::CheckEnding(Record& job, const JobStatus& status) {
  const auto require = [&](bool holds, const std::string& otherwise) {
    if (holds) return;
    world_.Fail(std::format("{} is reported as {}, but {}", status.job_id(),
                            JobStatus::State_Name(status.state()), otherwise));
  };
  require(job.stored_states.contains(status.state()), "that is not stored");
  if (!job.ending) job.ending = status;
  require(job.ending->state() == status.state(),
          "before as " + std::string(JobStatus::State_Name(job.ending->state())));
  if (status.state() == JobStatus::COMMITTED) {
    const Report& report = status.report();
    require(outputs_.at(job.out).is_one_file || (report.has_version() && job.version == report.version()),
            "that is not its version");
    return require(job.published && job.published->size() == report.result_rows(),
                   "with a wrong count of rows");
  }
  require(!job.version, "it has a version");
  if (status.state() == JobStatus::CANCELLED) require(job.cancel_sent, "nobody asked for that");
  if (status.state() == JobStatus::FAILED) {
    const auto is_cause = [&](size_t excuse) { return failure_excuses_[excuse].is_cause(status); };
    require(std::ranges::any_of(job.failure_excuses, is_cause) || Excuses(job, status.failure()),
            "for no good cause: " + status.failure().message());
  }
  if (status.state() == JobStatus::SUPERSEDED) require(MayBeSuperseded(job), "no later job has published");
}

std::vector<std::string> Auditor::Unfinished() const {
  std::vector<std::string> unfinished;
  for (const auto& [job_id, job] : jobs_) {
    if (!job.has_ending && (job.accepted || !job.refused)) unfinished.push_back(job_id);
  }
  return unfinished;
}

std::vector<std::string> Auditor::Endings() const {
  std::vector<std::string> endings;
  endings.reserve(jobs_.size());
  for (const auto& [job_id, job] : jobs_) {
    endings.emplace_back(job.ending ? JobStatus::State_Name(job.ending->state()) : "REFUSED");
  }
  return endings;
}

void Auditor::CheckNothingIsLeft() {
  for (const ObjectInfo& marker : world_.store.List(std::string(kStateUrl) + "/queue")) {
    world_.Fail(std::format("{} is still there", marker.url));
  }
}

}  // namespace nearjoin::sim
