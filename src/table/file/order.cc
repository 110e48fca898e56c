#include "table/file/order.h"

#include <arrow/extension_type.h>
#include <arrow/util/key_value_metadata.h>

#include <algorithm>
#include <format>

#include "table/file/file_errors.h"
#include "table/file/pandas_note.h"
#include "table/file/types.h"

namespace nearjoin::table {
namespace {

using arrow::Type;

constexpr const char* kCategories = "has categories in an order of its own";

bool HasOrderOfItsStorage(std::string_view extension) {
  return extension == "arrow.uuid" || extension == "arrow.json" || extension == "arrow.bool8";
}

bool HasOrder(const arrow::DataType& type) {
  const Type::type id = type.id();
  if (const auto* dictionary = dynamic_cast<const arrow::DictionaryType*>(&type))
    return !dictionary->ordered() && HasOrder(*dictionary->value_type());
  if (const auto* extension = dynamic_cast<const arrow::ExtensionType*>(&type))
    return HasOrderOfItsStorage(extension->extension_name());
  return id == Type::NA || id == Type::BOOL || arrow::is_numeric(id) || arrow::is_decimal(id) ||
         arrow::is_base_binary_like(id) || arrow::is_binary_view_like(id) || id == Type::FIXED_SIZE_BINARY ||
         arrow::is_temporal(id) || id == Type::DURATION;
}

// The first is the mark of Python's copies, and the others are polars' for an Enum.
bool IsMarkedAsCategories(const arrow::Field& column) {
  return column.metadata() && std::ranges::any_of(column.metadata()->sorted_pairs(), [](const auto& note) {
           const auto& [key, value] = note;
           return key == "nearjoinOrdered" || key.starts_with("_PL_ENUM_VALUES") ||
                  (key == "POLARS.CATEGORICAL_TYPE" && value == "ENUM");
         });
}

[[noreturn]] void Refuse(const std::string& name, const std::string& url, std::string_view cause) {
  throw NoOrder(
      ErrorKind::kUsage, std::format("column '{}' {}, so {} cannot be put in order by it", name, cause, url),
      "order by plain numbers, text, bytes, booleans, dates or times, such as a column of the "
      "categories' codes under a new name; a field of a struct is written a.b, and = and IN need no order");
}

}  // namespace

void RequireOrder(const arrow::Field& column, const std::string& url) {
  const auto* dictionary = dynamic_cast<const arrow::DictionaryType*>(column.type().get());
  if (IsMarkedAsCategories(column) || (dictionary != nullptr && dictionary->ordered()))
    Refuse(column.name(), url, kCategories);
  const std::string extension = ExtensionOf(column);
  if (HasOrder(*column.type()) && (extension.empty() || HasOrderOfItsStorage(extension))) return;
  Refuse(column.name(), url,
         std::format("is {}, which has no order that nearjoin knows",
                     extension.empty() ? column.type()->ToString() : Quote(extension)));
}

void RequireOrder(const FileReader& file, const std::string& name, const std::string& url) {
  const int place = file.columns().Find(name, url);
  const FieldPtr column = place < 0 ? nullptr : file.AsWritten(place);
  if (column) {
    RequireUsable(*file.field(place));
    RequireOrder(*column, url);
  }
  if (IsNotedAsOrdered(*file.schema(), name, column.get())) Refuse(name, url, kCategories);
}

}  // namespace nearjoin::table
