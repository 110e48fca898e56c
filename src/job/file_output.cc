// An output that is one Parquet file. Parts are written beside it, and then joined into its replacement.
// A file has no log, so its footer says which jobs have written it.
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/file_reader.h>

#include <algorithm>
#include <filesystem>
#include <format>

#include "base/arithmetic.h"
#include "job/admission.h"
#include "job/commit.h"
#include "job/empty_input.h"
#include "job/input_notes.h"
#include "job/ledger.h"
#include "job/output.h"
#include "job/stored_parts.h"
#include "job/verdicts.h"
#include "join/result.h"
#include "plan/spec.h"
#include "plan/status.h"
#include "store/access.h"
#include "store/arrow_file.h"
#include "store/file_store.h"
#include "store/parquet/footer.h"
#include "store/url.h"
#include "table/parquet/parquet_writer.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

constexpr const char* kJobsKey = "nearjoinJobs";
constexpr const char* kDigestsKey = "nearjoinOptionDigests";
constexpr const char* kReportKey = "nearjoinReport";
// A job that is tried again finds itself there, although others have written the file since. Of earlier ones
// than these, only those stay that have an id.
constexpr size_t kJobsKept = 100;
constexpr uint32_t kFirstToKeepIds = 10;      // A generation.
constexpr std::string_view kOfCluster = "+";  // After a digest.

struct Writer {
  int64_t turn = 0;
  std::string run;
  std::string digest;  // Of its options. An earlier release may have dropped it.
  bool has_cluster = false;

  std::string job_id() const { return JobOfJobRun(run); }
};

struct Footer {
  std::vector<Writer> jobs;  // The first wrote this file.
  std::string report;        // Of the first.
  std::string inputs;        // Likewise.
  int64_t submitted_us = 0;  // Likewise.
};

std::vector<Writer> ParseWriters(const std::string& tags, const std::string& digests) {
  std::vector<Writer> writers;
  for (const std::string_view tag : absl::StrSplit(tags, ' ')) {
    Writer& writer = writers.emplace_back();
    if (!absl::SimpleAtoi(tag.substr(0, tag.find(':')), &writer.turn)) writer.turn = 0;
    writer.run = tag.substr(tag.find(':') + 1);
  }
  for (auto writer = writers.begin(); std::string_view digest : absl::StrSplit(digests, ' ')) {
    if (writer == writers.end()) break;
    writer->has_cluster = absl::ConsumeSuffix(&digest, kOfCluster);
    writer++->digest = digest;
  }
  return writers;
}

void NoteWriters(const Writer& own, const std::vector<Writer>& earlier,
                 std::map<std::string, std::string>& notes) {
  std::vector<std::string> tags;
  std::vector<std::string> digests;
  const auto add = [&](const Writer& writer) {
    tags.push_back(std::format("{}:{}", writer.turn, writer.run));
    digests.push_back(std::format("{}{}", writer.digest, writer.has_cluster ? kOfCluster : ""));
  };
  add(own);
  for (const Writer& writer : earlier) {
    if (tags.size() < kJobsKept || writer.job_id() != writer.run) add(writer);
  }
  notes[kJobsKey] = absl::StrJoin(tags, " ");
  notes[kDigestsKey] = absl::StrJoin(digests, " ");
}

class FileOutput : public Output {
 public:
  FileOutput(Store& store, const Plan& plan, Pool& store_pool)
      : store_(store),
        plan_(plan),
        url_(plan.spec().out()),
        ledger_(store, plan.state_url()),
        pool_(store_pool) {}

  Pinned Pin() override {
    if (!store_.List(url_).empty() || IsFolder(url_)) {
      throw Error(ErrorKind::kUsage, std::format("{} is a folder", url_),
                  "an --out that ends in .parquet is written as one file; a Delta table needs another name");
    }
    if (IsLinkToNothing(url_))
      throw Error(ErrorKind::kUsage, std::format("{} is a link to nothing", url_),
                  "repair or remove the link");
    if (IsMountedFile(url_)) {
      throw Error(ErrorKind::kUsage, std::format("{} is a mount point, which no file can replace", url_),
                  "mount the folder that holds it instead");
    }
    pinned_ = ReadFooter();
    return {.version = pinned_.submitted_us, .latest_submitted_us = pinned_.submitted_us};
  }

