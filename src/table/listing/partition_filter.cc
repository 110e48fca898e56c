#include "table/listing/partition_filter.h"

#include <absl/strings/match.h>
#include <arrow/builder.h>

#include <algorithm>
#include <map>

#include "base/arrow_status.h"
#include "table/file/file_errors.h"
#include "table/filter/comparisons.h"
#include "table/filter/filter.h"
#include "table/listing/partitions.h"

namespace nearjoin::table {
namespace {

// Calls visit(operand, is_ordered) for each operand of the comparisons that name this column.
template <typename Visit>
void ForEachCompared(const Condition& condition, const std::string& column, const Visit& visit) {
  for (const Condition& part : condition.parts) ForEachCompared(part, column, visit);
  const auto is_column = [&](const Operand& operand) {
    return operand.kind == Operand::kColumn && absl::EqualsIgnoreCase(operand.text, column);
  };
  if (std::ranges::none_of(condition.operands, is_column)) return;
  for (const Operand& operand : condition.operands) visit(operand, IsOrdering(condition.comparison));
}

std::set<std::string> TextsOf(const Listing& listing, const std::string& column) {
  std::set<std::string> texts;
  for (const ListedFile& file : listing.files) {
    const auto value = file.partition_values.find(column);
    if (value != file.partition_values.end() && value->second) texts.insert(*value->second);
  }
  return texts;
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
    Check(value->is_valid ? values->AppendScalar(*value) : values->AppendNull());
  }
  return Unwrap(values->Finish());
}

// A declared table may have another column that is spelled like a partition's but for its case.
int FindPartition(const Listing& listing, const arrow::Schema& partitions, const std::string& name,
                  const std::string& url) {
  if (!listing.declared) return FindColumn(partitions, name, url);
  const int declared = FindColumn(*listing.declared->schema, name, url);
  return declared < 0 ? -1 : partitions.GetFieldIndex(listing.declared->schema->field(declared)->name());
}

}  // namespace

TypePtr TypeOfFolders(const Condition& condition, const std::string& column,
                      const std::set<std::string>& texts) {
  TypePtr spelled = TypeSpelledBy(texts);
  if (arrow::is_temporal(spelled->id())) return spelled;
  std::map<bool, std::set<std::string>> quoted;
  bool is_ordered = false;
  ForEachCompared(condition, column, [&](const Operand& operand, bool is_ordering) {
    is_ordered |= is_ordering;
    if (operand.kind == Operand::kText) quoted[is_ordering].insert(operand.text);
  });
  if (is_ordered) RequireSameAsText(column, texts, {}, true);
  for (const auto& [is_ordering, others] : quoted) RequireSameAsText(column, texts, others, is_ordering);
  return quoted.empty() ? spelled : arrow::large_utf8();
}

PartitionVerdict FilterPartitions(const ParsedFilter& parsed, const Listing& listing,
                                  const std::string& url) {
  const arrow::Schema partitions(listing.partition_columns);
  PartitionVerdict verdict;
  std::vector<TypePtr> types(parsed.columns.size());
  arrow::ArrayVector values(parsed.columns.size());
  for (size_t i = 0; i < values.size(); ++i) {
    if (const int place = FindPartition(listing, partitions, parsed.columns[i], url); place >= 0) {
      const auto& listed = partitions.field(place);
      const bool is_untyped = !listing.declared && listed->type()->id() == arrow::Type::STRING;
      const auto column = listed->WithType(
          is_untyped ? TypeOfFolders(parsed.condition, listed->name(), TextsOf(listing, listed->name()))
                     : HeldType(listed->type()));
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
