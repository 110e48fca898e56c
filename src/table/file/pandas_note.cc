#include "table/file/pandas_note.h"

#include <absl/strings/match.h>
#include <arrow/type.h>
#include <arrow/util/key_value_metadata.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "table/file/types.h"

namespace nearjoin::table {
namespace {

using Json = nlohmann::json;

Json NoteOf(const arrow::Schema& schema) {
  const auto& metadata = schema.metadata();
  if (!metadata || !metadata->Contains("pandas")) return {};
  return Json::parse(*metadata->Get("pandas"), nullptr, /*allow_exceptions=*/false);
}

// Null if there is nothing there.
const Json& At(const Json& note, const char* path) {
  static const Json kNothing;
  const Json::json_pointer place(path);
  return note.contains(place) ? note[place] : kNothing;
}

}  // namespace

std::optional<RangeIndex> NamedRangeIndex(const arrow::Schema& schema) {
  const Json note = NoteOf(schema);
  const nlohmann::json::json_pointer name("/index_columns/0/name");
  if (!note.contains(name) || !note[name].is_string()) return std::nullopt;
  const nlohmann::json& index = note[name.parent_pointer()];
  return RangeIndex{note[name], index.at("start"), index.at("stop"), index.at("step")};
}

bool IsNotedAsOrdered(const arrow::Schema& schema, const std::string& name, const arrow::Field* column) {
  const Json note = NoteOf(schema);
  // pyarrow stores categories of text as such, so plain text has been cast since the note was made.
  if (column != nullptr && column->type()->id() != arrow::Type::DICTIONARY &&
      arrow::is_string(HeldType(column->type())->id()) && At(note, "/creator/library") == "pyarrow")
    return false;
  return std::ranges::any_of(At(note, "/columns"), [&](const Json& noted) {
    const Json& own = At(noted, noted.contains("field_name") ? "/field_name" : "/name");
    if (At(noted, "/metadata/ordered") != true || !own.is_string()) return false;
    return column != nullptr ? own == column->name() : absl::EqualsIgnoreCase(own.get<std::string>(), name);
  });
}

}  // namespace nearjoin::table
