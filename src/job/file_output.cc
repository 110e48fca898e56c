// An output that is one Parquet file. Parts are written beside it, and then joined into its replacement.
// A file has no log, so its footer says which jobs have written it.
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/file_reader.h>

#include <algorithm>
#include <filesystem>
#include <format>

#include "base/arithmetic.h"
#include "delta/attempts.h"
#include "job/commit.h"
#include "job/empty_input.h"
#include "job/input_notes.h"
#include "job/ledger.h"
#include "job/output.h"
#include "job/recorded_attempts.h"
#include "join/result.h"
#include "plan/status.h"
#include "store/access.h"
#include "store/arrow_file.h"
#include "store/parquet/footer.h"
#include "store/url.h"
#include "table/parquet/parquet_writer.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

constexpr const char* kJobsKey = "nearjoinJobs";
constexpr const char* kReportKey = "nearjoinReport";
// A job whose leader died just after the swap finds itself there, although others have written the file
// since.
constexpr size_t kJobsKept = 100;

struct Footer {
  std::vector<std::string> jobs;  // Each is SUBMITTED:RUN, and the first wrote this file.
  std::string report;             // Of that one.
  int64_t submitted_us = 0;       // Likewise.
};

// An attempt's note has a version twice, so that damage to one leaves the other. Earlier releases had it
// once.
bool IsNoteOf(std::string_view note, std::string_view version) {
  return note == version || note.substr(0, note.size() / 2) == version ||
         note.substr(note.size() / 2) == version;
}

