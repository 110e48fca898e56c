// The marks that nearjoin leaves in a table's state. Unlike commit information, they survive any tool's
// checkpoints and its removal of old log entries.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "delta/actions.h"
#include "store/store.h"

namespace nearjoin::delta {

// The table property that says that nearjoin began the table, and with which layout.
inline constexpr const char* kLayoutProperty = "nearjoin.layout";
inline constexpr const char* kPlainLayout = "3";
// Each job replaces one partition.
inline constexpr const char* kPartitionedLayout = "4";
// The table has only the entry that withdrew its first job, so the next may give it any form.
inline constexpr const char* kBlankLayout = "5";

// Layouts 1 and 2 are like 3 and 4, but have their data files among the companions.
inline bool IsPlainLayout(const std::string& layout) { return layout == "1" || layout == kPlainLayout; }
inline bool IsPartitionedLayout(const std::string& layout) {
  return layout == "2" || layout == kPartitionedLayout;
}

// Whether no job has given the table a schema yet, or there is no table.
bool IsBlank(const State& state);
// The metadata of a table that is blank.
Json FirstMetadata(const std::string& url, const std::string& job_id, int64_t now_ms);

// Throws kUsage unless nearjoin began the table and may still write it.
void RequireOurs(const State& state, const std::string& url);

// A job in the log.
struct JobTag {
  std::string job_id;
  int64_t submitted_us = 0;
  int64_t version = 0;
  std::string partition_value;  // Empty if the job replaced the whole table.
};

// The fields of the transaction action that records it.
Json FormatTag(const JobTag& tag);
Json LastingTransaction(const std::string& application, int64_t version);
// The application whose transaction voids the job's tag.
std::string UndoingOf(const std::string& job_id);
// In order of version.
std::vector<JobTag> JobTags(const State& state);

// A job has one in the table until it ends.
bool HasMarker(Store& store, const std::string& url, const std::string& job_id);

}  // namespace nearjoin::delta