  std::optional<Report> LatestReport() const override { return ParseReport(pinned_.report); }

  void Prepare() const override {
    store_.RequireSafeUpload(Companions(), ExpectedBytes());
    KeepAsPrivateAs(PartRoot(plan_), url_);
    if (!KeepsRecords()) KeepAsPrivateAs(JobFile(plan_.state_url(), plan_.job_id(), ""), url_);
  }

  bool HasRows() const override {
    const auto object = store_.Stat(url_);
    if (!object || object->size == 0) return false;
    ArrowFile file(store_, *object);
    return ReadNotesOfFooter(file)->num_rows() > 0;
  }

  std::optional<JobStatus> FindPublished() const override {
    const Footer footer = ReadFooter();
    const auto own = FindOwn(footer);
    return own == footer.jobs.end() ? std::nullopt : std::optional(EndingOf(footer, *own));
  }

  std::optional<JobStatus> FindEarlierRun() const override {
    const Footer footer = ReadFooter();
    const std::string digest = DigestOf(plan_.spec());
    std::optional<Error> refusal;
    for (const Writer& writer : footer.jobs) {
      if (writer.job_id() != plan_.job_id()) continue;
      if (writer.digest == digest) return EndingOf(footer, writer);
      if (!KeepsRecords()) refusal = UsedIdError(plan_.job_id());
      if (writer.digest.empty()) refusal = LostOptionsError(plan_);
    }
    if (refusal) throw Error(*refusal);
    return std::nullopt;
  }

  std::string InputsOf(const JobStatus& earlier_run) const override {
    auto object = store_.Stat(url_);
    const Footer footer = FooterOf(object);
    const bool has_them = !footer.jobs.empty() && footer.jobs.front().run == earlier_run.run_id();
    return has_them && (KeepsRecords() || footer.jobs.front().has_cluster) ? footer.inputs : "";
  }

  bool HasOtherRun() const override { return NamesOtherRun(ReadFooter()); }

  ending::Past ReadHistory() override {
    RequireNoLinkToNothing(url_);
    url_ = FileBehindLinks(url_);
    auto object = store_.Stat(url_);
    read_ = FooterOf(object);
    const std::string version = object.value_or(ObjectInfo()).version;
    if (std::exchange(read_version_, version) != version) upload_.reset();
    if (FindOwn(read_) != read_.jobs.end()) {
      SyncFile();
      return ending::Past::kThisRun;
    }
    if (NamesOtherRun(read_)) return ending::Past::kLaterTurn;
    if (read_.submitted_us <= plan_.submitted_us() || read_.submitted_us == plan_.turn_version())
      return ending::Past::kNothing;
    const bool is_kept = IsNamed(plan_) && plan_.format_version() >= kFirstToKeepIds;
    const bool may_have_forgotten =
        !is_kept && read_.jobs.size() >= kJobsKept && read_.jobs[kJobsKept - 1].turn >= plan_.submitted_us();
    return may_have_forgotten ? ending::Past::kOnlyLaterTurns : ending::Past::kLaterTurn;
  }

  bool ContinuesPinned() const override {
    return std::ranges::count(read_.jobs, plan_.pinned_version(), &Writer::turn) > 0;
  }

  std::optional<Outcome> ReadVerdict() const override {
    verdicts_ = ReadVerdicts(store_, plan_);
    return verdicts_.empty() ? std::nullopt : std::optional(verdicts_.back().outcome());
  }

  // The footer that was read lacks the run. It shows that the verdict's version has gone only if it is still
  // the file's. An earlier release named no version, and its nodes have stopped.
  bool IsVerdictSpent() const override {
    if (MayReplace()) return false;
    if (store_.Stat(url_).value_or(ObjectInfo()).version == read_version_) return true;
    throw Error(ErrorKind::kUnavailable, std::format("{} was replaced while it was read", url_));
  }

  void WriteVerdict(const Outcome& outcome) const override {
    nearjoin::WriteVerdict(store_, plan_, outcome, verdicts_.size(), read_version_);
  }

  bool Stage(const Outcome& outcome, int64_t /*now_us*/) override {
    return upload_ || Assemble(outcome, /*is_repeat=*/false);
  }

