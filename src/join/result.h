// The rows that a join writes.
#pragma once

#include <arrow/type_fwd.h>

#include <memory>

#include "join/candidates.h"
#include "plan/plan.pb.h"
#include "table/rows.h"

namespace nearjoin {

inline constexpr const char* kBaseIdColumn = "base_id";

// Throws kUsage if two columns would have one name.
std::shared_ptr<arrow::Schema> ResultSchema(const Plan& plan);

// The columns of `schema`, a ResultSchema, not yet cast to its types.
Batch ResultRows(const JobSpec& spec, const Rows& queries, const Candidates& best,
                 const arrow::Schema& schema);

}  // namespace nearjoin
