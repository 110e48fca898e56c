// An output that is a Delta table. Parts are written inside it, and a log entry makes them a version.
#include <arrow/type.h>

#include <format>
#include <ranges>

#include "delta/actions.h"
#include "delta/clean.h"
#include "delta/columns.h"
#include "delta/deletion_vector.h"
#include "delta/ownership.h"
#include "delta/publish.h"
#include "delta/replay.h"
#include "delta/schema.h"
#include "delta/undo.h"
#include "index/index_format.h"
#include "job/commit.h"
#include "job/empty_input.h"
#include "job/input_notes.h"
#include "job/ledger.h"
#include "job/output.h"
#include "job/stored_parts.h"
#include "job/verdicts.h"
#include "join/result.h"
#include "plan/folders.h"
#include "plan/records.h"
#include "plan/spec.h"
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

// Enough to find the job in a log.
delta::Publication IdentityOf(const Plan& plan) {
  return {.job_id = JobRunOf(plan),
          .submitted_us = plan.submitted_us(),
          .pinned_version = plan.pinned_version(),
          .turn_version = plan.has_turn_version() ? std::optional(plan.turn_version()) : std::nullopt,
          .partition_key = plan.spec().partition().key(),
          .partition_value = plan.spec().partition().value()};
}

class TableOutput : public Output {
 public:
  TableOutput(Store& store, const Plan& plan, Pool& store_pool)
      : store_(store), plan_(plan), url_(plan.spec().out()), pool_(store_pool) {}

