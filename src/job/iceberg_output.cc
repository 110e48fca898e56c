#include "job/iceberg_output.h"

#include <absl/strings/str_split.h>
#include <arrow/type.h>

#include <algorithm>
#include <format>

#include "delta/layout.h"
#include "job/commit.h"
#include "job/empty_input.h"
#include "job/iceberg_proposal.pb.h"
#include "job/input_notes.h"
#include "job/verdicts.h"
#include "join/result.h"
#include "plan/folders.h"
#include "plan/records.h"
#include "plan/spec.h"
#include "plan/status.h"
#include "table/reading/table_file.h"

namespace nearjoin {
namespace {

class IcebergOutput : public Output {
 public:
  IcebergOutput(Store& store, const Plan& plan, Pool& store_pool)
      : store_(store), plan_(plan), url_(plan.spec().out()), pool_(store_pool) {}

  // A proposal supersedes no job, since it may never be committed.
  Pinned Pin() override {
    RequireEncryption(plan_.spec().iceberg());
    const std::vector<ObjectInfo> proposals = store_.List(ProposalsFolder(plan_));
    Pinned pinned{.offered_turns = std::vector<int64_t>(proposals.size())};
    pool_.ParallelFor(proposals.size(), [&](size_t job) {
      pinned.offered_turns[job] = Read(proposals[job].url).value_or(IcebergProposal()).turn();
    });
    for (const int64_t turn : pinned.offered_turns) pinned.version = std::max(pinned.version, turn);
    return pinned;
  }

  std::optional<Report> LatestReport() const override { return std::nullopt; }

  bool HasRows() const override { return false; }

  std::optional<JobStatus> FindPublished() const override {
    const auto verdict = ReadVerdict();
    return verdict && WordOf(verdict) == ending::Word::kCommit ? std::optional(verdict->status())
                                                               : std::nullopt;
  }

  ending::Past ReadHistory() override { return ending::Past::kNothing; }

  // A withdrawn proposal has no status.
  std::optional<Outcome> ReadVerdict() const override {
    const auto proposal = Read(ProposalUrl());
    if (!proposal) return std::nullopt;
    Outcome verdict;
    *verdict.mutable_status() = proposal->status();
    *verdict.mutable_parts() = proposal->parts();
    return proposal->has_status() ? verdict : Cancelled(StatusOf(plan_));
  }

  void WriteVerdict(const Outcome& outcome) const override {
    IcebergProposal proposal;
    proposal.set_format_version(FormatVersionOf(proposal));
    proposal.set_turn(std::max(plan_.submitted_us(), outcome.status().submitted_us()));
    if (WordOf(outcome) == ending::Word::kCommit) {
      RequireEncryption(plan_.spec().iceberg());
      *proposal.mutable_status() = outcome.status();
      *proposal.mutable_parts() = outcome.parts();
      proposal.set_columns(table::SchemaToBytes(ResultSchema(plan_)->fields()));
      for (const auto& [name, note] : NotesOf(plan_)) (*proposal.mutable_notes())[name] = note;
      if (const Report& report = outcome.status().report(); report.has_empty_input())
        *proposal.mutable_refusal_to_replace() = ToFailure(EmptyInputError(plan_, report));
    }
    store_.PutIfAbsent(ProposalUrl(), ToJson(proposal));
  }

  // Only for a job that has its marker and no proposal, so that no catalog has them.
  void DeleteParts() const override { store_.DeleteFolder(url_ + "/" + delta::DataFolder(JobRunOf(plan_))); }

  // No part goes, since only the catalog tells which are unused. The client finds them by the proposal.
  void DeleteLeftovers(ending::Told told, const JobStatus& /*ending*/) const override {
    const auto withdraw = [&] {
      WriteVerdict({});
      return WordOf(ReadVerdict());
    };
    if (SeesOutput(store_, plan_) &&
        !Prove({ending::Kind::kIceberg, told, ending::Past::kNothing, WordOf(ReadVerdict())}, withdraw)
             .marker_goes)
      return;
    store_.DeleteEmptyFolders(url_ + "/" + delta::DataFolder(JobRunOf(plan_)));
    store_.DeleteFolder(url_ + "/" + delta::CompanionFolder(JobRunOf(plan_)));
  }

 private:
  std::string ProposalUrl() const {
    return std::format("{}/{}.json", ProposalsFolder(plan_), JobRunOf(plan_));
  }

  std::optional<IcebergProposal> Read(const std::string& url) const {
    IcebergProposal proposal;
    return ReadRecord(store_, url, proposal) ? std::optional(std::move(proposal)) : std::nullopt;
  }

  Store& store_;
  const Plan& plan_;
  const std::string url_;
  Pool& pool_;
};

}  // namespace

std::unique_ptr<Output> OpenIcebergOutput(Store& store, const Plan& plan, Pool& store_pool) {
  return std::make_unique<IcebergOutput>(store, plan, store_pool);
}

delta::Cleaning CleanIcebergOutput(Store& store, const JobSpec& spec, const EndingOf& ending_of, bool dry_run,
                                   Pool& store_pool) {
  Plan job;
  *job.mutable_spec() = spec;
  const std::string root = JobMarkersFolder(job);
  delta::Cleaning cleaning;
  for (const ObjectInfo& probe : store.List(root)) {
    if (!delta::IsJobMarker(probe)) continue;
    const std::vector<std::string> names = absl::StrSplit(probe.url.substr(root.size() + 1), '/');
    const ending::Told told = ending_of(names[0], {&probe, 1});
    if (told == ending::Told::kNothing) {
      cleaning.unfinished_jobs.push_back(names[0]);
      continue;
    }
    job.set_run_id(names[0]);
    job.mutable_spec()->clear_partition();
    if (names.size() > 2) *job.mutable_spec()->mutable_partition() = ParsePartition(names[1]);
    cleaning.deleted.push_back(probe);
    if (!dry_run) IcebergOutput(store, job, store_pool).DeleteLeftovers(told, {});
  }
  return cleaning;
}

}  // namespace nearjoin
