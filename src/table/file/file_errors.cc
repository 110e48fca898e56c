#include "table/file/file_errors.h"

#include <nlohmann/json.hpp>

namespace nearjoin::table {

std::string Quote(const std::string& text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace nearjoin::table