  Pinned Pin() override {
    pinned_ = delta::PinOutput(store_, url_, &pool_);
    if (const auto run = pinned_.version < 0 ? FindRunWithoutLog() : std::nullopt) {
      // A first commit since the look at the log has lost nothing.
      pinned_ = delta::PinOutput(store_, url_, &pool_);
      if (pinned_.version < 0) throw MissingLogError(*run);
    }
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
        RequireLikePartitions(plan.spec(), stored->field_names());
        plan.set_partition_schema(
            delta::FormatSchema(*delta::FitColumns(*WithoutStandInTypes(plan, *stored), schema)));
      }
      delta::RequireFits(pinned_, url_, EmptyPublication());
    });
  }

  void Prepare() const override { delta::PutNotice(store_, url_); }

  bool HasRows() const override { return delta::WouldReplaceRows(store_, url_, EmptyPublication()); }

  std::optional<JobStatus> FindPublished() const override {
    const auto version = delta::FindPublished(store_, url_, IdentityOf(plan_));
    if (!version) return std::nullopt;
    return EndingOf({JobRunOf(plan_), plan_.submitted_us(), *version});
  }

  // A run with other options is another job, whose records held the id while they lasted.
  std::optional<JobStatus> FindEarlierRun() const override {
    const std::vector<delta::JobTag> tags = delta::Parsing(url_, [&] {
      return JobTags(
          delta::Replay(store_, url_, delta::Detail::kMetadata, {}, &pool_).value_or(delta::State()));
    });
    // As the log would have them, whose JSON has no negative zero.
    const std::string own_digest = DigestOfNote(delta::Json::parse(ToJson(plan_.spec())).dump());
    bool has_lost_options = false;
    for (const delta::JobTag& tag : tags | std::views::reverse) {
      if (JobOfJobRun(tag.job_id) != plan_.job_id() ||
          tag.partition_value != plan_.spec().partition().value())
        continue;
      const std::string digest = DigestOfNote(NoteAt(store_, url_, tag.version, kOptionsNote).dump());
      has_lost_options |= digest.empty();
      if (digest != own_digest) continue;
      // Until it has ended, its entry may not be durable.
      if (delta::HasMarker(store_, url_, tag.job_id))
        delta::FindPublished(store_, url_, {.job_id = tag.job_id});
      return EndingOf(tag);
    }
    if (has_lost_options) throw LostOptionsError(plan_);
    return std::nullopt;
  }

  std::string InputsOf(const JobStatus& earlier_run) const override {
    const delta::Json inputs = NoteAt(store_, url_, earlier_run.report().version(), kInputsNote);
    return inputs.is_null() ? "" : inputs.dump();
  }

  ending::Past ReadHistory() override {
    const delta::Standing standing = publisher_.Read();
    version_ = standing.version;
    if (PastOf(standing) == ending::Past::kNoAnswer) throw ShortLogError(plan_);
    return PastOf(standing);
  }

  std::optional<Outcome> ReadVerdict() const override {
    const auto verdict = nearjoin::ReadVerdict(store_, plan_);
    return verdict ? std::optional(verdict->outcome()) : std::nullopt;
  }

  void WriteVerdict(const Outcome& outcome) const override { nearjoin::WriteVerdict(store_, plan_, outcome); }

  bool Stage(const Outcome& outcome, int64_t now_us) override {
    if (!publisher_.Stage(PublicationOf(outcome, now_us))) return false;
    if (const auto missing = MissingParts(store_, plan_, outcome.parts()); !missing.empty())
      throw VacuumedError(*missing.begin());
    return true;
  }

  void RequireWritableHistory() const override { publisher_.RequireWritableLog(); }
  uint64_t BytesToPublish() const override { return publisher_.staged_bytes(); }
  bool Publish() override { return (version_ = publisher_.Publish()).has_value(); }
  void Void(int64_t now_us) override { publisher_.Void(now_us / 1000); }
  std::optional<int64_t> PublishedVersion() const override { return version_; }

  std::optional<Error> UndoIfVacuumed(int64_t now_us) const override {
    const auto lost = delta::FindLostFile(store_, url_, JobRunOf(plan_), version_.value());
    if (!lost || !delta::UndoIfBroken(store_, url_, JobRunOf(plan_), version_.value(), now_us / 1000))
      return std::nullopt;
    return VacuumedError(*lost);
  }

  void DeleteParts() const override {
    const auto judge = [](const auto&... /*job*/) { return delta::Fate{.parts_go = true}; };
    delta::DeleteLeftovers(store_, url_, JobRunOf(plan_), plan_.pinned_version(), judge, pool_);
  }

  void DeleteLeftovers(ending::Told told, const JobStatus& ending) const override {
    const auto judge = [&](const std::string& /*run_id*/, auto /*files*/, const delta::State& log) {
      return FateInTable(store_, plan_, told, ending, log);
    };
    delta::DeleteLeftovers(store_, url_, JobRunOf(plan_), plan_.pinned_version(), judge, pool_);
  }

 private:
  delta::Publication PublicationOf(const Outcome& outcome, int64_t now_us) const {
    const JobStatus& status = outcome.status();
    delta::Publication publication = EmptyPublication();
    // A deposed leader may have decided on the parts of an earlier revision of the plan.
    if (!outcome.partition_schema().empty())
      publication.schema = delta::ParseSchema(outcome.partition_schema());
    if (plan_.spec().has_partition())
      publication.source_columns = WithoutStandInTypes(plan_, *arrow::schema({}))->fields();
    publication.now_ms = now_us / 1000;
    publication.raised_us = status.submitted_us();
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
    publication.convert = [this](const ObjectInfo& file, const arrow::Schema& columns,
                                 const delta::Names& blanks, bool is_optional, Upload& upload) {
      ConvertParquet(store_, file, columns, upload, blanks, is_optional);
    };
    publication.read_back = [this](const ObjectInfo& copy) { return RowsIfSound(store_, copy); };
    publication.before_replacing = [this](const delta::PinnedOutput& table) { RequireSameKind(table); };
    return publication;
  }

  JobStatus EndingOf(const delta::JobTag& tag) const {
    JobStatus status = CommittedStatus(plan_, tag.job_id, tag.submitted_us, ReportAt(tag.version));
    status.mutable_report()->set_version(tag.version);
    return status;
  }

  // One with files here and no other trace, as in the middle of a restore, which brings the log before those.
  std::optional<std::string> FindRunWithoutLog() const {
    for (const std::string& run : store_.ListNames(std::format("{}/{}", url_, delta::kDataRoot))) {
      if (!IsAccountedFor(run) && !store_.List(std::format("{}/{}", url_, delta::DataFolder(run))).empty())
        return run;
    }
    return std::nullopt;
  }

  // A marker goes last. If the table was dropped under a job, only its note or its records tell.
  bool IsAccountedFor(const std::string& run_id) const {
    const auto is_sign = [](const ObjectInfo& file) {
      return delta::IsJobMarker(file) || file.url.ends_with(delta::kOrphanMarker);
    };
    if (std::ranges::any_of(store_.List(std::format("{}/{}", url_, delta::CompanionFolder(run_id))), is_sign))
      return true;
    Plan run = plan_;
    run.set_job_id(JobOfJobRun(run_id));
    run.set_run_id(run_id);
    if (store_.Stat(VerdictUrl(run))) return true;
    return std::ranges::any_of(std::set{plan_.state_url(), LocalStateUrl(plan_.spec())},
                               [&](const auto& url) {
                                 const Ledger ledger(store_, url);
                                 if (const auto outcome = ledger.ReadOutcome(run))
                                   return WordOf(outcome) == ending::Word::kAbort;
                                 const auto stored = ledger.ReadPlan(run.job_id());
                                 return stored && JobRunOf(*stored) == run_id;
                               });
  }

  Error MissingLogError(const std::string& run) const {
    return {ErrorKind::kUsage,
            std::format("{} holds the files of job {}, but no log", url_, JobOfJobRun(run)),
            "if the table is being restored, wait until that is done; otherwise delete the whole folder"};
  }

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
    delta::Publication publication = IdentityOf(plan_);
    publication.schema = plan_.has_index() ? IndexSchema(plan_.base()) : ResultSchema(plan_);
    if (!plan_.has_index()) publication.units = delta::UnitsOf(*ResultColumns(plan_));
    return publication;
  }

  Store& store_;
  const Plan& plan_;
  const std::string url_;
  Pool& pool_;
  delta::PinnedOutput pinned_;
  delta::Publisher publisher_{store_, url_, IdentityOf(plan_), &pool_};
  std::optional<int64_t> version_;
};

}  // namespace

