// Fits a result to the columns of an Iceberg table.
#pragma once

#include <arrow/type_fwd.h>

#include <memory>

#include "plan/job.pb.h"

namespace nearjoin {

// `columns` with the table's types and field ids, and then the partition's column. One that the table lacks
// gets new ids, unless it has the null type. Throws kUsage if the table cannot take the rows.
std::shared_ptr<arrow::Schema> FitToIceberg(const arrow::Schema& columns, const JobSpec& spec);

}  // namespace nearjoin
