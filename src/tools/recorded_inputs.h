// A result can be checked only against the inputs as its job saw them.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "base/pool.h"
#include "plan/job.pb.h"
#include "store/store.h"

namespace nearjoin::tools {

// An input's `name` is that of its option: queries, base or exclude.
class RecordedInputs {
 public:
  // The arguments outlive this.
  RecordedInputs(Store& store, const JobSpec& job);

  // If it is the table that the result records: by the join's path for it, and at the join's version unless
  // it names one.
  TableSpec AsJoined(const std::string& name, TableSpec input) const;
  // Opens the inputs, and throws kInput if one is known to have changed since the join.
  void RequireUnchanged(Pool& pool) const;
  // Likewise for the ids of the queries alone, if they have the join's path.
  void RequireUnchangedQueries(Pool& pool) const;

 private:
  void RequireUnchanged(const std::string& name, const Snapshot& input, Pool& pool) const;
  // For a result that has no record, as from an earlier version, or whose log entry has expired.
  bool IsNewerThanResult(const Snapshot& input, Pool& pool) const;

  Store& store_;
  const JobSpec& job_;
  std::optional<int64_t> joined_ms_;  // When the one file was written, or the table's job was submitted.
  nlohmann::json inputs_;
  nlohmann::json options_;
};

}  // namespace nearjoin::tools
