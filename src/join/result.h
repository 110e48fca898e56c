// Makes the rows that a join writes. A block's rows are cut into slices of bounded size, and each slice
// becomes one part.
#pragma once

#include <arrow/type_fwd.h>

#include <map>
#include <memory>
#include <vector>

#include "join/block.h"

namespace nearjoin {

// In the inputs' types. Throws kUsage if two columns would have one name.
std::shared_ptr<arrow::Schema> ResultColumns(const Plan& plan);
// The same, with the null type for those that have none of their own: columns of nothing but nulls, and those
// among `stored` that come from a table with no rows.
std::shared_ptr<arrow::Schema> WithoutStandInTypes(const Plan& plan, const arrow::Schema& stored);
// In the types that the output stores. Iceberg's files also have the partition's column, at the end.
std::shared_ptr<arrow::Schema> ResultSchema(const Plan& plan);

struct ResultSlice {
  // Where a slice begins.
  struct Cursor {
    uint32_t query = 0;
    uint32_t rank = 0;  // From 0.
  };
  static constexpr uint32_t kUnmatched = UINT32_MAX;

  // For each result row, its query and its index among the block's candidates, or kUnmatched.
  std::vector<uint32_t> queries;
  std::vector<uint32_t> candidates;
  // The base rows whose carried columns must be fetched, each listed once.
  std::map<uint32_t, std::vector<uint64_t>> positions_by_stripe;
  uint64_t fetched_bytes = 0;  // Of those columns.
  Cursor next;                 // Past the last query if this is the last slice.
};

// Carried columns come from the stripes in memory, so a job in passes writes each row in its base row's pass.
ResultSlice CutSlice(const Plan& plan, const Step& step, const Block& block, ResultSlice::Cursor from);

// Returns the columns of `schema`, which is a ResultSchema, but does not cast them to its types. `carried`
// has the Stripe::CarriedColumns from each of the slice's stripes.
Batch ResultRows(const JobSpec& spec, const Block& block, const ResultSlice& slice,
                 const std::vector<Batch>& carried, const arrow::Schema& schema);

// Counts the rows that a deduplication drops, and the queries that have more than k matches. Unless that k
// was chosen as a number, one of those refuses the job.
void CountMatches(const JobSpec& spec, const Block& block, Receipt& receipt);

}  // namespace nearjoin