  void RequireWritableHistory() const override {
    if (!upload_) store_.StartUpload(url_)->Check();
  }

  bool Publish() override {
    Require(MayReplace(), "a verdict for the version that is replaced");
    std::exchange(upload_, nullptr)->Finish();
    return true;
  }

  void DeleteParts() const override { store_.DeleteFolder(PartRoot(plan_) + "/" + PartFolder(plan_)); }

  void DeleteLeftovers(ending::Told told, const JobStatus& /*ending*/) const override {
    // Without a cluster, the records that a restore could take lie in this folder too.
    const ending::Proofs proofs =
        ending::ProofsFor({.kind = ending::Kind::kFile, .ending = told, .keeps_proof = KeepsRecords()});
    if (!proofs.parts_go) return;
    store_.Delete(JobMarkerUrl(plan_));
    if (!proofs.verdict_goes && store_.Stat(VerdictUrl(plan_))) return DeleteParts();
    store_.Delete(VerdictUrl(plan_));
    store_.DeleteFolder(PartRoot(plan_));
    const std::string& shared = plan_.side_folder();
    if (!shared.empty() && store_.List(shared).empty()) store_.DeleteEmptyFolders(shared);
  }

  // Without a cluster the records lie beside the file, where users expect nothing else, so only those stay
  // that a retry needs. The file refers to no part, and a second outcome could not harm it.
  bool KeepsRecords() const override { return plan_.state_url() != LocalStateUrl(plan_.spec()); }

 private:
  std::vector<Writer>::const_iterator FindOwn(const Footer& footer) const {
    return std::ranges::find_if(footer.jobs, [&, run = JobRunOf(plan_)](const Writer& writer) {
      return writer.turn >= plan_.submitted_us() && writer.run == run;
    });
  }

  // A cluster's job has other records, so it is a job of its own whatever its id.
  bool NamesOtherRun(const Footer& footer) const {
    const auto holds_id = [&](const Writer& writer) {
      return !writer.has_cluster && writer.job_id() == plan_.job_id();
    };
    return !KeepsRecords() && std::ranges::any_of(footer.jobs, holds_id) &&
           std::ranges::count(footer.jobs, JobRunOf(plan_), &Writer::run) == 0;
  }

  bool MayReplace() const {
    return verdicts_.back().has_replaces() && verdicts_.back().replaces() == read_version_;
  }

  // Only the first job's report is left.
  JobStatus EndingOf(const Footer& footer, const Writer& writer) const {
    SyncFile();
    return CommittedStatus(plan_, writer.run, writer.turn,
                           &writer == &footer.jobs.front() ? ParseReport(footer.report) : std::nullopt);
  }

  // An upload fails if another comes first. So it replaces the version that was read, if that is still there
  // once it has begun.
  bool Assemble(const Outcome& outcome, bool is_repeat) {
    auto upload = store_.StartUpload(url_);
    if (store_.Stat(url_).value_or(ObjectInfo()).version != read_version_) return false;
    const Report& report = outcome.status().report();
    if (report.has_empty_input() && HasRows()) throw EmptyInputError(plan_, report);

    std::vector<std::string> parts;
    for (const Part& part : outcome.parts()) parts.push_back(PartRoot(plan_) + "/" + part.path());
    auto notes = NotesOf(plan_);
    NoteWriters({outcome.status().submitted_us(), JobRunOf(plan_), DigestOf(plan_.spec()), KeepsRecords()},
                read_.jobs, notes);
    notes[kReportKey] = ToJson(report);
    uint64_t bytes = BytesOf(outcome);
    for (const auto& [key, note] : notes) bytes += note.size();
    store_.RequireSafeUpload(Companions(), bytes);
    try {
      ConcatenateParquet(store_, parts, ResultSchema(plan_), *upload, pool_, notes);
    } catch (const Error& error) {
      upload.reset();
      if (error.kind() == ErrorKind::kUnavailable) RequireRoom(outcome, error);
      // The parts were found sound, so it may be only the download that was damaged.
      if (error.kind() == ErrorKind::kInput && !is_repeat) return Assemble(outcome, /*is_repeat=*/true);
      throw;
    }
    upload->Check();
    upload_ = std::move(upload);
    return true;
  }

