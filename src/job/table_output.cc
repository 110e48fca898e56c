// An output that is a Delta table. Parts are written inside it, and a log entry makes them a version.
#include <arrow/type.h>

#include <format>
#include <ranges>

#include "delta/actions.h"
#include "delta/attempts.h"
#include "delta/clean.h"
#include "delta/columns.h"
#include "delta/deletion_vector.h"
#include "delta/publish.h"
#include "delta/replay.h"
#include "delta/schema.h"
#include "delta/undo.h"
#include "index/index_format.h"
#include "job/commit.h"
#include "job/empty_input.h"
#include "job/input_notes.h"
#include "job/output.h"
#include "job/recorded_attempts.h"
#include "job/stored_parts.h"
#include "join/result.h"
#include "plan/folders.h"
#include "plan/records.h"
#include "plan/status.h"
#include "store/url.h"
#include "table/parquet/parquet_writer.h"

namespace nearjoin {
namespace {

constexpr const char* kReportNote = "nearjoinReport";
constexpr const char* kClusterNote = "nearjoinCluster";

// Null if that version's entry is gone, or has no such note.
delta::Json NoteAt(Store& store, const std::string& url, int64_t version, const char* name) {
  delta::Json found;
  delta::Parsing(url, [&] {
    const std::string entry = delta::GetEntry(store, url, version).value_or("");
    delta::ParseActions(entry.substr(0, entry.find('\n')), [&](const std::string&, const delta::Json& info) {
      if (info.contains(name)) found = info[name];
    });
  });
  return found;
}

class TableOutput : public Output {
 public:
  TableOutput(Store& store, const Plan& plan, Pool& store_pool)
      : store_(store), plan_(plan), url_(plan.spec().out()), pool_(store_pool) {}

  Pinned Pin() override {
    pinned_ = delta::PinOutput(store_, url_, &pool_);
    RequireSameKind(pinned_);
    return {.version = pinned_.version,
            .latest_submitted_us = pinned_.submitted_us[plan_.spec().partition().value()]};
  }

  std::optional<Report> LatestReport() const override {
    const auto version = pinned_.versions.find(plan_.spec().partition().value());
    return version == pinned_.versions.end() ? std::nullopt : ReportAt(version->second);
  }

  void FitResult(Plan& plan) const override {
    delta::Parsing(url_, [&] {
      if (plan.spec().has_partition() && !HasTypesThatFit()) {
        const std::string& schema = pinned_.schema;
        const auto stored = schema.empty() ? arrow::schema({}) : delta::ParseSchema(schema);
        plan.set_partition_schema(
            delta::FormatSchema(*delta::FitColumns(*WithoutStandInTypes(plan, *stored), schema)));
      }
      delta::RequireFits(pinned_, url_, EmptyPublication());
    });
  }

  void Prepare() const override { delta::PutNotice(store_, url_); }

  bool HasRows() const override { return delta::WouldReplaceRows(store_, url_, EmptyPublication()); }

  JobStatus Publish(const Outcome& outcome, int64_t now_us) const override {
    JobStatus status = outcome.status();
    delta::Publication publication = EmptyPublication();
    // A deposed leader may have decided on the parts of an earlier revision of the plan.
    if (!outcome.partition_schema().empty())
      publication.schema = delta::ParseSchema(outcome.partition_schema());
    if (plan_.spec().has_partition())
      publication.source_columns = WithoutStandInTypes(plan_, *arrow::schema({}))->fields();
    publication.now_ms = now_us / 1000;
    publication.notes = NotesOf(plan_);
    publication.notes[kReportNote] = ToJson(status.report());
    if (plan_.state_url() != LocalStateUrl(plan_.spec()))
      publication.notes[kClusterNote] = delta::Json{{"state", plan_.state_url()}}.dump();
    if (status.report().has_empty_input())
      publication.refusal_to_replace = EmptyInputError(plan_, status.report());
    if (plan_.has_index()) publication.properties = IndexProperties(outcome);
    if (plan_.spec().deletion_vectors()) publication.properties[delta::kDeletionVectorsProperty] = "true";
    for (const Part& part : outcome.parts()) {
      if (part.is_companion()) {
        publication.properties[delta::kCompanionsProperty] = CompanionFolder(plan_);
      } else {
        publication.files.push_back(
            {part.path(), part.size(), part.rows(), part.stats(), part.deletion_vector()});
      }
    }
    publication.convert = [&](const ObjectInfo& file, const arrow::Schema& columns,
                              const delta::Names& blanks, bool is_optional, Upload& upload) {
      ConvertParquet(store_, file, columns, upload, blanks, is_optional);
    };
    publication.read_back = [&](const ObjectInfo& copy) { return RowsIfSound(store_, copy); };
    publication.before_replacing = [&](const delta::PinnedOutput& table) { RequireSameKind(table); };
    publication.around_entry = [&](int64_t version, const std::function<void()>& write) {
      // The decision may be old, and another tool's vacuum may have come since.
      if (const auto missing = MissingParts(store_, plan_, outcome.parts()); !missing.empty())
        throw VacuumedError(*missing.begin());
      delta::MakeAttempt(store_, delta::NoteOfAttempt(url_, RunIdOf(plan_), version), now_us, [&] {
        AttemptOnRecord(store_, plan_, now_us, [&] {
          if (!SeesOutput(store_, plan_)) throw UnseenOutputError(plan_);
          write();
        });
      });
    };
    if (const auto version = delta::Publish(store_, url_, publication, &pool_)) {
      RequireOnShare(store_, plan_, [&] {
        return NoteAt(store_, url_, *version, "nearjoinJobId") == RunIdOf(plan_) || FindPublished();
      });
      UndoIfVacuumed(*version, now_us);
      status.mutable_report()->set_version(*version);
    } else {
      status.set_state(JobStatus::SUPERSEDED);
    }
    return status;
  }