uint64_t BytesOf(const Outcome& outcome) {
  uint64_t bytes = 0;
  for (const Part& part : outcome.parts()) bytes += part.size();
  return bytes;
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

  JobStatus Publish(const Outcome& outcome, int64_t now_us) const override {
    return Replace(outcome, now_us, /*is_repeat=*/false);
  }

  // The old file is read once the upload has begun, since from then on that fails if another job comes first.
  JobStatus Replace(const Outcome& outcome, int64_t now_us, bool is_repeat) const {
    JobStatus status = outcome.status();
    const std::string replaced = Version();
    auto upload = store_.StartUpload(url_);
    auto object = store_.Stat(url_);
    Footer old = FooterOf(object);
    if (std::ranges::count(old.jobs, Tag()) > 0) {
      SyncFile();
      return status;
    }
    if (Supersedes(old)) {
      status.set_state(JobStatus::SUPERSEDED);
      return status;
    }
    // The footer must be that of the version which the upload replaces.
    if (object.value_or(ObjectInfo()).version != replaced)
      throw Error(ErrorKind::kUnavailable, std::format("cannot write {}: it was replaced meanwhile", url_));
    if (status.report().has_empty_input() && HasRows()) throw EmptyInputError(plan_, status.report());

    old.jobs.insert(old.jobs.begin(), Tag());
    old.jobs.resize(std::min(old.jobs.size(), kJobsKept));
    std::vector<std::string> parts;
    for (const Part& part : outcome.parts()) parts.push_back(UrlOf(part));
    auto notes = NotesOf(plan_);
    notes[kJobsKey] = absl::StrJoin(old.jobs, " ");
    notes[kReportKey] = ToJson(status.report());
    uint64_t bytes = BytesOf(outcome);
    for (const auto& [key, note] : notes) bytes += note.size();
    store_.RequireSafeUpload(Companions(), bytes);
    try {
      ConcatenateParquet(store_, parts, ResultSchema(plan_), *upload, pool_, notes);
    } catch (const Error& error) {
      upload.reset();
      if (error.kind() == ErrorKind::kUnavailable) RequireRoom(outcome, error);
      // The parts were sound before the decision, so it may be only the download that was damaged.
      if (error.kind() == ErrorKind::kInput && !is_repeat)
        return Replace(outcome, now_us, /*is_repeat=*/true);
      throw;
    }
    Swap(*upload, replaced, now_us);
    // Only the uploads of a node that serves hold on to the folder where they began.
    if (KeepsRecords() && !IsS3(url_))
      RequireOnShare(store_, plan_, [&] { return std::ranges::count(ReadFooter().jobs, Tag()) > 0; });
    return status;
  }

  std::optional<JobStatus> FindPublished() const override {
    const Footer footer = ReadFooter();
    if (std::ranges::count(footer.jobs, Tag()) == 0) return std::nullopt;
    SyncFile();
    const auto outcome = ledger_.ReadOutcome(plan_);
    if (outcome && outcome->status().state() == JobStatus::COMMITTED) return outcome->status();
    JobStatus status = StatusOf(plan_);
    status.set_state(JobStatus::COMMITTED);
    status.set_progress(1);
    if (auto report = ParseReport(footer.report); report && footer.jobs.front() == Tag())
      *status.mutable_report() = std::move(*report);
    return status;
  }

  bool HasOpenAttempt() const override {
    return std::ranges::any_of(store_.List(Companions()), [&](const ObjectInfo& file) {
      const auto note = delta::LatestAttempt({&file, 1}) >= 0 ? store_.Get(file.url) : std::nullopt;
      return note && IsNoteOf(*note, Version());
    });
  }

  void Withdraw(int64_t /*now_us*/, const MountWatch& mounts) const override {
    // A bare mount point says nothing of what others have written, or can still write.
    if (KeepsRecords() && store_.ListNames(PartRoot(plan_)).empty() && !store_.Stat(url_))
      throw UnseenOutputError(plan_);
    // The records still tell of an attempt, but not which version it replaces.
    const bool has_unseen_attempt =
        KeepsRecords() && MayHaveLostNotes() && !Supersedes(ReadFooter()) && !ForbidAttempts(store_, plan_);
    const auto require_settled = [&] {
      if (has_unseen_attempt || HasOpenAttempt())
        throw Error(ErrorKind::kInput, std::format("the job's file may still reach {}", url_));
    };
    // The job keeps its marker, and so its chance, while the matter is open.
    require_settled();
    mounts.RequireNoChange(url_);
    store_.Delete(JobMarkerUrl(plan_));
    require_settled();
  }

  void DeleteUnusedParts(const Outcome& /*outcome*/) const override {
    store_.DeleteFolder(PartRoot(plan_));
    const std::string& shared = plan_.side_folder();
    if (!shared.empty() && store_.List(shared).empty()) store_.DeleteEmptyFolders(shared);
  }

  // Without a cluster the records lie beside the file, where users expect to find nothing else, so they are
  // deleted. That is safe because the file refers to no part, and a second outcome could not harm it.
  bool KeepsRecords() const override { return plan_.state_url() != LocalStateUrl(plan_.spec()); }

 private:
  std::string Tag() const { return std::format("{}:{}", plan_.submitted_us(), RunIdOf(plan_)); }

  bool Supersedes(const Footer& footer) const {
    return footer.submitted_us > plan_.submitted_us() && footer.submitted_us != plan_.turn_version();
  }

  // A guess, by which a server that could not take the file is refused before the job's work.
  uint64_t ExpectedBytes() const {
    constexpr uint64_t kRowBytes = 10;
    return kRowBytes * ExpectedMatches(plan_.queries()) *
           std::min<uint64_t>(plan_.spec().k(), ExpectedMatches(plan_.base()));
  }

  std::string UrlOf(const Part& part) const { return PartRoot(plan_) + "/" + part.path(); }
  std::string Companions() const { return PartRoot(plan_) + "/" + CompanionFolder(plan_); }
  std::string Version() const { return store_.Stat(url_).value_or(ObjectInfo()).version; }

  // Whether there is no note of an attempt, and other files of the job are gone too.
  bool MayHaveLostNotes() const {
    if (delta::LatestAttempt(store_.List(Companions())) >= 0) return false;
    if (!store_.Stat(JobMarkerUrl(plan_))) return true;
    const Outcome outcome = ledger_.ReadOutcome(plan_).value_or(Outcome());
    const std::vector<ObjectInfo> files = store_.List(PartRoot(plan_));
    return std::ranges::any_of(outcome.parts(), [&](const Part& part) {
      return !std::ranges::binary_search(files, UrlOf(part), {}, &ObjectInfo::url);
    });
  }

  // As in delta/attempts.h, with the side folder for a table. Each attempt notes the version that it
  // replaces. It may land for as long as the file has that version, unless the store has turned it down.
  void Swap(Upload& upload, const std::string& replaced, int64_t now_us) const {
    RequireBesideMarker(upload);
    const int64_t number = std::max(now_us, delta::LatestAttempt(store_.List(Companions())) + 1);
    const std::string note = std::format("{}/{}{}", Companions(), delta::kAttemptPrefix, number);
    store_.Put(note, replaced + replaced);
    try {
      if (!SeesOutput(store_, plan_)) throw UnseenOutputError(plan_);
      AttemptOnRecord(store_, plan_, now_us, [&] { upload.Finish(); });
    } catch (const RefusedUpload&) {
      store_.Delete(note);
      throw;
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::kUnavailable) store_.Delete(note);
      throw;
    }
  }

  // The upload may have begun while the share was away.
  void RequireBesideMarker(Upload& upload) const {
    // An earlier release's parts, or those for a link that has been changed, lie elsewhere.
    if (IsS3(url_) || plan_.side_folder() != FindSideFolder(plan_.spec())) return;
    if (!SeesOutput(store_, plan_)) throw UnseenOutputError(plan_);
    upload.RequireNeighbour(JobMarkerUrl(plan_).substr(plan_.side_folder().rfind('/') + 1));
  }

  // A full disk is worth waiting for, unless it is too small for the old file, the parts and the new file.
  // A job without a cluster holds up no queue, and keeps its parts for a run with more room.
  void RequireRoom(const Outcome& outcome, const Error& fault) const {
    const uint64_t bytes = BytesOf(outcome);
    const auto room = RoomOnDiskOf(std::filesystem::path(FollowLinks(url_)).parent_path());
    if (!room || room->available >= bytes) return;
    // An earlier release wrote its parts beside the link, which may be on another disk.
    const bool has_parts = !plan_.side_folder().empty() || !IsLink(url_);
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
      return {.submitted_us = notes && KeepsRecords() ? ledger_.LatestClaim(url_) : 0};
    Footer footer{.jobs = absl::StrSplit(*notes->Get(kJobsKey), ' '),
                  .report = notes->Get(kReportKey).ValueOr("")};
    const std::string& latest = footer.jobs.front();
    if (!absl::SimpleAtoi(latest.substr(0, latest.find(':')), &footer.submitted_us)) return {};
    return footer;
  }

  // The file's writer may have died before its new name was durable. Any write beside it ensures that.
  void SyncFile() const {
    if (IsS3(url_)) return;
    JobSpec target = plan_.spec();
    target.set_out(FollowLinks(url_));
    const std::string beside = LocalStateUrl(target) + ".sync";
    store_.Put(beside, "");
    store_.Delete(beside);
  }

  Store& store_;
  const Plan& plan_;
  const std::string url_;
  const Ledger ledger_;
  Pool& pool_;
  Footer pinned_;
};

}  // namespace

std::unique_ptr<Output> OpenFileOutput(Store& store, const Plan& plan, Pool& store_pool) {
  return std::make_unique<FileOutput>(store, plan, store_pool);
}

}  // namespace nearjoin
