// Stores a run's verdict, and gathers the proofs on which its files go. The rules are in job/ending_rules.h.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "delta/publish.h"
#include "job/ending_rules.h"
#include "job/verdict.pb.h"
#include "store/store.h"

namespace nearjoin {

inline constexpr const char* kVerdictName = "_verdict";  // Beside the marker of a .parquet output.

// Of a table or a file. Only a file has more than one, and the last counts.
std::string VerdictUrl(const Plan& plan, size_t earlier = 0);
std::vector<Verdict> ReadVerdicts(Store& store, const Plan& plan);
std::optional<Verdict> ReadVerdict(Store& store, const Plan& plan);
// The first to be written after so many `earlier` ones counts, so the caller reads it back.
void WriteVerdict(Store& store, const Plan& plan, const Outcome& outcome, size_t earlier = 0,
                  const std::optional<std::string>& replaces = {});

ending::Word WordOf(const std::optional<Outcome>& outcome);
ending::Told ToldOf(const std::optional<JobStatus>& ending);
ending::Past PastOf(const delta::Standing& standing);

// Calls `write_abort` if the rules ask for that. It returns the verdict that then counts.
ending::Proofs Prove(ending::Evidence seen, const std::function<ending::Word()>& write_abort);

}  // namespace nearjoin
