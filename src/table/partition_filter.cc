#include "table/partition_filter.h"

#include <arrow/builder.h>

#include <algorithm>

#include "base/arrow_status.h"
#include "table/file/file_errors.h"
#include "table/filter/filter.h"
#include "table/partitions.h"

namespace nearjoin::table {
namespace {

bool AreAllDates(const Listing& listing, const std::string& name) {
  return std::ranges::all_of(listing.files, [&](const ListedFile& file) {
    const auto value = file.partition_values.find(name);
    return value == file.partition_values.end() || !value->second || IsDate(*value->second);
  });
}

// One value for each file. Null if some file lies outside the column's folders, and so may hold the column
// itself.
std::shared_ptr<arrow::Array> ValuesOf(const arrow::Field& column, const Listing& listing) {
  const auto values = Unwrap(arrow::MakeBuilder(column.type()));
  std::map<std::optional<std::string>, std::shared_ptr<arrow::Scalar>> parsed{
      {std::nullopt, arrow::MakeNullScalar(column.type())}};
  for (const ListedFile& file : listing.files) {
    const auto text = file.partition_values.find(column.name());
    if (text == file.partition_values.end()) return nullptr;
    auto& value = parsed[text->second];
    if (!value) {
      value = NamingFile(file.object.url,
                         [&] { return ParsePartitionValue(text->second.value_or(""), column.type()); });
    }
    Check(values->AppendScalar(*value));
  }
  return Unwrap(values->Finish());
}

}  // namespace

PartitionVerdict FilterPartitions(const ParsedFilter& parsed, const Listing& listing,
                                  const std::string& url) {
  const arrow::Schema partitions(listing.partition_columns);
  PartitionVerdict verdict;
  std::vector<TypePtr> types(parsed.columns.size());
  arrow::ArrayVector values(parsed.columns.size());
  for (size_t i = 0; i < values.size(); ++i) {
    if (const int place = FindColumn(partitions, parsed.columns[i], url); place >= 0) {
      const auto& listed = partitions.field(place);
      // Folder names have no declared type. Treating them as dates makes a misspelt date an error, where as
      // text it would silently match nothing.
      const bool is_date = !listing.delta_schema && AreAllDates(listing, listed->name()) &&
                           listed->type()->id() == arrow::Type::STRING;
      const auto column = listed->WithType(is_date ? arrow::date32() : Filter::TypeFor(listed->type()));
      if (!arrow::Schema(verdict.columns).GetFieldByName(column->name())) verdict.columns.push_back(column);
      values[i] = ValuesOf(*column, listing);
      if (values[i]) types[i] = column->type();
    }
    verdict.is_final &= types[i] != nullptr;
  }
  const auto passes = Filter(parsed, types).Evaluate(values, listing.files.size());
  for (int64_t file = 0; file < passes->length(); ++file) verdict.may_pass.push_back(passes->Value(file));
  return verdict;
}

}  // namespace nearjoin::table
