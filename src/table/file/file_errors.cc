#include "table/file/file_errors.h"

#include <nlohmann/json.hpp>

namespace nearjoin::table {

void Expect(const arrow::Status& status) {
  if (status.IsNotImplemented()) {
    throw Unusable(std::format("Arrow says {}", Quote(status.message())),
                   "write it without the column of that type, or cast it: polars' Int128 to Decimal(38, 0)");
  }
  if (!status.ok()) throw std::runtime_error(status.message());
}

std::string Quote(const std::string& text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace nearjoin::table
