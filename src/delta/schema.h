// Between Arrow's types and Delta's.
#pragma once

#include <arrow/type_fwd.h>

#include <memory>

namespace nearjoin::delta {

// The nearest schema that Delta can hold with no value lost: it has no unsigned, fixed-size or
// dictionary types. Throws kUsage, naming the column, where there is none.
std::shared_ptr<arrow::Schema> StorableSchema(const arrow::Schema& schema);

}  // namespace nearjoin::delta
