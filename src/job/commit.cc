#include "job/commit.h"

#include <arrow/type.h>

#include <algorithm>
#include <format>
#include <map>

#include "job/empty_input.h"
#include "job/ledger.h"
#include "job/output.h"
#include "join/query_sample.h"
#include "plan/status.h"
#include "store/url.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// The same command, run twice at once, is one job, and the first to end it deletes its working files.
// That makes the second fail, whose own error would only mislead.
JobStatus UnlessOvertaken(const Ledger& ledger, const Output& output, const JobStatus& status) {
  if (status.state() != JobStatus::FAILED) return status;
  if (auto ended = ledger.ReadEnding(status.job_id())) return *ended;
  if (output.KeepsRecords() || ledger.ReadPlan(status.job_id())) return status;
  const Error overtaken(ErrorKind::kUnavailable, "another process ran the same job, and ended it first",
                        "see that process's result, or run the command again");
  return Failed(status, ToFailure(overtaken)).status();
}

void NameColumns(const Plan& plan, Report& report) {
  const Snapshot& queries = plan.queries();
  const Snapshot& base = plan.base();
  if (queries.has_ids()) report.set_query_id_column(AttributeSchema(queries)->field(0)->name());
  if (!queries.vector_column().empty()) report.set_query_vector_column(queries.vector_column());
  if (base.has_ids()) report.set_base_id_column(AttributeSchema(base)->field(0)->name());
  if (!base.vector_column().empty()) report.set_base_vector_column(base.vector_column());
}

// A job that had nothing to join must not cost the output its rows.
Outcome UnlessItErases(Store& store, const Plan& plan, const Output& output, Outcome proposal,
                       Pool& store_pool) {
  JobStatus& status = *proposal.mutable_status();
  if (status.state() != JobStatus::COMMITTED || plan.spec().allow_empty()) return proposal;
  try {
    const auto empty = FindEmptyInput(store, plan, status.report(), store_pool);
    if (!empty) return proposal;
    status.mutable_report()->set_empty_input(*empty);
    if (*empty == "base") status.mutable_report()->set_base_rows(0);
    return output.HasRows() ? Failed(status, ToFailure(EmptyInputError(plan, status.report()))) : proposal;
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    return Failed(status, ToFailure(error));
  }
}

}  // namespace

