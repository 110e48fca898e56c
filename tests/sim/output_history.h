// What an output's log or footer says of the runs that wrote it, read without the code that writes it.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "sim/tables.h"
#include "store/store.h"

namespace nearjoin::sim {

struct OutputHistory {
  struct Commit {
    std::string run_id;
    int64_t turn = 0;
    std::string partition;  // Its value, if any.
  };

  OutputHistory(Store& store, const std::string& out);

  size_t CommitsOf(const std::string& run_id) const;
  bool Settles(const std::string& run_id) const { return CommitsOf(run_id) > 0 || voided.contains(run_id); }
  bool Supersedes(const Commit& run) const;

  std::vector<Commit> commits;  // The latest is the last.
  std::set<std::string> voided;
};

inline bool IsLogEntry(const std::string& url, const std::string& out) {
  return url.starts_with(out + "/_delta_log/") && url.ends_with(".json");
}

// The files that a reader of the latest version opens, each with its partition.
std::map<std::string, std::string> LiveFiles(Store& store, const std::string& out);
// Sorted. Empty if a live file of any partition is missing.
std::optional<std::vector<Match>> ReadRows(Store& store, const std::string& out,
                                           const std::string& partition = "");

// The run that a log entry voids. Such an entry does nothing else, except to begin the table at version 0.
std::optional<std::string> VoidedRun(const std::string& url, const std::string& entry);

}  // namespace nearjoin::sim
