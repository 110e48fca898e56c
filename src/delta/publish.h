// Writes versions of a table that nearjoin owns. docs/formats.md gives the layout.
#pragma once

#include <arrow/type_fwd.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "delta/layout.h"
#include "store/store.h"

namespace nearjoin::delta {

// The latest version of the output table, or -1 if there is none yet. Writes nothing.
// Throws kUsage if `url` holds anything but a table that nearjoin began, or an unfinished job's files.
int64_t PinOutput(Store& store, const std::string& url);

struct NewFile {
  std::string path;  // Relative to the table. It may be one of the previous version's, to keep it.
  uint64_t size = 0;
  uint64_t rows = 0;
  std::string stats;  // Delta's per-file statistics as JSON, if there is more to say than `rows`.
};

struct Publication {
  std::string job_id;
  int64_t submitted_us = 0;  // Orders the jobs that write one table.
  int64_t pinned_version = -1;
  int64_t now_ms = 0;
  std::shared_ptr<arrow::Schema> schema;          // A StorableSchema.
  std::map<std::string, std::string> properties;  // They replace all but the table's delta.* ones.
  std::vector<NewFile> files;
  std::string report;  // A JSON object, kept in the commit.
};

// Makes `files` the table's whole content, as its first free version, and returns that version.
// Safe to repeat and to race: a job that is already in the log gets its version back.
// Empty if a job submitted later has published since the pinned version.
// Throws kInput if a file to keep has been replaced and cleaned up since then.
std::optional<int64_t> Publish(Store& store, const std::string& url, const Publication& publication);

}  // namespace nearjoin::delta
