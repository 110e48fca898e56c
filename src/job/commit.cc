#include "job/commit.h"

#include <arrow/type.h>

#include <algorithm>
#include <format>

#include "delta/layout.h"
#include "index/index_format.h"
#include "job/admission.h"
#include "job/ledger.h"
#include "job/output.h"
#include "job/turn.h"
#include "job/verdicts.h"
#include "join/query_sample.h"
#include "plan/heritage.h"
#include "plan/spec.h"
#include "plan/status.h"
#include "plan/steps.h"
#include "store/url.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

void NameColumns(const Plan& plan, Report& report) {
  const Snapshot& queries = plan.queries();
  const Snapshot& base = plan.base();
  if (queries.has_ids()) report.set_query_id_column(AttributeSchema(queries)->field(0)->name());
  if (!queries.vector_column().empty()) report.set_query_vector_column(queries.vector_column());
  if (base.has_ids()) report.set_base_id_column(AttributeSchema(base)->field(0)->name());
  if (!base.vector_column().empty()) report.set_base_vector_column(base.vector_column());
  if (queries.has_table_version()) report.set_query_version(queries.table_version());
  if (base.has_table_version()) report.set_base_version(base.table_version());
  if (plan.exclusions().has_table_version()) report.set_exclude_version(plan.exclusions().table_version());
  report.set_read_16_bit_integers(queries.reads_16_bit_integers() || base.reads_16_bit_integers());
}

// An index lacks the rows that any of its builds skipped.
uint64_t ValidBaseRows(const Plan& plan, std::span<const Receipt> receipts, const Report& report) {
  if (plan.has_index()) return report.result_rows();
  uint64_t rows = report.base_rows();
  if (const IndexInput* index = IndexOf(plan)) return std::min(rows, index->table().rows());
  for (const Receipt& receipt : receipts) {
    if (receipt.task().step() == FindStep(plan, Step::READ_BASE))
      rows -= std::min(rows, receipt.skipped_rows());
  }
  return rows;
}

// Another process may have ended the same job and forgotten it.
bool IsIdInUseAgain(const Ledger& ledger, const Plan& plan) {
  const auto stored = ledger.ReadPlan(plan.job_id());
  return stored && JobRunOf(*stored) != JobRunOf(plan);
}

// A file that cannot be read says nothing here, since no run is published without reading it.
bool HasOtherRun(Store& store, const Plan& plan, Pool& store_pool, bool gives_up = false) {
  bool has_one = false;
  if (IsNamed(plan)) FaultOf([&] { has_one = OpenOutput(store, plan, store_pool)->HasOtherRun(); }, gives_up);
  return has_one;
}

// A file remembers only the jobs that wrote it. Without its records, the retry of any other would be a new
// job, and replace a later result. So those stay until a clean-up finds them old.
bool HoldsItsId(Store& store, const Plan& plan, Pool& store_pool) {
  const Ledger ledger(store, plan.state_url());
  return IsNamed(plan) && ToldOf(ledger.ReadEnding(plan)) == ending::Told::kUncommitted &&
         ledger.ReadPlan(plan.job_id()) && !HasOtherRun(store, plan, store_pool, /*gives_up=*/true);
}

}  // namespace

std::optional<Error> FaultOf(const std::function<void()>& call, bool gives_up) {
  try {
    call();
    return std::nullopt;
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable && !gives_up) throw;
    return error;
  }
}