  // A guess, by which a server that could not take the file is refused before the job's work.
  uint64_t ExpectedBytes() const {
    constexpr uint64_t kRowBytes = 10;
    return kRowBytes * ExpectedMatches(plan_.queries()) *
           std::min<uint64_t>(HasThreshold(plan_.spec()) ? 1 : plan_.spec().k(),
                              ExpectedMatches(plan_.base()));
  }

  std::string Companions() const { return PartRoot(plan_) + "/" + CompanionFolder(plan_); }

  // A full disk is worth waiting for, unless it is too small for the old file, the parts and the new file.
  // A job without a cluster holds up no queue, and keeps its parts for a run with more room.
  void RequireRoom(const Outcome& outcome, const Error& fault) const {
    const uint64_t bytes = BytesOf(outcome);
    const auto room = RoomOnDiskOf(std::filesystem::path(FollowLinks(url_)).parent_path());
    if (!room || room->available >= bytes) return;
    // An earlier release wrote its parts beside the link, which may be on another disk.
    const bool has_parts = !plan_.side_folder().empty() || !IsLink(plan_.spec().out());
    const uint64_t taken = (has_parts ? bytes : 0) + store_.Stat(url_).value_or(ObjectInfo()).size;
    throw Error(
        KeepsRecords() && room->capacity < taken + bytes ? ErrorKind::kInput : ErrorKind::kUnavailable,
        std::format("{}; the file needs {} MiB beside its parts, and its disk of {} MiB has {} MiB free",
                    fault.what(), DivideUp(bytes, kMiB), room->capacity / kMiB, room->available / kMiB),
        "give it room for the result twice, or write a Delta table, which needs it once");
  }

  // A damaged file names no job, and may be replaced. One that the store withholds may be a later job's.
  std::shared_ptr<const arrow::KeyValueMetadata> ReadNotes(std::optional<ObjectInfo>& object) const {
    while (object) {
      ArrowFile file(store_, *object);
      try {
        return ReadNotesOfFooter(file)->key_value_metadata();
      } catch (const Error& error) {
        if (error.kind() != ErrorKind::kInput) throw;
        object = store_.Stat(url_);
        if (!object || object->version != file.object().version) continue;
        if (file.HasStoreFailed()) throw;
        break;
      }
    }
    return nullptr;
  }

  Footer ReadFooter() const {
    auto object = store_.Stat(url_);
    return FooterOf(object);
  }

  // If the file has been replaced meanwhile, `object` becomes the version that was read.
  Footer FooterOf(std::optional<ObjectInfo>& object) const {
    const auto notes = ReadNotes(object);
    // Earlier releases left no such notes, but a cluster's records have their claims.
    if (!notes || !notes->Contains(kJobsKey))
      return {.submitted_us = notes && KeepsRecords() ? ledger_.LatestClaim(plan_.spec().out()) : 0};
    const std::string digests = notes->Contains(kDigestsKey)
                                    ? *notes->Get(kDigestsKey)
                                    : DigestOfNote(notes->Get(kOptionsNote).ValueOr(""));
    Footer footer{.jobs = ParseWriters(*notes->Get(kJobsKey), digests),
                  .report = notes->Get(kReportKey).ValueOr(""),
                  .inputs = notes->Get(kInputsNote).ValueOr("")};
    footer.submitted_us = footer.jobs.front().turn;
    return footer.submitted_us == 0 ? Footer() : footer;
  }

  // The file's writer may have died before its new name was durable.
  void SyncFile() const {
    if (!IsS3(url_)) SyncNameOf(FileBehindLinks(url_));
  }

  Store& store_;
  const Plan& plan_;
  std::string url_;  // Links are followed once the history is read, so that a held folder has the file.
  const Ledger ledger_;
  Pool& pool_;
  Footer pinned_;
  Footer read_;
  std::string read_version_;
  mutable std::vector<Verdict> verdicts_;  // As last read.
  std::unique_ptr<Upload> upload_;
};

}  // namespace

std::unique_ptr<Output> OpenFileOutput(Store& store, const Plan& plan, Pool& store_pool) {
  return std::make_unique<FileOutput>(store, plan, store_pool);
}

}  // namespace nearjoin
