#include "delta/provenance.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <vector>

#include "delta/layout.h"
#include "delta/ownership.h"
#include "delta/replay.h"

namespace nearjoin::delta {
namespace {

struct Entry {
  bool is_restore = false;
  std::vector<std::string> added;  // The paths of its files in the partition.
};

Entry ReadEntry(Store& store, const std::string& url, int64_t version, const std::string& partition_value) {
  Entry entry;
  const auto is_other = [&](const Json& value) { return value != partition_value; };
  ParseActions(GetEntry(store, url, version).value_or(""), [&](const std::string& kind, const Json& fields) {
    if (kind == "commitInfo") entry.is_restore = fields.value("operation", Json()) == "RESTORE";
    if (kind == "add" && std::ranges::none_of(fields.value("partitionValues", Json::object()), is_other))
      entry.added.push_back(DecodePath(fields.at("path").get<std::string>()));
  });
  return entry;
}

// A job's files lie in ROOT/JOB/.
const JobTag* WriterOf(const std::string& path, const std::vector<JobTag>& tags) {
  const std::vector<std::string> names = absl::StrSplit(path, '/');
  const auto tag = names.size() > 2 ? std::ranges::find(tags, names[1], &JobTag::job_id) : tags.end();
  return tag == tags.end() ? nullptr : &*tag;
}

// A RESTORE adds earlier files again: a job's, or those that another tool had compacted them into.
const JobTag* JobOfRows(Store& store, const State& state, const std::vector<JobTag>& tags) {
  std::optional<std::string> restored;  // A file whose first entry is sought.
  for (int64_t version = state.version; version >= tags.front().version; --version) {
    if (const auto tag = std::ranges::find(tags, version, &JobTag::version); tag != tags.end()) {
      if (restored) continue;
      return &*tag;
    }
    const Entry entry = ReadEntry(store, state.url, version, tags.front().partition_value);
    if (restored && std::ranges::count(entry.added, *restored) == 0) continue;
    for (const std::string& path : entry.added) {
      if (const JobTag* writer = WriterOf(path, tags)) return writer;
    }
    restored = entry.is_restore && !entry.added.empty() ? std::optional(entry.added.front()) : std::nullopt;
  }
  return nullptr;
}

}  // namespace

std::optional<Provenance> FindProvenance(Store& store, const std::string& url,
                                         const std::string& partition_value) {
  return Parsing(url, [&]() -> std::optional<Provenance> {
    const State state = Replay(store, url, Detail::kMetadata).value_or(State());
    std::vector<JobTag> tags = JobTags(state);
    std::erase_if(tags, [&](const JobTag& tag) { return tag.partition_value != partition_value; });
    if (tags.empty()) return std::nullopt;
    const JobTag* job = JobOfRows(store, state, tags);
    if (job == nullptr) return Provenance{tags.front().submitted_us};
    Provenance provenance{job->submitted_us};
    const std::string entry = GetEntry(store, url, job->version).value_or("");
    // A job's entry begins with its commit information.
    ParseActions(entry.substr(0, entry.find('\n')), [&](const std::string& /*kind*/, const Json& fields) {
      for (const auto& field : fields.items()) provenance.notes[field.key()] = field.value().dump();
    });
    return provenance;
  });
}

}  // namespace nearjoin::delta
