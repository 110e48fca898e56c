// Says whether a column has an order, for all that sort or compare by one. Equality needs none.
#pragma once

#include <arrow/type.h>

#include <string>

#include "base/error.h"
#include "table/file/file_reader.h"

namespace nearjoin::table {

class NoOrder : public Error {
 public:
  using Error::Error;
};

// Throws NoOrder, as kUsage, unless the plain values of this column of `url` are known to be in its order.
void RequireOrder(const arrow::Field& column, const std::string& url);
// The same for the column that has this name in a file, or in the folders above it.
void RequireOrder(const FileReader& file, const std::string& name, const std::string& url);

}  // namespace nearjoin::table
