#include "job/iceberg_output.h"

#include <absl/strings/str_split.h>
#include <arrow/type.h>

#include <algorithm>
#include <format>

#include "delta/layout.h"
#include "job/commit.h"
#include "job/empty_input.h"
#include "job/input_notes.h"
#include "job/offer.pb.h"
#include "job/stored_parts.h"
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

  // An offer supersedes no job, since it may never be committed.
  Pinned Pin() override {
    const std::vector<ObjectInfo> offers = store_.List(OffersFolder(plan_));
    Pinned pinned{.offered_turns = std::vector<int64_t>(offers.size())};
    pool_.ParallelFor(offers.size(), [&](size_t job) {
      pinned.offered_turns[job] = Read(offers[job].url).value_or(ResultOffer()).turn();
    });
    for (const int64_t turn : pinned.offered_turns) pinned.version = std::max(pinned.version, turn);
    return pinned;
  }

  std::optional<Report> LatestReport() const override { return std::nullopt; }

  bool HasRows() const override { return false; }

  JobStatus Publish(const Outcome& outcome, int64_t /*now_us*/) const override {
    ResultOffer offer;
    *offer.mutable_status() = outcome.status();
    *offer.mutable_parts() = outcome.parts();
    offer.set_columns(table::SchemaToBytes(ResultSchema(plan_)->fields()));
    for (const auto& [name, note] : NotesOf(plan_)) (*offer.mutable_notes())[name] = note;
    if (const Report& report = outcome.status().report(); report.has_empty_input())
      *offer.mutable_refusal_to_replace() = ToFailure(EmptyInputError(plan_, report));
    if (!SeesOutput(store_, plan_)) throw UnseenOutputError(plan_);
    WriteOnce(std::move(offer));
    RequireOnShare(store_, plan_, [&] { return store_.Stat(OfferUrl()).has_value(); });
    if (auto status = FindPublished()) return std::move(*status);
    throw Error(ErrorKind::kInput, std::format("the job was withdrawn from {}", url_));
  }

  std::optional<JobStatus> FindPublished() const override {
    const auto offer = Read(OfferUrl());
    if (!offer || offer->status().state() != JobStatus::COMMITTED) return std::nullopt;
    return offer->status();
  }

  bool IsBare() const override {
    const ResultOffer offer = Read(OfferUrl()).value_or(ResultOffer());
    if (offer.parts().empty()) return store_.ListNames(url_).size() <= 1;
    return std::ssize(MissingParts(store_, plan_, offer.parts())) == offer.parts_size();
  }

  // Nobody commits an offer unless its job's ending says so.
  bool HasOpenAttempt() const override { return false; }

  void Withdraw(int64_t /*now_us*/, const MountWatch& /*mounts*/) const override {
    // A bare mount point says nothing of what others can still write.
    if (store_.ListNames(url_).empty()) throw UnseenOutputError(plan_);
    WriteOnce({});
  }

  // No part goes. Restored records may call a job failed whose parts are in a snapshot, so only the catalog
  // tells which are unused.
  void DeleteUnusedParts(const Outcome& /*outcome*/) const override {
    // By this, the client finds the parts.
    if (SeesOutput(store_, plan_)) WriteOnce({});
    store_.DeleteEmptyFolders(url_ + "/" + delta::DataFolder(RunIdOf(plan_)));
    store_.DeleteFolder(url_ + "/" + delta::CompanionFolder(RunIdOf(plan_)));
  }

 private:
  std::string OfferUrl() const { return std::format("{}/{}.json", OffersFolder(plan_), RunIdOf(plan_)); }

  std::optional<ResultOffer> Read(const std::string& url) const {
    ResultOffer offer;
    return ReadRecord(store_, url, offer) ? std::optional(std::move(offer)) : std::nullopt;
  }

  void WriteOnce(ResultOffer offer) const {
    offer.set_format_version(FormatVersionOf(offer));
    offer.set_turn(plan_.submitted_us());
    store_.PutIfAbsent(OfferUrl(), ToJson(offer));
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

delta::Cleaning CleanIcebergOutput(Store& store, const JobSpec& spec, const delta::CleanOptions& options,
                                   Pool& store_pool) {
  Plan job;
  *job.mutable_spec() = spec;
  const std::string root = JobMarkersFolder(job);
  delta::Cleaning cleaning;
  for (const ObjectInfo& probe : store.List(root)) {
    if (!delta::IsJobMarker(probe)) continue;
    const std::vector<std::string> names = absl::StrSplit(probe.url.substr(root.size() + 1), '/');
    if (!options.has_ended(names[0], {&probe, 1})) {
      cleaning.unfinished_jobs.push_back(names[0]);
      continue;
    }
    job.set_run_id(names[0]);
    job.mutable_spec()->clear_partition();
    if (names.size() > 2) *job.mutable_spec()->mutable_partition() = ParsePartition(names[1]);
    const IcebergOutput output(store, job, store_pool);
    if (!options.dry_run) output.Withdraw(0, MountWatch());
    cleaning.deleted.push_back(probe);
    if (!options.dry_run) output.DeleteUnusedParts({});
  }
  return cleaning;
}

}  // namespace nearjoin