JobStatus StatusOf(const Plan& plan) {
  JobStatus status;
  status.set_job_id(plan.job_id());
  status.set_out(plan.spec().out());
  status.set_submitted_us(plan.submitted_us());
  SetSchedule(status, plan.schedule());
  Report& report = *status.mutable_report();
  const bool approximates = plan.has_opening() ? plan.spec().approx() : plan.has_approx();
  report.set_method(plan.has_index() ? "index" : approximates ? "approx" : "exact");
  if (plan.spec().approx() && !approximates) *report.mutable_recall() = FullRecall();
  report.set_queries(ExpectedMatches(plan.queries()));
  report.set_base_rows(ExpectedMatches(plan.base()));
  NameColumns(plan, report);
  report.set_metric(plan.spec().metric());
  if (plan.spec().has_partition()) *report.mutable_partition() = plan.spec().partition();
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
  if (plan.spec().has_min_score() || plan.spec().has_max_distance()) report.set_queries_cut_off(0);
  uint64_t answered = 0;
  uint64_t read = 0;
  uint64_t balance = 0;
  for (const Receipt& receipt : receipts) {
    answered += receipt.queries();
    read += receipt.queries_read();
    balance += receipt.balance();
    if (report.has_queries_cut_off())
      report.set_queries_cut_off(report.queries_cut_off() + receipt.queries_cut_off());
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
  Require(answered == read && balance == 0, "the parts to cover each row that was read once");
  report.set_queries(answered);
  if (report.skipped_rows() > 0) report.set_skipped_list(SkippedFolder(plan));
  status.set_state(JobStatus::COMMITTED);
  status.set_progress(1);
  *outcome.mutable_status() = std::move(status);
  return outcome;
}

std::vector<Task> TasksWithMissingParts(Store& store, const Plan& plan, std::span<const Receipt> receipts) {
  if (plan.has_opening()) return {};
  const std::string root = PartRoot(plan);
  const std::string folder = PartFolder(plan);
  const std::string companions = CompanionFolder(plan);
  std::map<std::string, uint64_t> sizes;
  for (const std::string& own : {folder, companions}) {
    if (own == companions && !plan.has_index()) continue;
    for (const ObjectInfo& file : store.List(std::format("{}/{}", root, own)))
      sizes[file.url.substr(root.size() + 1)] = file.size;
  }
  const auto is_missing = [&](const Part& part) {
    // An index refresh keeps files of earlier jobs, which no task could write again.
    if (!IsWithin(part.path(), folder) && !IsWithin(part.path(), companions)) return false;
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

bool SeesOutput(Store& store, const Plan& plan) {
  try {
    return store.Stat(ProbeUrl(plan)).has_value();
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    return false;  // This node has no permission, or does not serve that folder.
  }
}

Error UnseenOutputError(const Plan& plan) {
  return {ErrorKind::kInput,
          std::format("the coordinator cannot see {}, which was written when the job began", ProbeUrl(plan)),
          "give every node the same output folder, and do not delete it while a job runs"};
}

JobStatus Commit(Store& store, const Plan& plan, const Outcome& proposal, const CommitOptions& options,
                 Pool& store_pool) {
  const Ledger ledger(store, plan.state_url());
  const auto output = OpenOutput(store, plan, store_pool);
  // The probe comes first, as it is deleted once the ending is stored.
  const bool sees_output = SeesOutput(store, plan);
  const bool may_decide = sees_output || proposal.status().state() != JobStatus::COMMITTED;
  std::optional<Outcome> outcome;
  std::optional<JobStatus> ending;
  store_pool.ParallelFor(2, [&](size_t step) {
    if (step == 0) {
      outcome = may_decide ? ledger.Decide(UnlessItErases(store, plan, *output, proposal, store_pool))
                           : ledger.ReadOutcome(plan.job_id());
    }
    if (step == 1) ending = ledger.ReadEnding(plan.job_id());
  });
  if (ending) return *ending;
  JobStatus status = outcome ? outcome->status() : proposal.status();
  if (status.state() != JobStatus::COMMITTED) return UnlessOvertaken(ledger, *output, status);
  // Another leader has run the job since this one read its plan.
  if (plan.has_opening())
    return Commit(store, ledger.ReadRun(plan.job_id(), RunOf(plan)), proposal, options, store_pool);
  try {
    // Once a job is in the table's log, a clean-up may have deleted its probe.
    if (!sees_output && !(outcome && output->HasPublished())) throw UnseenOutputError(plan);
    return output->Publish(*outcome, options.now_us);
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    if (!options.is_last_try) {
      status.set_state(JobStatus::RUNNING);
      status.set_store_fault(ToFailure(error).message());
      return status;
    }
    const Outcome failed = Failed(status, ToFailure(error));
    const JobStatus decided = ledger.Decide(failed).status();
    return UnlessOvertaken(ledger, *output,
                           decided.state() == JobStatus::COMMITTED ? failed.status() : decided);
  }
}

void DeleteLeftovers(Store& store, const Plan& plan, Pool& store_pool) {
  const Ledger ledger(store, plan.state_url());
  const auto output = OpenOutput(store, plan, store_pool);
  if (const auto outcome = ledger.ReadOutcome(plan.job_id())) {
    try {
      output->DeleteUnusedParts(*outcome);
    } catch (const Error& error) {
      // Parts that this node may not delete are left to a clean-up.
      if (error.kind() == ErrorKind::kUnavailable) throw;
    }
    ledger.Retire(plan.job_id());
  } else if (ledger.ReadPlan(plan.job_id())) {
    return;  // Another process ended the same job and forgot it, and its id is in use again.
  }
  if (!output->KeepsRecords()) ledger.Forget(plan.job_id());
}

}  // namespace nearjoin
