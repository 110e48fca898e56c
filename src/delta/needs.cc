#include "delta/needs.h"

#include <ranges>

#include "delta/deletion_vector.h"
#include "delta/layout.h"
#include "delta/ownership.h"
#include "delta/replay.h"

namespace nearjoin::delta {
namespace {

void Add(const State& state, Needs& needs) {
  for (const auto& [key, file] : state.files) {
    needs.files.insert(key.first);
    if (const auto vector = file.find("deletionVector"); vector != file.end())
      needs.vectors.insert(DeletionVectorFileName(vector->dump()));
  }
  if (state.metadata.is_object()) needs.folders.insert(state.Properties()[kCompanionsProperty]);
}

}  // namespace

Needs ReadNeeds(Store& store, const State& latest, int64_t oldest) {
  Needs needs;
  Add(latest, needs);
  const std::vector<JobTag> tags = JobTags(latest);
  for (size_t i = 0; i < tags.size(); ++i) {
    if (i + 1 == tags.size() || tags[i + 1].version > oldest)
      needs.folders.insert(CompanionFolder(tags[i].job_id));
  }
  if (oldest >= latest.version) return needs;

  // A version has only files that are still there, or that a later entry removes.
  const std::map<int64_t, ObjectInfo> entries = ListEntries(store, latest.url);
  for (const auto& [version, entry] : std::ranges::subrange(entries.upper_bound(oldest), entries.end())) {
    State named{.detail = Detail::kFiles, .url = latest.url};
    ParseActions(GetEntry(store, latest.url, version).value_or(""),
                 [&](const std::string& kind, Json fields) {
                   named.Apply(kind == "remove" ? "add" : kind, std::move(fields));
                 });
    Add(named, needs);
  }
  try {
    Add(Replay(store, latest.url, Detail::kMetadata, oldest).value_or(State()), needs);
  } catch (const Error& error) {
    // Otherwise the log no longer has that version, so nobody can read it.
    if (error.kind() == ErrorKind::kUnavailable || entries.contains(0)) throw;
  }
  return needs;
}

}  // namespace nearjoin::delta
