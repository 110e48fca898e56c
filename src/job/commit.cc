#include "job/commit.h"

#include <arrow/type.h>

#include <algorithm>
#include <map>
#include <set>

#include "delta/publish.h"
#include "job/ledger.h"
#include "join/approx/index_format.h"
#include "join/approx/method.h"
#include "join/result.h"
#include "plan/status.h"
#include "store/url.h"
#include "table/parquet_writer.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

void PublishFile(Store& store, const Plan& plan, const Outcome& outcome, Pool& pool) {
  std::vector<std::string> parts;
  for (const Part& part : outcome.parts()) parts.push_back(PartRoot(plan) + "/" + part.path());
  ConcatenateParquet(store, parts, ResultSchema(plan), plan.spec().out(), pool);
}

std::optional<int64_t> PublishVersion(Store& store, const Plan& plan, const Outcome& outcome,
                                      int64_t now_us) {
  delta::Publication publication{.job_id = plan.run_id(),
                                 .submitted_us = plan.submitted_us(),
                                 .pinned_version = plan.pinned_version(),
                                 .now_ms = now_us / 1000,
                                 .schema = plan.has_index() ? IndexSchema(plan.base()) : ResultSchema(plan),
                                 .report = ToJson(outcome.status().report())};
  for (const Part& part : outcome.parts()) {
    if (part.is_companion()) {
      publication.properties[delta::kCompanionsProperty] = PartFolder(plan);
    } else {
      publication.files.push_back({part.path(), part.size(), part.rows(), part.stats()});
    }
  }
  return delta::Publish(store, plan.spec().out(), publication);
}

JobStatus PublishOutcome(Store& store, const Plan& plan, const Outcome& outcome, int64_t now_us, Pool& pool) {
  JobStatus status = outcome.status();
  if (status.state() != JobStatus::COMMITTED) return status;
  try {
    if (plan.spec().single_file()) {
      PublishFile(store, plan, outcome, pool);
    } else if (const auto version = PublishVersion(store, plan, outcome, now_us)) {
      status.mutable_report()->set_version(*version);
    } else {
      status.set_state(JobStatus::SUPERSEDED);
    }
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    return Failed(status, ToFailure(error)).status();
  }
  return status;
}

void NameColumns(const Plan& plan, Report& report) {
  const Snapshot& queries = plan.queries();
  const Snapshot& base = plan.base();
  if (queries.has_ids()) report.set_query_id_column(AttributeSchema(queries)->field(0)->name());
  if (!queries.vector_column().empty()) report.set_query_vector_column(queries.vector_column());
  if (base.has_ids()) report.set_base_id_column(AttributeSchema(base)->field(0)->name());
  if (!base.vector_column().empty()) report.set_base_vector_column(base.vector_column());
}

}  // namespace

JobStatus StatusOf(const Plan& plan) {
  JobStatus status;
  status.set_job_id(plan.job_id());
  status.set_out(plan.spec().out());
  status.set_submitted_us(plan.submitted_us());
  Report& report = *status.mutable_report();
  report.set_method(plan.has_index() ? "index" : plan.has_approx() ? "approx" : "exact");
  if (plan.spec().approx() && !plan.has_approx()) *report.mutable_recall() = FullRecall();
  report.set_queries(plan.queries().rows());
  report.set_base_rows(plan.base().rows());
  NameColumns(plan, report);
  report.set_workers(plan.fleet().workers());
  report.set_stripes(plan.layout().stripes());
  report.set_copies(plan.layout().copies());
  report.set_passes(plan.layout().passes());
  report.set_block_rows(plan.layout().block_rows());
  return status;
}

Outcome Failed(JobStatus status, const Failure& failure) {
  status.set_state(JobStatus::FAILED);
  *status.mutable_failure() = failure;
  Outcome outcome;
  *outcome.mutable_status() = std::move(status);
  return outcome;
}