JobStatus StatusOf(const Plan& plan) {
  JobStatus status;
  status.set_job_id(plan.job_id());
  status.set_run_id(JobRunOf(plan));
  status.set_out(plan.spec().out());
  status.set_submitted_us(plan.submitted_us());
  SetSchedule(status, plan.schedule());
  Report& report = *status.mutable_report();
  const bool approximates = plan.has_opening() ? plan.spec().approx() : plan.has_approx();
  report.set_method(plan.has_index() ? "index" : approximates ? "approx" : "exact");
  if (plan.spec().approx() && !approximates) *report.mutable_recall() = FullRecall();
  if (!plan.method_reason().empty()) report.set_method_reason(plan.method_reason());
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

void NoteMethod(const Receipt& receipt, Report& report) {
  if (!receipt.has_probing() || receipt.probing().has_rule()) return;
  report.set_method("exact");
  report.set_method_reason(receipt.probing().method_reason());
}

Outcome Failed(JobStatus status, const Failure& failure) {
  status.set_state(JobStatus::FAILED);
  *status.mutable_failure() = failure;
  Outcome outcome;
  *outcome.mutable_status() = std::move(status);
  return outcome;
}

Outcome Cancelled(JobStatus status) {
  status.set_state(JobStatus::CANCELLED);
  status.clear_failure();
  status.clear_store_fault();
  status.clear_ending_is_unknown();
  Outcome outcome;
  *outcome.mutable_status() = std::move(status);
  return outcome;
}

Outcome Success(const Plan& plan, std::span<const Receipt> receipts, JobStatus status) {
  Outcome outcome;
  Report& report = *status.mutable_report();
  if (CountsCutOffs(plan.spec())) report.set_queries_cut_off(0);
  if (plan.spec().has_dedup()) report.set_dropped_rows(0);
  uint64_t answered = 0;
  uint64_t read = 0;
  uint64_t balance = 0;
  uint64_t index_balance = 0;
  uint64_t rule = 0;
  for (const Receipt& receipt : receipts) {
    rule = CommonRule(rule, receipt.rule());
    answered += receipt.queries();
    read += receipt.queries_read();
    balance += receipt.balance();
    index_balance += receipt.index_balance();
    if (report.has_queries_cut_off())
      report.set_queries_cut_off(report.queries_cut_off() + receipt.queries_cut_off());
    if (report.has_dropped_rows()) report.set_dropped_rows(report.dropped_rows() + receipt.dropped_rows());
    if (receipt.has_recall()) *report.mutable_recall() = FinalRecall(receipt, receipts);
    NoteMethod(receipt, report);
    report.set_skipped_rows(report.skipped_rows() + receipt.skipped_rows());
    for (const InvalidRow& row : receipt.skipped()) {
      if (report.skipped_size() < kSkippedRowsShown) *report.add_skipped() = row;
    }
    for (const Part& part : receipt.parts()) {
      *outcome.add_parts() = part;
      report.set_result_rows(report.result_rows() + part.rows());
      if (plan.has_index() && !IsWithin(part.path(), PartFolder(plan)))
        report.set_kept_rows(report.kept_rows() + part.rows());
    }
  }
  Require(answered == read && balance == 0, "the parts to cover each row that was read once");
  if (index_balance != 0) {
    throw Error(ErrorKind::kInput,
                std::format("the rows of the index {} do not add up to the base's", plan.spec().out()),
                kRebuildHint);
  }
  report.set_queries(answered);
  if (plan.base().spec().skip_invalid()) report.set_base_rows(ValidBaseRows(plan, receipts, report));
  if (plan.spec().has_dedup()) report.set_base_rows(answered);
  if (report.skipped_rows() > 0) report.set_skipped_list(SkippedFolder(plan));
  status.set_state(JobStatus::COMMITTED);
  status.set_progress(1);
  outcome.set_partition_schema(plan.partition_schema());
  *outcome.mutable_status() = std::move(status);
  return outcome;
}

bool SeesOutput(Store& store, const Plan& plan) {
  try {
    return store.Stat(JobMarkerUrl(plan)).has_value();
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    return false;  // This node has no permission, or does not serve that folder.
  }
}

Error UnseenOutputError(const Plan& plan) {
  return {
      ErrorKind::kInput,
      std::format("the coordinator cannot see {}, which was written when the job began", JobMarkerUrl(plan)),
      "give every node the same output folder, and do not delete it while a job runs"};
}

bool AwaitsLog(Store& store, const Plan& plan) {
  if (plan.spec().single_file() || plan.spec().has_iceberg() || plan.pinned_version() < 0) return false;
  const std::string pinned = std::format("{:020}", plan.pinned_version());
  const auto reaches_it = [&](const std::string& name) { return name.starts_with('0') && name >= pinned; };
  const std::string log = std::format("{}/{}", plan.spec().out(), delta::kLogFolder);
  return std::ranges::none_of(store.ListNames(log), reaches_it) && SeesOutput(store, plan);
}

Error ShortLogError(const Plan& plan) {
  return {ErrorKind::kInput,
          std::format("the log of {} lacks version {}; restore it, or delete the whole table",
                      plan.spec().out(), plan.pinned_version())};
}

std::shared_ptr<Store> HoldOutput(Store& store, const Plan& plan) {
  if (!plan.spec().single_file()) return store.Hold(plan.spec().out());
  const std::string side_folder = JobMarkersFolder(plan);
  return store.Hold(side_folder.substr(0, std::max<size_t>(side_folder.rfind('/'), 1)));
}

void DeleteLeftovers(Store& store, const Plan& plan, Pool& store_pool, const JobStatus& ending) {
  FreeRoom(store, plan, store_pool, ending);
  Dequeue(store, plan, store_pool);
}

void FreeRoom(Store& store, const Plan& plan, Pool& store_pool, const JobStatus& ending) {
  const Ledger ledger(store, plan.state_url());
  // Parts that this node may not delete are left to a clean-up.
  FaultOf([&] {
    const auto held = HoldOutput(store, plan);
    OpenOutput(*held, plan, store_pool)->DeleteLeftovers(ToldOf(ending), ending);
  });
  if (IsIdInUseAgain(ledger, plan)) return;
  ledger.DeleteWorkingFiles(plan.job_id());
  if (OpenOutput(store, plan, store_pool)->KeepsRecords()) FaultOf([&] { DeleteOtherDrafts(store, plan); });
}

void Dequeue(Store& store, const Plan& plan, Pool& store_pool) {
  const Ledger ledger(store, plan.state_url());
  if (IsIdInUseAgain(ledger, plan)) return;
  const bool keeps_records = OpenOutput(store, plan, store_pool)->KeepsRecords();
  // A copy must not reach a table's successor, where it would answer for the id.
  const auto copy = [&] { Ledger(*HoldRecords(store, plan), plan.state_url()).CopyIfEnded(plan); };
  if (keeps_records) FaultOf(copy, /*gives_up=*/true);
  ledger.Dequeue(plan.job_id());
  if (!keeps_records && !HoldsItsId(store, plan, store_pool)) ledger.Forget(plan.job_id());
}

bool IsNamed(const Plan& plan) { return JobRunOf(plan) != plan.job_id(); }

bool HasLostItsMarker(Store& store, const Plan& plan) {
  // In this order, since a job's marker goes only after its ending is stored.
  return plan.spec().single_file() && plan.state_url() == LocalStateUrl(plan.spec()) &&
         !store.Stat(JobMarkerUrl(plan)) && !Ledger(store, plan.state_url()).ReadEnding(plan);
}

bool IsForgotten(Store& store, const Plan& plan, Pool& store_pool) {
  if (!plan.spec().single_file() || plan.state_url() != LocalStateUrl(plan.spec())) return false;
  // Without an id, nothing could ask for it again.
  return (HasLostItsMarker(store, plan) &&
          (!IsNamed(plan) || OpenOutput(store, plan, store_pool)->FindPublished())) ||
         HasOtherRun(store, plan, store_pool);
}

void FinishEndedJobs(Store& store, const Plan& next, Pool& store_pool) {
  if (next.state_url() != LocalStateUrl(next.spec())) return;
  const Ledger ledger(store, next.state_url());
  for (const std::string& job_id :
       next.spec().single_file() ? store.ListNames(next.state_url() + "/jobs") : ledger.QueuedJobs()) {
    FaultOf([&] {
      const auto plan = ledger.ReadPlan(job_id);
      if (!plan) return;
      const auto ending = ledger.ReadEnding(*plan);
      if (ending || IsForgotten(store, *plan, store_pool))
        DeleteLeftovers(store, *plan, store_pool, ending.value_or(JobStatus()));
    });
  }
}

}  // namespace nearjoin
