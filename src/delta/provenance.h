// Finds the job that a table's rows came from, whatever other tools have done to the table since.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "store/store.h"

namespace nearjoin::delta {

struct Provenance {
  int64_t submitted_us = 0;                  // If the log no longer tells which job it was, the first one's.
  std::map<std::string, std::string> notes;  // Empty if the log has lost them.
};

// For this partition, or the whole table. Nothing if no job has written it.
std::optional<Provenance> FindProvenance(Store& store, const std::string& url,
                                         const std::string& partition_value);

}  // namespace nearjoin::delta