delta::Fate FateInTable(Store& store, const Plan& run, ending::Told told, const JobStatus& ending,
                        const delta::State& log, Writing writing) {
  delta::Publication job = IdentityOf(run);
  const auto read_verdict = [&] {
    const auto verdict = ReadVerdict(store, run);
    if (!verdict) return ending::Word::kNone;
    job.submitted_us = verdict->submitted_us();
    job.pinned_version = verdict->pinned_version();
    job.turn_version = verdict->has_turn_version() ? std::optional(verdict->turn_version()) : std::nullopt;
    job.partition_value = verdict->partition_value();
    return WordOf(verdict->outcome());
  };
  ending::Evidence seen{.ending = told, .refuses_writes = writing == Writing::kBarred};
  try {
    if (!delta::StandingOf(log, job).version) seen.verdict = read_verdict();
  } catch (const DamagedRecord&) {
    return {};
  }
  seen.history = PastOf(delta::StandingOf(log, job));
  const ending::Proofs proofs = Prove(seen, [&] {
    if (writing == Writing::kPretended) return ending::Word::kAbort;
    Outcome abort = Cancelled(StatusOf(run));
    if (HasEnded(ending)) *abort.mutable_status() = ending;
    WriteVerdict(store, run, abort);
    return read_verdict();
  });
  return {proofs.parts_go, proofs.unneeded_parts_go, proofs.marker_goes};
}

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
