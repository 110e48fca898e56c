// What an output's log or footer says of the runs that wrote it, read without the code that writes it.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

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

// The run that a log entry voids. Such an entry does nothing else, except to begin the table at version 0.
std::optional<std::string> VoidedRun(const std::string& url, const std::string& entry);

}  // namespace nearjoin::sim
