#include "table/file/pandas_note.h"

#include <arrow/type.h>
#include <arrow/util/key_value_metadata.h>

#include <nlohmann/json.hpp>

namespace nearjoin::table {

std::optional<RangeIndex> NamedRangeIndex(const arrow::Schema& schema) {
  const auto& metadata = schema.metadata();
  if (!metadata || !metadata->Contains("pandas")) return std::nullopt;
  const auto note = nlohmann::json::parse(*metadata->Get("pandas"), nullptr, /*allow_exceptions=*/false);
  const nlohmann::json::json_pointer name("/index_columns/0/name");
  if (!note.contains(name) || !note[name].is_string()) return std::nullopt;
  const nlohmann::json& index = note[name.parent_pointer()];
  return RangeIndex{note[name], index.at("start"), index.at("stop"), index.at("step")};
}

}  // namespace nearjoin::table
