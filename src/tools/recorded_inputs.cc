#include "tools/recorded_inputs.h"

#include <arrow/util/key_value_metadata.h>
#include <parquet/file_reader.h>

#include <algorithm>
#include <format>

#include "delta/layout.h"
#include "delta/provenance.h"
#include "job/input_notes.h"
#include "plan/spec.h"
#include "store/arrow_file.h"
#include "store/parquet/footer.h"
#include "store/url.h"
#include "table/listing/listing.h"
#include "table/snapshot.h"

namespace nearjoin::tools {

using nlohmann::json;

namespace {

std::map<std::string, std::string> NotesInFooter(Store& store, const ObjectInfo& object) {
  ArrowFile file(store, object);
  const auto metadata = ReadNotesOfFooter(file)->key_value_metadata();
  if (!metadata) return {};
  const auto notes = metadata->sorted_pairs();
  return {notes.begin(), notes.end()};
}

}  // namespace

RecordedInputs::RecordedInputs(Store& store, const JobSpec& job) : store_(store), job_(job) {
  std::map<std::string, std::string> notes;
  if (const auto file = store.Stat(job.out())) {
    joined_ms_ = file->modified_ms;
    notes = NotesInFooter(store, *file);
  } else if (auto provenance = delta::FindProvenance(store, job.out(), job.partition().value())) {
    joined_ms_ = provenance->submitted_us / 1000;
    notes = std::move(provenance->notes);
  }
  if (!notes.contains(kInputsNote) || !notes.contains(kOptionsNote)) return;
  inputs_ = json::parse(notes[kInputsNote]);
  options_ = json::parse(notes[kOptionsNote]);
}

TableSpec RecordedInputs::AsJoined(const std::string& name, TableSpec input) const {
  if (!inputs_.contains(name)) return input;
  const json& recorded = inputs_[name];
  const std::string url = recorded.value("url", "");
  const std::string target = FollowLinks(url);
  if (url != input.url() && (target.empty() || target != FollowLinks(input.url()))) return input;
  input.set_url(url);
  if (!input.has_version() && recorded.contains("version")) input.set_version(recorded["version"]);
  return input;
}

bool RecordedInputs::IsNewerThanResult(const Snapshot& input, Pool& pool) const {
  const auto is_newer = [&](const ObjectInfo& object) { return object.modified_ms > joined_ms_; };
  if (input.has_table_version()) {
    const auto entry = store_.Stat(delta::LogFileUrl(input.spec().url(), input.table_version()));
    return entry && is_newer(*entry);
  }
  return std::ranges::any_of(table::ListTable(store_, input.spec(), pool).files, is_newer,
                             &table::ListedFile::object);
}

void RecordedInputs::RequireUnchanged(Pool& pool) const {
  RequireUnchanged("queries", OpenSnapshot(store_, AsJoined("queries", job_.queries()), pool), pool);
  RequireUnchanged("base", OpenSnapshot(store_, AsJoined("base", job_.base()), pool), pool);
  if (job_.exclude().empty()) return;
  RequireUnchanged("exclude",
                   OpenSnapshotWithoutVectors(store_, AsJoined("exclude", ExclusionsSpec(job_)), pool), pool);
}

void RecordedInputs::RequireUnchangedQueries(Pool& pool) const {
  TableSpec queries = AsJoined("queries", job_.queries());
  if (!inputs_.contains("queries") || inputs_["queries"].value("url", "") != queries.url()) return;
  if (queries.id_column().empty()) queries.set_id_column("id");
  RequireUnchanged("queries", OpenSnapshotWithoutVectors(store_, queries, pool), pool);
}

void RecordedInputs::RequireUnchanged(const std::string& name, const Snapshot& input, Pool& pool) const {
  // A filter drops files, so under another one the fingerprints differ anyway.
  const bool has_changed =
      inputs_.contains(name)
          ? inputs_[name].value("fingerprint", json()) != DescribeInput(input)["fingerprint"] &&
                options_.value(json::json_pointer(std::format("/{}/where", name)), "") == input.spec().where()
          : joined_ms_ && IsNewerThanResult(input, pool);
  if (!has_changed) return;
  throw Error(
      ErrorKind::kInput,
      std::format("{} is not as it was when {} was written, so the result cannot be checked against it",
                  input.spec().url(), job_.out()),
      "name it by the path that the join used, give a Delta table's version of that time as --query-version "
      "or --base-version, or run the join again");
}

}  // namespace nearjoin::tools
