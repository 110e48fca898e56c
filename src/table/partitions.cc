#include "table/partitions.h"

#include <arrow/compute/cast.h>
#include <arrow/util/uri.h>
#include <arrow/util/value_parsing.h>

#include <charconv>

#include "table/file/file_errors.h"
#include "table/paths.h"

namespace nearjoin::table {
namespace {

// "007" is text, as a number would lose its zeros.
bool IsInteger(const std::string& text) {
  int64_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  return std::to_string(value) == text;
}

}  // namespace

void AddHivePartitions(const std::string& root, Listing& listing) {
  std::map<std::string, bool> is_integer;
  for (ListedFile& file : listing.files) {
    Segments folders = SegmentsBelow(root, file.object.url);
    folders.pop_back();
    for (const std::string_view folder : folders) {
      const size_t equals = folder.find('=');
      if (equals == std::string_view::npos || equals == 0) continue;
      const std::string key = arrow::util::UriUnescape(folder.substr(0, equals));
      const std::string value = arrow::util::UriUnescape(folder.substr(equals + 1));
      const bool is_null = value == "__HIVE_DEFAULT_PARTITION__" || value == "NULL";
      file.partition_values[key] = is_null ? std::nullopt : std::optional(value);
      is_integer.try_emplace(key, true).first->second &= is_null || IsInteger(value);
    }
  }
  for (const auto& [key, integer] : is_integer) {
    listing.partition_columns.push_back(arrow::field(key, integer ? arrow::int64() : arrow::utf8()));
  }
}

std::shared_ptr<arrow::Scalar> ParsePartitionValue(const std::string& text,
                                                   const std::shared_ptr<arrow::DataType>& type) {
  const auto parse = [&](const std::string& spelling) {
    return arrow::compute::Cast(std::make_shared<arrow::StringScalar>(spelling), type);
  };
  auto value = parse(text);
  if (!value.ok() && type->id() == arrow::Type::TIMESTAMP) value = parse(text + "Z");  // UTC is implied.
  return Expect(std::move(value)).scalar();
}

bool IsDate(const std::string& text) {
  int32_t days = 0;
  return arrow::internal::ParseValue<arrow::Date32Type>(text.data(), text.size(), &days);
}

}  // namespace nearjoin::table
