// What the manual says that an exact join returns, by brute force and with none of the product's code.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "plan/job.pb.h"
#include "sim/tables.h"

namespace nearjoin::sim {

// The conditions that jobs filter by, each with what it means.
const std::map<std::string, bool (*)(const Row&)>& Filters();

// The same for --where.
const std::map<std::string, bool (*)(const Row& query, const Row& base, double score)>& Conditions();

// Those that meet the filter, with the ids that the job gives them. Nothing if the job must fail on an
// invalid one.
std::optional<std::vector<Row>> ValidRows(const Table& table, const TableSpec& spec);

// The result rows, sorted. Nothing if the job must fail on its input.
std::optional<std::vector<Match>> Solve(const JobSpec& spec, const Table& queries, const Table& base);

}  // namespace nearjoin::sim
