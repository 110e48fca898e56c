// One seed's queries and base, as plain rows and as the files that a job reads.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "plan/job.pb.h"
#include "sim/dice.h"
#include "sim/tables.h"

namespace nearjoin::search {

using sim::Dice;
using Names = std::set<std::string, std::less<>>;

struct Row {
  // Lists that follow from the rest. They may be null or empty, or hold a null.
  std::optional<std::vector<std::optional<int64_t>>> Friends() const;

  sim::Id id;
  std::vector<double> vector;  // The dims that count. A NaN in the first makes the row invalid.
  int64_t tag = 0;             // Its position.
  std::optional<int64_t> key;
  std::optional<int64_t> family;
  std::optional<double> bound;  // Of a query: one of its better scores.
};

using Files = std::vector<std::string>;

struct Inputs {
  JobSpec spec;  // How to read the tables, and the metric.
  Names options;
  std::vector<Row> queries;
  std::vector<Row> base;
};

// The queries have no bounds yet.
Inputs DrawInputs(Dice& dice);

// Cuts the rows into a few Parquet files. Widened, a list of float32 is stored as float64.
Files Encode(Dice& dice, const Inputs& inputs, const std::vector<Row>& rows, bool is_widened);

// The base as it was some nights ago. Since then, rows have come, gone, and moved to other files.
std::vector<Row> DrawEarlierBase(Dice& dice, std::vector<Row> base);

}  // namespace nearjoin::search
