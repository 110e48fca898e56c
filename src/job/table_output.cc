// An output that is a Delta table. Parts are written inside it, and a log entry makes them a version.
#include <arrow/type.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "delta/actions.h"
#include "delta/columns.h"
#include "delta/publish.h"
#include "delta/schema.h"
#include "index/index_format.h"
#include "job/empty_input.h"
#include "job/input_notes.h"
#include "job/output.h"
#include "join/result.h"
#include "plan/folders.h"
#include "plan/records.h"

namespace nearjoin {
namespace {

// Gives the null type to those columns of the result that have none of their own: columns of nothing but
// nulls, and all that come from a table with no rows.
std::shared_ptr<arrow::Schema> WithoutStandInTypes(const Plan& plan, const arrow::Schema& stored) {
  arrow::FieldVector columns = ResultColumns(plan)->fields();
  for (auto& column : columns) {
    for (const auto& [prefix, input] : {std::pair{"query_", &plan.queries()}, {"base_", &plan.base()}}) {
      if (!column->name().starts_with(prefix)) continue;
      const std::string name = column->name().substr(std::strlen(prefix));
      if (input->rows() == 0 ? stored.GetFieldByName(column->name()) != nullptr
                             : std::ranges::count(input->untyped_columns(), name) > 0)
        column = column->WithType(arrow::null());
    }
  }
  return arrow::schema(columns);
}

class TableOutput : public Output {
 public:
  TableOutput(Store& store, const Plan& plan, Pool& store_pool)
      : store_(store), plan_(plan), url_(plan.spec().out()), pool_(store_pool) {}

  Pinned Pin() override {
    pinned_ = delta::PinOutput(store_, url_, &pool_);
    return {.version = pinned_.version};
  }

  void FitResult(Plan& plan) const override {
    delta::Parsing(url_, [&] {
      if (plan.spec().has_partition()) {
        const auto stored = pinned_.schema.empty() ? arrow::schema({}) : delta::ParseSchema(pinned_.schema);
        plan.set_partition_schema(
            delta::FormatSchema(*delta::FitColumns(*WithoutStandInTypes(plan, *stored), pinned_.schema)));
      }
      delta::RequireFits(pinned_, url_, EmptyPublication());
    });
  }

  void Prepare() const override { delta::PutNotice(store_, url_); }

  bool HasRows() const override { return delta::WouldReplaceRows(store_, url_, EmptyPublication()); }

  JobStatus Publish(const Outcome& outcome, int64_t now_us) const override {
    JobStatus status = outcome.status();
    delta::Publication publication = EmptyPublication();
    publication.now_ms = now_us / 1000;
    publication.notes = NotesOf(plan_);
    publication.notes["nearjoinReport"] = ToJson(status.report());
    if (status.report().has_empty_input())
      publication.refusal_to_replace = EmptyInputError(plan_, status.report());
    if (plan_.has_index()) publication.properties = IndexProperties(outcome);
    for (const Part& part : outcome.parts()) {
      if (part.is_companion()) {
        publication.properties[delta::kCompanionsProperty] = CompanionFolder(plan_);
      } else {
        publication.files.push_back(
            {part.path(), part.size(), part.rows(), part.stats(), part.deletion_vector()});
      }
    }
    if (const auto version = delta::Publish(store_, url_, publication, &pool_)) {
      status.mutable_report()->set_version(*version);
    } else {
      status.set_state(JobStatus::SUPERSEDED);
    }
    return status;
  }

  bool HasPublished() const override {
    return delta::FindPublished(store_, url_, EmptyPublication()).has_value();
  }

  void DeleteUnusedParts(const Outcome& outcome) const override {
    std::set<std::string> used;
    for (const Part& part : outcome.parts()) used.insert(url_ + "/" + part.path());
    DeleteAllBut(used, url_ + "/" + delta::DataFolder(RunOf(plan_)));
    DeleteAllBut(used, url_ + "/" + delta::CompanionFolder(RunOf(plan_)));
  }

 private:
  void DeleteAllBut(const std::set<std::string>& used, const std::string& folder) const {
    const auto first = used.lower_bound(folder + "/");
    if (first == used.end() || !first->starts_with(folder + "/")) return store_.DeleteFolder(folder);
    const std::vector<ObjectInfo> files = store_.List(folder);
    pool_.ParallelFor(files.size(), [&](size_t i) {
      if (!used.contains(files[i].url)) store_.Delete(files[i].url);
    });
  }

  delta::Publication EmptyPublication() const {
    return {.job_id = plan_.run_id(),
            .submitted_us = plan_.submitted_us(),
            .pinned_version = plan_.pinned_version(),
            .turn_version = plan_.has_turn_version() ? std::optional(plan_.turn_version()) : std::nullopt,
            .schema = plan_.has_index() ? IndexSchema(plan_.base()) : ResultSchema(plan_),
            .partition_key = plan_.spec().partition().key(),
            .partition_value = plan_.spec().partition().value()};
  }

  Store& store_;
  const Plan& plan_;
  const std::string url_;
  Pool& pool_;
  delta::PinnedOutput pinned_;
};

}  // namespace

std::unique_ptr<Output> OpenTableOutput(Store& store, const Plan& plan, Pool& store_pool) {
  return std::make_unique<TableOutput>(store, plan, store_pool);
}

}  // namespace nearjoin
