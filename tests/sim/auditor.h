// Holds what clients hear, and what readers of the output could see at any moment, against the promises.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "plan/plan.pb.h"
#include "sim/judge.h"
#include "sim/workload.h"
#include "sim/world.h"

namespace nearjoin::sim {

class Auditor final : public Judge {
 public:
  using Answer = std::optional<std::vector<Match>>;  // Nothing: the job must fail on its input.

  explicit Auditor(World& world);

  // Called again if an input is overwritten: the job may then give either answer, or fail.
  void Expect(const Job& job, Answer answer);
  void ExpectAnything(const Job& job);
  void NoteSubmit(const std::string& job_id) override;
  // The one is submitted before the other, though it may not have been acknowledged by then.
  void NoteOrder(const std::string& earlier, const std::string& later) {
    jobs_.at(later).earlier.insert(earlier);
  }
  void NoteCancel(const std::string& job_id) override { jobs_.at(job_id).cancel_sent = true; }
  // A new job may be refused because it does not fit.
  void AllowMisfits(bool allows) { allows_misfits_ = allows; }
  void AllowReplacedFilesToGo() { replaced_files_stay_ = false; }
  // A job that is not yet accepted may be refused by a coordinator for which `excuse` holds at that time.
  using RefusalExcuse = std::function<bool(const Address&, const std::string& job_id, const Failure&)>;
  void AllowRefusals(RefusalExcuse excuse) { refusal_excuses_.push_back(std::move(excuse)); }
  // A job may fail for that cause if the excuse `holds` for one of its plans, as that is stored.
  struct FailureExcuse {
    std::function<bool(const Plan&, bool is_revision)> holds;
    std::function<bool(const JobStatus&)> is_cause;
  };
  void AllowFailures(FailureExcuse excuse) { failure_excuses_.push_back(std::move(excuse)); }
  void Hear(const Address& from, const std::string& job_id, const Response& response,
            bool was_accepted) override;

  double TrueSeconds() const override { return world_.timeline.now(); }

  bool Accepted(const std::string& job_id) const override { return jobs_.at(job_id).accepted; }
  // Its rows, sorted, once readers could see them.
  const Answer& Published(const std::string& job_id) const { return jobs_.at(job_id).published; }
  // The jobs that have neither been refused nor left an ending in the store.
  std::vector<std::string> Unfinished() const;
  // How the jobs ended, as their clients heard it.
  std::vector<std::string> Endings() const;
  // Once the cluster is quiet.
  void CheckNothingIsLeft();

  std::function<void(const std::string& job_id)> on_version = [](const std::string&) {};
  // Each is called when the record is stored.
  std::function<void(const Plan&)> on_plan = [](const Plan&) {};
  std::function<void(const JobStatus&)> on_ending = [](const JobStatus&) {};

 private:
  struct Record {
    std::string out;
    std::string partition;        // Its value. Empty: the job replaces all of the output.
    std::vector<Answer> answers;  // None: any will do.
    size_t empty_inputs = 0;  // Of those answers, how many come from an empty input that it does not allow.
    Answer published;
    bool submitted = false;
    int crashes_before = 0;         // Of workers, when it was first sent.
    std::set<std::string> earlier;  // Jobs that were acknowledged before this one was first sent.
    bool accepted = false;
    bool refused = false;
    bool cancel_sent = false;
    bool withdrawn = false;
    bool is_planned = false;
    std::set<size_t> failure_excuses;  // Those that hold.
    bool has_ending = false;
    std::set<JobStatus::State> stored_states;  // Those of its outcome and its ending.
    std::optional<JobStatus> ending;           // As a client first heard it.
    std::optional<int64_t> version;
  };

  struct Output {
    bool is_one_file = false;
    std::vector<std::string> publishers;                  // By version. Empty: a withdrawal.
    std::map<std::string, std::string> live_files;        // Each with its partition.
    std::map<std::string, std::string> deletion_vectors;  // The latest of each file.
    std::set<std::string> published_files;
  };

  void OnChange(const std::string& url, WatchedStore::Change change);
  void OnRecord(const std::string& job_id, Record& job, const std::string& url);
  void CheckVersion(const std::string& out, const std::string& entry_url);
  void CheckOneFile(const std::string& out);
  // Another job for the same rows of the output, which is not known to be older, has got far enough.
  bool MayBeSuperseded(const Record& job) const;
  void CheckRows(const std::string& job_id, const std::set<std::string>& files);
  void CheckEnding(Record& job, const JobStatus& status);
  // Whether some job has published rows where this one would.
  bool HadRows(const Record& job) const;
  bool Excuses(const Record& job, const Failure& failure) const;

  World& world_;
  std::map<std::string, Record> jobs_;
  std::map<std::string, Output> outputs_;
  std::vector<RefusalExcuse> refusal_excuses_;
  std::vector<FailureExcuse> failure_excuses_;
  bool allows_misfits_ = false;
  bool replaced_files_stay_ = true;
};

}  // namespace nearjoin::sim