  std::optional<JobStatus> FindPublished() const override {
    const auto version = delta::FindPublished(store_, url_, EmptyPublication());
    if (!version) return std::nullopt;
    // A first entry with nothing beside it was written to a bare mount point.
    if (*version == 0 && store_.ListNames(url_).size() == 1) return std::nullopt;
    JobStatus status = StatusOf(plan_);
    if (auto report = ReportAt(*version)) *status.mutable_report() = std::move(*report);
    status.set_state(JobStatus::COMMITTED);
    status.set_progress(1);
    status.mutable_report()->set_version(*version);
    return status;
  }

  void UndoIfVacuumed(int64_t version, int64_t now_us) const override {
    const auto lost = delta::FindLostFile(store_, url_, RunIdOf(plan_), version);
    if (lost && delta::UndoIfBroken(store_, url_, RunIdOf(plan_), version, now_us / 1000))
      throw VacuumedError(*lost);
  }

  bool IsBare() const override {
    const auto is_there = [&](const delta::File& file) { return store_.Stat(file.url).has_value(); };
    // A version may be replaced and cleaned up while its files are looked for.
    for (int64_t version = -1;;) {
      const delta::Table table = delta::ReadTable(store_, url_).value_or(delta::Table());
      if (table.files.empty()) return store_.ListNames(url_).size() <= 1;
      if (std::ranges::any_of(table.files, is_there)) return false;
      if (std::exchange(version, table.version) == table.version) return true;
    }
  }

  bool HasOpenAttempt() const override { return delta::HasOpenAttempt(store_, url_, RunIdOf(plan_)); }

  void Withdraw(int64_t now_us, const MountWatch& mounts) const override {
    // A bare mount point, or a wrong endpoint, says nothing of what others can still write.
    if (!SeesOutput(store_, plan_) &&
        (store_.ListNames(std::format("{}/{}", url_, delta::kLogFolder)).empty() ||
         (!IsS3(url_) && IsBare())))
      throw UnseenOutputError(plan_);
    const auto close_attempt = [&] {
      delta::ForestallAttempt(store_, url_, RunIdOf(plan_), now_us / 1000);
      if (HasOpenAttempt())
        throw Error(ErrorKind::kInput, std::format("the job's entry may still reach the log of {}", url_));
    };
    // The job keeps its marker, and so its chance, while the store refuses to settle the matter.
    close_attempt();
    mounts.RequireNoChange(url_);
    DeleteUnusedParts({});
    close_attempt();
  }

  void DeleteUnusedParts(const Outcome& outcome) const override {
    delta::DeleteLeftovers(store_, url_, RunIdOf(plan_), plan_.pinned_version(), pool_,
                           outcome.status().state() == JobStatus::COMMITTED);
  }

 private:
  Error VacuumedError(const std::string& path) const {
    return {ErrorKind::kInput, std::format("{}/{} was deleted before the job could commit it", url_, path),
            "run the job again, and give VACUUM a retention that is longer than any job"};
  }

  std::optional<Report> ReportAt(int64_t version) const {
    const delta::Json report = NoteAt(store_, url_, version, kReportNote);
    return report.is_null() ? std::nullopt : ParseReport(report.dump());
  }

  void RequireSameKind(const delta::PinnedOutput& table) const {
    const bool is_index = plan_.spec().kind() == JobSpec::INDEX;
    if (table.schema.empty() || table.is_index == is_index) return;
    const auto name = [](bool of_index) { return of_index ? "an index" : "a join's result"; };
    throw Error(
        ErrorKind::kUsage,
        std::format("{} holds {}, which {} may not replace", url_, name(table.is_index), name(is_index)),
        "name another folder as --out, or delete this one first");
  }

  bool HasTypesThatFit() const {
    if (plan_.partition_schema().empty()) return false;
    try {
      delta::RequireFits(pinned_, url_, EmptyPublication());
      return true;
    } catch (const Error&) {
      return false;
    }
  }

  delta::Publication EmptyPublication() const {
    return {.job_id = RunIdOf(plan_),
            .submitted_us = plan_.submitted_us(),
            .pinned_version = plan_.pinned_version(),
            .turn_version = plan_.has_turn_version() ? std::optional(plan_.turn_version()) : std::nullopt,
            .schema = plan_.has_index() ? IndexSchema(plan_.base()) : ResultSchema(plan_),
            .units = plan_.has_index() ? delta::Units() : delta::UnitsOf(*ResultColumns(plan_)),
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

std::set<std::string> StatesOfWriters(Store& store, const std::string& table_url) {
  constexpr int kEntriesRead = 100;
  const auto entries = delta::ListEntries(store, table_url);
  std::set<std::string> states;
  for (const int64_t version :
       entries | std::views::keys | std::views::reverse | std::views::take(kEntriesRead)) {
    try {
      const delta::Json cluster = NoteAt(store, table_url, version, kClusterNote);
      if (cluster.contains("state")) states.insert(cluster.at("state").get<std::string>());
    } catch (const Error& error) {
      // A checkpoint may stand in for a damaged entry.
      if (error.kind() == ErrorKind::kUnavailable) throw;
    }
  }
  return states;
}

std::unique_ptr<Output> OpenTableOutput(Store& store, const Plan& plan, Pool& store_pool) {
  return std::make_unique<TableOutput>(store, plan, store_pool);
}

}  // namespace nearjoin