Outcome Success(const Plan& plan, std::span<const Receipt> receipts, JobStatus status) {
  Outcome outcome;
  Report& report = *status.mutable_report();
  uint64_t answered = 0;
  uint64_t skipped_queries = 0;
  for (const Receipt& receipt : receipts) {
    answered += receipt.queries();
    if (plan.steps(static_cast<int>(receipt.task().step())).kind() == Step::STAGE_QUERIES) {
      skipped_queries += receipt.skipped_rows();
    }
    if (receipt.has_recall()) {
      *report.mutable_recall() = receipt.recall();
      if (receipt.recall().lists() == 0) report.set_method("exact");
    }
    report.set_skipped_rows(report.skipped_rows() + receipt.skipped_rows());
    for (const InvalidRow& row : receipt.skipped()) {
      if (report.skipped_size() < kSkippedRowsShown) *report.add_skipped() = row;
    }
    for (const Part& part : receipt.parts()) {
      *outcome.add_parts() = part;
      report.set_result_rows(report.result_rows() + part.rows());
    }
  }
  Require(answered + skipped_queries == plan.queries().rows(), "the parts to cover each query once");
  report.set_queries(answered);
  if (report.skipped_rows() > 0) report.set_skipped_list(SkippedFolder(plan));
  status.set_state(JobStatus::COMMITTED);
  status.set_progress(1);
  *outcome.mutable_status() = std::move(status);
  return outcome;
}

std::vector<Task> TasksWithMissingParts(Store& store, const Plan& plan, std::span<const Receipt> receipts) {
  const std::string root = PartRoot(plan);
  const std::string folder = PartFolder(plan);
  std::map<std::string, uint64_t> sizes;
  for (const ObjectInfo& file : store.List(root + "/" + folder))
    sizes[file.url.substr(root.size() + 1)] = file.size;
  const auto is_missing = [&](const Part& part) {
    // An index refresh keeps files of earlier jobs, which no task could write again.
    if (!IsWithin(part.path(), folder)) return false;
    const auto found = sizes.find(part.path());
    // Receipts give no size for companions, which carry their own checks.
    return found == sizes.end() || (!part.is_companion() && found->second != part.size());
  };
  std::vector<Task> tasks;
  for (const Receipt& receipt : receipts) {
    if (std::ranges::any_of(receipt.parts(), is_missing)) tasks.push_back(receipt.task());
  }
  return tasks;
}

JobStatus Publish(Store& store, const Plan& plan, Outcome proposal, int64_t now_us, Pool& pool) {
  const Ledger ledger(store, plan.state_url());
  const Outcome outcome = ledger.Decide(std::move(proposal));
  if (auto ended = ledger.ReadEnding(plan.job_id())) return *ended;
  JobStatus status = PublishOutcome(store, plan, outcome, now_us, pool);
  if (status.state() != JobStatus::FAILED || !plan.spec().single_file()) return status;
  // The same command, run twice at once, is one job, and the first to end it deletes its working files.
  if (auto ended = ledger.ReadEnding(plan.job_id())) return *ended;
  if (ledger.ReadPlan(plan.job_id())) return status;
  const Error overtaken(ErrorKind::kUnavailable, "another process ran the same job, and ended it first",
                        "see that process's result, or run the command again");
  return Failed(status, ToFailure(overtaken)).status();
}

void Sweep(Store& store, const Plan& plan, Pool& pool) {
  const Ledger ledger(store, plan.state_url());
  const auto outcome = ledger.ReadOutcome(plan.job_id());
  if (!outcome) {
    // Another process ran the same job and forgot it, before this one wrote an ending.
    if (plan.spec().single_file() && !ledger.ReadPlan(plan.job_id())) ledger.Forget(plan.job_id());
    return;
  }
  const std::string folder = PartRoot(plan) + "/" + PartFolder(plan);
  if (outcome->parts().empty()) {
    store.DeleteFolder(folder);
  } else {
    std::set<std::string> kept;
    if (!plan.spec().single_file()) {
      for (const Part& part : outcome->parts()) kept.insert(PartRoot(plan) + "/" + part.path());
    }
    const std::vector<ObjectInfo> files = store.List(folder);
    pool.ParallelFor(files.size(), [&](size_t i) {
      if (!kept.contains(files[i].url)) store.Delete(files[i].url);
    });
  }
  ledger.Retire(plan.job_id());
  // A single file refers to no part, so a second outcome could do it no harm.
  if (plan.spec().single_file()) ledger.Forget(plan.job_id());
}

}  // namespace nearjoin
