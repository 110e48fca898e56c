// What some versions of a table need, by the word of its log.
#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "delta/actions.h"
#include "store/store.h"

namespace nearjoin::delta {

struct Needs {
  std::set<std::string> files;    // Data files, relative to the table.
  std::set<std::string> vectors;  // The names of deletion vectors' files.
  std::set<std::string> folders;  // Those whose companions they need, as CompanionFolder gives them.
};

// Of the versions from `oldest` on. `latest` must have its files. Call it inside Parsing.
Needs ReadNeeds(Store& store, const State& latest, int64_t oldest);

}  // namespace nearjoin::delta
